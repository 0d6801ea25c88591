// Package pieces is the form in which the snapshots of protocol version 4 are saved and sent, and their
// verification against a manifest. docs/internals/rows.md gives the formats.
//
// The package does no I/O and reads no clock. It may import manifest, multihash, rows and the protocol packages.
package pieces

import (
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"

	"github.com/corvane-pay/cairn/internal/ledger/v4/manifest"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

const (
	// FullBytes is the size of a response from which a source adds no further snapshot.
	FullBytes = 2 << 20
	// MaxBytes bounds a response: FullBytes, the largest entry, and a leaf for each remaining chain of a piece.
	MaxBytes = 4 << 20
)

// ErrInvalid reports data that is malformed or does not match the manifest.
var ErrInvalid = errors.New("invalid snapshot data")

// Kind tells what an entry has of its chain.
type Kind uint8

// The kinds of entries.
const (
	// KindWhole has the snapshot.
	KindWhole Kind = iota
	// KindParted has the snapshot without its unfinished record, which exceeds one chunk and travels in parts.
	KindParted
	// KindLeaf has only the manifest leaf, in place of a snapshot that the source does not supply.
	KindLeaf

	kindBits = 2
)

// Entry is the checkpoint of one chain in encoded form. A piece is the Encoded fields of its chains in ascending order.
type Entry struct {
	manifest.Leaf
	Encoded []byte
	// Parts is the unfinished record of an entry of KindParted.
	Parts [][]byte
}

// GetKind returns the kind of an encoded entry.
func GetKind(encoded []byte) Kind { return Kind(encoded[0] % (1 << kindBits)) }

// AppendSnapshot appends the entry of snapshot to buffer, and returns its Entry.Parts.
func AppendSnapshot(buffer []byte, snapshot *v4.Snapshot) (extended []byte, parts [][]byte) {
	start := len(buffer)
	buffer = append(buffer, make([]byte, usualHeaderBytes)...)
	if len(snapshot.Unfinished) <= v4.UnfinishedChunkMessages {
		return finishEntry(snapshot.AppendTo(buffer), start, KindWhole), nil
	}
	record, parts := encodeParts(snapshot.Unfinished)
	withoutRecord := v4.Snapshot{Row: snapshot.Row, Extension: snapshot.Extension}
	return finishEntry(record.AppendTo(withoutRecord.AppendTo(buffer)), start, KindParted), parts
}

// AppendLeaf appends the entry of KindLeaf for leaf.
func AppendLeaf(buffer []byte, leaf *manifest.Leaf) []byte {
	start := len(buffer)
	buffer = codec.AppendUvarint(append(buffer, make([]byte, usualHeaderBytes)...), leaf.Chain)
	return finishEntry(append(buffer, leaf.Hash[:]...), start, KindLeaf)
}

// usualHeaderBytes is the size of the header of an entry of 32 to 4,095 bytes. None is shorter.
const usualHeaderBytes = 2

// finishEntry writes the header of the entry at buffer[start:], for which usualHeaderBytes are reserved.
func finishEntry(buffer []byte, start int, kind Kind) []byte {
	header := uint64(len(buffer)-start-usualHeaderBytes)<<kindBits | uint64(kind)
	if extraBytes := (bits.Len64(header)+6)/7 - usualHeaderBytes; extraBytes > 0 {
		buffer = slices.Insert(buffer, start, make([]byte, extraBytes)...)
	}
	binary.PutUvarint(buffer[start:], header)
	return buffer
}

// measureHeader returns the sizes of the header and of the whole entry at the start of data, or zeros if there is none.
func measureHeader(data []byte) (headerBytes, size int) {
	header, headerBytes := codec.DecodeUvarintAt(data, 0)
	if headerBytes > len(data) || header>>kindBits > uint64(len(data)-headerBytes) {
		return 0, 0
	}
	return headerBytes, headerBytes + int(header>>kindBits)
}

// CountEntries returns the number of entries at the start of data, and how many of those are of KindLeaf.
func CountEntries(data []byte) (entryCount, leafCount int) {
	for _, size := measureHeader(data); size > 0; _, size = measureHeader(data) {
		entryCount++
		if GetKind(data) == KindLeaf {
			leafCount++
		}
		data = data[size:]
	}
	return entryCount, leafCount
}

// MeasureEntry returns the chain and the size of the entry at the start of data. size is 0 if there is none.
func MeasureEntry(data []byte) (chain protocol.ChainID, size int) {
	headerBytes, size := measureHeader(data)
	id, idBytes := codec.DecodeUvarint(data[headerBytes:])
	if idBytes <= 0 || headerBytes+idBytes > size {
		return 0, 0
	}
	return protocol.ChainID(id), size
}
