package delivery

import (
	"cmp"
	"maps"
	"slices"
	"sort"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// backlog indexes the entries of the partition's outboxes by destination and source
// batch. It follows the applied batches, so its cost per message does not depend on
// its size. Outboxes are read only at the start and after a chain's repair.
type backlog struct {
	// messages holds consecutive sequences of each channel, up to the last one sent.
	messages map[protocol.Ack]pendingMessage
	// peakCount is the largest size of messages, which keeps that much memory.
	peakCount int
	// senderCounts holds the number of each chain's messages that have isCounted set.
	senderCounts map[protocol.ChainID]int
	// eventCounts holds the number of each chain's messages that have isEvent set.
	eventCounts  map[protocol.ChainID]int
	firstCredits firstCreditIndex
	// queues is indexed by destination partition.
	queues []messageQueue
	// unreadSenders lists the chains whose outboxes may have entries that messages lacks.
	unreadSenders []protocol.ChainID
	// readHeight is the highest batch of an entry that was read from an outbox. The ledger may have committed
	// that batch before HandleBatch.
	readHeight protocol.BatchHeight
}

type pendingMessage struct {
	height protocol.BatchHeight
	// sentOffset is above the start of the latest delivery of the message in this node's stream, or 0.
	sentOffset int64
	// isExcess is set beyond senderShare counted messages.
	isCounted, isExcess bool
	// isForRelay marks a credit that its recipient is to forward. isPaced is set by markPacedMessages.
	isForRelay, isPaced bool
	isEvent             bool
}

// pendingBatch is what one source batch sent to one destination.
type pendingBatch struct {
	height    protocol.BatchHeight
	timestamp protocol.Timestamp
	// startTime is timestamp, or the local time at which the batch was indexed if certified time was ahead of that.
	startTime protocol.Timestamp
	// identities may still include acknowledged messages. The counts do not.
	identities                []protocol.Ack
	pendingCount, excessCount int
	// pacedCount messages have isPaced set. excessCount omits them.
	pacedCount int
	// While the stream is at scannedGeneration, no message is due before its lostOffset reaches dueOffset.
	scannedGeneration int
	dueOffset         int64
	// While the stream's resumeCount is parkedResumeCount, the first parkedCount identities have an ack or a skipped recipient.
	parkedCount, parkedResumeCount int
}

// messageQueue holds the messages to one destination partition.
type messageQueue struct {
	// batches is in height order. Each has a message without an ack.
	batches []*pendingBatch
	// foundIndex is the latest result of findBatch. Consecutive messages and acks mostly share their batch.
	foundIndex int
	// ackTime is the timestamp of the latest batch with an ack.
	ackTime protocol.Timestamp
	// ackPeriods describes the acks of the current half interval and of the one before it.
	ackPeriods [2]ackPeriod
	// ackedOffset is the highest sentOffset of an acknowledged message.
	ackedOffset int64
	progress    Progress
}

// findBatch returns the index that the batch at height has, or would have.
func (q *messageQueue) findBatch(height protocol.BatchHeight) (index int, found bool) {
	if q.foundIndex < len(q.batches) && q.batches[q.foundIndex].height == height {
		return q.foundIndex, true
	}
	q.foundIndex, found = slices.BinarySearchFunc(q.batches, height, func(batch *pendingBatch, height protocol.BatchHeight) int {
		return cmp.Compare(batch.height, height)
	})
	return q.foundIndex, found
}

func (q *messageQueue) listBatchesFrom(height protocol.BatchHeight) []*pendingBatch {
	index, _ := q.findBatch(height)
	return q.batches[index:]
}

// countBatchesUntil returns the number of batches that are not newer than deadline.
func (q *messageQueue) countBatchesUntil(deadline protocol.Timestamp) int {
	return sort.Search(len(q.batches), func(index int) bool { return q.batches[index].timestamp > deadline })
}

// addPendingMessage adds a message that is not pending. position counts the earlier ones that its sender adds with
// it, and expectedCount is the number of messages in its pendingBatch, or 0.
func (s *Service) addPendingMessage(sent *protocol.Message, height protocol.BatchHeight, timestamp protocol.Timestamp, position, expectedCount int) {
	identity, message := identifyMessage(sent), pendingMessage{height: height, isForRelay: isCreditForRelay(sent)}
	if sent.Kind == protocol.MessageEvent {
		message.isEvent = true
		s.backlog.eventCounts[identity.Sender]++
	}
	if count := s.backlog.senderCounts[identity.Sender]; count > 0 || position >= minCountedMessages {
		message.isCounted, message.isExcess, s.backlog.senderCounts[identity.Sender] = true, count >= senderShare, count+1
	}
	s.backlog.messages[identity] = message
	destination := s.network.PartitionOf(identity.Recipient)
	s.backlog.firstCredits.addMessage(sent, destination)
	queue := &s.backlog.queues[destination]
	index, found := queue.findBatch(height)
	if !found {
		added := &pendingBatch{height: height, timestamp: timestamp, identities: make([]protocol.Ack, 0, expectedCount)}
		added.startTime = min(timestamp, protocol.NewTimestamp(s.config.Loop.Now()))
		queue.batches = slices.Insert(queue.batches, index, added)
	}
	batch := queue.batches[index]
	batch.identities, batch.pendingCount, batch.dueOffset = append(batch.identities, identity), batch.pendingCount+1, 0
	queue.progress.QueuedCount++
	if message.isExcess {
		batch.excessCount++
		queue.progress.ExcessCount++
	}
}

func (s *Service) isPending(identity protocol.Ack) bool {
	_, isPending := s.backlog.messages[identity]
	return isPending
}

func (s *Service) removeAckedMessages(ack protocol.Ack) {
	destination := s.network.PartitionOf(ack.Recipient)
	queue := &s.backlog.queues[destination]
	for ; ; ack.Sequence-- {
		message, isPending := s.backlog.messages[ack]
		if !isPending {
			return
		}
		delete(s.backlog.messages, ack)
		s.backlog.firstCredits.removeMessage(ack, destination)
		index, _ := queue.findBatch(message.height)
		batch := queue.batches[index]
		queue.recordAck(batch, message.isPaced, s.tip.Header.Timestamp, s.config.Options.RetryInterval)
		queue.ackedOffset = max(queue.ackedOffset, message.sentOffset)
		if message.isPaced {
			batch.pacedCount--
		} else if message.isExcess {
			batch.excessCount--
		}
		if message.isCounted {
			decrementCount(s.backlog.senderCounts, ack.Sender)
		}
		if message.isEvent {
			decrementCount(s.backlog.eventCounts, ack.Sender)
		}
		switch batch.pendingCount--; {
		case batch.pendingCount > 0:
		case index == 0:
			queue.batches[0], queue.batches = nil, queue.batches[1:]
		default:
			queue.batches = slices.Delete(queue.batches, index, index+1)
		}
	}
}

// decrementCount deletes an entry that reaches 0.
func decrementCount(counts map[protocol.ChainID]int, id protocol.ChainID) {
	counts[id]--
	if counts[id] == 0 {
		delete(counts, id)
	}
}

func (s *Service) updateBacklog(batch *protocol.CertifiedBatch) {
	header, backlog := &batch.Certificate.Header, &s.backlog
	for _, ack := range batch.Body.IncomingAcks {
		s.markPacedMessages(ack)
		s.removeAckedMessages(ack)
	}
	for _, bundle := range batch.Summary.Bundles {
		position := 0
		for index := range bundle.Messages {
			if index > 0 && bundle.Messages[index].Sender != bundle.Messages[index-1].Sender {
				position = 0
			}
			if identity := identifyMessage(&bundle.Messages[index]); header.Height > backlog.readHeight || !s.isPending(identity) {
				s.addPendingMessage(&bundle.Messages[index], header.Height, header.Timestamp, position, len(bundle.Messages))
			}
			position++
		}
	}
	const shrinkFactor = 16
	count := len(backlog.messages)
	backlog.peakCount = max(backlog.peakCount, count)
	if backlog.peakCount > max(shrinkFactor*count, maxScannedMessages) {
		backlog.messages, backlog.peakCount = maps.Collect(maps.All(backlog.messages)), count
	}
}

// TrackSender adds the rebuilt outbox of a chain to the repair loop.
func (s *Service) TrackSender(id protocol.ChainID) {
	s.backlog.unreadSenders = append(s.backlog.unreadSenders, id)
}

// readOutboxes indexes about maxScannedMessages entries of the unread senders.
func (s *Service) readOutboxes() {
	backlog, scannedCount := &s.backlog, 0
	for remaining := len(backlog.unreadSenders); remaining > 0 && scannedCount < maxScannedMessages; remaining-- {
		id := backlog.unreadSenders[0]
		backlog.unreadSenders = backlog.unreadSenders[1:]
		var entries []*protocol.OutboxEntry
		sender, err := s.config.Ledger.ReadChainOrPlaceholder(id)
		if err == nil {
			err = sender.IterateOutbox(0, 0, func(entry *protocol.OutboxEntry) bool {
				entries = append(entries, entry)
				return true
			})
		}
		scannedCount += 1 + len(entries)
		if err != nil {
			s.TrackSender(id) // Other validators provide its messages until it is readable here.
			continue
		}
		for index, entry := range entries {
			backlog.readHeight = max(backlog.readHeight, entry.BatchHeight)
			if identity := identifyMessage(&entry.Message); !s.isPending(identity) {
				s.addPendingMessage(&entry.Message, entry.BatchHeight, entry.Timestamp, index, 0)
			}
		}
	}
}

// findOldestOverdue returns the startTime and the sender of the oldest message that
// has had no ack for a retry interval, or zeros.
func (s *Service) findOldestOverdue() (protocol.Timestamp, protocol.ChainID) {
	var oldest *pendingBatch
	for index := range s.backlog.queues {
		if batches := s.backlog.queues[index].batches; len(batches) > 0 && (oldest == nil || batches[0].height < oldest.height) {
			oldest = batches[0]
		}
	}
	if oldest == nil || s.config.Loop.Now().Sub(oldest.startTime.Time()) < s.config.Options.RetryInterval {
		return 0, 0
	}
	return oldest.startTime, oldest.identities[slices.IndexFunc(oldest.identities, s.isPending)].Sender
}

// FindRetentionFloor returns the first height that the log should keep for the repair loop.
// A batch proves the messages of all its senders at once, so a long backlog
// takes fewer bytes from the log than through checkpoints.
func (s *Service) FindRetentionFloor() protocol.BatchHeight {
	floor, expiry := s.tip.Header.Height+1, s.config.Loop.Now().Add(-logRetentionIntervals*s.network.CheckpointInterval)
	if len(s.backlog.messages) < minRetainedMessages {
		return floor
	}
	for index := range s.backlog.queues {
		queue := &s.backlog.queues[index]
		if retained := queue.batches[queue.countBatchesUntil(protocol.NewTimestamp(expiry)):]; len(retained) > 0 {
			floor = min(floor, retained[0].height)
		}
	}
	return floor
}
