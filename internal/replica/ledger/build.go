package ledger

import (
	"cmp"
	"slices"

	"github.com/corvane-pay/cairn/internal/ledger/chain"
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
	messages        []protocol.Message
	requests        []chain.Request
	isCheckpointDue bool
	result          chain.Execution
}

// Build returns the batch at NextHeight with as much of input as can apply and
// fits, and the checkpoints that are due. It leaves out chains that are not running.
func (l *Ledger) Build(input Input) (*Execution, error) {
	if l.states.failure != nil {
		return nil, l.states.failure
	}
	context := &chain.Context{Network: l.config.Network, Epoch: input.Epoch, BatchHeight: l.NextHeight(), Timestamp: input.Timestamp}
	context.IsDraining = input.Epoch.IsDraining()
	execution := &Execution{Body: &protocol.Body{EpochChange: input.EpochChange}, context: context, executionMemory: acquireExecutionMemory()}
	due := l.schedule.selectCheckpoints(input.Timestamp, input.Checkpoints, cmp.Or(input.MaxCheckpoints, maxCheckpoints), input.Skip)
	execution.splitInput(&input, due)
	// Voters would reject a batch with a block of another partition's chain.
	execution.changes = slices.DeleteFunc(execution.changes, func(c change) bool { return l.config.Network.PartitionOf(c.id) != l.config.Partition })
	changes := execution.changes
	buildChange := func(index int, draft *chain.Draft) error { return changes[index].buildEffects(context, draft) }
	l.executor.runChanges(execution, buildChange)
	if removeExcessInputs(changes, l.committed.height, min(l.config.MaxBatchBytes, maxBlocksBytes)) {
		l.executor.runChanges(execution, buildChange)
	}
	execution.Authorizations = make([]chain.Request, 0, len(input.Operations))
	for index := range changes {
		if c := &changes[index]; !c.next.IsZero() {
			execution.Authorizations = append(execution.Authorizations, c.input.result.Authorizations...)
		}
	}
	execution.changes = slices.DeleteFunc(changes, func(c change) bool {
		return c.next.IsZero() || !c.hasEffects() && c.checkpoint == nil && len(c.emittedAcks) == 0
	})
	execution.assembleBody()
	return execution, l.executor.computeRoots(execution)
}

// buildEffects applies the incoming acks and then the input to draft, and completes c with the results.
func (c *change) buildEffects(context *chain.Context, draft *chain.Draft) (err error) {
	input := c.input
	if err := draft.ApplyAcks(c.incomingAcks); err != nil {
		return err
	}
	if draft.Chain().OutboxCount() == c.slot.current.OutboxCount() {
		c.incomingAcks = nil // They would only cause another checkpoint.
	}
	if len(input.messages)+len(input.requests) > 0 {
		if input.result, err = draft.BuildBlock(context, input.messages, input.requests); err != nil {
			return err
		}
	}
	c.block, c.emittedAcks, c.checkpoint = input.result.Block, input.result.Acks, nil
	if input.isCheckpointDue && (c.block != nil || c.slot.exists()) {
		if c.checkpoint, err = draft.BuildCheckpoint(context); err != nil {
			return err
		}
		c.checkpointHash = new(draft.Chain().BlockHash())
	}
	return nil
}

// splitInput adds, in chain order, a change for each chain that input or due names.
func (e *Execution) splitInput(input *Input, due []protocol.ChainID) {
	acks := groupByChain(input.Acks[:min(len(input.Acks), maxIncomingAcks)], getAckSender)
	messages := groupByChain(input.Messages, func(message *protocol.Message) protocol.ChainID { return message.Recipient })
	requests := groupByChain(input.Operations, func(request *chain.Request) protocol.ChainID { return request.Operation.Chain })
	checkpoints := groupByChain(due, func(id *protocol.ChainID) protocol.ChainID { return *id })
	countRemaining := func() int {
		return acks.countRemaining() + messages.countRemaining() + requests.countRemaining() + checkpoints.countRemaining()
	}
	changes, inputs := slices.Grow(e.changes, countRemaining()), slices.Grow(e.inputs, countRemaining())
	for countRemaining() > 0 {
		id := min(acks.peekChain(), messages.peekChain(), requests.peekChain(), checkpoints.peekChain())
		offered := chainInput{messages: messages.takeItems(id), requests: requests.takeItems(id)}
		if input.Skip != nil && input.Skip(id) {
			offered = chainInput{}
		}
		offered.isCheckpointDue = len(checkpoints.takeItems(id)) > 0
		inputs = append(inputs, offered)
		changes = append(changes, change{id: id, incomingAcks: acks.takeItems(id), input: &inputs[len(inputs)-1]})
	}
	e.changes, e.inputs = changes, inputs
}

// removeExcessInputs empties each input whose block and emitted acks do not fit the batch,
// and reports whether there was one. The first chain varies with the height, so that a
// sustained overload starves no range of IDs.
func removeExcessInputs(changes []change, height protocol.BatchHeight, limitBytes int) (hasRemoved bool) {
	const rotationMultiplier = 0x9e3779b1
	usedBytes, count := 0, uint64(len(changes))
	for step := range count {
		c := &changes[(uint64(uint32(height)*rotationMultiplier)+step)%count]
		input := c.input
		size := input.result.BlockBytes + len(input.result.Acks)*ackBytes
		switch {
		case c.next.IsZero() || size == 0:
		case usedBytes > 0 && usedBytes+size > limitBytes:
			c.next, *input, hasRemoved = chain.Update{}, chainInput{isCheckpointDue: input.isCheckpointDue}, true
		default:
			usedBytes += size
		}
	}
	return hasRemoved
}

// assembleBody fills Body and Summary from the changes.
func (e *Execution) assembleBody() {
	body := e.Body
	var blockCount, checkpointCount int
	for i := range e.changes {
		if e.changes[i].block != nil {
			blockCount++
		}
		if e.changes[i].checkpoint != nil {
			checkpointCount++
		}
	}
	body.Blocks, body.Checkpoints = slices.Grow(body.Blocks, blockCount), slices.Grow(body.Checkpoints, checkpointCount)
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
