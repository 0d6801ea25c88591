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
	proofs        []*inboxEntry
	omitted       map[protocol.Hash]*protocol.Certificate
	answeredPeers []protocol.PublicKey

	used []*inboxEntry
	// complete lists the used entries that have no message left if all
	// consumableCount selected messages are consumed.
	complete        []*inboxEntry
	consumableCount int
}

type channelID struct{ sender, recipient protocol.ChainID }

// channelPosition is the last sequence that the ledger has consumed, and the last one selected.
type channelPosition struct {
	consumed, selected protocol.Sequence
	isAvailable        bool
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

// newSelection returns an empty Selection with capacity for about maxItems items of the unused entries.
func newSelection(entries []*inboxEntry, maxItems int) *Selection {
	messageCount, ackCount := 0, 0
	for _, entry := range entries {
		if messageCount+ackCount >= maxItems {
			break
		}
		if entry.usedAt.IsZero() {
			messageCount, ackCount = messageCount+len(entry.content.Messages), ackCount+len(entry.content.Acks)
		}
	}
	return &Selection{
		Messages: slices.Grow([]protocol.Message(nil), messageCount), Acks: slices.Grow([]protocol.Ack(nil), ackCount),
		omitted: map[protocol.Hash]*protocol.Certificate{},
	}
}

// Select returns about maxItems messages and acks, oldest first, without
// messages for the chains that skip reports. They stay in the inbox until
// ConfirmSelection.
func (s *Service) Select(round protocol.Round, maxItems int, skip func(protocol.ChainID) bool) *Selection {
	expiry := s.config.Loop.Now().Add(-s.config.Options.Retention)
	selection := newSelection(s.inbox.entries, maxItems)
	s.latestSelection = selection
	next := s.describeNextBatch()
	positions := map[channelID]channelPosition{}
	// Execution reads each channel anyway and skips what does not apply. If it has
	// to skip a message, the entries stay, and the next selection reads the channels.
	isInOrder := !slices.ContainsFunc(s.inbox.entries, func(entry *inboxEntry) bool { return !entry.isInOrder })
	proofBytes, checkpointBytes, maxProofCount := 0, 0, computeMaxProofCount(len(s.routes), round)
	for _, entry := range s.inbox.entries {
		source := &entry.delivery.Certificate.Header
		if max(len(selection.Messages)+len(selection.Acks), checkpointBytes/proofBytesPerItem) >= maxItems || len(selection.proofs) == maxProofCount ||
			proofBytes+len(entry.encodedDelivery) > maxDeliveryBytes {
			break
		}
		isUsed := !entry.usedAt.IsZero()
		if entry.removed = isUsed && entry.usedAt.Before(expiry) || !s.network.IsEpochAccepted(source.Epoch, next); entry.removed {
			continue
		}
		provenCount := selection.consumableCount + len(selection.Acks)
		if isInOrder {
			selection.addAllMessages(entry, skip)
		} else {
			s.selectNextMessages(selection, entry, positions, skip)
		}
		if !isUsed {
			s.selectAcks(selection, entry)
		}
		if selection.consumableCount+len(selection.Acks) > provenCount {
			selection.proofs, proofBytes = append(selection.proofs, entry), proofBytes+len(entry.encodedDelivery)
			if entry.delivery.Checkpoint != nil {
				checkpointBytes += len(entry.encodedDelivery)
			}
			selection.MinimumTimestamp = max(selection.MinimumTimestamp, source.Timestamp)
		}
	}
	s.inbox.dropRemoved()
	return selection
}

func (s *Selection) addAllMessages(entry *inboxEntry, skip func(protocol.ChainID) bool) {
	previousCount := len(s.Messages)
	for index := range entry.content.Messages {
		if message := &entry.content.Messages[index]; !skip(message.Recipient) {
			s.Messages = append(s.Messages, *message)
		}
	}
	if s.consumableCount = len(s.Messages); s.consumableCount-previousCount == len(entry.content.Messages) {
		s.complete = append(s.complete, entry)
	}
}

func (s *Service) selectAcks(selection *Selection, entry *inboxEntry) {
	for _, ack := range entry.content.Acks {
		if !s.isAckApplied(ack) {
			selection.Acks = append(selection.Acks, ack)
		}
	}
	selection.used = append(selection.used, entry)
}

func (s *Service) selectNextMessages(
	selection *Selection, entry *inboxEntry, positions map[channelID]channelPosition, skip func(protocol.ChainID) bool,
) {
	isComplete := true
	for index := range entry.content.Messages {
		message := &entry.content.Messages[index]
		id := channelID{message.Sender, message.Recipient}
		position, known := positions[id]
		if !known && !skip(id.recipient) {
			position = s.readChannelPosition(id)
		}
		switch {
		case !position.isAvailable || message.Sequence > position.selected+1:
			isComplete = false
		case message.Sequence == position.selected+1:
			position.selected++
			selection.consumableCount++
			selection.Messages = append(selection.Messages, *message)
		case message.Sequence <= position.consumed && entry.usedAt.IsZero() && entry.isOverdue(message):
			selection.Messages = append(selection.Messages, *message)
		}
		positions[id] = position
	}
	if isComplete {
		selection.complete = append(selection.complete, entry)
	}
}

func (e *inboxEntry) isOverdue(message *protocol.Message) bool {
	index, found := slices.BinarySearchFunc(e.overdue, identifyMessage(message), protocol.CompareEmittedAcks)
	return found && e.overdue[index].Sequence == message.Sequence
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
	isConsumed := consumedCount == selection.consumableCount
	for _, entry := range selection.used {
		entry.usedAt, entry.isInOrder, s.inbox.mayHaveUsed = s.config.Loop.Now(), false, true
	}
	for _, entry := range selection.complete {
		entry.removed = isConsumed
	}
	s.inbox.dropRemoved()
	s.inbox.hasWork = !isConsumed || slices.ContainsFunc(s.inbox.entries, func(entry *inboxEntry) bool { return entry.usedAt.IsZero() })
}
