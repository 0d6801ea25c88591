package storage

import (
	"maps"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/corvane-pay/cairn/internal/fault"
)

// MemoryEngine is a deterministic Engine for tests and the simulator. It can
// lose unsynced writes, and it fails permanently on an injected full disk, write
// error or sync error.
type MemoryEngine struct {
	faults *fault.Injector
	// files holds the savepoint files of each Store on the engine. A crash keeps only what is synced.
	files *vfs.MemFS

	mutex  sync.RWMutex
	values map[string][]byte
	// undo holds the mutations that revert each unsynced write.
	undo [][]Mutation
	err  error
}

// NewMemoryEngine returns an empty engine. faults may be nil.
func NewMemoryEngine(faults *fault.Injector) *MemoryEngine {
	return &MemoryEngine{faults: faults, files: vfs.NewCrashableMem(), values: map[string][]byte{}}
}

// CloneAfterCrash returns the engine that a restart finds if the first
// keptFraction of the unsynced writes reached the disk.
func (e *MemoryEngine) CloneAfterCrash(keptFraction float64) *MemoryEngine {
	e.mutex.RLock()
	defer e.mutex.RUnlock()
	clone := &MemoryEngine{faults: e.faults, files: e.files.CrashClone(vfs.CrashCloneCfg{}), values: maps.Clone(e.values)}
	for _, write := range slices.Backward(e.undo[int(keptFraction*float64(len(e.undo))):]) {
		for _, mutation := range slices.Backward(write) {
			clone.applyMutation(mutation)
		}
	}
	return clone
}

func (e *MemoryEngine) applyMutation(mutation Mutation) {
	if mutation.Value == nil {
		delete(e.values, string(mutation.Key))
	} else {
		e.values[string(mutation.Key)] = slices.Clone(mutation.Value)
	}
}

// Get implements Engine.
func (e *MemoryEngine) Get(key []byte) ([]byte, error) {
	e.mutex.RLock()
	defer e.mutex.RUnlock()
	value, found := e.values[string(key)]
	if !found && e.err == nil {
		return nil, ErrNotFound
	}
	return value, e.err
}

// Scan implements Engine.
func (e *MemoryEngine) Scan(prefix []byte, visit func(key, value []byte) error) error {
	e.mutex.RLock()
	defer e.mutex.RUnlock()
	var keys []string
	expectedPrefix := string(prefix)
	for key := range e.values {
		if strings.HasPrefix(key, expectedPrefix) {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	for _, key := range keys {
		if err := visit([]byte(key), e.values[key]); err != nil {
			return err
		}
	}
	return e.err
}

// Write implements Engine.
func (e *MemoryEngine) Write(mutations []Mutation) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.applyWrite(mutations)
}

// DeleteRanges implements Engine.
func (e *MemoryEngine) DeleteRanges(ranges []KeyRange) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	var deletions []Mutation
	for key := range e.values {
		if containsKey(ranges, []byte(key)) {
			deletions = append(deletions, Mutation{Key: []byte(key)})
		}
	}
	return e.applyWrite(deletions)
}

// applyWrite requires that the caller holds e.mutex.
func (e *MemoryEngine) applyWrite(mutations []Mutation) error {
	e.drawFailure(e.faults.Settings().FileSystem.WriteError)
	if e.err != nil {
		return e.err
	}
	undo := make([]Mutation, len(mutations))
	for index, mutation := range mutations {
		undo[index] = Mutation{slices.Clone(mutation.Key), e.values[string(mutation.Key)]}
		e.applyMutation(mutation)
	}
	e.undo = append(e.undo, undo)
	return nil
}

func (e *MemoryEngine) drawFailure(probability float64) {
	switch {
	case e.err != nil:
	case e.faults.IsDiskFull():
		e.err = syscall.ENOSPC
	case e.faults.Draw(probability):
		e.err = syscall.EIO
	}
}

// Ingest implements Engine.
func (e *MemoryEngine) Ingest(mutations []Mutation) error { return e.Write(mutations) }

// Sync implements Engine.
func (e *MemoryEngine) Sync() error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.drawFailure(e.faults.Settings().FileSystem.SyncError)
	if e.err == nil {
		e.undo = nil
	}
	return e.err
}

// Err implements Engine.
func (e *MemoryEngine) Err() error {
	e.mutex.RLock()
	defer e.mutex.RUnlock()
	return e.err
}

// Close implements Engine.
func (e *MemoryEngine) Close() error { return nil }
