package audit

import (
	"cmp"
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// inboxModel holds the positions of the parked messages. Their contents are in partition.inFlight.
type inboxModel struct {
	// queues holds ascending sequences.
	queues map[channel][]protocol.Sequence
	counts map[protocol.ChainID]int
	// congested holds the recipients with at least v4.CongestionThreshold messages.
	congested map[protocol.ChainID]struct{}
}

func newInboxModel() inboxModel {
	return inboxModel{map[channel][]protocol.Sequence{}, map[protocol.ChainID]int{}, map[protocol.ChainID]struct{}{}}
}

// addMessage ignores a message that the inbox has, as one that a node has listed before the replay parks it.
func (i *inboxModel) addMessage(key messageKey) {
	queue := i.queues[key.channel]
	if index, found := slices.BinarySearch(queue, key.sequence); !found {
		i.queues[key.channel] = slices.Insert(queue, index, key.sequence)
		i.addToCount(key.recipient, 1)
	}
}

// removeMessage reports whether the inbox had the message.
func (i *inboxModel) removeMessage(key messageKey) bool {
	queue := i.queues[key.channel]
	switch index, found := slices.BinarySearch(queue, key.sequence); {
	case !found:
		return false
	case len(queue) == 1:
		delete(i.queues, key.channel)
	case index == 0:
		i.queues[key.channel] = queue[1:]
	default:
		i.queues[key.channel] = slices.Delete(queue, index, index+1)
	}
	i.addToCount(key.recipient, -1)
	return true
}

func (i *inboxModel) addToCount(recipient protocol.ChainID, change int) {
	count := i.counts[recipient] + change
	if i.counts[recipient] = count; count == 0 {
		delete(i.counts, recipient)
	}
	if count >= v4.CongestionThreshold {
		i.congested[recipient] = struct{}{}
	} else {
		delete(i.congested, recipient)
	}
}

// checkConsumptionOrder checks that block consumes each sender's messages once and in order, and takes them from the inbox.
func (m *version4Model) checkConsumptionOrder(block *v4.Block) {
	var previousArrival *v4.Message
	for index := range block.Consumed {
		message := &block.Consumed[index].Message
		key, isArrival := getMessageKey(&message.Message), m.isArrival(message)
		if previousArrival != nil && (!isArrival || m.compareArrivals(previousArrival, message) >= 0) {
			m.addViolation(CheckOrder, "block %d of chain %d lists message %d from chain %d after the arrival %d from chain %d",
				block.Height, block.Chain, key.sequence, key.sender, previousArrival.Sequence, previousArrival.Sender)
		}
		if queue := m.inbox.queues[key.channel]; len(queue) > 0 && queue[0] < key.sequence {
			m.addViolation(CheckOrder, "block %d of chain %d consumed message %d from chain %d while message %d is parked",
				block.Height, block.Chain, key.sequence, key.sender, queue[0])
		}
		switch {
		case isArrival:
			previousArrival = message
		case m.inbox.removeMessage(key):
			m.state.removeParked(key)
		case m.hasFullModel:
			m.addViolation(CheckExactlyOnce, "block %d of chain %d consumed message %d from chain %d, which has arrived before and is not parked",
				block.Height, block.Chain, key.sequence, key.sender)
		}
		if !m.hasFullModel {
			// The inbox lacks the messages that were consumed before it was listed.
			if last := m.received[key.channel]; key.sequence <= last {
				m.addViolation(CheckExactlyOnce, "block %d of chain %d consumed message %d from chain %d after message %d",
					block.Height, block.Chain, key.sequence, key.sender, last)
			}
			m.received[key.channel] = key.sequence
		}
	}
}

func (m *version4Model) compareArrivals(x, y *v4.Message) int {
	return cmp.Or(cmp.Compare(m.genesis.PartitionOf(x.Sender), m.genesis.PartitionOf(y.Sender)), cmp.Compare(x.Sequence, y.Sequence))
}
