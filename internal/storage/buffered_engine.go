package storage

import (
	"bytes"
	"slices"
	"sync"
)

const (
	// maxBufferedBytes is the size at which a bufferedEngine writes without waiting for Sync.
	maxBufferedBytes = 64 << 20
	// minIngestBytes is the size from which writes become tables of their own, without a memtable.
	minIngestBytes = 512 << 10
)

// bufferedEngine holds the writes of one partition until its Sync. All partitions share
// Pebble's memtable, so each one's Sync would otherwise add a table to the key range of
// every other, and a read probes all of those. See docs/internals/storage.md#checkpoint-store.
//
// The writes of different partitions are not ordered with each other.
type bufferedEngine struct {
	Engine
	limitBytes int

	// writeMutex is held while pending is modified or written.
	writeMutex sync.Mutex
	readMutex  sync.RWMutex
	// A cursor keeps pending, so it is replaced and never cleared.
	pending *writeBuffer
}

// writeBuffer holds the latest mutation of each key.
type writeBuffer struct {
	mutations []Mutation
	indexes   map[string]int
	// totalBytes includes the mutations that later ones have replaced.
	totalBytes int
}

func newWriteBuffer(capacity int) *writeBuffer {
	return &writeBuffer{mutations: make([]Mutation, 0, capacity), indexes: make(map[string]int, capacity)}
}

// addMutations retains mutations. keys is the concatenation of their keys.
func (b *writeBuffer) addMutations(mutations []Mutation, keys string) {
	for _, mutation := range mutations {
		key := keys[:len(mutation.Key)]
		keys, b.totalBytes = keys[len(key):], b.totalBytes+len(key)+len(mutation.Value)
		if index, found := b.indexes[key]; found {
			b.mutations[index] = mutation
		} else {
			b.indexes[key], b.mutations = len(b.mutations), append(b.mutations, mutation)
		}
	}
}

// cloneMutations copies the data of mutations into one allocation, and concatenates their keys.
func cloneMutations(mutations []Mutation) (clones []Mutation, keys string) {
	keyBytes, valueBytes := 0, 0
	for _, mutation := range mutations {
		keyBytes, valueBytes = keyBytes+len(mutation.Key), valueBytes+len(mutation.Value)
	}
	memory := make([]byte, keyBytes+valueBytes)
	keyEnd, valueEnd := 0, keyBytes
	copyData := func(end *int, data []byte) []byte {
		start := *end
		*end += copy(memory[start:], data)
		return memory[start:*end:*end]
	}
	clones = make([]Mutation, len(mutations))
	for index, mutation := range mutations {
		clones[index].Key = copyData(&keyEnd, mutation.Key)
		if mutation.Value != nil {
			clones[index].Value = copyData(&valueEnd, mutation.Value)
		}
	}
	return clones, string(memory[:keyBytes])
}

func newBufferedEngine(engine Engine, limitBytes int) *bufferedEngine {
	return &bufferedEngine{Engine: engine, limitBytes: limitBytes, pending: newWriteBuffer(0)}
}

func (e *bufferedEngine) Write(mutations []Mutation) error {
	if err := e.Err(); err != nil {
		return err
	}
	clones, keys := cloneMutations(mutations)
	e.writeMutex.Lock()
	defer e.writeMutex.Unlock()
	e.readMutex.Lock()
	e.pending.addMutations(clones, keys)
	e.readMutex.Unlock()
	if e.pending.totalBytes < e.limitBytes {
		return nil
	}
	return e.writePending()
}

// writePending passes the pending writes on as one. The caller holds writeMutex.
func (e *bufferedEngine) writePending() error {
	mutations, write := e.pending.mutations, e.Engine.Write
	if len(mutations) == 0 {
		return nil
	}
	if e.pending.totalBytes >= minIngestBytes {
		mutations, write = slices.Clone(mutations), e.Engine.Ingest
		slices.SortFunc(mutations, func(a, b Mutation) int { return bytes.Compare(a.Key, b.Key) })
	}
	err := write(mutations)
	empty := newWriteBuffer(len(mutations))
	e.readMutex.Lock()
	defer e.readMutex.Unlock()
	e.pending = empty
	return err
}

// runAfterPending calls run once the engine below has every earlier write.
func (e *bufferedEngine) runAfterPending(run func() error) error {
	e.writeMutex.Lock()
	err := e.writePending()
	e.writeMutex.Unlock()
	if err != nil {
		return err
	}
	return run()
}

func (e *bufferedEngine) Sync() error { return e.runAfterPending(e.Engine.Sync) }

func (e *bufferedEngine) Ingest(mutations []Mutation) error {
	return e.runAfterPending(func() error { return e.Engine.Ingest(mutations) })
}

func (e *bufferedEngine) DeleteRanges(ranges []KeyRange) error {
	return e.runAfterPending(func() error { return e.Engine.DeleteRanges(ranges) })
}

func (e *bufferedEngine) Scan(prefix []byte, visit func(key, value []byte) error) error {
	return e.runAfterPending(func() error { return e.Engine.Scan(prefix, visit) })
}

func (e *bufferedEngine) Get(key []byte) ([]byte, error) {
	value, isPending, err := e.readPending(e.getPending(), key)
	if !isPending {
		return e.Engine.Get(key)
	}
	return bytes.Clone(value), err // The caller must not retain the whole write.
}

func (e *bufferedEngine) UseCursor(use func(Cursor)) error {
	// The cursor below sees no later write, so the buffer must be taken first.
	pending := e.getPending()
	return e.Engine.UseCursor(func(cursor Cursor) {
		use(func(key []byte) ([]byte, error) {
			if value, isPending, err := e.readPending(pending, key); isPending {
				return value, err
			}
			return cursor(key)
		})
	})
}

func (e *bufferedEngine) getPending() *writeBuffer {
	e.readMutex.RLock()
	defer e.readMutex.RUnlock()
	return e.pending
}

// readPending reports whether pending, or the failure of the engine, decides the result for key.
func (e *bufferedEngine) readPending(pending *writeBuffer, key []byte) (value []byte, isPending bool, err error) {
	if err := e.Err(); err != nil {
		return nil, true, err
	}
	e.readMutex.RLock()
	defer e.readMutex.RUnlock()
	index, isPending := pending.indexes[string(key)]
	if !isPending {
		return nil, false, nil
	}
	if value = pending.mutations[index].Value; value == nil {
		return nil, true, ErrNotFound
	}
	return value, true, nil
}
