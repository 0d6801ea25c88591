package chain

import (
	"github.com/corvane-pay/cairn/internal/protocol"
)

// BuildCheckpoint returns the next checkpoint block and advances d past it. Outside a drain, it drops
// the outcomes that are past their retention, and may move recent channels. Pending
// messages never prevent a checkpoint (P4): the outbox becomes its unfinished record.
func (d *Draft) BuildCheckpoint(context *Context) (*protocol.Block, error) {
	e := d.acquireExecutor(context)
	defer e.release()
	d.channels.reset()
	block, err := e.prepareCheckpoint(&d.chain)
	if err != nil {
		return nil, err
	}
	d.chain.advanceHeight(context.BatchHeight, block.ComputeHash())
	return &block, nil
}

// verifyCheckpoint advances c, a new copy of a chain, past a checkpoint block.
func (e *executor) verifyCheckpoint(c *Chain, block *protocol.Block, blockHash protocol.Hash) error {
	expected, err := e.prepareCheckpoint(c)
	switch {
	case err != nil:
		return err
	case len(block.Consumed)+len(block.Operations)+len(block.Outgoing) > 0:
		return newMismatchError(block, "a checkpoint block has messages or operations")
	case block.StateHash != expected.StateHash:
		return newStateHashError(block, expected.StateHash)
	case *block.Checkpoint != *expected.Checkpoint:
		return newMismatchError(block, "checkpoint is %+v, expected %+v", *block.Checkpoint, *expected.Checkpoint)
	}
	c.advanceHeight(e.context.BatchHeight, blockHash)
	return nil
}

// prepareCheckpoint gives c, a new copy of a chain, the state after its next checkpoint
// block, but not the height, and returns that block.
func (e *executor) prepareCheckpoint(c *Chain) (protocol.Block, error) {
	if err := e.flushOutcomes(c); err != nil {
		return protocol.Block{}, err
	}
	// Payments wait for a drain, and the conversion omits old outcomes and all channels anyway.
	if !e.context.IsDraining {
		if err := e.dropOutcomes(c, e.context.Timestamp.Add(-e.context.Network.OutcomeRetention)); err != nil {
			return protocol.Block{}, err
		}
		if err := e.moveRecentChannels(c); err != nil {
			return protocol.Block{}, err
		}
	}
	block := c.newBlock(c.ComputeStateHash())
	block.Checkpoint = c.describeCheckpoint()
	return block, nil
}

func (c *Chain) describeCheckpoint() *protocol.Checkpoint {
	checkpoint := &protocol.Checkpoint{Unfinished: c.openMap(MapOutbox).Root()}
	for kind := range c.roots {
		checkpoint.SnapshotBytes += c.roots[kind].Bytes()
	}
	return checkpoint
}
