package delivery

import (
	"time"

	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/sources"
)

// Service is both ends of delivery for one partition on one node.
type Service struct {
	config  Config
	network *protocol.Network
	tip     *protocol.Certificate
	leader  protocol.PublicKey
	// tickCount advances ticksPerInterval times per retry interval, and more slowly while the loop is late.
	tickCount int

	// As a source. streams is indexed by destination partition.
	backlog backlog
	batches batchSource
	streams []stream
	proofs  proofThrottle

	// As a destination. watches is indexed by the other partition.
	inbox              inbox
	watches            []watch
	watchClock         watchClock
	fetcher            *sources.Fetcher
	isSuspecting       bool
	removedSubscribers chain.RemovedSubscriberCounter
	stalledEvents      stalledEventCounter

	counters Status
	isClosed bool
}

// Start returns a running Service for a ledger that is at tip. senders lists
// the chains whose outboxes are not empty.
func Start(config Config, tip *protocol.Certificate, senders []protocol.ChainID) *Service {
	network := config.Verifier.Network()
	s := &Service{
		config: config, network: network, tip: tip, streams: make([]stream, network.PartitionCount), watches: make([]watch, network.PartitionCount),
		inbox: inbox{sources: make([]inboxSource, network.PartitionCount), window: minWindow},
		backlog: backlog{
			messages: map[protocol.Ack]pendingMessage{}, senderCounts: map[protocol.ChainID]int{}, eventCounts: map[protocol.ChainID]int{},
			queues: make([]messageQueue, network.PartitionCount), unreadSenders: senders,
		},
	}
	s.fetcher = sources.NewFetcher(sources.Config{
		Partition: config.Partition, Self: config.Self, Verifier: config.Verifier, Loop: config.Loop,
		Send: config.Send, Timeout: config.Options.RetryInterval,
	})
	s.watchClock = watchClock{proposalTime: tip.Header.Timestamp, batchTime: tip.Header.Timestamp}
	for index := range s.streams {
		s.streams[index] = stream{service: s, destination: protocol.PartitionID(index), queue: &s.backlog.queues[index]}
		s.sendMessage(config.Self, protocol.PartitionID(index), kindStreamStatus, &streamStatus{streamHeader: s.streams[index].newHeader()})
	}
	s.runTick()
	return s
}

// Close ends all streams.
func (s *Service) Close() { s.isClosed = true }

// HandleBatch must be called for each batch once the ledger has applied it.
func (s *Service) HandleBatch(batch *protocol.CertifiedBatch) {
	s.tip = batch.Certificate
	s.advanceWatchClock()
	s.updateBacklog(batch)
	s.batches.addBatch(batch, s.tip.Header.Timestamp.Add(-retainedIntervals*s.config.Options.RetryInterval))
	for index := range s.streams {
		if stream := &s.streams[index]; stream.isSubscribed() {
			stream.detectLoss()
			stream.sendDeliveries()
		}
	}
	if !s.isLeader() { // A term starts with a window that fits the latest traffic.
		s.inbox.setWindow(len(batch.Body.IncomingAcks)+len(batch.Body.EmittedAcks), s.network.PartitionCount)
	}
	s.checkEmittedAcks(batch.Body.EmittedAcks)
	s.countDrainedItems(batch.Body)
}

// SetLeader records this partition's leader. A new leader needs nothing from
// the previous one: the outboxes say where each of its streams starts.
func (s *Service) SetLeader(leader protocol.PublicKey) {
	s.leader, s.isSuspecting = leader, false
	s.restartWatches()
	s.resetInbox()
}

func (s *Service) isLeader() bool { return s.leader == s.config.Self }

// Status returns a snapshot of s.
func (s *Service) Status() Status {
	status := s.counters
	status.CertificateFetches = s.fetcher.CountRequests()
	for lane := range s.inbox.iterateLanes {
		status.InboxDeliveries += len(lane.entries)
	}
	status.OldestUndelivered, status.OldestSender = s.findOldestOverdue()
	return status
}

func (s *Service) runTick() {
	if s.isClosed {
		return
	}
	s.tickCount++
	s.readOutboxes()
	if s.tickCount%(retainedIntervals*ticksPerInterval) == 0 {
		s.batches.readers = nil
		s.expireSamples()
	}
	for partition := range protocol.PartitionID(s.network.PartitionCount) {
		s.streams[partition].runTick()
		s.maintainSource(partition)
		if s.tickCount%reportTicks == 0 {
			s.maintainWatch(partition)
		}
	}
	s.config.Loop.Schedule(s.config.Options.RetryInterval/ticksPerInterval, s.runTick)
}

// hasRecentBatch reports whether the node is about current. An idle partition has a batch every second.
func (s *Service) hasRecentBatch() bool { return s.isRecent(s.tip.Header.Timestamp) }

func (s *Service) isRecent(batchTime protocol.Timestamp) bool {
	return s.config.Loop.Now().Sub(batchTime.Time()) < max(s.config.Options.RetryInterval, time.Second)*3/2
}

// isVoting reports whether the latest header lists validator as active, or lists nobody yet.
func (s *Service) isVoting(validator protocol.PublicKey) bool {
	record, known := s.config.Verifier.FindEpoch(s.tip.Header.NextEpoch())
	if !known {
		return false
	}
	member, isMember := record.FindMember(validator)
	active := s.tip.Header.Leadership.Active
	return isMember && (active.Contains(member) || active.Count() == 0)
}

// describeNextBatch returns the header fields that decide which epochs the
// next batch accepts, with the latest timestamp that it may have.
func (s *Service) describeNextBatch() *protocol.Header {
	latest := protocol.NewTimestamp(s.config.Loop.Now().Add(s.network.MaxClockSkew))
	epoch := s.tip.Header.NextEpoch()
	return &protocol.Header{
		Epoch: epoch, SwitchesEpoch: s.config.Verifier.LatestEpoch().Epoch > epoch,
		EpochStart: s.tip.Header.EpochStart, Timestamp: max(latest, s.tip.Header.Timestamp),
	}
}
