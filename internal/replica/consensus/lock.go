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

// bodyFetch tracks the requests for the bodies of offered locks.
type bodyFetch struct {
	requestTime time.Time
	// nextMember is where the search for a source resumes.
	nextMember int
	// pending has the members whose response is outstanding.
	pending map[protocol.MemberIndex]bool
}

// handleLock makes a leader pass on a lock that a voter has collected before it.
func (m *Machine) handleLock(member protocol.MemberIndex, message *lockMessage) error {
	if err := m.offerLock(member, &message.Certificate); err != nil {
		return err
	}
	lock, prepares := m.height.offeredLocks[member], &m.round.prepares
	if m.round.proposalPayload != nil && !prepares.complete && lock != nil && lock.Round == m.position.Round {
		prepares.complete = true
		m.sendImmediately(&lockMessage{*lock.Certificate}, m.committee.otherKeys...)
	}
	return nil
}

// offerLock records lock, which may be nil, as the lock of member. It verifies
// lock only if this node needs it.
func (m *Machine) offerLock(member protocol.MemberIndex, lock *protocol.Certificate) error {
	if lock == nil {
		return nil
	}
	offered := hashCertificate(lock)
	if !m.needsLock(offered) {
		return nil
	}
	for _, known := range m.height.offeredLocks {
		if known != nil && known.Round == offered.Round && known.hash == offered.hash {
			m.height.offeredLocks[member] = known
			return nil
		}
	}
	err := m.checkSuccessor(&lock.Header)
	if err == nil {
		err = m.config.Verifier.VerifyLock(lock)
	}
	if err != nil {
		return fmt.Errorf("lock of round %d: %w", lock.Round, err)
	}
	m.height.offeredLocks[member] = offered
	if lock.Round == m.position.Round {
		m.timer.recordProgress(m.now)
	}
	return nil
}

// needsLock reports whether offered is above this node's lock, or can supply the
// body of that lock after the log has lost it.
func (m *Machine) needsLock(offered *hashedCertificate) bool {
	lock := m.height.lock
	return offered != nil &&
		(lock == nil || offered.Round > lock.Round || offered.hash == lock.hash && m.findCandidate(lock.hash) == nil)
}

func (m *Machine) hasPendingLock() bool {
	return slices.ContainsFunc(m.height.offeredLocks, m.needsLock)
}

// IsPrepared reports whether a verified lock names headerHash.
func (m *Machine) IsPrepared(headerHash protocol.Hash) bool {
	matches := func(lock *hashedCertificate) bool { return lock != nil && lock.hash == headerHash }
	return matches(m.height.lock) || slices.ContainsFunc(m.height.offeredLocks, matches)
}

// raiseLock takes the highest offered lock with a valid body, and requests a body
// that is missing.
func (m *Machine) raiseLock() {
	height := &m.height
	m.loadLoggedBody(height.lock)
	for _, offered := range height.offeredLocks {
		if offered == nil || height.lock != nil && offered.Round <= height.lock.Round {
			continue
		}
		m.loadLoggedBody(offered)
		if m.findValidCandidate(offered.hash) != nil {
			height.lock, m.stateChanged = offered, true
		}
	}
	m.requestMissingBody()
}

// loadLoggedBody makes a candidate of the body of lock if the log had it at startup.
func (m *Machine) loadLoggedBody(lock *hashedCertificate) {
	if lock == nil {
		return
	}
	if body := m.height.logged[lock.hash]; body != nil {
		m.height.logged[lock.hash] = nil
		m.addCandidate(&lock.Header, lock.hash, body, nil)
	}
}

// requestMissingBody asks one member at a time, since bodies are large.
func (m *Machine) requestMissingBody() {
	fetch, offeredLocks := &m.height.bodyFetch, m.height.offeredLocks
	for offset := range offeredLocks {
		member := (fetch.nextMember + int(m.committee.self) + offset) % len(offeredLocks)
		offered := offeredLocks[member]
		if !m.needsLock(offered) || m.findCandidate(offered.hash) != nil {
			continue
		}
		if m.startInterval(&fetch.requestTime, m.getRetransmitInterval()) {
			if fetch.pending == nil {
				fetch.pending = map[protocol.MemberIndex]bool{}
			}
			fetch.pending[protocol.MemberIndex(member)] = true
			fetch.nextMember += offset + 1
			m.counters.BodyRequests++
			m.sendImmediately(&bodyRequest{headerHash: offered.hash}, m.committee.keys[member])
		}
		return
	}
}

func (m *Machine) handleBodyRequest(from protocol.PublicKey, request *bodyRequest) {
	member, ok := m.committee.record.FindMember(from)
	if found := m.findValidCandidate(request.headerHash); ok && found != nil && m.allowBodyTransfer(member) {
		m.sendImmediately(&bodyResponse{headerHash: found.hash, body: found.body}, from)
	}
}

// allowBodyTransfer limits the rate at which a member's requests cost this node a
// whole batch body.
func (m *Machine) allowBodyTransfer(member protocol.MemberIndex) bool {
	return m.startInterval(&m.committee.members[member].lastBodyTime, m.config.Timing.RetransmitInterval/2)
}

func (m *Machine) handleBodyResponse(from protocol.PublicKey, response *bodyResponse) {
	member, ok := m.committee.record.FindMember(from)
	if !ok || !m.height.bodyFetch.pending[member] {
		return
	}
	delete(m.height.bodyFetch.pending, member)
	if offered := m.height.offeredLocks[member]; m.needsLock(offered) && offered.hash == response.headerHash {
		m.addCandidate(&offered.Header, offered.hash, response.body, nil)
	}
}
