package merkle

import (
	"encoding/binary"
	"math"

	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

// A compressed leaf page is tagCompressedLeafPage and then runs of entries whose values have
// equal length. A run is its last key, that length and the size of its entries, as uvarints, and
// then each entry's key and value. Every key is written as its difference from that of the
// previous entry, or from zero. In memory, the leaf is an ordinary page.

// maxRunLength is the most entries in one run. A search decodes only one run.
const maxRunLength = 32

// typicalCompressionRatio is that of small values whose keys are less than 2^14 apart.
const typicalCompressionRatio = 3

// EstimateStoredBytes returns the probable size of the leaf pages of a subtree.
func (l Layout) EstimateStoredBytes(ref Ref) uint64 {
	if l.CompressesLeaves {
		return ref.Bytes / typicalCompressionRatio
	}
	return ref.Bytes
}

// compressLeaf returns the compressed page of entries.
func (l Layout) compressLeaf(entries []byte) []byte {
	page := append(make([]byte, 0, len(entries)/2), tagCompressedLeafPage)
	var run []byte
	for lastKey := uint64(0); len(entries) > 0; run = run[:0] {
		keyBeforeRun := lastKey
		_, firstValue, _ := l.cutEntry(entries)
		for runLength := 0; runLength < maxRunLength && len(entries) > 0; runLength++ {
			key, value, rest := l.cutEntry(entries)
			if len(value) != len(firstValue) {
				break
			}
			run = append(codec.AppendUvarint(run, binary.BigEndian.Uint64(key)-lastKey), value...)
			lastKey, entries = binary.BigEndian.Uint64(key), rest
		}
		page = codec.AppendBytes(codec.AppendCount(codec.AppendUvarint(page, lastKey-keyBeforeRun), len(firstValue)), run)
	}
	return page
}

// scanCompressedLeaf reads a page after its tag, and calls visit for each entry until it
// returns false. It skips the runs that end below from.
func scanCompressedLeaf(reader *codec.Reader, from uint64, visit func(key uint64, value []byte) bool) {
	for key, isFirst := uint64(0), true; reader.Err() == nil && (isFirst || reader.Remaining() > 0); isFirst = false {
		lastKey, valueSize := key+reader.ReadUvarint(), reader.ReadCount(math.MaxInt)
		run := codec.NewReader(reader.ReadBytes(math.MaxInt))
		if lastKey < from {
			key = lastKey
			continue
		}
		for hasEntry := true; hasEntry; hasEntry, isFirst = run.Remaining() > 0, false {
			previousKey := key
			key += run.ReadUvarint()
			value := run.ReadRaw(valueSize)
			if run.Err() != nil || key <= previousKey && !isFirst || run.Remaining() == 0 && key != lastKey {
				reader.Failf("the entry after key %d is truncated, out of order or does not end its run at key %d", previousKey, lastKey)
				return
			}
			if !visit(key, value) {
				return
			}
		}
	}
}

// decodeCompressedLeaf validates a page after its tag. It returns a stub unless needsEntries is set.
func decodeCompressedLeaf(reader *codec.Reader, needsEntries bool) *node {
	n := new(node)
	if needsEntries {
		n.page = append(make([]byte, 0, (typicalCompressionRatio+1)*reader.Remaining()), tagLeafPage)
	}
	scanCompressedLeaf(reader, 0, func(key uint64, value []byte) bool {
		if n.ref.Count++; n.ref.Count == 1 {
			n.ref.Locator = uint16(key >> 48)
		}
		var length [binary.MaxVarintLen64]byte
		n.ref.Bytes += uint64(MinKeySize + binary.PutUvarint(length[:], uint64(len(value))) + len(value))
		if needsEntries {
			n.page = codec.AppendBytes(binary.BigEndian.AppendUint64(n.page, key), value)
		}
		return true
	})
	return n
}

// searchCompressedLeaf returns the value of key, which aliases page.
func searchCompressedLeaf(page, key []byte) (value []byte, found bool, err error) {
	reader, target := codec.NewReader(page[1:]), binary.BigEndian.Uint64(key)
	scanCompressedLeaf(reader, target, func(entryKey uint64, entryValue []byte) bool {
		if entryKey == target {
			value, found = entryValue, true
		}
		return entryKey < target
	})
	return value, found, reader.Err()
}
