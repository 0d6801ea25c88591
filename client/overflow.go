package client

import (
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/async"
)

// A node stops reading a stream that has too many unanswered items, and a credit query can wait for as long
// as its relay is halted. So a partition's pipeline keeps at most maxMainQueries in flight, and hands the others
// to its overflow pipeline, which carries no submissions. Only the end of a stream withdraws a query. If the
// overflow pipeline's queries are stalled while others wait, it therefore rotates: it opens a new stream and
// defers the stalled ones, which then take turns in half of its window.

var errRotation = errors.New("the stream was replaced to make room for other credit queries")

// countSendableQueries returns how many of queries and of deferredQueries fit the stream.
func (p *pipeline) countSendableQueries() (count, deferredCount int) {
	limit := maxMainQueries
	if p.isOverflow {
		limit = maxOverflowQueries
	}
	room := max(limit-(len(p.inFlight)-p.submissionCount), 0)
	count = min(len(p.queries), room)
	return count, min(len(p.deferredQueries), room-count, max(limit/2-p.deferredCount, 0))
}

// moveExcessQueries hands the queries that do not fit the stream to the overflow pipeline.
func (p *pipeline) moveExcessQueries() {
	count, _ := p.countSendableQueries()
	if p.overflow == nil || count == len(p.queries) {
		return
	}
	p.overflow.mutex.Lock()
	defer p.overflow.mutex.Unlock()
	if !p.overflow.closed {
		p.overflow.queries = append(p.overflow.queries, p.queries[count:]...)
		p.queries = slices.Delete(p.queries, count, len(p.queries))
		async.SendSignal(p.overflow.notify)
	}
}

// checkRotation ends the session of an overflow pipeline whose window is full of stalled queries.
func (p *pipeline) checkRotation(now time.Time) {
	s := p.session
	if !p.isOverflow || !s.established || now.Sub(s.rotationCheckedAt) < stalledQueryAge {
		return
	}
	lateAnswerCount := s.lateAnswerCount
	s.rotationCheckedAt, s.lateAnswerCount = now, 0
	count, deferredCount := p.countSendableQueries()
	if count == len(p.queries) && (deferredCount == len(p.deferredQueries) || now.Sub(s.openedAt) < deferredQueryTurn) {
		return
	}
	stalledCount := 0
	for _, request := range p.inFlight {
		if now.Sub(request.sentAt) > stalledQueryAge {
			stalledCount++
		}
	}
	// A backlog that drains at a useful rate makes room by itself.
	if 2*stalledCount >= len(p.inFlight) && lateAnswerCount*minDrainDivisor < stalledCount {
		s.cancel(errRotation)
	}
}

// deferStalledQueries counts the end of a stream against each of unanswered that has waited long.
func (p *pipeline) deferStalledQueries(unanswered []*request) {
	for _, request := range unanswered {
		if p.isOverflow && time.Since(request.sentAt) > stalledQueryAge {
			request.deferralCount++
		}
	}
}

// sortDeferredQueries puts those first that have had the fewest turns. Ties are in random
// order, because a node with little memory reads only the first queries of each turn.
func (p *pipeline) sortDeferredQueries() {
	rand.Shuffle(len(p.deferredQueries), reflect.Swapper(p.deferredQueries))
	slices.SortFunc(p.deferredQueries, func(a, b *request) int { return a.deferralCount - b.deferralCount })
}
