package mempool

import (
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// The node's clients and each peer share the pool's space and its signature checks, and so do the chains
// of one source. Each may use what the others leave idle, but cannot displace them. See docs/internals/backlogs.md#mempool-shares.

// source is a peer, or all clients of the node.
type source struct {
	usage
	// peer is zero for the clients.
	peer protocol.PublicKey
	// turns holds a queue for each shareID with entries that wait for the signature check. Those include
	// finished entries, and entries of other sources of which this one has sent a copy.
	turns       []*chainQueue
	queues      map[shareID]*chainQueue
	queuedCount int
	// takenCount is the number of entries that turns[0] has given in its current turn.
	takenCount int
	// restrictedUntil is the end of the peer's latest forwarderRestriction.
	restrictedUntil time.Time
	// hasVouchedFalsely is set once the peer has vouched for an invalid signature, which no correct peer does.
	hasVouchedFalsely bool
}

type chainQueue struct {
	entries []*entry
	// storage backs entries while it has one element, as for most chains.
	storage [1]*entry
}

func newSource(peer protocol.PublicKey) *source {
	return &source{peer: peer, queues: map[shareID]*chainQueue{}}
}

// getSource returns the source for peer, which it adds if necessary.
func (p *Pool) getSource(peer protocol.PublicKey) *source {
	index := slices.IndexFunc(p.sources, func(known *source) bool { return known.peer == peer })
	if index < 0 {
		index, p.sources = len(p.sources), append(p.sources, newSource(peer))
	}
	return p.sources[index]
}

func (s *source) enqueueEntry(added *entry) {
	queue := s.queues[added.share]
	if queue == nil {
		queue = &chainQueue{}
		queue.entries = queue.storage[:0]
		s.queues[added.share], s.turns = queue, append(s.turns, queue)
	}
	queue.entries = append(queue.entries, added)
	s.queuedCount++
}

// takeNext removes and returns the next queued entry, or nil. A chain's turn lasts for chainShareOperations.
func (s *source) takeNext() *entry {
	if len(s.turns) == 0 {
		return nil
	}
	queue := s.turns[0]
	next := queue.entries[0]
	queue.entries[0], queue.entries = nil, queue.entries[1:]
	s.queuedCount--
	s.takenCount++
	switch {
	case len(queue.entries) == 0:
		delete(s.queues, next.share)
	case s.takenCount == chainShareOperations:
		s.turns = append(s.turns, queue)
	default:
		return next
	}
	s.turns[0], s.turns, s.takenCount = nil, s.turns[1:], 0
	return next
}
