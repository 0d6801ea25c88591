package savepoint

import (
	"fmt"
	"slices"
	"sync"

	"github.com/corvane-pay/cairn/internal/storage"
)

// Store is the savepoints of one partition. It keeps no file open between calls, except for a Restore.
// A failed save has an unknown outcome, so every later write fails too, until the store is opened again.
type Store struct {
	files       storage.Files
	isCommitted func(*Description) bool
	damage      []error
	// writeMutex orders the changes of savepoints and guards err. It is held during I/O, and mutex never is.
	writeMutex sync.Mutex
	err        error

	mutex sync.Mutex
	// savepoints is in ascending order of height.
	savepoints []*Savepoint
	// chainTables has the content of the latest savepoint's, in fewer tables after a merge.
	chainTables []*table
	lastNumber  fileNumber
	// pinCounts has the files that a lease, a merge or a write uses.
	pinCounts map[fileNumber]int
	isMerging bool
	// damagedAt is the savepoint that was the latest when the last merge failed at damage, or nil.
	damagedAt *Savepoint
}

// ListDamage returns what Open has found damaged. It does not block.
func (s *Store) ListDamage() []error { return s.damage }

// ListSavepoints returns the retained savepoints in ascending order of height. It does not block.
func (s *Store) ListSavepoints() []*Savepoint {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.savepoints)
}

// FindLatest returns the latest savepoint, or nil. It does not block.
func (s *Store) FindLatest() *Savepoint {
	savepoints := s.ListSavepoints()
	if len(savepoints) == 0 {
		return nil
	}
	return savepoints[len(savepoints)-1]
}

// runWrite runs write unless an earlier one has failed.
func (s *Store) runWrite(write func() error) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.err == nil {
		s.err = write()
	}
	return s.err
}

// Save durably adds a savepoint, whose content is that of the latest one, if any, with changes. It replaces
// a savepoint of the same height, and fails for a lower one. It retains description.
func (s *Store) Save(description Description, changes *Changes) error {
	err := s.runWrite(func() error {
		next := &Savepoint{Description: description}
		pins := pinSet{store: s}
		defer pins.releaseAll()
		if latest := s.FindLatest(); latest != nil {
			if description.Height < latest.Height {
				return fmt.Errorf("the latest savepoint is at batch %d", latest.Height)
			}
			next.generation = latest.generation
			next.Unsaved = latest.Unsaved
			next.segmentTables = slices.Clone(latest.segmentTables)
		}
		s.mutex.Lock()
		next.chainTables = slices.Clone(s.chainTables)
		s.mutex.Unlock()
		return s.commitSavepoint(next, changes, &pins)
	})
	if err != nil {
		return fmt.Errorf("save batch %d: %w", description.Height, err)
	}
	return nil
}

// commitSavepoint adds changes to next, and makes it durable and the latest savepoint. It starts a generation
// unless next has one. The tables of next must be synced. It needs writeMutex, which keeps them from deletion.
func (s *Store) commitSavepoint(next *Savepoint, changes *Changes, pins *pinSet) (err error) {
	if next.Outline, err = next.OutlineProof.VerifyOutline(next.ManifestRoot); err != nil {
		return err
	}
	inheritedCount := len(next.chainTables)
	if err := next.addChanges(changes, pins); err != nil {
		return err
	}
	next.number = pins.allocateNumber()
	if next.generation == 0 {
		next.generation = next.number
	}
	if err := s.files.SyncNames(); err != nil {
		return err
	}
	if err := s.files.WriteFile(next.number.formatName(savepointSuffix), next.encodeFile()); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if next.generation == next.number {
		s.chainTables = next.chainTables
	} else {
		s.chainTables = slices.Concat(s.chainTables, next.chainTables[inheritedCount:]) // A merge may have finished.
	}
	s.savepoints = append(slices.DeleteFunc(s.savepoints, next.supersedes), next)
	return nil
}

// addChanges writes changes to new tables of s, which no reader has yet.
func (s *Savepoint) addChanges(changes *Changes, pins *pinSet) error {
	entries := changes.sortEntries()
	s.Unsaved = changes.listUnsaved(s.Unsaved, entries)
	if len(entries) > 0 {
		writer := pins.createTable()
		writer.addEntries(entries)
		if err := s.addTable(writer); err != nil {
			return err
		}
	}
	if len(changes.segments) > 0 {
		writer := pins.createTable()
		for _, pending := range changes.segments {
			writer.addSegment(pending.number, pending.data)
		}
		if err := s.addTable(writer); err != nil {
			return err
		}
	}
	s.segmentTables = slices.DeleteFunc(s.segmentTables, func(t *table) bool { return t.segmentEnd <= s.FirstSegment })
	return nil
}

func (s *Savepoint) addTable(writer *tableWriter) error {
	written, err := writer.finishTable()
	switch {
	case err != nil:
		return err
	case written.segmentEnd > 0:
		s.segmentTables = append(s.segmentTables, written)
	case len(written.blocks) > 0:
		s.chainTables = append(s.chainTables, written)
	}
	return nil
}
