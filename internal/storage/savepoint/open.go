package savepoint

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/corvane-pay/cairn/internal/ledger/v4/manifest"
	"github.com/corvane-pay/cairn/internal/storage"
)

// Open returns the store in files. It writes and deletes nothing. It skips a savepoint whose own file is damaged,
// and treats every chain of a table whose index is damaged as lost. Store.ListDamage reports both.
//
// isCommitted, if not nil, is for an owner that commits each savepoint in a record of its own. The store ignores
// the other savepoints, as if they had never been written.
func Open(files storage.Files, isCommitted func(*Description) bool) (*Store, error) {
	names, err := files.ListNames()
	if err != nil {
		return nil, fmt.Errorf("list savepoints: %w", err)
	}
	s := &Store{files: files, isCommitted: isCommitted, pinCounts: map[fileNumber]int{}}
	var numbers []fileNumber
	for _, name := range names {
		if number, isOwned := parseName(name); isOwned {
			s.lastNumber = max(s.lastNumber, number)
			if strings.HasSuffix(name, savepointSuffix) {
				numbers = append(numbers, number)
			}
		}
	}
	slices.Sort(numbers)
	tables := map[fileNumber]*table{}
	for _, number := range slices.Backward(numbers) {
		if err := s.loadSavepoint(number, tables, isCommitted); errors.Is(err, storage.ErrCorrupt) {
			s.damage = append(s.damage, err)
		} else if err != nil {
			return nil, err
		}
	}
	slices.Reverse(s.savepoints)
	if latest := s.FindLatest(); latest != nil {
		s.chainTables = latest.chainTables
	}
	return s, nil
}

// Reload replaces what s knows with what its files hold, after another Store has written them. No merge or restore of s may be running.
func (s *Store) Reload() error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	opened, err := Open(s.files, s.isCommitted)
	if err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.savepoints, s.chainTables = opened.savepoints, opened.chainTables
	s.lastNumber = max(s.lastNumber, opened.lastNumber)
	return nil
}

func parseName(name string) (number fileNumber, isOwned bool) {
	digits, _, _ := strings.Cut(name, ".")
	value, err := strconv.ParseUint(digits, 10, 64)
	number = fileNumber(value)
	return number, err == nil && (name == number.formatName(tableSuffix) || name == number.formatName(savepointSuffix))
}

// loadSavepoint appends a savepoint to s.savepoints, which is newest first, unless a newer one supersedes it.
func (s *Store) loadSavepoint(number fileNumber, tables map[fileNumber]*table, isCommitted func(*Description) bool) error {
	name := number.formatName(savepointSuffix)
	loaded, references, err := s.readSavepointFile(name)
	if errors.Is(err, storage.ErrCorrupt) {
		loaded, references, err = s.readSavepointFile(name)
	}
	if err != nil {
		return fmt.Errorf("read %s: %w", s.files.GetPath(name), err)
	}
	if isCommitted != nil && !isCommitted(&loaded.Description) {
		return nil
	}
	if count := len(s.savepoints); count > 0 && s.savepoints[count-1].supersedes(loaded) {
		return nil
	}
	loaded.number = number
	for _, reference := range references {
		if tables[reference.number] == nil {
			if tables[reference.number], err = s.loadTable(reference); err != nil {
				return err
			}
		}
		if reference.segmentEnd == 0 {
			loaded.chainTables = append(loaded.chainTables, tables[reference.number])
		} else {
			loaded.segmentTables = append(loaded.segmentTables, tables[reference.number])
		}
	}
	s.savepoints = append(s.savepoints, loaded)
	return nil
}

func (s *Savepoint) supersedes(earlier *Savepoint) bool {
	return earlier.generation != s.generation || earlier.Height >= s.Height
}

func (s *Store) readSavepointFile(name string) (*Savepoint, []tableRef, error) {
	content, err := s.files.ReadFile(name)
	if isDamage(err) {
		return nil, nil, fmt.Errorf("%w: %w", storage.ErrCorrupt, err)
	} else if err != nil {
		return nil, nil, err
	}
	return decodeFile(content)
}

func (s *Store) loadTable(reference tableRef) (*table, error) {
	s.lastNumber = max(s.lastNumber, reference.number) // The file may be missing.
	reader := tableReader{files: s.files, number: reference.number}
	defer reader.closeFile()
	loaded := &table{tableRef: reference}
	index, err := reader.readCopy(reference.index)
	if errors.Is(err, storage.ErrCorrupt) {
		s.damage = append(s.damage, err)
		loaded.lostRanges = []chainRange{{manifest.AllChains}}
		return loaded, nil
	} else if err != nil {
		return nil, err
	}
	return loaded, loaded.decodeIndex(index)
}
