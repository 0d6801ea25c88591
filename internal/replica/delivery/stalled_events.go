package delivery

import (
	"maps"
	"slices"

	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// stalledEventCounter counts the messages that wait for a relay's subscribers that acknowledge nothing. Pacing the
// relay would not drain those. The count rises once per stallIntervals, so an outbox grows by one congestion limit per such period.
type stalledEventCounter struct {
	samples map[channelID]*channelSample
	// totalCount is the sum of the samples' stalledCount.
	totalCount uint64
	// relayCounts is the result of SampleStalledEvents at sampleTick.
	relayCounts map[protocol.ChainID]uint64
	sampleTick  int
}

// channelSample describes a channel at a certified time.
type channelSample struct {
	timestamp      protocol.Timestamp
	oldestSequence protocol.Sequence
	// stalledCount is the channel's backlog, within the partition's limit, if an earlier sample had the same oldestSequence.
	stalledCount uint64
}

// SampleStalledEvents returns the stalled events of each congested relay, as of the latest tick. The result is never modified.
// Every node must call it regularly, so that its admission leaves out the same events as the leader's pacing.
func (s *Service) SampleStalledEvents() map[protocol.ChainID]uint64 {
	counter := &s.stalledEvents
	if counter.sampleTick == s.tickCount {
		return counter.relayCounts
	}
	counter.sampleTick, counter.relayCounts = s.tickCount, nil
	if !s.isRelayCongested(uint64(len(s.backlog.messages))) {
		return nil
	}
	var senders []protocol.ChainID
	for id, count := range s.backlog.eventCounts {
		if count > senderShare {
			senders = append(senders, id)
		}
	}
	slices.Sort(senders) // The order decides which relays get the rest of Options.MaxStalledEvents.
	counter.relayCounts = map[protocol.ChainID]uint64{}
	for _, id := range senders {
		relay, err := s.config.Ledger.ReadChainOrPlaceholder(id)
		if err == nil && relay.State().Kind == protocol.ChainRelay && s.isRelayCongested(relay.OutboxCount()) {
			counter.relayCounts[id] = s.countStalledEvents(relay)
		}
	}
	return counter.relayCounts
}

// CountExemptEvents returns the number of events for the stalled and the removed subscribers of relay, or 0 for another chain.
func (s *Service) CountExemptEvents(relay protocol.ChainID) uint64 {
	load := s.readRelayLoad(relay)
	return load.removedCount + load.stalledCount
}

// countStalledEvents treats an unreadable channel as one that advances.
func (s *Service) countStalledEvents(relay *chain.Chain) (count uint64) {
	counter, now, period := &s.stalledEvents, s.tip.Header.Timestamp, stallIntervals*s.config.Options.RetryInterval
	if counter.samples == nil {
		counter.samples = map[channelID]*channelSample{}
	}
	for _, subscriber := range relay.State().Subscribers {
		id := channelID{relay.ID(), subscriber}
		sample := counter.samples[id]
		if sample != nil && !s.isSampleCurrent(id, sample) {
			counter.totalCount -= sample.stalledCount
			delete(counter.samples, id)
			sample = nil
		}
		if sample == nil || now.Sub(sample.timestamp) >= period {
			sample = counter.takeSample(relay, id, now, s.config.Options.MaxStalledEvents)
		}
		if sample != nil {
			count += sample.stalledCount
		}
	}
	return count
}

func (s *Service) isSampleCurrent(id channelID, sample *channelSample) bool {
	return s.isPending(protocol.Ack{Sender: id.sender, Recipient: id.recipient, Sequence: sample.oldestSequence})
}

// takeSample returns the channel's latest sample, or nil if it has none.
func (c *stalledEventCounter) takeSample(relay *chain.Chain, id channelID, now protocol.Timestamp, limit uint64) *channelSample {
	previous := c.samples[id]
	backlogCount, err := relay.CountBacklog(id.recipient)
	if err != nil || backlogCount == 0 {
		return previous
	}
	channel, err := relay.ReadChannel(id.recipient)
	if err != nil {
		return previous
	}
	sample := &channelSample{timestamp: now, oldestSequence: channel.Sent - protocol.Sequence(backlogCount) + 1}
	if previous != nil {
		c.totalCount -= previous.stalledCount
		sample.stalledCount = min(backlogCount, limit-c.totalCount)
		c.totalCount += sample.stalledCount
	}
	c.samples[id] = sample
	return sample
}

// expireSamples returns the share of the channels that have advanced since their relay was last congested.
func (s *Service) expireSamples() {
	maps.DeleteFunc(s.stalledEvents.samples, func(id channelID, sample *channelSample) bool {
		isExpired := !s.isSampleCurrent(id, sample)
		if isExpired {
			s.stalledEvents.totalCount -= sample.stalledCount
		}
		return isExpired
	})
}
