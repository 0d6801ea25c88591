package storage

import (
	"bytes"
	"sync"
)

// maxBufferedBytes is the size at which a bufferedEngine writes without waiting for Sync.
const maxBufferedBytes = 64 << 20

// bufferedEngine holds the writes of one partition until its Sync. All partitions share
// Pebble's memtable, so each one's Sync would otherwise add a table to the key range of
// every other, and a read probes all of those. See journal/many-channels.md.
//
// The writes of different partitions are not ordered with each other.
type bufferedEngine struct {
	Engine
	limitBytes int

	// writeMutex is held while pending is modified or written.
	writeMutex   sync.Mutex
	pendingBytes int
	readMutex    sync.RWMutex
	// pending maps a deleted key to nil. A cursor keeps the map, so it is replaced and never cleared.
	pending map[string][]byte
}

func newBufferedEngine(engine Engine, limitBytes int) *bufferedEngine {
	return &bufferedEngine{Engine: engine, limitBytes: limitBytes, pending: map[string][]byte{}}
}

func (e *bufferedEngine) Write(mutations []Mutation) error {
	if err := e.Err(); err != nil {
		return err
	}
	values := make([][]byte, len(mutations))
	for index := range mutations {
		values[index] = bytes.Clone(mutations[index].Value)
	}
	e.writeMutex.Lock()
	defer e.writeMutex.Unlock()
	e.readMutex.Lock()
	for index, value := range values {
		e.pending[string(mutations[index].Key)] = value
		e.pendingBytes += len(mutations[index].Key) + len(value)
	}
	e.readMutex.Unlock()
	if e.pendingBytes < e.limitBytes {
		return nil
	}
	return e.writePending()
}

// writePending passes the pending writes on as one. The caller holds writeMutex.
func (e *bufferedEngine) writePending() error {
	if len(e.pending) == 0 {
		return nil
	}
	mutations := make([]Mutation, 0, len(e.pending))
	for key, value := range e.pending {
		mutations = append(mutations, Mutation{[]byte(key), value})
	}
	err := e.Engine.Write(mutations)
	e.readMutex.Lock()
	defer e.readMutex.Unlock()
	e.pending, e.pendingBytes = make(map[string][]byte, len(mutations)), 0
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

func (e *bufferedEngine) Scan(prefix []byte, visit func(key, value []byte) error) error {
	return e.runAfterPending(func() error { return e.Engine.Scan(prefix, visit) })
}

func (e *bufferedEngine) Get(key []byte) ([]byte, error) {
	return e.readValue(e.getPending(), key, e.Engine.Get)
}

func (e *bufferedEngine) UseCursor(use func(Cursor)) error {
	// The cursor below sees no later write, so the map must be taken first.
	pending := e.getPending()
	return e.Engine.UseCursor(func(cursor Cursor) {
		use(func(key []byte) ([]byte, error) { return e.readValue(pending, key, cursor) })
	})
}

func (e *bufferedEngine) getPending() map[string][]byte {
	e.readMutex.RLock()
	defer e.readMutex.RUnlock()
	return e.pending
}

func (e *bufferedEngine) readValue(pending map[string][]byte, key []byte, readStored Cursor) ([]byte, error) {
	e.readMutex.RLock()
	value, isPending := pending[string(key)]
	e.readMutex.RUnlock()
	switch err := e.Err(); {
	case err != nil:
		return nil, err
	case !isPending:
		return readStored(key)
	case value == nil:
		return nil, ErrNotFound
	}
	return value, nil
}
