package delivery

import (
	"math"
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// Every validator holds every batch, so a leader subscribes to its own validator's node for each source. That spreads
// the sends over the committee, and needs no route to another partition's leader. While that node fails, a
// random member substitutes for it, through its node for this partition, which knows who leads.

// complaint is a member's latest report that it misses something from a source.
type complaint struct {
	member protocol.PublicKey
	tick   int
}

// resetInbox ends the streams of the previous term, and starts new ones if this node leads.
func (s *Service) resetInbox() {
	// A subscription without a chain that is still blocked would make the provider scan its backlog again.
	s.inbox.skippedRecipients = slices.DeleteFunc(s.inbox.skippedRecipients, func(id protocol.ChainID) bool { return !s.config.IsChainBlocked(id) })
	for partition := range protocol.PartitionID(s.network.PartitionCount) {
		previous := s.inbox.sources[partition]
		s.inbox.sources[partition] = inboxSource{isOwnDown: previous.isOwnDown}
		if s.isLeader() {
			s.inbox.sources[partition].own = s.openLane(partition, s.config.Self)
			if previous.isOwnDown {
				s.addSubstitute(partition, false)
			}
		} else if previous.own != nil || previous.isProxy {
			s.sendSubscription(partition, s.config.Self, subscription{})
		}
	}
}

// HandleUnreachableProvider reports that this validator's node for partition is not running. A leader then need not wait for its silence.
func (s *Service) HandleUnreachableProvider(partition protocol.PartitionID) {
	source := &s.inbox.sources[partition]
	source.isOwnDown = true
	if source.own != nil && source.substitute == nil {
		s.addSubstitute(partition, false)
	}
}

func (s *Service) openLane(source protocol.PartitionID, provider protocol.PublicKey) *lane {
	opened := &lane{source: source, provider: provider, startTick: s.tickCount, silentTicks: probeTicks}
	s.restartLane(opened)
	return opened
}

// restartLane starts a new session, in which the provider sends again whatever has no ack.
func (s *Service) restartLane(restarted *lane) {
	*restarted = lane{
		source: restarted.source, provider: restarted.provider, startTick: restarted.startTick, silentTicks: restarted.silentTicks,
		early: map[int64]*inboxEntry{}, session: s.config.Rand.Uint64() | 1, startTime: protocol.NewTimestamp(s.config.Loop.Now()),
	}
	s.renewLane(restarted)
}

func (s *Service) renewLane(renewed *lane) {
	if renewed.session == 0 {
		return
	}
	renewed.renewalTick, renewed.limitOffset = s.tickCount, max(renewed.limitOffset, renewed.releasedOffset+s.getWindow(renewed))
	request := subscription{
		streamHeader:   streamHeader{session: renewed.session, offset: renewed.receivedOffset},
		releasedOffset: renewed.releasedOffset, limitOffset: renewed.limitOffset, ackCursor: math.MaxInt64, skippedRecipients: s.inbox.skippedRecipients,
	}
	// No batch is older than a message that it acknowledges.
	queue := &s.backlog.queues[renewed.source]
	if waiting := queue.listBatchesFrom(queue.getServedHeight()); len(waiting) > 0 {
		request.ackCursor = waiting[0].timestamp
	}
	s.sendSubscription(renewed.source, renewed.provider, request)
}

func (s *Service) sendSubscription(source protocol.PartitionID, provider protocol.PublicKey, request subscription) {
	if provider == s.config.Self {
		request.partition = s.config.Partition
		s.sendMessage(provider, source, kindSubscription, &request)
	} else {
		request.partition = source
		s.sendMessage(provider, s.config.Partition, kindProxiedSubscription, &request)
	}
}

func (s *Service) proxySubscription(from protocol.PublicKey, request *subscription) {
	source := &s.inbox.sources[request.partition]
	if from == s.leader && !s.isLeader() && source.proxiedCount < maxProxiedPerTick {
		source.isProxy = true
		source.proxiedCount++
		s.sendSubscription(request.partition, s.config.Self, *request)
	}
}

func (s *Service) handleComplaint(from protocol.PublicKey, partition protocol.PartitionID) {
	if _, isMember := s.config.Verifier.LatestEpoch().FindMember(from); isMember && s.isLeader() {
		source := &s.inbox.sources[partition]
		source.complaints = slices.DeleteFunc(source.complaints, func(earlier complaint) bool { return earlier.member == from })
		source.complaints = append(source.complaints, complaint{from, s.tickCount})
	}
}

// maintainSource runs once per tick. A leader acts on complaints only from f+1 members, which is the number
// that can replace it, and only if they do not merely wait behind a backlog.
func (s *Service) maintainSource(partition protocol.PartitionID) {
	source := &s.inbox.sources[partition]
	source.proxiedCount = 0
	if source.own == nil {
		return
	}
	s.maintainLane(source.own)
	source.complaints = slices.DeleteFunc(source.complaints, func(old complaint) bool { return s.tickCount-old.tick > 2*reportTicks })
	hasOwnFailed := source.isOwnDown || source.own.silentTicks > ownSilenceTicks || source.own.status.isStale
	hasComplaints := len(source.complaints) > s.config.Verifier.LatestEpoch().FaultLimit() && (hasOwnFailed || !source.own.status.hasBacklog)
	if current := source.substitute; current != nil {
		s.maintainLane(current)
		hasFailed := current.silentTicks > substituteSilenceTicks ||
			(hasComplaints || current.status.isStale) && s.tickCount-current.startTick >= ticksPerInterval
		if !hasFailed && (hasOwnFailed || hasComplaints) {
			return
		}
		s.sendSubscription(partition, current.provider, subscription{})
		source.substitute = nil
	}
	if hasOwnFailed || hasComplaints {
		s.addSubstitute(partition, hasComplaints)
	}
}

func (s *Service) maintainLane(current *lane) {
	current.silentTicks++
	if current.receivedOffset < current.announcedOffset {
		current.gapTicks++
	}
	switch {
	case current.gapTicks > 1 && current.session != 0:
		s.restartLane(current)
	case current.silentTicks >= probeTicks || s.tickCount-current.renewalTick >= renewalTicks:
		s.renewLane(current)
	}
}

// addSubstitute draws a member that has complained, or else one that votes, or else any.
func (s *Service) addSubstitute(partition protocol.PartitionID, hasComplaints bool) {
	source := &s.inbox.sources[partition]
	var preferred, others []protocol.PublicKey
	for _, member := range s.config.Verifier.LatestEpoch().Members {
		hasComplained := slices.ContainsFunc(source.complaints, func(received complaint) bool { return received.member == member.Key })
		switch {
		case member.Key == s.config.Self:
		case hasComplaints && hasComplained, !hasComplaints && s.isVoting(member.Key):
			preferred = append(preferred, member.Key)
		default:
			others = append(others, member.Key)
		}
	}
	if len(preferred) == 0 {
		preferred = others
	}
	if len(preferred) > 0 {
		source.substitute = s.openLane(partition, preferred[s.config.Rand.IntN(len(preferred))])
		s.counters.Substitutions++
	}
}

// skipRecipient asks the providers to keep the messages for id in their outboxes. It reports whether that is new.
func (i *inbox) skipRecipient(id protocol.ChainID) bool {
	index, found := slices.BinarySearch(i.skippedRecipients, id)
	if found || len(i.skippedRecipients) == protocol.MaxExcludedChains {
		return false
	}
	i.skippedRecipients = slices.Insert(i.skippedRecipients, index, id)
	return true
}

// resumeRecipients restarts every stream if skip no longer reports one of the skipped recipients.
func (s *Service) resumeRecipients(skip func(protocol.ChainID) bool) {
	previousCount := len(s.inbox.skippedRecipients)
	s.inbox.skippedRecipients = slices.DeleteFunc(s.inbox.skippedRecipients, func(id protocol.ChainID) bool { return !skip(id) })
	if len(s.inbox.skippedRecipients) < previousCount {
		for lane := range s.inbox.iterateLanes {
			s.restartLane(lane)
		}
	}
}
