package merkle

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
)

// Batch collects edits for Map.Apply, in any order. The last edit of a key
// wins. The zero Batch is empty, and a reused one does not allocate.
type Batch struct {
	edits    []edit
	data     []byte // each edit's key, and for a Set the rest of its encoded entry
	scratch  []byte // the entries of the leaf that Apply is rewriting
	patch    []byte // the patch of that leaf
	previous []byte // the page of that leaf before the edits, if it was patched
	merged   []byte // the entry that Merge is rewriting
}

// edit locates one Set or Delete in Batch.data.
type edit struct {
	keyPrefix          uint64 // the first 8 key bytes; set by sortEdits
	start, keyEnd, end int
}

func (e edit) isDeletion() bool { return e.keyEnd == e.end }

// Set adds an insertion or replacement. It copies key and value.
func (b *Batch) Set(key, value []byte) {
	start := len(b.data)
	b.data = append(binary.AppendUvarint(append(b.data, key...), uint64(len(value))), value...)
	b.edits = append(b.edits, edit{start: start, keyEnd: start + len(key), end: len(b.data)})
}

// Delete adds the removal of key, which need not be present. It copies key.
func (b *Batch) Delete(key []byte) {
	start := len(b.data)
	b.data = append(b.data, key...)
	b.edits = append(b.edits, edit{start: start, keyEnd: len(b.data), end: len(b.data)})
}

// Len returns the number of edits.
func (b *Batch) Len() int { return len(b.edits) }

// Reset removes all edits and keeps the memory.
func (b *Batch) Reset() { b.edits, b.data = b.edits[:0], b.data[:0] }

func (b *Batch) getKey(e edit) []byte { return b.data[e.start:e.keyEnd] }

// sortEdits validates the keys, sorts the edits and keeps the last of each key.
func (b *Batch) sortEdits(layout Layout) error {
	for i := range b.edits {
		key := b.getKey(b.edits[i])
		if err := layout.checkKeySize(len(key)); err != nil {
			return err
		}
		b.edits[i].keyPrefix = binary.BigEndian.Uint64(key)
	}
	if len(b.edits) < 2 {
		return nil
	}
	slices.SortFunc(b.edits, func(left, right edit) int {
		if left.keyPrefix != right.keyPrefix {
			return cmp.Compare(left.keyPrefix, right.keyPrefix)
		}
		return cmp.Or(bytes.Compare(b.getKey(left), b.getKey(right)), right.start-left.start)
	})
	b.edits = slices.CompactFunc(b.edits, func(left, right edit) bool {
		return left.keyPrefix == right.keyPrefix && bytes.Equal(b.getKey(left), b.getKey(right))
	})
	return nil
}
