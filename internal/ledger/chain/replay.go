package chain

import (
	"cmp"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// Replayer re-executes a run of certified blocks of one chain. Unlike a Draft, it
// rewrites each page of recent channels once, reads no cold channel, and computes only the
// last state hash. That hash covers the effects of the whole run. See docs/internals/earlier-versions.md#rejoin.
//
// The zero Replayer is ready for Start, and can be reused. After an error, only Start is valid.
type Replayer struct {
	draft    Draft
	executor executor
	// stateHash is that of the last applied block.
	stateHash protocol.Hash
}

// Start begins a run at version, which must not be zero. acks are all the incoming
// acks of the run. An ack follows the messages that it covers, so applying it first
// and never queueing those messages gives the same outbox.
func (r *Replayer) Start(version *Resident, source PageSource, acks []protocol.Ack) error {
	r.draft.Load(version, source)
	r.executor.reset()
	if r.draft.chain.OutboxCount() > 0 {
		if err := r.draft.ApplyAcks(acks); err != nil {
			return err
		}
	}
	r.draft.attachExecutor(&r.executor)
	for _, ack := range acks {
		channel, err := r.executor.loadChannel(ack.Recipient)
		if err != nil {
			return err
		}
		channel.acknowledged = max(channel.acknowledged, ack.Sequence)
	}
	return nil
}

// ApplyBlock re-executes the next block, which must not be a checkpoint. It compares
// everything but the state hash and the sequences of cold channels. The error may wrap ErrBlockMismatch.
func (r *Replayer) ApplyBlock(context *Context, block *protocol.Block, blockHash protocol.Hash) error {
	c, e := &r.draft.chain, &r.executor
	if err := c.checkParent(block); err != nil {
		return err
	}
	e.startBlock(context)
	e.context.TrustsSequences = true
	defer e.resetBlock()
	if err := e.reexecuteBlock(block); err != nil {
		return err
	}
	r.stateHash = block.StateHash
	return cmp.Or(e.writeBlockState(c), e.finishBlock(c, blockHash))
}

// Finish returns the version after the run, which replaces that of Start. The error wraps
// ErrBlockMismatch if its state hash is not that of the last block.
func (r *Replayer) Finish() (Resident, error) {
	c := &r.draft.chain
	if c.height == r.draft.loadedHeight {
		return r.draft.BuildUpdate(nil).next, nil
	}
	if err := r.executor.writeChannels(c); err != nil {
		return Resident{}, err
	}
	if expected := c.ComputeStateHash(); r.stateHash != expected {
		return Resident{}, newStateHashError(&protocol.Block{Chain: c.id, Height: c.height, StateHash: r.stateHash}, expected)
	}
	return r.draft.BuildUpdate(nil).next, nil
}
