package chain

import (
	"encoding/binary"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

// This file exposes what only the conversion to protocol version 4 reads.

// GetUnpaidBytes returns the usage of the quota of unpaid bytes, and the hour of its latest increase.
func (c *Controls) GetUnpaidBytes() (amount, hour uint64) {
	return c.unpaidBytes.amount, c.unpaidBytes.hour
}

// GetChosenPolicy returns the subscription policy that the owner has set, or 0.
func (c *Controls) GetChosenPolicy() protocol.SubscriptionPolicy { return c.subscriptionPolicy }

// OpenChain returns the version at the checkpoint, which reads its stored pages from source. It refers to the data of h.
func (h *Head) OpenChain(source PageSource) *Chain {
	return &Chain{
		id: h.Block.Chain, height: h.Block.Height, batchHeight: h.entry.BatchHeight,
		blockHash: h.entry.BlockHash, state: h.commitment.state, roots: h.roots, source: source,
	}
}

// GetRecordsRoot returns the root of the records.
func (c *Chain) GetRecordsRoot() merkle.Ref { return c.openMap(MapRecords).Root() }

// IterateOutcomes calls visit, in ascending order, for each outcome whose ID has a timestamp of at least from.
// The latest block of c must be a checkpoint. visit must not retain its arguments.
func (c *Chain) IterateOutcomes(from protocol.Timestamp, visit func(*protocol.OperationID, *Outcome)) error {
	if c.state.HighestExecutedID.Timestamp() < from {
		return nil
	}
	var first protocol.OperationID
	var outcome Outcome
	binary.BigEndian.PutUint64(first[:], uint64(max(from, 0))<<16)
	return c.iterateMap(MapOutcomes, first[:], nil, func(key, value []byte) (_ bool, err error) {
		if outcome, err = decodeOutcome(value); err == nil {
			visit((*protocol.OperationID)(key), &outcome)
		}
		return true, err
	})
}
