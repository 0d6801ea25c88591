package merkle

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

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
	if l.LeafForm == CompressedLeaves {
		return ref.Bytes / typicalCompressionRatio
	}
	return ref.Bytes
}

// appendCompressedLeaf appends the compressed page of entries to buffer.
func (l Layout) appendCompressedLeaf(buffer, entries []byte) []byte {
	page := append(slices.Grow(buffer, len(entries)/2), tagCompressedLeafPage)
	run := make([]byte, 0, 16*maxRunLength)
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

// scanCompressedLeaf reads a page after its tag, and calls visit for each entry.
func scanCompressedLeaf(reader *codec.Reader, visit func(key uint64, value []byte)) {
	for key, isFirst := uint64(0), true; reader.Err() == nil && (isFirst || reader.Remaining() > 0); isFirst = false {
		lastKey, valueSize := key+reader.ReadUvarint(), reader.ReadCount(math.MaxInt)
		run := codec.NewReader(reader.ReadBytes(math.MaxInt))
		for hasEntry := true; hasEntry; hasEntry, isFirst = run.Remaining() > 0, false {
			previousKey := key
			key += run.ReadUvarint()
			value := run.ReadRaw(valueSize)
			if run.Err() != nil || key <= previousKey && !isFirst || run.Remaining() == 0 && key != lastKey {
				reader.Failf("the entry after key %d is truncated, out of order or does not end its run at key %d", previousKey, lastKey)
				return
			}
			visit(key, value)
		}
	}
}

// decodeCompressedLeaf validates a page after its tag. It returns a stub unless needsEntries is set.
func decodeCompressedLeaf(reader *codec.Reader, needsEntries bool) *node {
	n := new(node)
	if needsEntries {
		n.page = append(make([]byte, 0, (typicalCompressionRatio+1)*reader.Remaining()), tagLeafPage)
	}
	scanCompressedLeaf(reader, func(key uint64, value []byte) {
		if n.ref.Count++; n.ref.Count == 1 {
			n.ref.Locator = uint16(key >> 48)
		}
		var length [binary.MaxVarintLen64]byte
		n.ref.Bytes += uint64(MinKeySize + binary.PutUvarint(length[:], uint64(len(value))) + len(value))
		if needsEntries {
			n.page = codec.AppendBytes(binary.BigEndian.AppendUint64(n.page, key), value)
		}
	})
	return n
}

// searchCompressedLeaf returns the value of key, which aliases page. Unlike
// decodeCompressedLeaf, it checks only that it stays within the page.
func searchCompressedLeaf(page, key []byte) (value []byte, found bool, err error) {
	target := binary.BigEndian.Uint64(key)
	for lastKey, offset := uint64(0), 1; offset < len(page); {
		keyRange, valueSizeOffset := decodeUvarint(page, offset)
		valueSize, runSizeOffset := decodeUvarint(page, valueSizeOffset)
		runSize, runOffset := decodeUvarint(page, runSizeOffset)
		if runOffset > len(page) || runSize > uint64(len(page)-runOffset) || valueSize >= runSize {
			return nil, false, fmt.Errorf("the run at byte %d is truncated", offset)
		}
		offset = runOffset + int(runSize)
		if lastKey+keyRange >= target {
			return searchRun(page[runOffset:offset], int(valueSize), target-lastKey)
		}
		lastKey += keyRange
	}
	return nil, false, nil
}

// searchRun returns the value of the key that exceeds the one before run by distance.
func searchRun(run []byte, valueSize int, distance uint64) (value []byte, found bool, err error) {
	for offset := 0; ; {
		difference, valueOffset := decodeUvarint(run, offset)
		switch offset = valueOffset + valueSize; {
		case offset > len(run):
			return nil, false, errors.New("a run ends before its last key")
		case difference == distance:
			return run[valueOffset:offset:offset], true, nil
		case difference > distance:
			return nil, false, nil
		}
		distance -= difference
	}
}
