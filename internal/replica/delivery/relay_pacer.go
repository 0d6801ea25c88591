package delivery

import (
	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// relayPacer keeps one selection from growing a relay's outbox without bound: a forwarded credit becomes one message for
// its recipient and one for each subscriber. What it leaves out stays in the payer's outbox, where it counts as that payer's
// backpressure, and the repair loop sends it again. Every channel still advances, so relays cannot deadlock each other.
type relayPacer struct {
	relays map[protocol.ChainID]*relayLoad
	// shareCounts holds the credits that each channel has given to a congested relay.
	shareCounts map[channelID]int
}

// relayLoad is the outbox that a relay will have after the selection, and what one more credit adds.
type relayLoad struct{ outboxCount, messagesPerCredit uint64 }

// admitMessage reports whether the selection takes message, and then counts it.
func (p *relayPacer) admitMessage(s *Service, message *protocol.Message) bool {
	id := channelID{message.Sender, message.Recipient}
	if p.shareCounts[id] > chain.RelayShare {
		return false // It follows one that was left out.
	}
	if !isCreditForRelay(message) {
		return true
	}
	load := p.relays[id.recipient]
	if load == nil {
		if p.relays == nil {
			p.relays, p.shareCounts = map[protocol.ChainID]*relayLoad{}, map[channelID]int{}
		}
		load = new(s.readRelayLoad(id.recipient))
		p.relays[id.recipient] = load
	}
	if s.isRelayCongested(*load) {
		p.shareCounts[id]++
		if p.shareCounts[id] > chain.RelayShare {
			return false
		}
	}
	load.outboxCount += load.messagesPerCredit
	return true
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
	return relayLoad{relay.OutboxCount() - removedCount, 1 + uint64(len(relay.State().Subscribers))}
}

func (s *Service) isRelayCongested(load relayLoad) bool {
	return load.outboxCount >= chain.ComputeRelayCongestionLimit(s.config.MaxChannelBacklog)
}

func isCreditForRelay(message *protocol.Message) bool {
	return message.Kind == protocol.MessageCredit && message.HasFinalRecipient
}

// markPacedMessages is the source's view of relayPacer, and must precede the removal of what ack covers. The relay is
// taken for congested if ack covers at least chain.RelayShare messages, and ends before a credit for a relay, either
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
	_, coversShare := findMessage(1 - chain.RelayShare)
	_, exceedsShare := findMessage(-chain.RelayShare)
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
