package worker

import (
	"cmp"
	"slices"

	"github.com/corvane-pay/cairn/internal/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// Input is what a leader offers for the next batch. Each list may be in any
// order of chains; the order within a chain is kept.
type Input struct {
	Timestamp protocol.Timestamp
	// Epoch is the record of the epoch that certifies the batch.
	Epoch *protocol.EpochRecord
	// Operations carry the key that their signature was verified against.
	Operations []chain.Request
	Messages   []protocol.Message
	Acks       []protocol.Ack
	// Checkpoints lists chains to checkpoint beside those that are due.
	Checkpoints []protocol.ChainID
	// MaxCheckpoints, unless it is 0, lowers Options.MaxBatchCheckpoints.
	MaxCheckpoints int
	// Skip, if set, reports the chains that cannot get a quorum. They get no block
	// and emit no ack.
	Skip        func(protocol.ChainID) bool
	EpochChange *protocol.EpochChange
}

// chainInput is the part of an Input that can become one chain's block.
type chainInput struct {
	messages []protocol.Message
	requests []chain.Request
	result   chain.Execution
	// version is the chain after the steps so far, or nil if it is not running.
	version *chain.Chain
}

// Build returns the batch at NextHeight with as much of input as can apply and
// fits, and the checkpoints that are due. It leaves out chains that are not running.
func (l *Ledger) Build(input Input) (*Execution, error) {
	if l.failure != nil {
		return nil, l.failure
	}
	context := &chain.Context{Network: l.config.Network, Epoch: input.Epoch, BatchHeight: l.NextHeight(), Timestamp: input.Timestamp}
	execution := &Execution{Body: &protocol.Body{EpochChange: input.EpochChange}, context: context}
	due := l.selectCheckpoints(input.Timestamp, input.Checkpoints, cmp.Or(input.MaxCheckpoints, maxCheckpoints), input.Skip)
	changes, inputs := splitInput(&input, due)
	l.runChanges(changes, func(index int) {
		c, offered := &changes[index], &inputs[index]
		if !l.prepareChange(c) {
			return
		}
		current := c.worker.current.Unpack(l.pages)
		acknowledged, err := current.ApplyAcks(c.incomingAcks)
		if acknowledged == current {
			c.incomingAcks = nil // They would only cause another checkpoint.
		}
		if err == nil && len(offered.messages)+len(offered.requests) > 0 {
			offered.result, err = acknowledged.Execute(context, offered.messages, offered.requests)
		}
		if c.err = err; err == nil {
			offered.version = acknowledged
		}
	})
	execution.Authorizations = l.admitBlocks(changes, inputs)
	l.runChanges(changes, func(index int) {
		c, version := &changes[index], inputs[index].version
		if version == nil {
			return
		}
		if _, isDue := slices.BinarySearch(due, c.id); isDue && (c.block != nil || c.worker.exists()) {
			if version, c.checkpoint, c.err = version.Checkpoint(context); c.err != nil {
				return
			}
			c.checkpointHash = new(version.BlockHash())
		}
		c.next = version.Pack()
	})
	execution.changes = slices.DeleteFunc(changes, func(c change) bool {
		return c.next.IsZero() || !c.hasEffects() && c.checkpoint == nil && len(c.emittedAcks) == 0
	})
	execution.assembleBody()
	return execution, l.computeRoots(execution)
}

// splitInput returns, in chain order, a change and its inputs for each chain
// that input or due names.
func splitInput(input *Input, due []protocol.ChainID) ([]change, []chainInput) {
	acks := groupByChain(input.Acks[:min(len(input.Acks), maxIncomingAcks)], getAckSender)
	messages := groupByChain(input.Messages, func(message *protocol.Message) protocol.ChainID { return message.Recipient })
	requests := groupByChain(input.Operations, func(request *chain.Request) protocol.ChainID { return request.Operation.Chain })
	checkpoints := groupByChain(due, func(id *protocol.ChainID) protocol.ChainID { return *id })
	countRemaining := func() int {
		return acks.countRemaining() + messages.countRemaining() + requests.countRemaining() + checkpoints.countRemaining()
	}
	changes, inputs := make([]change, 0, countRemaining()), make([]chainInput, 0, countRemaining())
	for countRemaining() > 0 {
		id := min(acks.peekChain(), messages.peekChain(), requests.peekChain(), checkpoints.peekChain())
		offered := chainInput{messages: messages.takeItems(id), requests: requests.takeItems(id)}
		if input.Skip != nil && input.Skip(id) {
			offered = chainInput{}
		}
		checkpoints.takeItems(id)
		changes, inputs = append(changes, change{id: id, incomingAcks: acks.takeItems(id)}), append(inputs, offered)
	}
	return changes, inputs
}

// admitBlocks moves blocks and emitted acks from inputs to changes while they fit
// the batch, and returns their authorizations. The first chain varies with the
// height, so that a sustained overload starves no range of IDs.
func (l *Ledger) admitBlocks(changes []change, inputs []chainInput) (authorizations []chain.Request) {
	const rotationMultiplier = 0x9e3779b1
	usedBytes, limitBytes := 0, min(l.config.MaxBatchBytes, maxBlocksBytes)
	for step := range uint64(len(changes)) {
		index := (uint64(uint32(l.height)*rotationMultiplier) + step) % uint64(len(changes))
		c, result := &changes[index], &inputs[index].result
		size := result.BlockBytes + len(result.Acks)*ackBytes
		if inputs[index].version == nil || size == 0 || usedBytes > 0 && usedBytes+size > limitBytes {
			continue
		}
		usedBytes += size
		inputs[index].version, c.block, c.emittedAcks = result.Chain, result.Block, result.Acks
		authorizations = append(authorizations, result.Authorizations...)
	}
	return authorizations
}

// assembleBody fills Body and Summary from the changes.
func (e *Execution) assembleBody() {
	body := e.Body
	body.Blocks = make([]protocol.Block, 0, len(e.changes))
	for i := range e.changes {
		c := &e.changes[i]
		body.IncomingAcks = append(body.IncomingAcks, c.incomingAcks...)
		body.EmittedAcks = append(body.EmittedAcks, c.emittedAcks...)
		if c.block != nil {
			body.Blocks = append(body.Blocks, *c.block)
		}
		if c.checkpoint != nil {
			body.Checkpoints = append(body.Checkpoints, *c.checkpoint)
		}
	}
	e.Summary = body.Summarize(e.context.Network)
}
