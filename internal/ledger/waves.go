package ledger

import (
	"cmp"
	"maps"
	"slices"

	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// With Options.CreditsInBatch, a leader builds the blocks in three waves, and offers each message to
// its recipient if that is in a later wave. The recipient's ack then becomes an incoming ack of the
// same batch. Voters need no waves, because a block lists the messages that it consumes.
//
// A sender is built on the prediction that every offered message is consumed, and so queues none of
// them. If one is not, the sender is built again with the actual acks. That gives the same block,
// because the outbox is not part of the state hash.

type wave uint8

const (
	waveSenders wave = iota
	waveRelays
	waveRecipients
	waveCount
)

// waveRecipient is a chain that expects a credit from the batch.
type waveRecipient struct {
	wave          wave
	expectedCount int
	change        *change
}

// wavePlan holds the chains of every wave but the first.
type wavePlan map[protocol.ChainID]*waveRecipient

// planWaves finds the recipients and relays of the payments of input that are in the partition.
func (x *batchExecutor) planWaves(input *Input) wavePlan {
	plan := make(wavePlan, len(input.Operations)/x.config.Network.PartitionCount)
	addRecipient := func(id protocol.ChainID, assigned wave) {
		if x.config.Network.PartitionOf(id) != x.config.Partition {
			return
		}
		if recipient := plan[id]; recipient != nil {
			recipient.wave = min(recipient.wave, assigned)
			recipient.expectedCount++
		} else if input.Skip == nil || !input.Skip(id) {
			plan[id] = &waveRecipient{wave: assigned, expectedCount: 1}
		}
	}
	for _, request := range input.Operations {
		for index := range request.Operation.Legs {
			leg := &request.Operation.Legs[index]
			if leg.HasVia {
				addRecipient(leg.FirstHop(), waveRelays)
			}
			if x.config.Network.PartitionOf(leg.FirstHop()) == x.config.Partition {
				addRecipient(leg.Recipient, waveRecipients)
			}
		}
	}
	for index := range input.Messages {
		if message := &input.Messages[index]; message.HasFinalRecipient && message.IsPayment() {
			addRecipient(message.FinalRecipient, waveRecipients)
		}
	}
	return plan
}

// findLater returns the change of chain id if its wave follows current, or nil.
func (p wavePlan) findLater(id protocol.ChainID, current wave) *change {
	if recipient := p[id]; recipient != nil && recipient.wave > current {
		return recipient.change
	}
	return nil
}

// buildWaves returns the built changes in chain order. It returns nil if they exceed a limit of the
// batch, or if a sender has failed after its messages were consumed. The caller then builds without waves.
func (x *batchExecutor) buildWaves(context *chain.Context, input *Input, due []protocol.ChainID) []change {
	plan := x.planWaves(input)
	changes := splitInput(input, due, slices.Sorted(maps.Keys(plan)))
	waves, order := plan.assignWaves(changes)
	for current := range waveCount {
		isOffered := func(id protocol.ChainID) bool { return current != waveRecipients && plan.findLater(id, current) != nil }
		x.runChanges(context, splitWave(waves[current]), func(_ int, c *change, draft *chain.Draft) error {
			draft.PredictAcks(isOffered)
			return c.buildEffects(context, draft)
		})
		plan.visitOffered(waves[current], current, func(_, recipient *change, message *protocol.Message) {
			recipient.input.messages = append(recipient.input.messages, *message)
		})
	}
	for current := range waveRecipients {
		mispredicted := plan.addLocalAcks(waves[current], current)
		for _, sender := range mispredicted {
			sender.next = chain.Packed{}
		}
		if len(mispredicted) > 0 {
			x.buildChanges(context, waves[current])
		}
		if slices.ContainsFunc(mispredicted, func(sender *change) bool { return sender.next.IsZero() }) {
			return nil
		}
	}
	usedBytes, ackCount := 0, 0
	for index, assigned := range order {
		c := &changes[index]
		*c, waves[assigned] = waves[assigned][0], waves[assigned][1:]
		usedBytes += c.input.result.BlockBytes + len(c.emittedAcks)*ackBytes
		ackCount += len(c.incomingAcks)
	}
	if usedBytes > min(x.config.MaxBatchBytes, maxBlocksBytes) || ackCount > maxIncomingAcks {
		return nil
	}
	return changes
}

// splitWave divides even a small wave into several tasks, because the next wave waits for it.
func splitWave(changes []change) [][]change {
	const taskCount, minTaskWeight = 8, 8
	weight := 0
	for index := range changes {
		weight += chainWeight + changes[index].countInputs()
	}
	return splitTasks(changes, min(max(weight/taskCount, minTaskWeight), taskWeight))
}

// assignWaves copies changes into their waves. order holds the wave of each change.
func (p wavePlan) assignWaves(changes []change) (waves [waveCount][]change, order []wave) {
	counts := [waveCount]int{waveSenders: len(changes) - len(p)}
	for _, recipient := range p {
		counts[recipient.wave]++
	}
	for index, count := range counts {
		waves[index] = make([]change, 0, count)
	}
	order = make([]wave, len(changes))
	for index := range changes {
		c := &changes[index]
		recipient := p[c.id]
		if recipient == nil {
			waves[waveSenders] = append(waves[waveSenders], *c)
			continue
		}
		// Delivered messages stay first: they precede the offered ones of their channels.
		c.input.messages = slices.Grow(slices.Clip(c.input.messages), recipient.expectedCount)
		waves[recipient.wave] = append(waves[recipient.wave], *c)
		members := waves[recipient.wave]
		order[index], recipient.change = recipient.wave, &members[len(members)-1]
	}
	return waves, order
}

// visitOffered calls visit for each message from senders, the built wave current, to a later wave.
func (p wavePlan) visitOffered(senders []change, current wave, visit func(sender, recipient *change, message *protocol.Message)) {
	for index := range senders {
		sender := &senders[index]
		if sender.next.IsZero() || sender.block == nil {
			continue
		}
		for messageIndex := range sender.block.Outgoing {
			message := &sender.block.Outgoing[messageIndex]
			if recipient := p.findLater(message.Recipient, current); recipient != nil {
				visit(sender, recipient, message)
			}
		}
	}
}

// addLocalAcks gives senders the acks of their offered messages, and returns
// those with an offered message that was not consumed.
func (p wavePlan) addLocalAcks(senders []change, current wave) (mispredicted []*change) {
	p.visitOffered(senders, current, func(sender, recipient *change, message *protocol.Message) {
		acks := recipient.emittedAcks
		index, found := slices.BinarySearchFunc(acks, sender.id, func(ack protocol.Ack, id protocol.ChainID) int { return cmp.Compare(ack.Sender, id) })
		switch {
		case recipient.next.IsZero() || !found || acks[index].Sequence < message.Sequence:
			mispredicted = append(mispredicted, sender)
		case acks[index].Sequence > message.Sequence: // The ack is added with the last message that it covers.
		case len(sender.incomingAcks) == 0:
			sender.incomingAcks, sender.input.hasLocalAcks = acks[index:index+1:index+1], true
		case sender.input.hasLocalAcks:
			sender.incomingAcks = append(sender.incomingAcks, acks[index])
		default: // The slice shares its array with the delivered acks of other chains.
			sender.incomingAcks, sender.input.hasLocalAcks = append(slices.Clip(sender.incomingAcks), acks[index]), true
		}
	})
	return mispredicted
}
