package delivery

import (
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// A voter cannot see what a leader leaves out, but its own validator can. The node for the source picks one overdue
// message per destination, and reports it to the node for the destination, which then expects a batch to emit its ack.
// After that, the source expects a batch to include the ack. Whichever node waits complains to its
// leader, and in the end suspects it. The nodes share a key, so none of this needs a proof.

// watch is what this node expects, from or about one other partition.
type watch struct {
	// outgoing is the overdue message to the partition. Its expectation starts once the ack was emitted.
	outgoing expectation
	// incoming is the partition's overdue message to this one.
	incoming expectation
	drain    drainWatch
	// blockedRecipients holds the partition's chains that take no messages, according to its answers since blockedTick.
	blockedRecipients map[protocol.ChainID]bool
	blockedTick       int
	// redrawCount is the number of such answers since the latest periodic report.
	redrawCount int
}

type expectation struct {
	// identity has sequence 0 if there is no message.
	identity protocol.Ack
	// startTime, unless 0, is the time on the watchClock from which the leader owes a batch for the message.
	startTime protocol.Timestamp
	// reportTick is when the message was last reported.
	reportTick int
}

// TakeSuspicion reports whether, since the previous call, the leader was found to leave
// out a message or an ack that it could have included.
func (s *Service) TakeSuspicion() bool {
	isSuspecting := s.isSuspecting
	s.isSuspecting = false
	return isSuspecting
}

func (s *Service) restartWatches() {
	for index := range s.watches {
		s.watches[index].outgoing.startTime, s.watches[index].incoming.startTime = 0, 0
		s.watches[index].drain.incoming.startTime = 0
	}
}

// reportOverdue keeps to one message until it has its ack. The messages that a destination has not
// reached yet are only queued, however old they are.
func (s *Service) reportOverdue(destination protocol.PartitionID) {
	outgoing, queue := &s.watches[destination].outgoing, &s.backlog.queues[destination]
	if len(queue.batches) == 0 || !s.isWatchClockRecent() {
		*outgoing = expectation{}
		return
	}
	if !s.canWatch(outgoing.identity) {
		now, interval := s.tip.Header.Timestamp, s.config.Options.RetryInterval
		overdueCount := queue.countBatchesUntil(now.Add(-overdueIntervals * interval))
		if now.Sub(queue.ackTime) < interval {
			passedCount, _ := queue.findBatch(queue.getServedHeight())
			overdueCount = min(overdueCount, passedCount)
		}
		*outgoing = expectation{identity: s.drawMessage(queue.batches[:overdueCount], s.watches[destination].blockedRecipients)}
	}
	if outgoing.identity.Sequence == 0 {
		return
	}
	s.sendMessage(s.config.Self, destination, kindOverdueReport, &overdueNotice{s.config.Partition, outgoing.identity})
	if outgoing.startTime != 0 {
		s.enforceExpectation(destination, outgoing)
	}
}

func (s *Service) canWatch(identity protocol.Ack) bool {
	return s.isPending(identity) && s.config.Ledger.IsRunning(identity.Sender) && !s.config.IsChainBlocked(identity.Sender)
}

// drawMessage returns a message of a random one of batches, or the zero value. If that batch has only messages for
// blockedRecipients, it searches from the newest, so that their backlog cannot hide what the current leader leaves out.
func (s *Service) drawMessage(batches []*pendingBatch, blockedRecipients map[protocol.ChainID]bool) protocol.Ack {
	if len(batches) == 0 {
		return protocol.Ack{}
	}
	scanBudget := maxScannedMessages
	searchBatch := func(batch *pendingBatch) protocol.Ack {
		identities := batch.identities
		start := s.config.Rand.IntN(len(identities))
		for step := 0; step < len(identities) && scanBudget > 0; step++ {
			scanBudget--
			if identity := identities[(start+step)%len(identities)]; !blockedRecipients[identity.Recipient] && s.canWatch(identity) {
				return identity
			}
		}
		return protocol.Ack{}
	}
	found := searchBatch(batches[s.config.Rand.IntN(len(batches))])
	scanBudget = maxScannedMessages
	for index := len(batches) - 1; index >= 0 && found.Sequence == 0 && len(blockedRecipients) > 0 && scanBudget > 0; index-- {
		found = searchBatch(batches[index])
	}
	return found
}

// maintainWatch runs once per reportTicks.
func (s *Service) maintainWatch(destination protocol.PartitionID) {
	watch := &s.watches[destination]
	watch.redrawCount = 0
	if s.tickCount-watch.blockedTick >= blockedRecipientTicks {
		watch.blockedRecipients, watch.blockedTick = nil, s.tickCount
	}
	s.reportOverdue(destination)
	s.reportQueued(destination)
}

// replaceBlockedMessage watches another message at once, because the destination's leader need not take the current one.
func (s *Service) replaceBlockedMessage(destination protocol.PartitionID) {
	watch := &s.watches[destination]
	if watch.blockedRecipients == nil {
		watch.blockedRecipients = map[protocol.ChainID]bool{}
	}
	watch.blockedRecipients[watch.outgoing.identity.Recipient], watch.outgoing = true, expectation{}
	if watch.redrawCount < maxRedraws {
		watch.redrawCount++
		s.reportOverdue(destination)
	}
}

func (s *Service) handleOverdueReport(report *overdueNotice) {
	incoming := &s.watches[report.partition].incoming
	if s.config.IsChainBlocked(report.identity.Recipient) || s.isChannelPaced(channelID{report.identity.Sender, report.identity.Recipient}) {
		*incoming = expectation{}
		s.sendMessage(s.config.Self, report.partition, kindRecipientBlocked, &overdueNotice{s.config.Partition, report.identity})
		return
	}
	s.renewExpectation(incoming, report.identity)
	s.enforceExpectation(report.partition, incoming)
}

// renewExpectation records a report of identity, and returns whether the wait starts anew.
func (s *Service) renewExpectation(incoming *expectation, identity protocol.Ack) (isNew bool) {
	isNew = incoming.identity != identity || incoming.startTime == 0 || s.tickCount-incoming.reportTick > leaseTicks || !s.isWatchClockRecent()
	if isNew {
		*incoming = expectation{identity: identity, startTime: s.getWatchStart()}
	}
	incoming.reportTick = s.tickCount
	return isNew
}

// checkEmittedAcks ends the wait for each watched message whose channel has an ack in acks.
func (s *Service) checkEmittedAcks(acks []protocol.Ack) {
	for partition := range s.watches {
		incoming := &s.watches[partition].incoming
		if incoming.identity.Sequence == 0 {
			continue
		}
		if index, found := slices.BinarySearchFunc(acks, incoming.identity, protocol.CompareEmittedAcks); found {
			if acks[index].Sequence >= incoming.identity.Sequence {
				s.sendMessage(s.config.Self, protocol.PartitionID(partition), kindAckEmitted, &overdueNotice{s.config.Partition, incoming.identity})
			}
			*incoming = expectation{}
		}
	}
}

func (s *Service) handleOverdueAnswer(answer *overdueNotice, isAckEmitted bool) {
	switch outgoing := &s.watches[answer.partition].outgoing; {
	case outgoing.identity != answer.identity:
	case !isAckEmitted:
		s.replaceBlockedMessage(answer.partition)
	case outgoing.startTime == 0:
		outgoing.startTime = s.getWatchStart()
	}
}

// enforceExpectation measures the wait in the time of batches, so only batches that left the item out count as evidence.
func (s *Service) enforceExpectation(source protocol.PartitionID, expected *expectation) {
	s.sendMessage(s.leader, s.config.Partition, kindComplaint, &overdueNotice{source, expected.identity})
	if !s.isSuspecting && expected.startTime != 0 && s.watchClock.proposalTime.Sub(expected.startTime) >= suspicionIntervals*s.config.Options.RetryInterval {
		s.isSuspecting = true
		s.counters.Suspicions++
	}
}
