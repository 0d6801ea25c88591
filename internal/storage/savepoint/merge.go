package savepoint

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/corvane-pay/cairn/internal/ledger/v4/manifest"
	"github.com/corvane-pay/cairn/internal/storage"
)

const (
	// baseRatio is the size of the base, in units of its deltas, at or below which all tables are merged.
	baseRatio = 3
	// maxDeltas is the number of deltas above which the newest ones are merged. A read visits every table.
	maxDeltas = 5
	// paceBytes is the output between two calls of a merge's pace function.
	paceBytes = 1 << 20
)

// selectMerge returns the newest tables, which should become one, or nil.
func selectMerge(tables []*table) []*table {
	if len(tables) < 2 {
		return nil
	}
	var newerBytes uint64
	start := len(tables) - 2
	for index := len(tables) - 1; index > 0; index-- {
		size := tables[index].index.getEnd()
		if size <= newerBytes {
			start = index
		}
		newerBytes += size
	}
	switch {
	case tables[0].index.getEnd() <= baseRatio*newerBytes:
		return tables
	case len(tables) > 1+maxDeltas:
		return tables[start:]
	}
	return nil
}

// IsMergeDue reports whether Merge has work to do. It does not block.
func (s *Store) IsMergeDue() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.findDueInputs() != nil
}

// IsMergeUrgent reports that saves have added so many tables that a running merge should not pause. It does not block.
func (s *Store) IsMergeUrgent() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.chainTables) > 1+2*maxDeltas
}

// findDueInputs needs s.mutex.
func (s *Store) findDueInputs() []*table {
	if s.isMerging || len(s.savepoints) == 0 || s.damagedAt == s.savepoints[len(s.savepoints)-1] {
		return nil
	}
	return selectMerge(s.chainTables)
}

// Merge combines tables if that is due, while saves and reads continue. Later savepoints use the result. It calls
// pace, which may be nil or block, after about each MiB that it writes, and stops if that returns an error.
// A failed merge changes nothing.
//
// A merge makes damage permanent, and read errors can pass. So the first merge that meets damage fails with
// storage.ErrCorrupt. The next one, which is not due before another save, keeps what is readable.
func (s *Store) Merge(pace func(writtenBytes int) error) error {
	pins := pinSet{store: s}
	defer pins.releaseAll()
	inputs, acceptsDamage := s.startMerge(&pins)
	if inputs == nil {
		return nil
	}
	merged, err := s.mergeTables(inputs, pins.createTable(), acceptsDamage, pace)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isMerging = false
	s.damagedAt = nil
	if errors.Is(err, storage.ErrCorrupt) {
		s.damagedAt = s.savepoints[len(s.savepoints)-1]
	}
	if err != nil {
		return fmt.Errorf("merge %d savepoint tables: %w", len(inputs), err)
	}
	if start := slices.Index(s.chainTables, inputs[0]); start >= 0 { // Otherwise a restore has replaced them.
		s.chainTables = slices.Concat(s.chainTables[:start], []*table{merged}, s.chainTables[start+len(inputs):])
	}
	return nil
}

func (s *Store) startMerge(pins *pinSet) (inputs []*table, acceptsDamage bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if inputs = s.findDueInputs(); inputs != nil {
		pins.pinTables(inputs)
		s.isMerging = true
	}
	return inputs, s.damagedAt != nil
}

func (s *Store) mergeTables(inputs []*table, writer *tableWriter, acceptsDamage bool, pace func(int) error) (*table, error) {
	var pacedBytes uint64
	report, err := scanTables(s.files, inputs, nil, manifest.AllChains, func(c *cursor) error {
		entry, err := c.loadEntry()
		if err != nil {
			return err
		}
		writer.addEntry(&entry)
		if newBytes := writer.fileBytes - pacedBytes; newBytes >= paceBytes && pace != nil {
			pacedBytes = writer.fileBytes
			return cmp.Or(writer.err, pace(int(newBytes)))
		}
		return writer.err
	})
	writer.err = cmp.Or(writer.err, err)
	if !acceptsDamage {
		writer.err = cmp.Or(writer.err, report.damage)
	}
	writer.table.lostRanges = report.lostRanges
	return writer.finishTable()
}
