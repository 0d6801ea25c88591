package delivery

import (
	"cmp"
	"maps"
	"slices"
	"sort"
	"time"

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
	// streams is indexed by destination partition.
	streams []stream
	// unreadSenders lists the chains whose outboxes may have entries that messages lacks.
	unreadSenders []protocol.ChainID
}

type pendingMessage struct {
	height protocol.BatchHeight
	// provenPass is the last retry pass that sent a checkpoint proof of the message.
	provenPass int
}

// pendingBatch is what one source batch sent to one destination.
type pendingBatch struct {
	height    protocol.BatchHeight
	timestamp protocol.Timestamp
	// identities may still include acknowledged messages. pendingCount does not.
	identities   []protocol.Ack
	pendingCount int
}

// stream is the traffic to one destination partition.
type stream struct {
	// batches is in height order. Each has a message without an ack.
	batches []*pendingBatch
	// foundIndex is the latest result of findBatch. Consecutive messages and acks mostly share their batch.
	foundIndex         int
	lastAckTime        time.Time
	highestAckedHeight protocol.BatchHeight
	// progress describes the acks since TakeProgress, and the current queue.
	progress Progress
	// recentAckedCount is about the number of messages acknowledged in the last retry interval,
	// plus minRetryWeight for each retry among them.
	recentAckedCount int
	retryState
}

// Progress describes how well a destination keeps up with this partition's messages.
type Progress struct {
	// AckedCount messages were acknowledged, the newest of them Delay after it was sent.
	AckedCount int
	Delay      time.Duration
	// QueuedCount is the number of messages that are newer than every acknowledged one.
	// It leaves out those that wait for a stopped chain while others are served.
	QueuedCount, ExcessCount int
}

// TakeProgress returns the progress of destination since the previous call.
func (s *Service) TakeProgress(destination protocol.PartitionID) Progress {
	stream := &s.backlog.streams[destination]
	progress := stream.progress
	stream.progress = Progress{QueuedCount: progress.QueuedCount}
	return progress
}

// findBatch returns the index that the batch at height has, or would have.
func (s *stream) findBatch(height protocol.BatchHeight) (index int, found bool) {
	if s.foundIndex < len(s.batches) && s.batches[s.foundIndex].height == height {
		return s.foundIndex, true
	}
	s.foundIndex, found = slices.BinarySearchFunc(s.batches, height, func(batch *pendingBatch, height protocol.BatchHeight) int {
		return cmp.Compare(batch.height, height)
	})
	return s.foundIndex, found
}

// countBatchesUntil returns the number of batches that are not newer than deadline.
func (s *stream) countBatchesUntil(deadline time.Time) int {
	timestamp := protocol.NewTimestamp(deadline)
	return sort.Search(len(s.batches), func(index int) bool { return s.batches[index].timestamp > timestamp })
}

// addPendingMessage only resets provenPass if the message is pending already.
// expectedCount is the number of messages in its pendingBatch, or 0.
func (s *Service) addPendingMessage(identity protocol.Ack, height protocol.BatchHeight, timestamp protocol.Timestamp, expectedCount int) {
	previousCount := len(s.backlog.messages)
	if s.backlog.messages[identity] = (pendingMessage{height: height}); len(s.backlog.messages) == previousCount {
		return
	}
	stream := &s.backlog.streams[s.network.PartitionOf(identity.Recipient)]
	index, found := stream.findBatch(height)
	if !found {
		added := &pendingBatch{height: height, timestamp: timestamp, identities: make([]protocol.Ack, 0, expectedCount)}
		stream.batches = slices.Insert(stream.batches, index, added)
	}
	batch := stream.batches[index]
	batch.identities, batch.pendingCount = append(batch.identities, identity), batch.pendingCount+1
	if height > stream.highestAckedHeight {
		stream.progress.QueuedCount++
	}
}

func (s *Service) isPending(identity protocol.Ack) bool {
	_, isPending := s.backlog.messages[identity]
	return isPending
}

// isOldestPending reports whether identity is the first message of its channel without an ack.
func (s *Service) isOldestPending(identity protocol.Ack) bool {
	previous := identity
	previous.Sequence--
	return s.isPending(identity) && !s.isPending(previous)
}

func (s *Service) removeAckedMessages(ack protocol.Ack, now time.Time) {
	stream := &s.backlog.streams[s.network.PartitionOf(ack.Recipient)]
	stream.lastAckTime = now
	stream.recordAck(ack)
	for ; ; ack.Sequence-- {
		message, isPending := s.backlog.messages[ack]
		if !isPending {
			return
		}
		delete(s.backlog.messages, ack)
		index, _ := stream.findBatch(message.height)
		for passed := index; passed >= 0 && stream.batches[passed].height > stream.highestAckedHeight; passed-- {
			stream.progress.QueuedCount -= stream.batches[passed].pendingCount
		}
		stream.highestAckedHeight = max(stream.highestAckedHeight, message.height)
		if delay := s.tip.Header.Timestamp.Sub(stream.batches[index].timestamp); stream.progress.AckedCount == 0 || delay < stream.progress.Delay {
			stream.progress.Delay = delay
		}
		stream.progress.AckedCount++
		stream.recentAckedCount++
		switch stream.batches[index].pendingCount--; {
		case stream.batches[index].pendingCount > 0:
		case index == 0:
			stream.batches[0], stream.batches = nil, stream.batches[1:]
		default:
			stream.batches = slices.Delete(stream.batches, index, index+1)
		}
	}
}

func (s *Service) updateBacklog(batch *protocol.CertifiedBatch) {
	header, now, backlog := &batch.Certificate.Header, s.config.Loop.Now(), &s.backlog
	for _, ack := range batch.Body.IncomingAcks {
		s.removeAckedMessages(ack, now)
	}
	for _, bundle := range batch.Summary.Bundles {
		for index := range bundle.Messages {
			s.addPendingMessage(identifyMessage(&bundle.Messages[index]), header.Height, header.Timestamp, len(bundle.Messages))
		}
	}
	const shrinkFactor = 16
	count := len(backlog.messages)
	if backlog.peakCount = max(backlog.peakCount, count); backlog.peakCount > max(shrinkFactor*count, maxScannedMessages) {
		backlog.messages, backlog.peakCount = maps.Collect(maps.All(backlog.messages)), count
	}
}

// TrackSender starts retries for a chain whose outbox was rebuilt.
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
		if scannedCount += 1 + len(entries); err != nil {
			s.TrackSender(id) // Other validators retry for the chain until it is readable here.
			continue
		}
		for _, entry := range entries {
			s.addPendingMessage(identifyMessage(&entry.Message), entry.BatchHeight, entry.Timestamp, 0)
		}
	}
}

// findOldestOverdue returns the timestamp and the sender of the oldest message that
// has had no ack for a retry interval, or zeros.
func (s *Service) findOldestOverdue() (protocol.Timestamp, protocol.ChainID) {
	var oldest *pendingBatch
	for index := range s.backlog.streams {
		if batches := s.backlog.streams[index].batches; len(batches) > 0 && (oldest == nil || batches[0].height < oldest.height) {
			oldest = batches[0]
		}
	}
	if oldest == nil || s.config.Loop.Now().Sub(oldest.timestamp.Time()) < s.config.Options.RetryInterval {
		return 0, 0
	}
	return oldest.timestamp, oldest.identities[slices.IndexFunc(oldest.identities, s.isPending)].Sender
}

// FindRetentionFloor returns the first height that the log should keep for retries.
// A batch proves the messages of all its senders at once, so a long backlog drains
// many times faster from the log than through checkpoints.
func (s *Service) FindRetentionFloor() protocol.BatchHeight {
	floor, expiry := s.tip.Header.Height+1, s.config.Loop.Now().Add(-logRetentionIntervals*s.network.CheckpointInterval)
	if len(s.backlog.messages) < minRetainedMessages {
		return floor
	}
	for index := range s.backlog.streams {
		stream := &s.backlog.streams[index]
		if retained := stream.batches[stream.countBatchesUntil(expiry):]; len(retained) > 0 {
			floor = min(floor, retained[0].height)
		}
	}
	return floor
}
