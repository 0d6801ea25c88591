package chain

import (
	"bytes"
	"encoding/binary"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

const (
	// shortDigestSize tells a retry from a conflicting operation. The chain's owner chooses
	// both operations, so the size must withstand a birthday search: 2^96 hashes.
	shortDigestSize = 24
	// weakDigestSize is the size before protocol.Version3. An owner finds a collision in minutes.
	weakDigestSize = 8
	// flagShortDigest is added to the encoded result of an outcome whose digest is not weak.
	flagShortDigest = 0x80
)

// Outcome is what a chain remembers about an executed operation.
type Outcome struct {
	Result protocol.Result
	// ShortDigest is a prefix of the operation's digest. With HasWeakDigest, only weakDigestSize bytes of it are set.
	ShortDigest   [shortDigestSize]byte
	HasWeakDigest bool
	BlockHeight   protocol.BlockHeight
	BatchHeight   protocol.BatchHeight
}

func (o Outcome) getDigestSize() int {
	if o.HasWeakDigest {
		return weakDigestSize
	}
	return shortDigestSize
}

// Describe returns o in the form that all protocol versions share.
func (o Outcome) Describe() engine.Outcome {
	described := engine.Outcome{Result: o.Result, BlockHeight: o.BlockHeight, BatchHeight: o.BatchHeight, HasWeakDigest: o.HasWeakDigest}
	described.DigestSize = uint8(copy(described.Digest[:], o.ShortDigest[:o.getDigestSize()]))
	return described
}

// NewOutcome returns the outcome of an operation with the given digest that executed under a protocol version.
func NewOutcome(version uint32, result protocol.Result, digest protocol.Hash, blockHeight protocol.BlockHeight, batchHeight protocol.BatchHeight) Outcome {
	outcome := Outcome{Result: result, HasWeakDigest: version < protocol.Version3, BlockHeight: blockHeight, BatchHeight: batchHeight}
	copy(outcome.ShortDigest[:outcome.getDigestSize()], digest[:])
	return outcome
}

func (o Outcome) appendTo(buffer []byte) []byte {
	result := byte(o.Result)
	if !o.HasWeakDigest {
		result |= flagShortDigest
	}
	buffer = append(append(buffer, result), o.ShortDigest[:o.getDigestSize()]...)
	return codec.AppendUvarint(codec.AppendUvarint(buffer, o.BlockHeight), o.BatchHeight)
}

func decodeOutcome(encoded []byte) (outcome Outcome, err error) {
	reader := codec.NewReader(encoded)
	result := reader.ReadUint8()
	outcome.Result, outcome.HasWeakDigest = protocol.Result(result&^flagShortDigest), result&flagShortDigest == 0
	reader.ReadFixed(outcome.ShortDigest[:outcome.getDigestSize()])
	outcome.BlockHeight = protocol.BlockHeight(reader.ReadUvarint())
	outcome.BatchHeight = protocol.BatchHeight(reader.ReadUvarint())
	return outcome, reader.Finish()
}

func isIDAfter(id, other protocol.OperationID) bool { return bytes.Compare(id[:], other[:]) > 0 }

// FindOutcome returns the outcome of operation id. If there is none, the
// operation has never executed, unless IsOutcomeDropped(id).
func (c *Chain) FindOutcome(id protocol.OperationID) (outcome Outcome, found bool, err error) {
	if isIDAfter(id, c.state.HighestExecutedID) {
		return Outcome{}, false, nil
	}
	encoded, found, err := c.openRecentOutcomes().Get(id[:])
	if !found && err == nil {
		encoded, found, err = c.openMap(MapOutcomes).Get(id[:])
	}
	if found {
		outcome, err = decodeOutcome(encoded)
	}
	return outcome, found, c.wrapMapError(MapOutcomes, err)
}

// IsOutcomeDropped reports whether id is too old for the state to tell if it
// executed. Such an ID can no longer execute.
func (c *Chain) IsOutcomeDropped(id protocol.OperationID) bool {
	return !isIDAfter(id, c.state.HighestDroppedID)
}

func (c *Chain) openRecentOutcomes() merkle.Map {
	return c.recentOutcomes.Open(mapLayouts[MapOutcomes], nil)
}

// insertOutcomes adds the outcomes in e.batch to c, a new copy of a chain.
func (e *executor) insertOutcomes(c *Chain) error {
	switch {
	case e.batch.Len() == 0:
		return nil
	case c.recentOutcomes.Count()+uint64(e.batch.Len()) > maxRecentOutcomes:
		return e.flushOutcomes(c)
	}
	return c.wrapMapError(MapOutcomes, c.recentOutcomes.Apply(mapLayouts[MapOutcomes], nil, &e.batch, e.arena))
}

// flushOutcomes moves the recent outcomes of c, a new copy of a chain, and those in
// e.batch, to its outcomes map.
func (e *executor) flushOutcomes(c *Chain) error {
	err := c.openRecentOutcomes().Iterate(nil, func(key, value []byte) bool {
		e.batch.Set(key, value)
		return true
	})
	if err != nil {
		return c.wrapMapError(MapOutcomes, err)
	}
	c.recentOutcomes = merkle.EmbeddedRoot{}
	return e.applyBatch(c, MapOutcomes)
}

// dropOutcomes removes, from a new and flushed copy of a chain, the outcomes of
// IDs with a timestamp before cutoff.
func (e *executor) dropOutcomes(c *Chain, cutoff protocol.Timestamp) error {
	if cutoff <= 0 {
		return nil
	}
	// The highest ID of the millisecond before cutoff: 48 bits of time, then ones.
	var last protocol.OperationID
	binary.BigEndian.PutUint64(last[:], uint64(cutoff)<<16-1)
	binary.BigEndian.PutUint64(last[8:], ^uint64(0))
	err := c.openMap(MapOutcomes).IterateRange(nil, last[:], func(key, _ []byte) bool {
		c.state.HighestDroppedID = protocol.OperationID(key)
		return true
	})
	if err != nil {
		return c.wrapMapError(MapOutcomes, err)
	}
	return c.deleteRange(MapOutcomes, nil, last[:], e.arena)
}
