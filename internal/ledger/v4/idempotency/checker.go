package idempotency

import (
	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// Checker decides the keys of the operations of one batch. A result depends only on the table and on the earlier
// operations of the same chain, so it depends neither on the order of the blocks nor on the chains that a node excludes.
type Checker struct {
	table *Table
	now   protocol.Timestamp
	// uses and counts hold what the batch has added so far.
	uses   map[v4.KeyID]v4.KeyUse
	counts map[protocol.ChainID]uint32
}

// Reset starts a pass over the operations of the batch at time now that follows table.
func (c *Checker) Reset(table *Table, now protocol.Timestamp) {
	c.table, c.now = table, now
	clear(c.uses)
	clear(c.counts)
}

// CheckKey returns protocol.ResultRepeated or protocol.ResultKeyConflict with the ID of the operation that has
// used the key of operation. For a free key, it returns protocol.ResultApplied if the partition and
// the chain, which may have liveKeyLimit, have room for it, and otherwise protocol.ResultQuotaExceeded.
func (c *Checker) CheckKey(operation *protocol.Operation, liveKeyLimit uint64) (result protocol.Result, firstID protocol.OperationID) {
	id := v4.ComputeKeyID(operation)
	first, found := c.uses[id]
	if !found {
		first, found = c.table.findUse(id, c.now)
	}
	chainCount := uint64(c.table.counts[operation.Chain] + c.counts[operation.Chain])
	switch {
	case found && first.FieldsDigest == v4.NewKeyUse(operation).FieldsDigest:
		return protocol.ResultRepeated, first.OperationID
	case found:
		return protocol.ResultKeyConflict, first.OperationID
	case chainCount >= liveKeyLimit || !hasBudget(c.table.entries.Bytes(), chainCount):
		return protocol.ResultQuotaExceeded, firstID
	}
	return protocol.ResultApplied, firstID
}

// hasBudget reports whether a partition with keyBytes of keys has room for another of a chain with chainCount.
func hasBudget(keyBytes, chainCount uint64) bool {
	if chainCount < v4.MinKeyShare {
		return keyBytes < v4.KeyBudgetBytes
	}
	return keyBytes < v4.SharedKeyBytes
}

// UseKey records the key of an applied operation for the later calls of CheckKey.
func (c *Checker) UseKey(operation *protocol.Operation) {
	if c.uses == nil {
		c.uses, c.counts = map[v4.KeyID]v4.KeyUse{}, map[protocol.ChainID]uint32{}
	}
	use := v4.NewKeyUse(operation)
	c.uses[use.KeyID] = use
	c.counts[operation.Chain]++
}
