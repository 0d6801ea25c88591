package delivery

import (
	"cmp"
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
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
	// its duplicates, or when a copy arrived after that. It is zero until then, and
	// again after a retry of overdue messages.
	usedAt  time.Time
	removed bool
	// isInOrder is set if the entry's messages are most likely the next of their channels:
	// it is an unused first delivery, and follows all earlier ones from its source.
	isInOrder bool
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
			entry.overdue, entry.usedAt, entry.isInOrder, s.inbox.hasWork = received.overdue, time.Time{}, false, true
		} else if !entry.usedAt.IsZero() {
			entry.usedAt = s.config.Loop.Now() // The source now waits for its acks, so it must not expire.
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
	entry.isInOrder = s.recordArrival(received)
	index, _ := slices.BinarySearchFunc(s.inbox.entries, entry, compareEntries)
	s.inbox.entries, s.inbox.known[hash] = slices.Insert(s.inbox.entries, index, entry), entry
	s.inbox.bytes += len(encoded)
	s.inbox.hasWork = true
	return nil
}

// recordArrival reports whether received continues the sequence of first deliveries from
// its source. At the start of a term, sources repeat what the previous leader may have used.
func (s *Service) recordArrival(received *envelope) bool {
	header, start := &received.delivery.Certificate.Header, int(received.delivery.Path.Start)
	route := &s.routes[header.Partition]
	if received.delivery.Checkpoint != nil || cmp.Or(cmp.Compare(header.Height, route.arrivedHeight), cmp.Compare(start, route.arrivedBundle)) <= 0 {
		return false
	}
	route.arrivedHeight, route.arrivedBundle = header.Height, start
	return len(received.overdue) == 0 && header.Timestamp > s.routes[s.config.Partition].updatedAt
}

// HasWork reports whether Select may return a message or an ack.
func (s *Service) HasWork() bool { return s.inbox.hasWork }

// HasMessages is HasWork, except that it reports false if only acks wait.
func (s *Service) HasMessages() bool {
	return s.inbox.hasWork && slices.ContainsFunc(s.inbox.entries, func(entry *inboxEntry) bool { return len(entry.content.Messages) > 0 })
}
