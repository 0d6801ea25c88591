package storage

import (
	"cmp"
	"math"
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

// Savepoint is a batch whose manifest and snapshots are in the store. With the
// log from its ReplayFrom, it is the durable state of a partition. It is immutable.
type Savepoint struct {
	Certificate *protocol.Certificate
	// Unsaved lists, in ascending order, the chains whose snapshots the store lacks.
	Unsaved []UnsavedChain
}

// UnsavedChain says how to recover a chain whose latest checkpoint is not stored.
type UnsavedChain struct {
	Chain protocol.ChainID
	// Stored is the chain's last checkpoint in the store, if any.
	Stored *protocol.ManifestEntry
	// ReplayFrom is the first batch that can affect the chain after Stored, or
	// 0 if only a peer can supply the chain.
	ReplayFrom protocol.BatchHeight
}

// Height returns the height of the batch.
func (s *Savepoint) Height() protocol.BatchHeight { return s.Certificate.Header.Height }

// FindUnsaved returns the element of Unsaved for chain id, or nil.
func (s *Savepoint) FindUnsaved(id protocol.ChainID) *UnsavedChain {
	index, found := slices.BinarySearchFunc(s.Unsaved, id, func(unsaved UnsavedChain, id protocol.ChainID) int { return cmp.Compare(unsaved.Chain, id) })
	if !found {
		return nil
	}
	return &s.Unsaved[index]
}

// IsKeyOfUnsavedChain reports whether key may be part of the stored checkpoint of a chain in savepoint.Unsaved.
func (p *PartitionStore) IsKeyOfUnsavedChain(savepoint *Savepoint, key Key) bool {
	id, hasChain := key.findChain()
	unsaved := savepoint.FindUnsaved(id)
	return hasChain && unsaved != nil && unsaved.Stored != nil && (!key.isHead() || key == p.LocateHead(id, unsaved.Stored.BatchHeight))
}

// AppendTo implements codec.Encoder.
func (s *Savepoint) AppendTo(buffer []byte) []byte {
	return codec.AppendList(s.Certificate.AppendTo(buffer), s.Unsaved)
}

// Decode reads a value written by AppendTo.
func (s *Savepoint) Decode(reader *codec.Reader) {
	s.Certificate = &protocol.Certificate{}
	s.Certificate.Decode(reader)
	s.Unsaved = codec.ReadList[UnsavedChain](reader, math.MaxInt32)
}

// AppendTo implements codec.Encoder.
func (u *UnsavedChain) AppendTo(buffer []byte) []byte {
	return codec.AppendUvarint(codec.AppendOptional(codec.AppendUvarint(buffer, u.Chain), u.Stored), u.ReplayFrom)
}

// Decode reads a value written by AppendTo.
func (u *UnsavedChain) Decode(reader *codec.Reader) {
	u.Chain = codec.ReadUnsigned[protocol.ChainID](reader)
	u.Stored = codec.ReadOptional[protocol.ManifestEntry](reader)
	u.ReplayFrom = codec.ReadUnsigned[protocol.BatchHeight](reader)
}
