package storage

import (
	"bytes"
	"cmp"
)

// Cursor returns the value of key, or ErrNotFound. The value is valid until the
// next call. A cursor is fastest for nearby keys in ascending order.
type Cursor func(key []byte) ([]byte, error)

// UseCursor calls use with a Cursor over heads and pages, which it must not retain. use must call no method of p that reads.
func (p *PartitionStore) UseCursor(use func(Cursor)) error {
	p.extentMutex.RLock()
	defer p.extentMutex.RUnlock()
	extents := extentReader{store: p, readsAhead: true}
	defer extents.close()
	return p.engine.UseCursor(func(cursor Cursor) {
		use(func(key []byte) ([]byte, error) {
			value, err := cursor(key)
			if err != nil {
				return nil, err
			}
			return extents.resolveValue(key, value)
		})
	})
}

// UseCursor implements Engine.
func (e *MemoryEngine) UseCursor(use func(Cursor)) error {
	use(e.Get)
	return e.Err()
}

func (e *pebbleEngine) UseCursor(use func(Cursor)) error {
	return e.runIfUsable(func() error {
		iterator, err := e.database.NewIter(nil)
		if err != nil {
			return err
		}
		use(func(key []byte) ([]byte, error) {
			if !iterator.SeekGE(key) || !bytes.Equal(iterator.Key(), key) {
				return nil, cmp.Or(iterator.Error(), ErrNotFound)
			}
			return iterator.ValueAndErr()
		})
		return iterator.Close()
	})
}
