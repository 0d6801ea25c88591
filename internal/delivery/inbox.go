package delivery

import (
	"cmp"
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/merkle"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// inbox holds verified deliveries until a certified batch has used them.
type inbox struct {
	// entries is in compareEntries order.
	entries []*inboxEntry
	known   map[protocol.Hash]*inboxEntry
	bytes   int
	hasWork bool
	// mayHaveUsed is false if no entry has been used, so that a full inbox refuses in constant time.
	mayHaveUsed bool
}

type inboxEntry struct {
	*envelope
	hash    protocol.Hash
	content protocol.Bundle
	// usedAt is when a certified batch last took the entry's acks and answered
	// its duplicates. It is zero until then, and again after a retry.
	usedAt  time.Time
	removed bool
}

func (i *inbox) takeEntries() []*inboxEntry {
	entries := i.entries
	*i = inbox{known: map[protocol.Hash]*inboxEntry{}}
	return entries
}

func (i *inbox) releaseEntry(entry *inboxEntry) {
	i.bytes -= len(entry.encodedDelivery)
	delete(i.known, entry.hash)
}

func (i *inbox) dropRemoved() {
	i.entries = slices.DeleteFunc(i.entries, func(entry *inboxEntry) bool {
		if entry.removed {
			i.releaseEntry(entry)
		}
		return entry.removed
	})
}

// compareEntries orders entries so that each channel's sequences ascend.
// Checkpoint proofs come first, because they hold the oldest messages.
func compareEntries(a, b *inboxEntry) int {
	first, second := &a.delivery, &b.delivery
	switch {
	case first.Checkpoint != nil && second.Checkpoint != nil:
		return slices.Compare(first.Checkpoint.First[:], second.Checkpoint.First[:])
	case first.Checkpoint != nil:
		return -1
	case second.Checkpoint != nil:
		return 1
	}
	return cmp.Or(cmp.Compare(first.Certificate.Header.Timestamp, second.Certificate.Header.Timestamp),
		cmp.Compare(first.Certificate.Header.Height, second.Certificate.Header.Height), cmp.Compare(first.Path.Start, second.Path.Start))
}

// reserveBytes reports whether added fits. If necessary it evicts the entries that only
// wait, for an earlier message or for a chain that is down, and then newer entries.
func (i *inbox) reserveBytes(added *inboxEntry) bool {
	size := len(added.encodedDelivery)
	if i.bytes+size > maxInboxBytes && i.mayHaveUsed {
		i.mayHaveUsed = false
		for _, entry := range i.entries {
			entry.removed = !entry.usedAt.IsZero()
		}
		i.dropRemoved()
	}
	for last := len(i.entries) - 1; i.bytes+size > maxInboxBytes && i.hasNewerEntry(added); last-- {
		i.releaseEntry(i.entries[last])
		i.entries = slices.Delete(i.entries, last, last+1)
	}
	return i.bytes+size <= maxInboxBytes
}

func (i *inbox) hasNewerEntry(entry *inboxEntry) bool {
	return len(i.entries) > 0 && compareEntries(entry, i.entries[len(i.entries)-1]) < 0
}

func (s *Service) admitEnvelope(received *envelope) error {
	delivery, encoded := &received.delivery, received.encodedDelivery
	slices.SortFunc(received.overdue, protocol.CompareEmittedAcks)
	hash := merkle.ComputeHash(encoded)
	if entry := s.inbox.known[hash]; entry != nil {
		if len(received.overdue) > 0 {
			entry.overdue, entry.usedAt, s.inbox.hasWork = received.overdue, time.Time{}, true
		}
		return nil
	}
	entry := &inboxEntry{envelope: received, hash: hash}
	if s.inbox.bytes+len(encoded) > maxInboxBytes && !s.inbox.mayHaveUsed && !s.inbox.hasNewerEntry(entry) {
		return nil // The source retries.
	}
	var err error
	if entry.content, err = delivery.Open(s.network, s.config.Partition); err != nil {
		return err
	}
	// Voters may lack the header, so these exact votes must be valid.
	if err := s.config.Verifier.VerifyCertificate(&delivery.Certificate); err != nil {
		return err
	}
	s.learnRoute(&delivery.Certificate.Header)
	if !s.inbox.reserveBytes(entry) {
		return nil
	}
	index, _ := slices.BinarySearchFunc(s.inbox.entries, entry, compareEntries)
	s.inbox.entries, s.inbox.known[hash] = slices.Insert(s.inbox.entries, index, entry), entry
	s.inbox.bytes += len(encoded)
	s.inbox.hasWork = true
	return nil
}

// HasWork reports whether Select may return a message or an ack.
func (s *Service) HasWork() bool { return s.inbox.hasWork }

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

// computeMaxProofCount bounds the deliveries of one proposal. The leader sends the
// certificate of each old delivery to every voter, which must fit into one round.
// Four per source partition let a backlog drain faster than it grows.
func computeMaxProofCount(partitionCount int) int {
	return min(max(4*partitionCount, 128), protocol.MaxEvidenceDeliveries)
}

// Select returns about maxItems messages and acks, oldest first, without
// messages for the chains that skip reports. They stay in the inbox until
// ConfirmSelection.
func (s *Service) Select(maxItems int, skip func(protocol.ChainID) bool) *Selection {
	expiry := s.config.Loop.Now().Add(-s.config.Options.Retention)
	selection := &Selection{omitted: map[protocol.Hash]*protocol.Certificate{}}
	s.latestSelection = selection
	next := s.describeNextBatch()
	positions := map[channelID]channelPosition{}
	proofBytes, maxProofCount := 0, computeMaxProofCount(len(s.routes))
	for _, entry := range s.inbox.entries {
		source := &entry.delivery.Certificate.Header
		if max(len(selection.Messages)+len(selection.Acks), proofBytes/proofBytesPerItem) >= maxItems || len(selection.proofs) == maxProofCount ||
			proofBytes+len(entry.encodedDelivery) > maxDeliveryBytes {
			break
		}
		isUsed := !entry.usedAt.IsZero()
		if entry.removed = isUsed && entry.usedAt.Before(expiry) || !s.network.IsEpochAccepted(source.Epoch, next); entry.removed {
			continue
		}
		provenCount := selection.consumableCount + len(selection.Acks)
		s.selectEntry(selection, entry, positions, skip)
		if selection.consumableCount+len(selection.Acks) > provenCount {
			selection.proofs, proofBytes = append(selection.proofs, entry), proofBytes+len(entry.encodedDelivery)
			selection.MinimumTimestamp = max(selection.MinimumTimestamp, source.Timestamp)
		}
	}
	s.inbox.dropRemoved()
	return selection
}

func (s *Service) selectEntry(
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
	if entry.usedAt.IsZero() {
		for _, ack := range entry.content.Acks {
			if !s.isAckApplied(ack) {
				selection.Acks = append(selection.Acks, ack)
			}
		}
		selection.used = append(selection.used, entry)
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
	sender, err := s.config.Ledger.ReadChainOrPlaceholder(ack.Sender)
	if err != nil {
		return false
	}
	isPending := false
	err = sender.IterateOutbox(ack.Recipient, 0, func(oldest *protocol.OutboxEntry) bool {
		isPending = oldest.Message.Recipient == ack.Recipient && oldest.Message.Sequence <= ack.Sequence
		return false
	})
	return err == nil && !isPending
}

func (s *Service) readChannelPosition(id channelID) channelPosition {
	recipient, err := s.config.Ledger.ReadChainOrPlaceholder(id.recipient)
	if err != nil {
		return channelPosition{}
	}
	channel, err := recipient.ReadChannel(id.sender)
	return channelPosition{consumed: channel.Received, selected: channel.Received, isAvailable: err == nil}
}

// ConfirmSelection reports that body, built from selection, was certified.
func (s *Service) ConfirmSelection(selection *Selection, body *protocol.Body) {
	consumedCount := 0
	for index := range body.Blocks {
		consumedCount += len(body.Blocks[index].Consumed)
	}
	isConsumed := consumedCount == selection.consumableCount
	for _, entry := range selection.used {
		entry.usedAt, s.inbox.mayHaveUsed = s.config.Loop.Now(), true
	}
	for _, entry := range selection.complete {
		entry.removed = isConsumed
	}
	s.inbox.dropRemoved()
	s.inbox.hasWork = !isConsumed || slices.ContainsFunc(s.inbox.entries, func(entry *inboxEntry) bool { return entry.usedAt.IsZero() })
}
