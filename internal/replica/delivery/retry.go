package delivery

import (
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// Retries to a destination run in passes over its lost batches, oldest first, which
// is the order in which it can consume them. Acks open the window for further
// retries, so a pass proceeds at the destination's speed. See journal/delivery-backlog.md.

// retryState is the retry progress of one stream on this node.
type retryState struct {
	// lostHeight is the height up to which batches are not expected to be in the destination's inbox.
	lostHeight protocol.BatchHeight
	pass       retryPass
	inFlight   []sentRetry
	// progressTime is when a retry was last acknowledged.
	progressTime time.Time
	// silentSince holds, for each recipient, the time of the first retry after its latest ack.
	silentSince map[protocol.ChainID]time.Time
	isReading   bool
}

type retryPass struct {
	number    int
	startTime time.Time
	// The pass continues at identity nextIndex of batch nextHeight, and ends before endHeight.
	nextHeight, endHeight protocol.BatchHeight
	nextIndex             int
	// The rest of the pass skips the recipients that have had their probe, and the channels in
	// which a retry has expired: the destination cannot consume a message that follows a gap.
	probedRecipients map[protocol.ChainID]bool
	blockedChannels  map[channelID]bool
	// hasResumed reports an ack from one of those recipients or channels.
	hasResumed bool
	isRestart  bool
}

// sentRetry occupies weight messages of the window until it is acknowledged or expires.
type sentRetry struct {
	// messages lists those that were due, in the order of their recipients. It is not empty.
	messages []protocol.Ack
	weight   int
	sendTime time.Time
}

// isAcknowledged examines both ends of retry, so that one stopped recipient cannot hold the window.
func (s *Service) isAcknowledged(retry sentRetry) bool {
	return !s.isPending(retry.messages[0]) || !s.isPending(retry.messages[len(retry.messages)-1])
}

func identifyChannel(identity protocol.Ack) channelID {
	return channelID{identity.Sender, identity.Recipient}
}

func (p *retryPass) isSkipped(identity protocol.Ack) bool {
	return p.probedRecipients[identity.Recipient] || p.blockedChannels[identifyChannel(identity)]
}

// isSilent reports whether recipient has left a retry unanswered for an interval. It then gets one
// probe per pass, so that the retries to a stopped chain do not grow with its backlog.
func (s *Service) isSilent(stream *stream, recipient protocol.ChainID, now time.Time) bool {
	since, isRetried := stream.silentSince[recipient]
	return isRetried && now.Sub(since) >= s.config.Options.RetryInterval
}

func (s *Service) recordRetry(stream *stream, recipient protocol.ChainID, now time.Time) {
	if _, isRetried := stream.silentSince[recipient]; !isRetried {
		stream.silentSince[recipient] = now
	} else if s.isSilent(stream, recipient, now) {
		stream.pass.probedRecipients[recipient] = true
	}
}

func (r *retryState) recordAck(ack protocol.Ack) {
	delete(r.silentSince, ack.Recipient)
	r.pass.hasResumed = r.pass.hasResumed || r.pass.isSkipped(ack)
}

func (r *retryState) startPass(now time.Time, isRestart bool) {
	if isRestart && !r.pass.isRestart {
		clear(r.silentSince) // The outage may explain their silence.
	}
	r.pass = retryPass{
		number: r.pass.number + 1, startTime: now, endHeight: r.lostHeight + 1, isRestart: isRestart,
		probedRecipients: map[protocol.ChainID]bool{}, blockedChannels: map[channelID]bool{},
	}
}

func (s *Service) runRetryTick() {
	if s.closed {
		return
	}
	now := s.config.Loop.Now()
	s.misdirected.dropOldest(now.Add(-s.config.Options.Retention))
	if now.Sub(s.batchCache.useTime) > s.config.Options.Retention {
		s.batchCache.readers = nil
	}
	s.readOutboxes()
	for index := range s.backlog.streams {
		stream, destination := &s.backlog.streams[index], protocol.PartitionID(index)
		stream.recentAckedCount -= stream.recentAckedCount / ticksPerRetryInterval
		s.detectLoss(stream, now)
		if window := s.computeWindow(destination, now); window > 0 && !stream.isReading {
			s.continuePass(destination, window-s.updateInFlight(stream, now))
		}
	}
	s.config.Loop.Schedule(s.config.Options.RetryInterval/ticksPerRetryInterval, s.runRetryTick)
}

func (s *Service) isAcknowledging(stream *stream, now time.Time) bool {
	return now.Sub(stream.lastAckTime) < s.config.Options.RetryInterval
}

// detectLoss raises lostHeight. A destination consumes the oldest batch first, so
// while it sends acks, the batches above the highest acknowledged one are only queued.
func (s *Service) detectLoss(stream *stream, now time.Time) {
	lostCount := stream.countBatchesUntil(now.Add(-s.config.Options.RetryInterval))
	if s.isAcknowledging(stream, now) {
		skippedCount, _ := stream.findBatch(stream.highestAckedHeight)
		lostCount = min(skippedCount, stream.countBatchesUntil(now.Add(-s.config.Options.RetryInterval/2)))
	}
	if lostCount > 0 {
		stream.lostHeight = max(stream.lostHeight, stream.batches[lostCount-1].height)
	}
}

// computeWindow returns how many retried messages to destination may wait for an ack.
// One node sends the backlog. In case it fails, the leader and one member at a time
// in rotation send one delivery per retry interval.
func (s *Service) computeWindow(destination protocol.PartitionID, now time.Time) int {
	stream, interval := &s.backlog.streams[destination], s.config.Options.RetryInterval
	turn := now.UnixNano()/int64(interval) + int64(s.config.Partition) + int64(destination)
	members := s.config.Verifier.LatestEpoch().Members
	switch isAssigned := s.isAssignedSender(destination); {
	case s.config.Faults.IsDeliveryHeld():
		return 0
	case isAssigned && s.isAcknowledging(stream, now):
		return probeWindow + min(stream.recentAckedCount, maxInFlightMessages/len(s.routes))
	case isAssigned:
		return probeWindow
	case now.Sub(stream.progressTime) >= interval && (s.isLeader() || members[turn%int64(len(members))].Key == s.config.Self):
		return 1
	}
	return 0
}

// updateInFlight removes the retries that are acknowledged or have expired, starts
// a pass if one is due, and returns the weight of the remaining retries.
func (s *Service) updateInFlight(stream *stream, now time.Time) (weight int) {
	pass, sentCount := &stream.pass, len(stream.inFlight)
	stream.inFlight = slices.DeleteFunc(stream.inFlight, s.isAcknowledged)
	// After an outage, later messages depend on those that were lost or skipped in it.
	hasOutageEnded := pass.hasResumed
	if len(stream.inFlight) < sentCount {
		stream.recentAckedCount += (sentCount - len(stream.inFlight)) * minRetryWeight
		stream.progressTime, hasOutageEnded = now, hasOutageEnded || len(pass.blockedChannels) > 0
	}
	s.expireRetries(stream, now)
	// A restarted pass runs to its end, so that repeated outages cannot starve the newest batches.
	switch isFinished := pass.nextHeight >= pass.endHeight; {
	case hasOutageEnded && (isFinished || !pass.isRestart):
		stream.startPass(now, true)
	case now.Sub(pass.startTime) < s.config.Options.RetryInterval:
		pass.endHeight = stream.lostHeight + 1
	case isFinished && len(stream.inFlight) == 0 && len(stream.batches) > 0 && stream.batches[0].height <= stream.lostHeight:
		stream.startPass(now, false)
	}
	for _, retry := range stream.inFlight {
		weight += retry.weight
	}
	return weight
}

// expireRetries removes the retries that count as lost, and blocks their channels unless a later pass has started.
func (s *Service) expireRetries(stream *stream, now time.Time) {
	maxAge := s.config.Options.RetryInterval
	if now.Sub(stream.progressTime) < maxAge {
		maxAge *= maxQueuedIntervals
	}
	for len(stream.inFlight) > 0 && now.Sub(stream.inFlight[0].sendTime) >= maxAge {
		retry := stream.inFlight[0]
		if stream.inFlight = stream.inFlight[1:]; retry.sendTime.Before(stream.pass.startTime) {
			continue
		}
		for _, identity := range retry.messages {
			if s.isPending(identity) {
				stream.pass.blockedChannels[identifyChannel(identity)] = true
			}
		}
	}
}

// continuePass retries about freeWindow messages to destination.
func (s *Service) continuePass(destination protocol.PartitionID, freeWindow int) {
	stream := &s.backlog.streams[destination]
	var reads []batchRetry
	for scannedCount := 0; freeWindow > 0 && scannedCount < maxScannedMessages && len(reads) < maxRetriedBatches; scannedCount++ {
		batch, identity := stream.advancePass()
		if batch == nil {
			break
		}
		switch {
		case !s.isRetryDue(stream, identity):
		case s.prefersCheckpointProof(stream, batch, identity.Recipient):
			freeWindow -= s.retryFromCheckpoint(destination, identity)
		case s.config.Ledger.IsRunning(identity.Sender): // Any other sender takes no ack, and would use up the recipient's probe.
			retry := s.planBatchRetry(stream, batch)
			reads, freeWindow = append(reads, retry), freeWindow-retry.weight
		}
	}
	if len(reads) > 0 {
		s.retryFromLog(destination, reads)
	}
}

// advancePass returns the next message of the pass and its batch, which is nil at the end.
func (s *stream) advancePass() (*pendingBatch, protocol.Ack) {
	pass := &s.pass
	index, found := s.findBatch(pass.nextHeight)
	if index == len(s.batches) || s.batches[index].height >= pass.endHeight {
		pass.nextHeight = pass.endHeight
		return nil, protocol.Ack{}
	}
	batch := s.batches[index]
	// A rebuilt outbox can bring back, with fewer messages, a batch that acks had removed.
	if !found || pass.nextIndex >= len(batch.identities) {
		pass.nextHeight, pass.nextIndex = batch.height, 0
	}
	if pass.nextIndex == 0 {
		slices.SortStableFunc(batch.identities, protocol.CompareEmittedAcks) // A checkpoint proof extends to higher recipients.
	}
	identity := batch.identities[pass.nextIndex]
	if pass.nextIndex++; pass.nextIndex == len(batch.identities) {
		pass.nextHeight, pass.nextIndex = batch.height+1, 0
	}
	return batch, identity
}

func (s *Service) isRetryDue(stream *stream, identity protocol.Ack) bool {
	if stream.pass.isSkipped(identity) {
		return false
	}
	message, isPending := s.backlog.messages[identity]
	return isPending && message.provenPass < stream.pass.number
}

// chooseRetryTarget sometimes returns a forwarder instead of the known leader, so that
// delivery does not depend on a correct route. That would reorder a working stream.
func (s *Service) chooseRetryTarget(partition protocol.PartitionID) protocol.PublicKey {
	const forwarderOdds = 4
	isWorking := s.config.Loop.Now().Sub(s.backlog.streams[partition].progressTime) < s.config.Options.RetryInterval
	if !isWorking && s.config.Rand.IntN(forwarderOdds) == 0 {
		return s.chooseForwarder(partition)
	}
	return s.findLeader(partition)
}
