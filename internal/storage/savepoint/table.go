package savepoint

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"maps"
	"math"
	"slices"
	"sort"

	"github.com/corvane-pay/cairn/internal/ledger/v4/manifest"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

const (
	tableSuffix     = ".table"
	savepointSuffix = ".savepoint"
	// sectorBytes is the alignment of direct I/O, and the usual unit of damage.
	sectorBytes = 4 << 10
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// fileNumber names a file of a Store. Later files have higher numbers.
type fileNumber uint64

func (n fileNumber) formatName(suffix string) string { return fmt.Sprintf("%010d%s", n, suffix) }

// extent is a range of a table's file, and its checksum.
type extent struct {
	offset           uint64
	length, checksum uint32
}

func (e *extent) getEnd() uint64 { return e.offset + uint64(e.length) }

func (e *extent) AppendTo(buffer []byte) []byte {
	return binary.BigEndian.AppendUint32(codec.AppendUvarint(codec.AppendUvarint(buffer, e.offset), e.length), e.checksum)
}

func (e *extent) Decode(reader *codec.Reader) {
	e.offset = reader.ReadUvarint()
	e.length = codec.ReadUnsigned[uint32](reader)
	var checksum [4]byte
	reader.ReadFixed(checksum[:])
	e.checksum = binary.BigEndian.Uint32(checksum[:])
}

// chainRange gives manifest.Range an encoding.
type chainRange struct{ manifest.Range }

func (r *chainRange) AppendTo(buffer []byte) []byte {
	return codec.AppendUvarint(codec.AppendUvarint(buffer, r.First), r.Last)
}

func (r *chainRange) Decode(reader *codec.Reader) {
	r.First = protocol.ChainID(reader.ReadUvarint())
	r.Last = protocol.ChainID(reader.ReadUvarint())
}

// block is consecutive chains of a table. Their entries and their leaves share no sector, and each can stand in
// for the other: leaves follow from entries, and a leaf is enough to refuse its chain alone.
type block struct {
	chains          chainRange
	entries, leaves extent
}

func (b *block) AppendTo(buffer []byte) []byte {
	return b.leaves.AppendTo(b.entries.AppendTo(b.chains.AppendTo(buffer)))
}

func (b *block) Decode(reader *codec.Reader) {
	b.chains.Decode(reader)
	b.entries.Decode(reader)
	b.leaves.Decode(reader)
}

// segment locates one segment of the outcome log.
type segment struct {
	number uint64
	data   extent
}

func (s *segment) AppendTo(buffer []byte) []byte {
	return s.data.AppendTo(codec.AppendUvarint(buffer, s.number))
}

func (s *segment) Decode(reader *codec.Reader) {
	s.number = reader.ReadUvarint()
	s.data.Decode(reader)
}

// tableRef is what a savepoint's file says about a table.
type tableRef struct {
	number fileNumber
	// index is the end of the file.
	index extent
	// segmentEnd is the number of its highest segment plus 1, or 0 for a table of chains.
	segmentEnd uint64
}

func (r *tableRef) AppendTo(buffer []byte) []byte {
	return codec.AppendUvarint(r.index.AppendTo(codec.AppendUvarint(buffer, r.number)), r.segmentEnd)
}

func (r *tableRef) Decode(reader *codec.Reader) {
	r.number = fileNumber(reader.ReadUvarint())
	r.index.Decode(reader)
	r.segmentEnd = reader.ReadUvarint()
}

// table is the index of an immutable file, which has either chains or segments.
type table struct {
	tableRef
	// blocks and segments are in ascending order, whatever their order in the file.
	blocks   []block
	segments []segment
	// parts has the parts of each unfinished record that its entry does not include, by the chain's leaf.
	parts map[merkle.Hash][]extent
	// lostRanges may have had entries of which nothing is left, so an older table's entry there can be outdated.
	lostRanges []chainRange
}

func (t *table) appendIndex(buffer []byte) []byte {
	buffer = codec.AppendList(codec.AppendList(codec.AppendList(buffer, t.blocks), t.segments), t.lostRanges)
	buffer = codec.AppendCount(buffer, len(t.parts))
	for _, leaf := range slices.SortedFunc(maps.Keys(t.parts), func(a, b merkle.Hash) int { return bytes.Compare(a[:], b[:]) }) {
		buffer = codec.AppendList(append(buffer, leaf[:]...), t.parts[leaf])
	}
	return buffer
}

func (t *table) decodeIndex(data []byte) error {
	reader := codec.NewReader(data)
	t.blocks = codec.ReadList[block](reader, math.MaxInt32)
	t.segments = codec.ReadList[segment](reader, math.MaxInt32)
	t.lostRanges = codec.ReadList[chainRange](reader, math.MaxInt32)
	t.parts = map[merkle.Hash][]extent{}
	for range reader.ReadCount(math.MaxInt32) {
		var leaf merkle.Hash
		reader.ReadFixed(leaf[:])
		t.parts[leaf] = codec.ReadList[extent](reader, math.MaxInt32)
	}
	return reader.Finish()
}

// selectBlocks returns the blocks that overlap chains.
func (t *table) selectBlocks(chains manifest.Range) []block {
	start := sort.Search(len(t.blocks), func(index int) bool { return t.blocks[index].chains.Last >= chains.First })
	end := sort.Search(len(t.blocks), func(index int) bool { return t.blocks[index].chains.First > chains.Last })
	return t.blocks[start:end]
}
