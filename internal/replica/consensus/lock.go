package consensus

import (
	"fmt"
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// A node's lock is the highest prepare certificate at the current height whose
// body it has validated and logged. It prepares no other batch. A higher lock
// that a member shows is only offered until the body is there too. Whoever holds
// a lock can therefore serve its body, even if every other signer is wiped.

// lockSet holds the locks of the current height.
type lockSet struct {
	*view
	timer      *roundTimer
	candidates *candidateSet
	// lock is the highest prepare certificate whose body this node has logged.
	lock *hashedCertificate
	// offered holds the latest lock of each member, by member index.
	offered []*hashedCertificate
	fetch   bodyFetch
	// lockedPosition is the latest round whose lock the node has seen in that round, at lockTime.
	lockedPosition Position
	lockTime       time.Time
}

func (l *lockSet) startHeight() {
	l.lock = nil
	l.fetch = bodyFetch{}
	l.offered = make([]*hashedCertificate, len(l.committee.keys))
}

// bodyFetch tracks the requests for the bodies of offered locks.
type bodyFetch struct {
	requestTime time.Time
	// nextMember is where the search for a source resumes.
	nextMember int
	// pending has the members whose response is outstanding.
	pending map[protocol.MemberIndex]bool
}

// offerLock records lock, which may be nil, as the lock of member. It verifies
// lock only if this node needs it.
func (l *lockSet) offerLock(member protocol.MemberIndex, lock *protocol.Certificate) error {
	if lock == nil {
		return nil
	}
	offered := hashCertificate(lock)
	if !l.needsLock(offered) {
		return nil
	}
	for _, known := range l.offered {
		if known != nil && known.Round == offered.Round && known.hash == offered.hash {
			l.offered[member] = known
			return nil
		}
	}
	err := l.checkSuccessor(&lock.Header)
	if err == nil {
		err = l.config.Verifier.VerifyLock(lock)
	}
	if err != nil {
		return fmt.Errorf("lock of round %d: %w", lock.Round, err)
	}
	l.offered[member] = offered
	if lock.Round == l.position.Round {
		l.timer.recordProgress(l.now)
	}
	return nil
}

// needsLock reports whether offered is above this node's lock, or can supply the
// body of that lock after the log has lost it.
func (l *lockSet) needsLock(offered *hashedCertificate) bool {
	lock := l.lock
	return offered != nil &&
		(lock == nil || offered.Round > lock.Round || offered.hash == lock.hash && l.candidates.findCandidate(lock.hash) == nil)
}

func (l *lockSet) hasPendingLock() bool {
	return slices.ContainsFunc(l.offered, l.needsLock)
}

// isPrepared reports whether a verified lock names headerHash.
func (l *lockSet) isPrepared(headerHash protocol.Hash) bool {
	matches := func(lock *hashedCertificate) bool { return lock != nil && lock.hash == headerHash }
	return matches(l.lock) || slices.ContainsFunc(l.offered, matches)
}

// raiseLock takes the highest offered lock with a valid body.
func (l *lockSet) raiseLock() {
	l.candidates.loadLoggedBody(l.lock)
	for _, offered := range l.offered {
		if offered != nil && offered.Round == l.position.Round && l.lockedPosition != l.position {
			l.lockedPosition, l.lockTime = l.position, l.now
		}
		if offered == nil || l.lock != nil && offered.Round <= l.lock.Round {
			continue
		}
		l.candidates.loadLoggedBody(offered)
		if l.candidates.findValidCandidate(offered.hash) != nil {
			l.lock = offered
			l.stateChanged = true
		}
	}
}

// HasLock reports whether the node holds a lock at the current height.
func (m *Machine) HasLock() bool { return m.locks.lock != nil }

// GetCommitDuration returns the time from the arrival of the lock to that of the certificate at height.
// It returns 0 unless that certificate is the highest, and the node has seen the lock of its round.
func (m *Machine) GetCommitDuration(height protocol.BatchHeight) time.Duration {
	if height != m.highest.Header.Height || m.locks.lockedPosition != (Position{height, m.highest.Round}) {
		return 0
	}
	return max(m.highestTime.Sub(m.locks.lockTime), 0)
}

// requestMissingBody asks one member at a time, since bodies are large.
func (l *lockSet) requestMissingBody() {
	fetch, offeredLocks := &l.fetch, l.offered
	for offset := range offeredLocks {
		member := (fetch.nextMember + int(l.committee.self) + offset) % len(offeredLocks)
		offered := offeredLocks[member]
		if !l.needsLock(offered) || l.candidates.findCandidate(offered.hash) != nil {
			continue
		}
		if l.startInterval(&fetch.requestTime, l.timer.getRetransmitInterval()) {
			if fetch.pending == nil {
				fetch.pending = map[protocol.MemberIndex]bool{}
			}
			fetch.pending[protocol.MemberIndex(member)] = true
			fetch.nextMember += offset + 1
			l.counters.BodyRequests++
			l.sendImmediately(&bodyRequest{headerHash: offered.hash}, l.committee.keys[member])
		}
		return
	}
}

func (l *lockSet) handleBodyResponse(from protocol.PublicKey, response *bodyResponse) {
	member, ok := l.committee.record.FindMember(from)
	if !ok || !l.fetch.pending[member] {
		return
	}
	delete(l.fetch.pending, member)
	if offered := l.offered[member]; l.needsLock(offered) && offered.hash == response.headerHash {
		l.candidates.addCandidate(&offered.Header, offered.hash, response.body, nil)
	}
}

// pruneCandidates bounds memory across rounds. It keeps locked batches, the
// proposal of the round that is ending, and batches with a validation in
// progress, whose result must not be attributed to another body.
func (l *lockSet) pruneCandidates() {
	l.candidates.deleteCandidates(func(c *candidate) bool {
		return c.state != candidateValidating && c.hash != l.proposalHash && !l.isPrepared(c.hash)
	})
}
