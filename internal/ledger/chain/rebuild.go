package chain

import "github.com/corvane-pay/cairn/internal/protocol"

// outgoingArrayLength is the number of outgoing messages that a Rebuilder allocates at once.
const outgoingArrayLength = 32

// Rebuilder completes blocks of which only the inputs are known, and accumulates
// their Effects. The zero Rebuilder is ready to use.
type Rebuilder struct {
	Effects
	// outgoing is the unused part of the array that holds the blocks' outgoing messages.
	outgoing []protocol.Message
}

// RebuildBlock executes the messages and operations of block, sets its other fields and advances d past
// it. VerifyBlock accepts the result. The error wraps ErrBlockMismatch if an input cannot apply.
func (r *Rebuilder) RebuildBlock(context *Context, d *Draft, block *protocol.Block) (blockHash protocol.Hash, encodedBytes int, err error) {
	c, e := &d.chain, d.acquireExecutor(context)
	defer e.release()
	defer d.channels.reset()
	if err := e.applyBlockInputs(block); err != nil {
		return blockHash, 0, err
	}
	if err := e.writeNextState(c); err != nil {
		return blockHash, 0, err
	}
	consumed, operations := block.Consumed, block.Operations
	for i, result := range e.results {
		operations[i].Result = result
	}
	*block = c.newBlock(c.ComputeStateHash())
	block.Consumed, block.Operations, block.Outgoing = consumed, operations, r.copyMessages(e.outgoing)
	blockHash, encodedBytes = e.hashBlock(block)
	if err := e.finishBlock(c, blockHash); err != nil {
		return blockHash, 0, err
	}
	e.appendEffects(&r.Effects)
	return blockHash, encodedBytes, nil
}

func (r *Rebuilder) copyMessages(messages []protocol.Message) []protocol.Message {
	count := len(messages)
	if count == 0 {
		return nil
	}
	if len(r.outgoing) < count {
		r.outgoing = make([]protocol.Message, max(count, outgoingArrayLength))
	}
	copied := r.outgoing[:count:count]
	r.outgoing = r.outgoing[count:]
	copy(copied, messages)
	return copied
}

// RebuildCheckpoint is BuildCheckpoint with its result in *block.
func (d *Draft) RebuildCheckpoint(context *Context, block *protocol.Block) (blockHash protocol.Hash, encodedBytes int, err error) {
	e := d.acquireExecutor(context)
	defer e.release()
	d.channels.reset()
	if *block, err = e.prepareCheckpoint(&d.chain); err != nil {
		return blockHash, 0, err
	}
	blockHash, encodedBytes = e.hashBlock(block)
	d.chain.advanceHeight(context.BatchHeight, blockHash)
	return blockHash, encodedBytes, nil
}

func (e *executor) hashBlock(block *protocol.Block) (blockHash protocol.Hash, encodedBytes int) {
	e.buffer = block.AppendTo(e.buffer[:0])
	return protocol.ComputeBlockHash(e.buffer), len(e.buffer)
}
