// Package savepoint stores the savepoints of one partition under protocol version 4: its chains' snapshots as an
// immutable base and sorted deltas, and the segments of its outcome log. docs/internals/rows.md gives the formats.
//
// Methods block unless they say otherwise, and are safe for concurrent use. The package starts no goroutine and
// reads no clock. It may import cpucache, manifest, pieces, storage and the protocol packages.
package savepoint

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math"
	"slices"

	"github.com/corvane-pay/cairn/internal/ledger/v4/manifest"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	"github.com/corvane-pay/cairn/internal/storage"
)

// formatLine starts a savepoint's file. Its version also covers the tables.
const formatLine = "cairn savepoint 1\n"

// Description is what the owner of a Store says about a savepoint.
type Description struct {
	Height       protocol.BatchHeight
	ManifestRoot merkle.Ref
	// OutlineProof is the result of manifest.Tree.ProveOutline at Height.
	OutlineProof manifest.Proof
	// Record is opaque to the store.
	Record []byte
	// FirstSegment is the lowest segment of the outcome log that the savepoint has.
	FirstSegment uint64
}

// Unsaved is a chain whose latest checkpoint a savepoint has only as a leaf.
type Unsaved struct {
	manifest.Leaf
	// ReplayFrom is opaque to the store. It is meant for a replay from Lease.ReadStoredSnapshot.
	ReplayFrom protocol.BatchHeight
}

func findUnsaved(unsaved []Unsaved, chain protocol.ChainID) (index int, found bool) {
	return slices.BinarySearchFunc(unsaved, chain, func(u Unsaved, chain protocol.ChainID) int { return cmp.Compare(u.Chain, chain) })
}

// Savepoint is the durable state of a partition at one batch. It is immutable.
type Savepoint struct {
	Description
	Outline *manifest.Outline
	// Unsaved is in ascending order of chain.
	Unsaved []Unsaved

	number fileNumber
	// generation is the number of the first savepoint of the latest restore. Only the highest generation counts.
	generation fileNumber
	// chainTables and segmentTables are oldest first.
	chainTables, segmentTables []*table
}

func (s *Savepoint) listTables() []*table { return slices.Concat(s.chainTables, s.segmentTables) }

func (s *Savepoint) encodeFile() []byte {
	buffer := codec.AppendUvarint(codec.AppendUvarint([]byte(formatLine), s.generation), s.Height)
	buffer = codec.AppendBytes(s.ManifestRoot.AppendTo(buffer), s.OutlineProof)
	buffer = codec.AppendUvarint(codec.AppendBytes(buffer, s.Record), s.FirstSegment)
	buffer = codec.AppendCount(buffer, len(s.Unsaved))
	for index := range s.Unsaved {
		buffer = codec.AppendUvarint(s.Unsaved[index].AppendTo(buffer), s.Unsaved[index].ReplayFrom)
	}
	tables := s.listTables()
	buffer = codec.AppendCount(buffer, len(tables))
	for _, t := range tables {
		buffer = t.AppendTo(buffer)
	}
	return binary.BigEndian.AppendUint32(buffer, crc32.Checksum(buffer, castagnoli))
}

// decodeFile returns a savepoint without its number and its tables, and the references to those.
func decodeFile(content []byte) (*Savepoint, []tableRef, error) {
	end := len(content) - crc32.Size
	if end < 0 || binary.BigEndian.Uint32(content[end:]) != crc32.Checksum(content[:end], castagnoli) {
		return nil, nil, fmt.Errorf("%w: wrong checksum", storage.ErrCorrupt)
	}
	fields, hasFormat := bytes.CutPrefix(content[:end], []byte(formatLine))
	if !hasFormat {
		return nil, nil, fmt.Errorf("%w: it does not start with %q", storage.ErrIncompatible, formatLine)
	}
	reader := codec.NewReader(fields)
	s := &Savepoint{generation: fileNumber(reader.ReadUvarint())}
	s.Height = protocol.BatchHeight(reader.ReadUvarint())
	s.ManifestRoot.Decode(reader)
	s.OutlineProof = reader.ReadBytes(math.MaxInt32)
	s.Record = reader.ReadBytes(math.MaxInt32)
	s.FirstSegment = reader.ReadUvarint()
	s.Unsaved = codec.ReadListFunc(reader, math.MaxInt32, func(unsaved *Unsaved) {
		var leaf [manifest.LeafBytes]byte
		reader.ReadFixed(leaf[:])
		*unsaved = Unsaved{manifest.DecodeLeaf(leaf[:]), protocol.BatchHeight(reader.ReadUvarint())}
	})
	references := codec.ReadList[tableRef](reader, math.MaxInt32)
	err := reader.Finish()
	if err == nil {
		s.Outline, err = s.OutlineProof.VerifyOutline(s.ManifestRoot)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("%w: %w", storage.ErrCorrupt, err)
	}
	return s, references, nil
}

// FindUnsaved returns the element of Unsaved for chain.
func (s *Savepoint) FindUnsaved(chain protocol.ChainID) (unsaved Unsaved, found bool) {
	index, found := findUnsaved(s.Unsaved, chain)
	if !found {
		return Unsaved{}, false
	}
	return s.Unsaved[index], true
}
