package chain

import (
	"bytes"
	"encoding/binary"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

// shortDigestSize is enough to tell a retry from a conflicting operation: only
// the chain's owner can sign a collision, and it would not execute either way.
const shortDigestSize = 8

// Outcome is what a chain remembers about an executed operation.
type Outcome struct {
	Result protocol.Result
	// ShortDigest is a prefix of the operation's digest.
	ShortDigest [shortDigestSize]byte
	BlockHeight protocol.BlockHeight
	BatchHeight protocol.BatchHeight
}

// MatchesDigest reports whether an operation with the same ID and the given
// digest is a retry of the executed one, and not a conflict.
func (o Outcome) MatchesDigest(digest protocol.Hash) bool {
	return o.ShortDigest == [shortDigestSize]byte(digest[:])
}

// NewOutcome returns the outcome of an operation with the given digest.
func NewOutcome(result protocol.Result, digest protocol.Hash, blockHeight protocol.BlockHeight, batchHeight protocol.BatchHeight) Outcome {
	return Outcome{result, [shortDigestSize]byte(digest[:]), blockHeight, batchHeight}
}

func (o Outcome) appendTo(buffer []byte) []byte {
	buffer = append(append(buffer, byte(o.Result)), o.ShortDigest[:]...)
	return codec.AppendUvarint(codec.AppendUvarint(buffer, o.BlockHeight), o.BatchHeight)
}

func decodeOutcome(encoded []byte) (outcome Outcome, err error) {
	reader := codec.NewReader(encoded)
	outcome.Result = protocol.Result(reader.ReadUint8())
	reader.ReadFixed(outcome.ShortDigest[:])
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
