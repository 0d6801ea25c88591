package chain

import (
	"fmt"
	"slices"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// Context is what execution knows about the batch that contains the block.
type Context struct {
	Network *protocol.Network
	// Epoch is the record of the epoch that certifies the batch.
	Epoch       *protocol.EpochRecord
	BatchHeight protocol.BatchHeight
	Timestamp   protocol.Timestamp
	// IsDraining is protocol.Header.IsDraining.
	IsDraining bool
	// TrustsSequences lets re-execution take from the block each sequence that only the cold
	// channels could confirm. Set it only for a certified batch, in which a quorum has checked them.
	TrustsSequences bool
}

// Request is an operation together with its signed digest and the signing key.
type Request = engine.Request

// Effects is what a block implies for the rest of its batch.
type Effects struct {
	// Acks are the emitted acks, sorted by sender within each block.
	Acks []protocol.Ack
	// Authorizations has one element for each operation, in block order.
	Authorizations []Request
}

// Execution is the result of BuildBlock.
type Execution struct {
	// Block is nil if no input was applied. It aliases the inputs' byte slices.
	Block *protocol.Block
	// BlockBytes is an upper bound on the encoded size of Block.
	BlockBytes int
	Effects
}

// BuildBlock builds the next block from messages and then requests, each in the given
// order, and advances d past it. Request.Key is the key that the signature was verified against.
//
// It skips every input that cannot apply now: a message that is not the next of
// its channel (a duplicate emits the ack again); an operation that is invalid,
// has executed, is outside its ID's time window or needs another key; and
// whatever exceeds the block limits.
func (d *Draft) BuildBlock(context *Context, messages []protocol.Message, requests []Request) (Execution, error) {
	c, e := &d.chain, d.acquireExecutor(context)
	defer e.release()
	defer d.channels.reset()
	if err := e.applyInputs(messages, requests); err != nil {
		return Execution{}, err
	}
	var execution Execution
	e.appendEffects(&execution.Effects)
	if len(e.consumed)+len(e.executed) == 0 {
		return execution, nil
	}
	if err := e.writeNextState(c); err != nil {
		return Execution{}, err
	}
	block := c.newBlock(c.ComputeStateHash())
	block.Consumed = slices.Grow(block.Consumed, len(e.consumed))
	for _, message := range e.consumed {
		block.Consumed = append(block.Consumed, *message)
	}
	block.Operations = slices.Grow(block.Operations, len(e.executed))
	for i, result := range e.results {
		block.Operations = append(block.Operations, protocol.ExecutedOperation{Operation: *e.executed[i].Operation, Result: result})
	}
	block.Outgoing = append(block.Outgoing, e.outgoing...)
	if err := e.finishBlock(c, block.ComputeHash()); err != nil {
		return Execution{}, err
	}
	execution.Block, execution.BlockBytes = &block, e.usedBytes
	return execution, nil
}

// VerifyBlock re-executes an ordinary or checkpoint block, whose hash the caller
// has computed, and advances d past it. On success it appends to effects, which may
// be nil. The error wraps ErrBlockMismatch if BuildBlock or BuildCheckpoint would not
// build exactly this block.
func (d *Draft) VerifyBlock(context *Context, block *protocol.Block, blockHash protocol.Hash, effects *Effects) error {
	c := &d.chain
	if err := c.checkParent(block); err != nil {
		return err
	}
	e := d.acquireExecutor(context)
	defer e.release()
	defer d.channels.reset()
	if block.Checkpoint != nil {
		return e.verifyCheckpoint(c, block, blockHash)
	}
	if err := e.reexecuteBlock(block); err != nil {
		return err
	}
	if err := e.writeNextState(c); err != nil {
		return err
	}
	if expected := c.ComputeStateHash(); block.StateHash != expected {
		return newStateHashError(block, expected)
	}
	if err := e.finishBlock(c, blockHash); err != nil {
		return err
	}
	if effects != nil {
		e.appendEffects(effects)
	}
	return nil
}

func (c *Chain) checkParent(block *protocol.Block) error {
	if block.Chain != c.id || block.Height != c.height+1 || block.Previous != c.blockHash || block.PreviousBatch != c.batchHeight {
		return newMismatchError(block, "it does not follow block %s of chain %d at height %d in batch %d",
			c.blockHash, c.id, c.height, c.batchHeight)
	}
	return nil
}

// reexecuteBlock applies the inputs of block and compares its outputs, except the state hash.
func (e *executor) reexecuteBlock(block *protocol.Block) error {
	for i := range block.Operations {
		operation := &block.Operations[i].Operation
		e.requests = append(e.requests, Request{Operation: operation, Digest: operation.ComputeDigest(e.context.Network.ID)})
	}
	e.derivesKeys = true
	if e.context.TrustsSequences && e.previous.hasColdChannels() {
		e.trusted = block
	}
	if err := e.applyInputs(block.Consumed, e.requests); err != nil {
		return err
	}
	return e.compareBlock(block)
}

// compareBlock checks that e has applied every input of block, with the same
// results and outgoing messages.
func (e *executor) compareBlock(block *protocol.Block) error {
	switch {
	case len(block.Consumed)+len(block.Operations) == 0:
		return newMismatchError(block, "it has no messages and no operations")
	case len(e.consumed) != len(block.Consumed):
		return newMismatchError(block, "only %d of its %d messages can be consumed", len(e.consumed), len(block.Consumed))
	case len(e.executed) != len(block.Operations):
		return newMismatchError(block, "only %d of its %d operations can execute", len(e.executed), len(block.Operations))
	case len(e.outgoing) != len(block.Outgoing):
		return newMismatchError(block, "it has %d outgoing messages, expected %d", len(block.Outgoing), len(e.outgoing))
	}
	for i, expected := range e.results {
		if result := block.Operations[i].Result; result != expected {
			return newMismatchError(block, "operation %d has result %v, expected %v", i, result, expected)
		}
	}
	for i := range e.outgoing {
		if !block.Outgoing[i].Equal(&e.outgoing[i]) {
			return newMismatchError(block, "outgoing message %d is %+v, expected %+v", i, block.Outgoing[i], e.outgoing[i])
		}
	}
	return nil
}

func newStateHashError(block *protocol.Block, expected protocol.Hash) error {
	return newMismatchError(block, "state hash is %s, expected %s", block.StateHash, expected)
}

func newMismatchError(block *protocol.Block, format string, arguments ...any) error {
	return fmt.Errorf("%w: chain %d, height %d: %s", ErrBlockMismatch, block.Chain, block.Height, fmt.Sprintf(format, arguments...))
}
