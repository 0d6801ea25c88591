package savepoint

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/corvane-pay/cairn/internal/cpucache"
	"github.com/corvane-pay/cairn/internal/ledger/v4/manifest"
	"github.com/corvane-pay/cairn/internal/ledger/v4/pieces"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	"github.com/corvane-pay/cairn/internal/storage"
)

const (
	// fullBlockBytes of entries end a block, which is the unit of damage.
	fullBlockBytes = 16 << 10
	// fullGroupBytes of leaves end a group, which is the entries of several blocks followed by their leaves.
	fullGroupBytes = 384 << 10
)

// tableWriter appends to the file of a table. Its first error is sticky, and later calls do nothing.
type tableWriter struct {
	table     *table
	file      vfs.File
	err       error
	fileBytes uint64
	// entries is the open block, which holds chains. leaves has the leaves of the open group, which starts at
	// table.blocks[groupStart], and those of the open block start at blockLeafOffset.
	entries, leaves []byte
	chains          manifest.Range
	groupStart      int
	blockLeafOffset int
	scratch         []byte
}

func createTable(files storage.Files, number fileNumber) *tableWriter {
	w := &tableWriter{table: &table{tableRef: tableRef{number: number}, parts: map[merkle.Hash][]extent{}}}
	w.file, w.err = files.CreateDirect(number.formatName(tableSuffix))
	return w
}

// writeExtent may modify data, as vfs.File.Write does.
func (w *tableWriter) writeExtent(data []byte) extent {
	written := extent{w.fileBytes, uint32(len(data)), crc32.Checksum(data, castagnoli)}
	if w.err == nil && len(data) > 0 {
		_, w.err = w.file.Write(data)
	}
	w.fileBytes = written.getEnd()
	return written
}

func (w *tableWriter) writeCopy(data []byte) extent {
	w.scratch = append(w.scratch[:0], data...)
	return w.writeExtent(w.scratch)
}

// padSector makes the next extent start a sector.
func (w *tableWriter) padSector() {
	w.scratch = append(w.scratch[:0], make([]byte, -w.fileBytes%sectorBytes)...)
	w.writeExtent(w.scratch)
}

// addEntry appends entry, whose chain must be above the earlier ones of its group.
func (w *tableWriter) addEntry(entry *pieces.Entry) {
	for _, part := range entry.Parts {
		w.table.parts[entry.Hash] = append(w.table.parts[entry.Hash], w.writeCopy(part))
	}
	if len(w.entries) == 0 {
		w.chains.First = entry.Chain
	}
	w.chains.Last = entry.Chain
	w.entries = append(w.entries, entry.Encoded...)
	w.leaves = entry.AppendTo(w.leaves)
	if len(w.entries) >= fullBlockBytes {
		w.finishBlock()
		if len(w.leaves) >= fullGroupBytes {
			w.finishGroup()
		}
	}
}

func (w *tableWriter) addEntries(entries []*pieces.Entry) {
	const prefetchDistance = 8
	for index, entry := range entries {
		if index+2*prefetchDistance < len(entries) {
			cpucache.PrefetchValue(entries[index+2*prefetchDistance])
			cpucache.PrefetchBytes(entries[index+prefetchDistance].Encoded)
		}
		w.addEntry(entry)
	}
}

func (w *tableWriter) finishBlock() {
	if len(w.entries) == 0 {
		return
	}
	leaves := extent{length: uint32(len(w.leaves) - w.blockLeafOffset)}
	w.table.blocks = append(w.table.blocks, block{chainRange{w.chains}, w.writeExtent(w.entries), leaves})
	w.entries = w.entries[:0]
	w.blockLeafOffset = len(w.leaves)
}

func (w *tableWriter) finishGroup() {
	w.finishBlock()
	if len(w.leaves) == 0 {
		return
	}
	w.padSector()
	leaves := w.leaves
	for ; w.groupStart < len(w.table.blocks); w.groupStart++ {
		written := &w.table.blocks[w.groupStart].leaves
		*written = w.writeExtent(leaves[:written.length])
		leaves = leaves[written.length:]
	}
	w.leaves = w.leaves[:0]
	w.blockLeafOffset = 0
}

func (w *tableWriter) addSegment(number uint64, data []byte) {
	w.table.segments = append(w.table.segments, segment{number, w.writeCopy(data)})
	w.table.segmentEnd = max(w.table.segmentEnd, number+1)
}

// finishTable writes the index, and syncs and closes the file. It does not sync the directory.
func (w *tableWriter) finishTable() (*table, error) {
	w.finishGroup()
	t := w.table
	slices.SortFunc(t.blocks, func(a, b block) int { return cmp.Compare(a.chains.First, b.chains.First) })
	for index := 1; index < len(t.blocks); index++ {
		if first := t.blocks[index].chains.First; first <= t.blocks[index-1].chains.Last {
			w.err = cmp.Or(w.err, fmt.Errorf("two blocks cover chain %d", first))
		}
	}
	slices.SortStableFunc(t.segments, func(a, b segment) int { return cmp.Compare(a.number, b.number) })
	t.segments = slices.CompactFunc(t.segments, func(a, b segment) bool { return a.number == b.number })
	w.padSector()
	t.index = w.writeExtent(t.appendIndex(nil))
	if w.err == nil {
		w.err = w.file.Sync()
	}
	writeErr := w.err
	if err := errors.Join(writeErr, w.closeFile()); err != nil {
		return nil, fmt.Errorf("write %s: %w", t.number.formatName(tableSuffix), err)
	}
	return t, nil
}

// closeFile can be repeated.
func (w *tableWriter) closeFile() (err error) {
	if w.file != nil {
		err = w.file.Close()
		w.file = nil
	}
	w.err = cmp.Or(w.err, errClosed)
	return err
}

var errClosed = errors.New("the table is closed")
