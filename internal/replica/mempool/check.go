package mempool

import (
	"cmp"
	"time"

	"github.com/corvane-pay/cairn/internal/engine"
)

// MaxSuspectRequests bounds the time for which restricted peers can delay one Check.
const MaxSuspectRequests = 64

// Check is a group of operations whose authorization, and then whose keys, the caller verifies.
type Check struct {
	// Requests may be read from any goroutine. It omits the vouched operations, and may be empty. The caller may write their hints.
	Requests []engine.Request
	// FirstSuspect is the index from which the requests come from restricted peers. One invalid
	// signature makes its whole group expensive, so the caller verifies those separately.
	FirstSuspect int
	entries      []*entry
}

// IsChecking reports whether a Check has not finished.
func (p *Pool) IsChecking() bool { return p.check != nil }

// StartCheck returns the next operations to verify, one from each source in turn, or nil if there are none
// or IsChecking. batchLimit is the number of operations in a full batch. Those beyond VerifiedWindowBatches
// wait, so that a backlog adds no work to a leader change, and an operation that a client has also given
// to other nodes is rarely checked twice.
func (p *Pool) StartCheck(batchLimit int) *Check {
	if p.check != nil || p.CountUnverified() == 0 {
		return nil
	}
	var entries, suspects []*entry
	now, limit := p.config.Now(), min(batchLimit, VerifiedWindowBatches*batchLimit+p.blockedCount-len(p.verified))
	peerLimit := min(batchLimit, MaxForwardedPeerOperations) + p.blockedCount
	for idleCount, changeCount := 0, 0; len(entries)+len(suspects) < limit && changeCount < maxCommitteeChanges && idleCount < len(p.sources); idleCount++ {
		p.sourceTurn = (p.sourceTurn + 1) % len(p.sources)
		next := p.sources[p.sourceTurn]
		if next != p.clients && p.proposer != p.config.Self && p.checkedPeerCount >= peerLimit {
			continue
		}
		isSuspect := next != p.clients && now.Before(next.restrictedUntil)
		if isSuspect && len(suspects) == MaxSuspectRequests {
			continue
		}
		taken := p.takeUndecided(next, now)
		if taken == nil {
			continue
		}
		taken.checkTime, idleCount = now, -1
		if taken.source != p.clients {
			p.checkedPeerCount++
		}
		if taken.Operation.Change != nil {
			changeCount++
		}
		if !isSuspect && p.canOmitCheck(taken) {
			taken.isVouched = true
			p.vouchedCount++
		}
		if isSuspect {
			suspects = append(suspects, taken)
		} else {
			entries = append(entries, taken)
		}
	}
	entries = append(entries, suspects...)
	if entries == nil {
		return nil
	}
	p.check = &Check{Requests: make([]engine.Request, 0, len(entries)), entries: entries}
	for _, taken := range entries {
		if !taken.isVouched {
			p.check.Requests = append(p.check.Requests, taken.Request)
		}
	}
	p.check.FirstSuspect = len(p.check.Requests) - len(suspects)
	return p.check
}

// takeUndecided returns the next entry of from that still needs its check, or nil.
func (p *Pool) takeUndecided(from *source, now time.Time) *entry {
	for next := from.takeNext(); next != nil; next = from.takeNext() {
		if !next.isFinished && next.checkTime.IsZero() && (now.Sub(next.arrivalTime) < p.config.SweepInterval || !p.finishIfDecided(next)) {
			return next
		}
	}
	return nil
}

// FinishCheck takes, for each request of the open Check, nil or why it is not authorized. It
// forwards the valid operations to the proposer.
func (p *Pool) FinishCheck(results []error) {
	entries := p.check.entries
	p.check = nil
	added := entries[:0]
	for _, checked := range entries {
		var err error
		if !checked.isVouched {
			err, results = results[0], results[1:]
		}
		switch earlier := p.verified[checked.Digest]; {
		case checked.isFinished:
		case err != nil:
			// A correct peer forwards one too, if the chain's owner changes meanwhile. It then names another key.
			checked.source.restrictedUntil = p.config.Now().Add(forwarderRestriction)
			checked.source.hasVouchedFalsely = checked.source.hasVouchedFalsely || checked.hasVoucher
			p.finishEntry(checked, Result{Err: cmp.Or(checked.waivedRefusal, err)})
		case earlier != nil && (!earlier.isVouched || checked.isVouched):
			earlier.addWaiters(checked.waiters)
			checked.waiters = nil
			p.finishEntry(checked, Result{})
		default:
			if earlier != nil {
				p.finishEntry(earlier, Result{})
			}
			delete(p.unverified, checked.Digest)
			p.verified[checked.Digest], p.queue, added = checked, append(p.queue, checked), append(added, checked)
			if p.config.IsChainBlocked(checked.Operation.Chain) || checked.isExcess && p.isBackpressured(checked.Operation) {
				p.blockedCount++
			}
		}
	}
	p.forwardEntries(added, p.proposer)
}
