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

// GetState returns the scalar state at the checkpoint.
func (h *Head) GetState() State { return h.commitment.state }

// GetRecordsRoot returns the root of the records at the checkpoint.
func (h *Head) GetRecordsRoot() merkle.Ref { return h.getRoot(MapRecords) }

// IterateOutcomes calls visit, in ascending order, for each outcome at the checkpoint whose ID has a timestamp of at least from.
func (h *Head) IterateOutcomes(source PageSource, from protocol.Timestamp, visit func(protocol.OperationID, Outcome)) error {
	if h.commitment.state.HighestExecutedID.Timestamp() < from {
		return nil
	}
	var first protocol.OperationID
	binary.BigEndian.PutUint64(first[:], uint64(max(from, 0))<<16)
	c := &Chain{id: h.Block.Chain, height: h.Block.Height, roots: h.roots, source: source}
	return c.iterateMap(MapOutcomes, first[:], nil, func(key, value []byte) (bool, error) {
		outcome, err := decodeOutcome(value)
		if err == nil {
			visit(protocol.OperationID(key), outcome)
		}
		return true, err
	})
}
