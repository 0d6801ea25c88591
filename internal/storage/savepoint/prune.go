package savepoint

import (
	"fmt"
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// Prune drops the savepoints below height, except the latest. It then deletes each file that no savepoint or
// lease needs, also those that a crash, a merge or a restore has left. Nothing else deletes files.
func (s *Store) Prune(height protocol.BatchHeight) error {
	err := s.runWrite(func() error {
		names, err := s.files.ListNames()
		if err != nil {
			return err
		}
		isNeeded := s.dropSavepoints(height)
		// No savepoint's file may outlive one of its tables, even after a crash.
		if err := s.removeFiles(names, savepointSuffix, isNeeded); err != nil {
			return err
		}
		return s.removeFiles(names, tableSuffix, isNeeded)
	})
	if err != nil {
		return fmt.Errorf("prune savepoints below batch %d: %w", height, err)
	}
	return nil
}

// dropSavepoints forgets the savepoints below height, and returns the files that are still needed.
func (s *Store) dropSavepoints(height protocol.BatchHeight) (isNeeded map[fileNumber]bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(s.savepoints) > 1 && s.savepoints[0].Height < height {
		s.savepoints = slices.Delete(s.savepoints, 0, 1)
	}
	isNeeded = map[fileNumber]bool{}
	for number := range s.pinCounts {
		isNeeded[number] = true
	}
	for _, t := range s.chainTables {
		isNeeded[t.number] = true
	}
	for _, retained := range s.savepoints {
		isNeeded[retained.number] = true
		for _, t := range retained.listTables() {
			isNeeded[t.number] = true
		}
	}
	return isNeeded
}

// removeFiles removes each of names that has suffix and is not needed, once all earlier changes of names are durable.
func (s *Store) removeFiles(names []string, suffix string, isNeeded map[fileNumber]bool) error {
	names = slices.DeleteFunc(slices.Sorted(slices.Values(names)), func(name string) bool {
		number, isOwned := parseName(name)
		return !isOwned || isNeeded[number] || name != number.formatName(suffix)
	})
	if len(names) == 0 {
		return nil
	}
	if err := s.files.SyncNames(); err != nil {
		return err
	}
	for _, name := range names {
		if err := s.files.RemoveFile(name); err != nil {
			return err
		}
	}
	return nil
}

// pinSet keeps files from being deleted until it is released.
type pinSet struct {
	store   *Store
	numbers []fileNumber
}

// pinTables needs store.mutex.
func (p *pinSet) pinTables(tables []*table) {
	for _, t := range tables {
		p.store.pinCounts[t.number]++
		p.numbers = append(p.numbers, t.number)
	}
}

// allocateNumber returns a pinned number for a new file.
func (p *pinSet) allocateNumber() fileNumber {
	p.store.mutex.Lock()
	defer p.store.mutex.Unlock()
	p.store.lastNumber++
	p.store.pinCounts[p.store.lastNumber]++
	p.numbers = append(p.numbers, p.store.lastNumber)
	return p.store.lastNumber
}

func (p *pinSet) createTable() *tableWriter { return createTable(p.store.files, p.allocateNumber()) }

// releaseAll can be repeated.
func (p *pinSet) releaseAll() {
	p.store.mutex.Lock()
	defer p.store.mutex.Unlock()
	for _, number := range p.numbers {
		p.store.pinCounts[number]--
		if p.store.pinCounts[number] == 0 {
			delete(p.store.pinCounts, number)
		}
	}
	p.numbers = nil
}
