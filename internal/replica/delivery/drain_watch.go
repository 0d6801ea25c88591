package delivery

import (
	"github.com/corvane-pay/cairn/internal/protocol"
)

// A leader that takes a few of the oldest messages passes over none, so watch.go does not suspect it. The source
// therefore also reports one overdue message wherever it is in the queue. While that one is not consumed, the node
// for the destination expects the batches of suspicionIntervals to hold, together, what one batch of a correct leader would.

// drainWatch is the state of that rule for one other partition.
type drainWatch struct {
	// outgoing is the reported message to the partition, or has sequence 0.
	outgoing protocol.Ack
	// incoming is the partition's reported message. itemCount messages and acks were certified since its startTime.
	incoming  expectation
	itemCount int
}

func (s *Service) reportQueued(destination protocol.PartitionID) {
	watch, queue := &s.watches[destination], &s.backlog.queues[destination]
	now, interval, queued := s.tip.Header.Timestamp, s.config.Options.RetryInterval, &watch.drain.outgoing
	if !s.isWatchClockRecent() {
		return
	}
	if !s.canWatch(*queued) || watch.blockedRecipients[queued.Recipient] {
		// The newest overdue message waits for all the others.
		overdue := queue.batches[:queue.countBatchesUntil(now.Add(-overdueIntervals*interval))]
		if *queued = s.drawMessage(overdue[max(len(overdue)-1, 0):], watch.blockedRecipients); queued.Sequence == 0 {
			*queued = s.drawMessage(overdue, watch.blockedRecipients)
		}
	}
	if queued.Sequence != 0 {
		s.sendMessage(s.config.Self, destination, kindQueuedReport, &overdueNotice{s.config.Partition, *queued})
	}
}

func (s *Service) handleQueuedReport(report *overdueNotice) {
	drain, id := &s.watches[report.partition].drain, channelID{report.identity.Sender, report.identity.Recipient}
	position := s.readChannelPosition(id)
	isWaiting := position.isAvailable && position.consumed < report.identity.Sequence
	if !isWaiting || !s.isWatchClockRecent() || s.config.IsChainBlocked(id.recipient) || s.isChannelPaced(id) {
		drain.incoming = expectation{}
		return
	}
	if s.renewExpectation(&drain.incoming, report.identity) {
		drain.itemCount = 0
	}
	if drain.itemCount >= min(s.config.GetBatchLimit(), minDrainedItems) {
		drain.incoming.startTime, drain.itemCount = s.watchClock.batchTime, 0
	}
	if s.watchClock.proposalTime.Sub(drain.incoming.startTime) >= s.config.Options.RetryInterval {
		s.enforceExpectation(report.partition, &drain.incoming)
	}
}

func (s *Service) countDrainedItems(body *protocol.Body) {
	consumedCount := 0
	for index := range body.Blocks {
		consumedCount += len(body.Blocks[index].Consumed)
	}
	for partition := range s.watches {
		// A duplicate takes a leader's capacity too, and shows only as an emitted ack.
		s.watches[partition].drain.itemCount += max(consumedCount, len(body.EmittedAcks)) + len(body.IncomingAcks)
	}
}
