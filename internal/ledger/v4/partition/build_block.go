package partition

import (
	"errors"
	"slices"

	"github.com/corvane-pay/cairn/internal/ledger/v4/account"
	"github.com/corvane-pay/cairn/internal/ledger/v4/inbox"
	"github.com/corvane-pay/cairn/internal/ledger/v4/rows"
	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// blockBuilder chooses which of one chain's candidates enter its block.
type blockBuilder struct {
	builder  *builder
	context  *account.Context
	draft    account.Draft
	decision account.Decision
	// inbox has the takes so far. It is never finished.
	inbox inbox.Update
	// consumed and executed hold the inputs of all blocks. Their capacity suffices for every candidate.
	consumed []v4.Consumed
	executed []v4.Executed
	// outgoing holds the messages of the current input.
	outgoing []v4.Message
	totals   messageTotals
	payouts  byteBudget
	// streamRoom is what remains of Input.StreamRoom.
	streamRoom []int
	// waitingSenders holds the senders of the current block of which a message must wait.
	waitingSenders map[protocol.ChainID]bool
}

func (b *blockBuilder) reset(parent *builder) {
	e := parent.execution
	b.builder, b.context = parent, &e.verifier.context
	b.consumed = slices.Grow(b.consumed[:0], len(parent.messages))
	b.executed = slices.Grow(b.executed[:0], len(parent.input.Operations))
	b.totals = messageTotals{}
	b.payouts = byteBudget{limit: min(parent.limits.Bytes, maxPayoutBytes)}
	b.inbox.Reset(e.partition.inbox, e.header.Timestamp)
	e.startPass()
}

// isRefused reports whether backpressure or Input.StreamRoom refuses the messages that operation's own fields determine.
// Such an operation takes no part of the batch, even as declined, so that it cannot displace the operations of other payers.
// A repeat sends nothing, and its payer needs the first ID most while that payment is delayed.
func (b *blockBuilder) isRefused(e *Execution, operation *protocol.Operation) bool {
	if !e.backpressure.hasLimits && len(operation.Legs) <= 1 {
		return false
	}
	applied := v4.Executed{Operation: *operation, Result: protocol.ResultApplied}
	b.outgoing = applied.AppendOutgoing(b.outgoing[:0], 0)
	lacksRoom := e.backpressure.checkMessages(b.outgoing) != nil || !b.hasStreamRoom(&e.backpressure, false)
	return lacksRoom && !e.partition.keys.IsKeyInUse(operation, e.header.Timestamp)
}

// buildBlock completes block, which has only its chain. It leaves it without inputs if none can apply.
func (b *blockBuilder) buildBlock(block *v4.Block, slot rows.Slot, candidates []candidate) error {
	e := b.builder.execution
	e.partition.chains.loadDraft(&b.draft, block.Chain, slot)
	if err := b.addMessages(block, candidates); err != nil {
		return err
	}
	b.addOperations(block, candidates)
	if !b.draft.IsOpen() {
		return nil
	}
	block.Height = b.draft.Height + 1
	block.Previous, block.PreviousBatch = v4.TruncateParentHash(block.Chain, b.draft.BlockHash), b.draft.BatchHeight
	hasInputs := len(block.Consumed)+len(block.Operations) > 0
	if candidates[len(candidates)-1].kind == candidateCheckpoint ||
		hasInputs && e.partition.schedule.prefersCheckpoint(&b.draft.Row, e.header.Timestamp, b.builder.plan) && e.partition.canConfirmRecords() {
		block.Checkpoint = v4.CheckpointFlag // The execution chooses the form.
	}
	return nil
}

// addMessages passes over each message that must wait, or that follows a waiting or parked one of its sender.
func (b *blockBuilder) addMessages(block *v4.Block, candidates []candidate) error {
	parent, start := b.builder, len(b.consumed)
	hasQueues := parent.execution.partition.inbox.CountMessages(block.Chain) > 0
	b.waitingSenders = nil
	for _, current := range candidates {
		if current.kind > candidateArrival || len(b.consumed)-start == protocol.MaxBlockConsumed {
			break
		}
		message := parent.messages[current.index]
		if b.waitingSenders[message.Sender] {
			continue
		}
		if hasQueues && current.kind == candidateArrival {
			if isEmpty, err := b.inbox.IsQueueEmpty(block.Chain, message.Sender); err != nil {
				return err
			} else if !isEmpty {
				continue
			}
		}
		if !b.addMessage(message, int(current.index) < parent.priorityCount) {
			b.addWaitingSender(message.Sender)
			continue
		}
		parent.isConsumed[current.index] = true
		if current.kind == candidateParked {
			if err := b.inbox.Take(message); err != nil {
				return err
			}
		}
	}
	if len(b.consumed) > start {
		block.Consumed = slices.Clip(b.consumed[start:])
	}
	return nil
}

func (b *blockBuilder) addWaitingSender(sender protocol.ChainID) {
	if b.waitingSenders == nil {
		b.waitingSenders = map[protocol.ChainID]bool{}
	}
	b.waitingSenders[sender] = true
}

func (b *blockBuilder) addMessage(message *v4.Message, hasPriority bool) bool {
	action, subscribers, err := b.draft.DecideMessage(b.context, message)
	if err != nil {
		return false
	}
	b.consumed = append(b.consumed, v4.Consumed{Message: *message, Action: action, Subscribers: subscribers})
	consumed := &b.consumed[len(b.consumed)-1]
	if b.outgoing = consumed.AppendOutgoing(b.outgoing[:0], 0); !b.admitOutgoing(hasPriority) {
		b.consumed = b.consumed[:len(b.consumed)-1]
		return false
	}
	b.draft.ApplyMessage(b.context, consumed)
	return true
}

// addOperations passes over each operation that cannot execute now.
func (b *blockBuilder) addOperations(block *v4.Block, candidates []candidate) {
	e, start := b.builder.execution, len(b.executed)
	b.draft.StartOperations(b.context)
	for _, current := range candidates {
		if current.kind != candidateOperation || len(b.executed)-start == protocol.MaxBlockOperations {
			continue
		}
		request := &b.builder.input.Operations[current.index]
		if e.ids.hasExecuted(&b.draft, b.executed[start:], request.Operation.ID) {
			continue
		}
		err := b.draft.DecideOperation(b.context, request.Operation, &b.decision)
		if err != nil && !errors.Is(err, account.ErrNotExecutable) {
			e.Failures = append(e.Failures, ChainFailure{block.Chain, err})
			break
		}
		if err == nil && request.Key == b.decision.Key {
			b.addOperation(request.Operation)
		}
	}
	if len(b.executed) > start {
		block.Operations = slices.Clip(b.executed[start:])
	}
}

func (b *blockBuilder) addOperation(operation *protocol.Operation) {
	if payout := b.decision.Payout; len(payout) > 0 && !b.payouts.admitItem(int(v4.CountHoldBytes(payout))) {
		return
	}
	b.executed = append(b.executed, b.decision.NewExecuted(operation))
	b.outgoing = b.executed[len(b.executed)-1].AppendOutgoing(b.outgoing[:0], 0)
	if b.builder.execution.backpressure.checkMessages(b.outgoing) != nil || !b.admitOutgoing(false) {
		b.executed = b.executed[:len(b.executed)-1]
		return
	}
	b.draft.ApplyOperation(b.context, operation, &b.decision)
}

// admitOutgoing reports whether the batch has room for b.outgoing, and then takes that room. With hasPriority, it can exceed Input.StreamRoom.
func (b *blockBuilder) admitOutgoing(hasPriority bool) bool {
	totals, isWithinLimits := b.totals.addMessages(b.outgoing)
	backpressure := &b.builder.execution.backpressure
	if !isWithinLimits || !b.hasStreamRoom(backpressure, hasPriority) {
		return false
	}
	b.totals = totals
	for index := 0; b.needsStreamRoom() && index < len(b.outgoing); index++ {
		b.streamRoom[backpressure.parameters.PartitionOf(b.outgoing[index].Recipient)]--
	}
	return true
}

func (b *blockBuilder) needsStreamRoom() bool { return len(b.outgoing) > 1 && len(b.streamRoom) > 0 }

// hasStreamRoom also keeps forwards, refunds and events from growing a full stream, which no voter requires.
func (b *blockBuilder) hasStreamRoom(backpressure *backpressure, hasPriority bool) bool {
	needsRoom := b.needsStreamRoom() && !hasPriority
	for index := 0; (needsRoom || backpressure.hasLimits) && index < len(b.outgoing); index++ {
		destination := backpressure.parameters.PartitionOf(b.outgoing[index].Recipient)
		if backpressure.isStreamFull[destination] || needsRoom && b.streamRoom[destination] <= 0 {
			return false
		}
	}
	return true
}
