package delivery

import (
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// Selection is the input from other chains for one proposal.
type Selection struct {
	// Messages is in channel order. It includes duplicates, whose acks are to be emitted again.
	Messages []protocol.Message
	Acks     []protocol.Ack
	// MinimumTimestamp is the earliest timestamp that the batch may have.
	MinimumTimestamp protocol.Timestamp

	// proofs lists the entries that the evidence needs. It may omit their votes,
	// which omitted then holds by header hash.
	proofs  []*inboxEntry
	omitted map[protocol.Hash]*protocol.Certificate

	used []usedEntry
	// consumableCount is the number of Messages that are expected to be the next of their channels.
	consumableCount int
}

type usedEntry struct {
	*inboxEntry
	hasConsumable bool
}

type channelID struct{ sender, recipient protocol.ChainID }

// channelPosition is the last sequence that the ledger has consumed, and the last one selected.
type channelPosition struct {
	consumed, selected        protocol.Sequence
	isAvailable, isAckEmitted bool
}

// selector builds a Selection.
type selector struct {
	*Selection
	service   *Service
	skip      func(protocol.ChainID) bool
	next      *protocol.Header
	positions map[channelID]channelPosition
	relays    relayPacer
	// weight and proofBytes are those of the batch so far.
	weight, proofBytes int
	hasNewSkip         bool
}

// laneReader holds the entries of a lane that a selector has not reached.
type laneReader struct {
	entries []*inboxEntry
	// isFresh lets the selector pass the messages on without reading their channels. Execution reads those
	// anyway and skips what does not apply. If it has to, the entries stay, and the next selection reads them.
	isFresh bool
}

// computeMaxProofCount bounds the deliveries of one proposal. Every source adds one per
// batch however few messages it has, so the bound must let a slow destination take many
// from each. Above round 0, each also carries its votes to every voter.
func computeMaxProofCount(partitionCount int, round protocol.Round) int {
	countPerSource := 32
	if round > 0 {
		countPerSource = 4
	}
	return min(max(countPerSource*partitionCount, 128), protocol.MaxEvidenceDeliveries)
}

// Select returns about maxItems messages and acks, one delivery from each stream in turn, without
// messages for the chains that skip reports. They stay in the inbox until ConfirmSelection.
func (s *Service) Select(round protocol.Round, maxItems int, skip func(protocol.ChainID) bool) *Selection {
	s.resumeRecipients(skip)
	readers, selection := s.openReaders(maxItems)
	builder := selector{Selection: selection, service: s, skip: skip, next: s.describeNextBatch(), positions: map[channelID]channelPosition{}}
	for maxProofCount := computeMaxProofCount(s.network.PartitionCount, round); len(readers) > 0; {
		reader := readers[0]
		entry := reader.entries[0]
		if builder.weight >= maxItems || len(selection.proofs) == maxProofCount || builder.proofBytes+entry.payloadBytes > maxDeliveryBytes {
			break
		}
		builder.addEntry(entry, reader.isFresh)
		readers, reader.entries = readers[1:], reader.entries[1:]
		if len(reader.entries) > 0 {
			readers = append(readers, reader)
		}
	}
	s.fetcher.SetProposal(selection.findOmitted)
	s.inbox.firstSource = (s.inbox.firstSource + 1) % s.network.PartitionCount
	s.inbox.setWindow(maxItems, max(len(readers), 1))
	for lane := range s.inbox.iterateLanes {
		if builder.hasNewSkip {
			s.renewLane(lane)
		}
		s.releaseEntries(lane)
	}
	return selection
}

// openReaders also returns an empty Selection with capacity for about maxItems of their items.
func (s *Service) openReaders(maxItems int) (readers []laneReader, selection *Selection) {
	messageCount, ackCount := 0, 0
	for lane := range s.inbox.iterateLanes {
		reader := laneReader{lane.entries, s.inbox.sources[lane.source].substitute == nil}
		for _, entry := range lane.entries {
			reader.isFresh = reader.isFresh && (entry.isFresh || entry.isDone)
			messageCount, ackCount = messageCount+len(entry.content.Messages), ackCount+len(entry.content.Acks)
		}
		if len(reader.entries) > 0 {
			readers = append(readers, reader)
		}
	}
	return readers, &Selection{
		Messages: slices.Grow([]protocol.Message(nil), min(messageCount, maxItems)), Acks: slices.Grow([]protocol.Ack(nil), min(ackCount, maxItems)),
		omitted: map[protocol.Hash]*protocol.Certificate{},
	}
}

func (b *selector) addEntry(entry *inboxEntry, isFresh bool) {
	source := &entry.delivery.Certificate.Header
	entry.isDone = entry.isDone || !b.service.network.IsEpochAccepted(source.Epoch, b.next) ||
		b.service.config.Verifier.IsBatchDiscarded(protocol.NewKnownBatch(source))
	if entry.isDone {
		return
	}
	messageCount, consumableCount, ackCount := len(b.Messages), b.consumableCount, len(b.Acks)
	if isFresh {
		b.addAllMessages(entry)
	} else {
		b.addNextMessages(entry)
	}
	for _, ack := range entry.content.Acks {
		if entry.selectionCount == 0 && !b.service.isAckApplied(ack) {
			b.Acks = append(b.Acks, ack)
		}
	}
	b.used = append(b.used, usedEntry{entry, b.consumableCount > consumableCount})
	weight := len(b.Messages) - messageCount + len(b.Acks) - ackCount
	if b.consumableCount > consumableCount || len(b.Acks) > ackCount {
		b.proofs, b.proofBytes, weight = append(b.proofs, entry), b.proofBytes+entry.payloadBytes, max(weight, entry.payloadBytes/bytesPerWeight)
		b.MinimumTimestamp = max(b.MinimumTimestamp, source.Timestamp)
	}
	b.weight += weight
}

func (b *selector) isSkipped(recipient protocol.ChainID) bool {
	isSkipped := b.skip(recipient)
	if isSkipped && b.service.inbox.skipRecipient(recipient) {
		b.hasNewSkip = true
	}
	return isSkipped
}

func (b *selector) addAllMessages(entry *inboxEntry) {
	for index := range entry.content.Messages {
		if message := &entry.content.Messages[index]; !b.isSkipped(message.Recipient) && b.relays.admitMessage(b.service, message) {
			b.Messages = append(b.Messages, *message)
			b.consumableCount++
		}
	}
}

// addNextMessages drops a message after a gap, which its provider sends again. On request,
// it adds one duplicate for each channel.
func (b *selector) addNextMessages(entry *inboxEntry) {
	repeatsAcks := entry.repeatsAcks && entry.selectionCount == 0
	for index := range entry.content.Messages {
		message := &entry.content.Messages[index]
		id := channelID{message.Sender, message.Recipient}
		position, known := b.positions[id]
		if !known && !b.isSkipped(id.recipient) {
			position = b.service.readChannelPosition(id)
		}
		switch {
		case !position.isAvailable:
		case message.Sequence == position.selected+1:
			if !b.relays.admitMessage(b.service, message) {
				break
			}
			position.selected, position.isAckEmitted = message.Sequence, true
			b.Messages = append(b.Messages, *message)
			b.consumableCount++
		case message.Sequence <= position.consumed && repeatsAcks && !position.isAckEmitted:
			position.isAckEmitted = true
			b.Messages = append(b.Messages, *message)
		}
		b.positions[id] = position
	}
}

// isAckApplied reports whether ack is known to remove nothing from its outbox.
// Including it again would only make the sender due for another checkpoint.
func (s *Service) isAckApplied(ack protocol.Ack) bool {
	return len(s.backlog.unreadSenders) == 0 && !s.isPending(ack)
}

func (s *Service) readChannelPosition(id channelID) channelPosition {
	recipient, err := s.config.Ledger.ReadChainOrPlaceholder(id.recipient)
	if err != nil {
		return channelPosition{}
	}
	received, err := recipient.ReadReceived(id.sender)
	return channelPosition{consumed: received, selected: received, isAvailable: err == nil}
}

// ConfirmSelection reports that body, built from selection, was certified.
func (s *Service) ConfirmSelection(selection *Selection, body *protocol.Body) {
	consumedCount := 0
	for index := range body.Blocks {
		consumedCount += len(body.Blocks[index].Consumed)
	}
	for _, entry := range selection.used {
		entry.selectionCount++
		entry.isFresh = false
		entry.isDone = consumedCount == selection.consumableCount || !entry.hasConsumable || entry.selectionCount == maxSelectionCount
	}
	for lane := range s.inbox.iterateLanes {
		s.releaseEntries(lane)
	}
}
