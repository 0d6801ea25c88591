package savepoint

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/corvane-pay/cairn/internal/ledger/v4/manifest"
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
	return !s.isMerging && selectMerge(s.chainTables) != nil
}

// Merge combines tables if that is due, while saves and reads continue. Later savepoints use the result. It calls
// pace, which may be nil or block, after about each MiB that it writes, and stops if that returns an error.
// A failed merge changes nothing.
func (s *Store) Merge(pace func(writtenBytes int) error) error {
	pins := pinSet{store: s}
	defer pins.releaseAll()
	inputs := s.startMerge(&pins)
	if inputs == nil {
		return nil
	}
	merged, err := s.mergeTables(inputs, pins.createTable(), pace)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isMerging = false
	if err != nil {
		return fmt.Errorf("merge %d savepoint tables: %w", len(inputs), err)
	}
	if start := slices.Index(s.chainTables, inputs[0]); start >= 0 { // Otherwise a restore has replaced them.
		s.chainTables = slices.Concat(s.chainTables[:start], []*table{merged}, s.chainTables[start+len(inputs):])
	}
	return nil
}

func (s *Store) startMerge(pins *pinSet) (inputs []*table) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isMerging {
		inputs = selectMerge(s.chainTables)
		pins.pinTables(inputs)
		s.isMerging = inputs != nil
	}
	return inputs
}

func (s *Store) mergeTables(inputs []*table, writer *tableWriter, pace func(int) error) (*table, error) {
	var pacedBytes uint64
	lostRanges, err := scanTables(s.files, inputs, nil, manifest.AllChains, func(c *cursor) error {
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
	writer.table.lostRanges = lostRanges
	return writer.finishTable()
}
