package partition

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/corvane-pay/cairn/internal/ledger/v4/account"
	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// ErrCongested reports an operation that must wait until a queue has shrunk.
var ErrCongested = errors.New("backpressure")

// backpressure decides which messages an operation may send. It depends only on certified
// state outside the chains, so a voter applies it also to the chains that it excludes.
type backpressure struct {
	parameters *protocol.Parameters
	// peers holds what the acks have stated, those of the current batch included.
	peers []v4.Peer
	// isStreamFull has an element for each destination.
	isStreamFull []bool
	// hasRecipients and hasLimits let the usual batch skip every lookup.
	hasRecipients, hasLimits bool
}

// streamBacklogs is a stream.Set or a stream.Update.
type streamBacklogs interface {
	GetBacklog(destination protocol.PartitionID) (messageCount, byteCount uint64)
}

// reset needs streams after the batch's acks and before its messages.
func (b *backpressure) reset(parameters *protocol.Parameters, peers []v4.Peer, streams streamBacklogs) {
	*b = backpressure{parameters: parameters, peers: peers, isStreamFull: b.isStreamFull[:0]}
	for partition := range peers {
		_, byteCount := streams.GetBacklog(protocol.PartitionID(partition))
		b.isStreamFull = append(b.isStreamFull, byteCount >= v4.MaxStreamBytes)
		b.hasRecipients = b.hasRecipients || len(peers[partition].Congestion.Recipients) > 0
		b.hasLimits = b.hasLimits || b.isStreamFull[partition] || !peers[partition].Congestion.IsEmpty()
	}
}

func (b *backpressure) isCongestedRecipient(chain protocol.ChainID) bool {
	_, found := slices.BinarySearch(b.peers[b.parameters.PartitionOf(chain)].Congestion.Recipients, chain)
	return found
}

func (b *backpressure) isCongestedPublisher(chain protocol.ChainID) bool {
	_, found := slices.BinarySearch(b.peers[b.parameters.PartitionOf(chain)].Congestion.Publishers, chain)
	return found
}

// checkMessages reports why an operation must not send messages. The error wraps ErrCongested.
func (b *backpressure) checkMessages(messages []v4.Message) error {
	for index := 0; b.hasLimits && index < len(messages); index++ {
		message := &messages[index]
		destination := b.parameters.PartitionOf(message.Recipient)
		switch {
		case b.isCongestedRecipient(message.Recipient):
			return newCongestedRecipientError(message.Recipient)
		case message.HasFinalRecipient && b.isCongestedRecipient(message.FinalRecipient):
			return newCongestedRecipientError(message.FinalRecipient)
		case message.HasFinalRecipient && b.isCongestedPublisher(message.Recipient):
			return fmt.Errorf("%w: relay %d has a subscriber with at least %d parked messages",
				ErrCongested, message.Recipient, v4.CongestionThreshold)
		case b.isStreamFull[destination]:
			return newFullStreamError(destination)
		case message.HasFinalRecipient && b.isStreamFull[b.parameters.PartitionOf(message.FinalRecipient)]:
			return newFullStreamError(b.parameters.PartitionOf(message.FinalRecipient))
		case message.HasFinalRecipient && slices.Contains(b.peers[destination].Congestion.FullStreams, b.parameters.PartitionOf(message.FinalRecipient)):
			return fmt.Errorf("%w, at relay %d", newFullStreamError(b.parameters.PartitionOf(message.FinalRecipient)), message.Recipient)
		}
	}
	return nil
}

// CongestionFilter applies backpressure to the operations that wait for a batch. Its zero value is ready, and reuses its memory.
type CongestionFilter struct {
	backpressure backpressure
	// nextHeight is the batch to which backpressure applies.
	nextHeight protocol.BatchHeight
	outgoing   []v4.Message
}

// CheckOperation reports why the next batch of p, unless its acks change that, must not have operation, which
// pays payout, of a chain with subscribers. p must be the same in each call. The error wraps ErrCongested.
func (f *CongestionFilter) CheckOperation(p *Partition, operation *protocol.Operation, subscribers []protocol.ChainID, payout []protocol.Leg) error {
	if f.nextHeight != p.header.Height+1 {
		f.nextHeight = p.header.Height + 1
		f.backpressure.reset(&p.config.Network.Parameters, p.state.Peers, p.streams)
	}
	if !f.backpressure.hasLimits {
		return nil
	}
	applied := v4.Executed{Operation: *operation, Result: protocol.ResultApplied, Subscribers: subscribers, Payout: payout}
	f.outgoing = applied.AppendOutgoing(f.outgoing[:0], 0)
	return f.backpressure.checkMessages(f.outgoing)
}

// NewHoldFilter returns nil unless a stream of p is full. Otherwise it returns a function that reports whether a leader
// leaves a message to the available chain recipient parked, because it would grow such a stream. Any goroutine may call that.
func (p *Partition) NewHoldFilter(recipient protocol.ChainID) func(*v4.Message) bool {
	fullStreams, network := p.congestion.FullStreams, p.config.Network
	if len(fullStreams) == 0 {
		return nil
	}
	var draft account.Draft
	slot, _ := p.chains.table.Find(recipient)
	p.chains.loadDraft(&draft, recipient, slot)
	// Only a credit causes messages, and of its fields only the presence of a final recipient decides which.
	decideCredit := func(hasFinalRecipient bool) (decided v4.Consumed) {
		decided.Kind, decided.HasFinalRecipient = protocol.MessageCredit, hasFinalRecipient
		decided.Action, decided.Subscribers, _ = draft.DecideMessage(&account.Context{Source: &p.chains}, &decided.Message)
		decided.Subscribers = slices.Clone(decided.Subscribers)
		return decided
	}
	direct, relayed := decideCredit(false), decideCredit(true)
	return func(message *v4.Message) bool {
		consumed := direct
		if message.HasFinalRecipient {
			consumed = relayed
		}
		consumed.Message = *message
		return message.Kind == protocol.MessageCredit && slices.ContainsFunc(consumed.AppendOutgoing(nil, 0), func(sent v4.Message) bool {
			return slices.Contains(fullStreams, network.PartitionOf(sent.Recipient))
		})
	}
}

func newFullStreamError(destination protocol.PartitionID) error {
	return fmt.Errorf("%w: the stream to partition %d has at least %d bytes without an ack", ErrCongested, destination, v4.MaxStreamBytes)
}

func newCongestedRecipientError(chain protocol.ChainID) error {
	return fmt.Errorf("%w: chain %d has at least %d parked messages", ErrCongested, chain, v4.CongestionThreshold)
}

// findCongestedSubscriber returns v4.Block.CongestedSubscriber for a chain's subscribers.
func (b *backpressure) findCongestedSubscriber(subscribers []protocol.ChainID) (protocol.ChainID, bool) {
	if index := slices.IndexFunc(subscribers, b.isCongestedRecipient); index >= 0 {
		return subscribers[index], true
	}
	return 0, false
}

// updatePublishers returns v4.PartitionState.Publishers after body, and does not modify previous.
func (b *backpressure) updatePublishers(previous []v4.CongestedPublisher, body *v4.Body) (next []v4.CongestedPublisher) {
	if !b.hasRecipients {
		return nil
	}
	for _, publisher := range previous {
		if _, hasBlock := body.FindBlock(publisher.Chain); !hasBlock && b.isCongestedRecipient(publisher.Subscriber) {
			next = append(next, publisher)
		}
	}
	for index := range body.Blocks {
		if block := &body.Blocks[index]; block.HasCongestedSubscriber && b.isCongestedRecipient(block.CongestedSubscriber) {
			next = append(next, v4.CongestedPublisher{Chain: block.Chain, Subscriber: block.CongestedSubscriber})
		}
	}
	slices.SortFunc(next, func(a, b v4.CongestedPublisher) int { return cmp.Compare(a.Chain, b.Chain) })
	return next[:min(len(next), v4.MaxCongestedChains)]
}

// newCongestion returns what a header states about its own partition.
func newCongestion(recipients []protocol.ChainID, publishers []v4.CongestedPublisher, streams []v4.StreamState) v4.Congestion {
	congestion := v4.Congestion{Recipients: recipients}
	for _, publisher := range publishers {
		congestion.Publishers = append(congestion.Publishers, publisher.Chain)
	}
	for destination := range streams {
		if streams[destination].IsFull() {
			congestion.FullStreams = append(congestion.FullStreams, protocol.PartitionID(destination))
		}
	}
	return congestion
}
