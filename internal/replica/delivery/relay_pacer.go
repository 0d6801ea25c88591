package delivery

import (
	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// relayPacer keeps one selection from growing a relay's outbox without bound: a forwarded credit becomes one message for
// its recipient and one for each subscriber. What it leaves out stays in the payer's outbox, where it counts as that payer's
// backpressure, and the repair loop sends it again. Every channel still advances, so relays cannot deadlock each other.
// The exception is mustAwaitRefunds, which waits only for messages that are first in their channels and that nobody paces.
type relayPacer struct {
	relays map[protocol.ChainID]*relayLoad
	// shareCounts holds the credits that each channel has given to a congested relay.
	shareCounts map[channelID]int
	// creditCounts holds the credits that each channel has given to any relay.
	creditCounts map[channelID]int
}

// relayLoad is the outbox that a relay will have after the selection, and what one more credit adds.
// outboxCount includes stalledCount, but not removedCount.
type relayLoad struct{ outboxCount, stalledCount, removedCount, messagesPerCredit uint64 }

// admitMessage reports whether the selection takes message, and then counts it.
func (p *relayPacer) admitMessage(s *Service, message *protocol.Message) bool {
	id := channelID{message.Sender, message.Recipient}
	if p.shareCounts[id] > engine.RelayShare {
		return false // It follows one that was left out.
	}
	if !isCreditForRelay(message) {
		return true
	}
	load := p.relays[id.recipient]
	if load == nil {
		if p.relays == nil {
			p.relays, p.shareCounts, p.creditCounts = map[protocol.ChainID]*relayLoad{}, map[channelID]int{}, map[channelID]int{}
		}
		load = new(s.readRelayLoad(id.recipient))
		p.relays[id.recipient] = load
	}
	if s.mustAwaitRefunds(message, p.creditCounts[id]) {
		p.shareCounts[id] = engine.RelayShare + 1
		return false
	}
	if s.isRelayCongested(load.outboxCount - load.stalledCount) {
		p.shareCounts[id]++
		if p.shareCounts[id] > engine.RelayShare {
			return false
		}
	}
	load.outboxCount += load.messagesPerCredit
	p.creditCounts[id]++
	return true
}

// mustAwaitRefunds reports whether credit would open another channel of a relay that has opened protocol.MaxLegs for its payer
// without an ack. The credit then stays in the payer's outbox, where it defers that payer's next transfers as it would
// without a relay. selectedCount credits precede it in the selection. Each partition gets engine.RelayShare such credits
// regardless, and its acks for those show that it runs. See countCompetingCredits.
func (s *Service) mustAwaitRefunds(credit *protocol.Message, selectedCount int) bool {
	count := s.backlog.firstCredits.getCount(channelID{credit.Sender, credit.Recipient})
	destination := s.network.PartitionOf(credit.FinalRecipient)
	if count.total+selectedCount < protocol.MaxLegs || count.byPartition[destination]+selectedCount < engine.RelayShare ||
		s.countCompetingCredits(count, destination)+selectedCount < protocol.MaxLegs {
		return false
	}
	relay, err := s.config.Ledger.ReadChainOrPlaceholder(credit.Recipient)
	if err != nil || relay.State().Kind != protocol.ChainRelay {
		return false
	}
	channel, err := relay.ReadChannel(credit.FinalRecipient)
	return err == nil && channel.Sent == 0
}

// countCompetingCredits returns count.total without the credits for each other partition that had been
// stalled for stallIntervals when destination last acknowledged a message. So a halted partition does not
// limit the credits for a running one, while partitions that all run, or have all halted, share one limit.
func (s *Service) countCompetingCredits(count firstCreditCount, destination protocol.PartitionID) int {
	competingCount, ackTime := count.total, s.backlog.queues[destination].ackTime
	for partition, creditCount := range count.byPartition {
		queue := &s.backlog.queues[partition]
		if creditCount > 0 && ackTime.Sub(max(queue.ackTime, queue.batches[0].timestamp)) >= stallIntervals*s.config.Options.RetryInterval {
			competingCount -= creditCount
		}
	}
	return competingCount
}

// isChannelPaced reports whether a correct leader may leave out the messages of a channel to a relay.
// It counts stalled events, because the leader may have a lower Options.MaxStalledEvents.
func (s *Service) isChannelPaced(id channelID) bool {
	return s.isRelayCongested(s.readRelayLoad(id.recipient).outboxCount) || s.backlog.firstCredits.getCount(id).total >= protocol.MaxLegs
}

// readRelayLoad returns the zero value for a chain that is not a running relay.
func (s *Service) readRelayLoad(id protocol.ChainID) relayLoad {
	relay, err := s.config.Ledger.ReadChainOrPlaceholder(id)
	if err != nil || relay.State().Kind != protocol.ChainRelay {
		return relayLoad{}
	}
	removedCount, err := s.removedSubscribers.CountEvents(relay, s.config.Loop.Now())
	if err != nil {
		removedCount = 0 // An unreadable outbox counts in full.
	}
	load := relayLoad{outboxCount: relay.OutboxCount() - removedCount, removedCount: removedCount, messagesPerCredit: 1 + uint64(len(relay.State().Subscribers))}
	if s.isRelayCongested(load.outboxCount) {
		load.stalledCount = min(s.countStalledEvents(relay), load.outboxCount)
	}
	return load
}

func (s *Service) isRelayCongested(outboxCount uint64) bool {
	return outboxCount >= engine.ComputeRelayCongestionLimit(s.config.MaxChannelBacklog)
}

func isCreditForRelay(message *protocol.Message) bool {
	return message.Kind == protocol.MessageCredit && message.HasFinalRecipient
}

// markPacedMessages is the source's view of relayPacer, and must precede the removal of what ack covers. The relay is
// taken for congested if ack covers at least engine.RelayShare messages, and ends before a credit for a relay, either
// exactly at that share or within one source batch. The rest of the channel then waits for retries, not for the partition.
func (s *Service) markPacedMessages(ack protocol.Ack) {
	findMessage := func(offset int) (pendingMessage, bool) {
		identity := ack
		identity.Sequence += protocol.Sequence(offset) // An underflow gives a sequence that is not pending.
		message, isPending := s.backlog.messages[identity]
		return message, isPending
	}
	next, _ := findMessage(1)
	if !next.isForRelay {
		return
	}
	last, _ := findMessage(0)
	_, coversShare := findMessage(1 - engine.RelayShare)
	_, exceedsShare := findMessage(-engine.RelayShare)
	if !coversShare || exceedsShare && last.height != next.height {
		return
	}
	queue := &s.backlog.queues[s.network.PartitionOf(ack.Recipient)]
	for ack.Sequence++; s.isPending(ack); ack.Sequence++ {
		if message := s.backlog.messages[ack]; !message.isPaced {
			index, _ := queue.findBatch(message.height)
			queue.batches[index].pacedCount++
			if message.isExcess {
				queue.batches[index].excessCount--
			}
			message.isPaced = true
			s.backlog.messages[ack] = message
		}
	}
}
