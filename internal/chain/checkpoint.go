package chain

import (
	"github.com/corvane-pay/cairn/internal/protocol"
)

// Checkpoint returns the next checkpoint block of c and the version after it. It
// drops the outcomes that are past their retention. Pending messages never
// prevent a checkpoint (P4): the outbox becomes its unfinished record.
func (c *Chain) Checkpoint(context *Context) (*Chain, *protocol.Block, error) {
	next, block, err := c.buildCheckpoint(context)
	if err != nil {
		return nil, nil, err
	}
	next.advanceHeight(context.BatchHeight, block.ComputeHash())
	return next, &block, nil
}

func (c *Chain) verifyCheckpoint(context *Context, block *protocol.Block, blockHash protocol.Hash) (*Chain, error) {
	next, expected, err := c.buildCheckpoint(context)
	switch {
	case err != nil:
		return nil, err
	case len(block.Consumed)+len(block.Operations)+len(block.Outgoing) > 0:
		return nil, newMismatchError(block, "a checkpoint block has messages or operations")
	case block.StateHash != expected.StateHash:
		return nil, newMismatchError(block, "state hash is %s, expected %s", block.StateHash, expected.StateHash)
	case *block.Checkpoint != *expected.Checkpoint:
		return nil, newMismatchError(block, "checkpoint is %+v, expected %+v", *block.Checkpoint, *expected.Checkpoint)
	}
	next.advanceHeight(context.BatchHeight, blockHash)
	return next, nil
}

// buildCheckpoint returns the checkpoint block, and a copy of c with the state
// after it but still at the height before it.
func (c *Chain) buildCheckpoint(context *Context) (*Chain, protocol.Block, error) {
	e := acquireExecutor(c, context)
	defer e.release()
	next := new(*c)
	if err := next.flushOutcomes(&e.batch); err != nil {
		return nil, protocol.Block{}, err
	}
	if err := next.dropOutcomes(context.Timestamp.Add(-context.Network.OutcomeRetention)); err != nil {
		return nil, protocol.Block{}, err
	}
	block := c.newBlock(next.ComputeStateHash())
	block.Checkpoint = next.describeCheckpoint()
	return next, block, nil
}

func (c *Chain) describeCheckpoint() *protocol.Checkpoint {
	checkpoint := &protocol.Checkpoint{Unfinished: c.openMap(MapOutbox).Root()}
	for kind := range c.roots {
		checkpoint.SnapshotBytes += c.roots[kind].Bytes()
	}
	return checkpoint
}
