package storage

import (
	"math"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

// Savepoint is a batch whose manifest and snapshots are in the store. With the
// log from its ReplayFrom, it is the durable state of a partition. It is immutable.
type Savepoint struct {
	Certificate *protocol.Certificate
	// Unsaved lists the chains whose snapshots the store lacks.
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
