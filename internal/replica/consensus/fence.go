package consensus

import (
	"fmt"
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// fence keeps a node from signing where an earlier incarnation may have signed.
// A node cannot tell a current disk from a restored backup, so every start
// establishes a fence.
//
// If (h, r) is the highest position that a sufficient set of members proves, an
// earlier incarnation signed at most up to (h, r+1), or at (h+1, 0). The node
// votes at height h+2 and above without condition, and in the remaining rounds of
// heights h and h+1 after it has adopted a lock.
type fence struct {
	state    FenceState
	position Position
	// answers is used only in FenceQuerying.
	answers    map[protocol.PublicKey]peerAnswer
	statements map[protocol.PublicKey]*protocol.LostDiskStatement
	guard      resumeGuard

	queryTime, broadcastTime time.Time
	// sufficientTime is when the answers became sufficient, or zero.
	sufficientTime time.Time
	firstLaunch    bool
	// err is why sufficient answers do not establish the fence.
	err error
	// awaitedHeight is the highest height that a peer needs certified to pass its fence.
	awaitedHeight protocol.BatchHeight
}

// peerAnswer is what a peer says of itself in a fence answer or a timeout.
type peerAnswer struct{ received, intact, passed, authorized bool }

// answerSummary summarizes the answers of one committee.
type answerSummary struct {
	sufficient bool
	// confirmed reports that all members answered, or f+1 that passed their own fence.
	confirmed bool
	// fewIntact reports that at most f of the members that answered are intact.
	fewIntact bool
	// anyIntact, anyPassed and anyAuthorized report that some member answered so.
	anyIntact, anyPassed, anyAuthorized bool
	missing                             []protocol.PublicKey
}

// describeWait says why the missing answers are needed.
func (s *answerSummary) describeWait() string {
	switch {
	case s.sufficient:
		return "the node proceeds without them when the fence grace period ends"
	case s.fewIntact:
		return "at most f of the members that answered are intact, so every member and archive must answer"
	case !s.anyPassed:
		return "no member has stayed up, so a quorum and every archive must answer"
	default:
		return "a quorum of members must answer"
	}
}

func newFence() fence {
	return fence{
		state:      FenceQuerying,
		answers:    map[protocol.PublicKey]peerAnswer{},
		statements: map[protocol.PublicKey]*protocol.LostDiskStatement{},
	}
}

// Fence returns the state of the signing fence.
func (m *Machine) Fence() FenceState { return m.fence.state }

// CanServeReads reports whether the tip has reached the fence height, and so is
// not below any height that an earlier incarnation served (P5).
func (m *Machine) CanServeReads() bool {
	return m.fence.state != FenceQuerying && m.tip.Header.Height >= m.fence.position.Height && m.haltErr == nil
}

// IsBatchAwaited reports whether a node, possibly this one, needs more batches to
// pass its fence, so that the leader should not wait for its idle interval.
func (m *Machine) IsBatchAwaited() bool {
	return m.position.Height <= m.fence.awaitedHeight || m.awaitsBatch()
}

func (m *Machine) awaitsBatch() bool {
	return m.fence.state == FenceWaiting && m.highest.Header.Height <= m.fence.position.Height
}

// AddLostDiskStatement verifies statement. While it is valid, it counts as the
// non-intact fence answer and timeout of the member or archive that it names.
func (m *Machine) AddLostDiskStatement(now time.Time, statement *protocol.LostDiskStatement) error {
	if err := m.config.Verifier.VerifyLostDiskStatement(statement, protocol.NewTimestamp(now)); err != nil {
		return fmt.Errorf("lost-disk statement for key %s: %w", statement.Member, err)
	}
	m.now = now
	m.fence.statements[statement.Member] = statement
	m.applyRules()
	return nil
}

// isDiskLost reports whether a valid statement replaces the answer of peer. A
// first launch needs every member and archive, whatever statements exist.
func (m *Machine) isDiskLost(peer protocol.PublicKey) bool {
	statement := m.fence.statements[peer]
	return statement != nil && protocol.NewTimestamp(m.now) <= statement.NotAfter && m.highest.Header.Height > 0
}

// summarizeAnswers judges the answers of record's members, this node included. A
// set is sufficient if it has every member, or a quorum with f+1 intact members.
// At most f members did not sign a certificate, so f+1 intact ones include a signer.
func (m *Machine) summarizeAnswers(record *protocol.EpochRecord, getAnswer func(member int) peerAnswer) answerSummary {
	var summary answerSummary
	intactCount, passedCount := 0, 0
	for index, member := range record.Members {
		answer := peerAnswer{received: true, intact: m.intact}
		if member.Key != m.key {
			answer = getAnswer(index)
		}
		if !answer.received && !m.isDiskLost(member.Key) {
			summary.missing = append(summary.missing, member.Key)
		}
		if answer.intact {
			intactCount++
		}
		if answer.passed {
			passedCount++
		}
		summary.anyAuthorized = summary.anyAuthorized || answer.authorized
	}
	faultLimit := record.FaultLimit()
	summary.sufficient = len(summary.missing) == 0 || len(summary.missing) <= faultLimit && intactCount > faultLimit
	summary.confirmed = len(summary.missing) == 0 || passedCount > faultLimit
	summary.fewIntact = intactCount <= faultLimit
	summary.anyIntact, summary.anyPassed = intactCount > 0, passedCount > 0
	return summary
}

// summarizeFenceAnswers judges the fence answers in the committee that owns the
// highest position. While a committee change is pending, it judges them in the
// next committee too: that committee may have advanced on a certificate for the
// switch that no answerer from the old one has seen.
func (m *Machine) summarizeFenceAnswers() answerSummary {
	latest := m.getLatestEpoch()
	first := m.highest.Header.NextEpoch()
	// Every partition reaches an epoch before the next one is created.
	total := answerSummary{sufficient: first <= latest && first+1 >= latest, confirmed: true}
	if !total.sufficient {
		first = latest
	}
	for epoch := first; epoch <= latest; epoch++ {
		record, known := m.config.Verifier.FindEpoch(epoch)
		if !known {
			total.sufficient = false
			continue
		}
		summary := m.summarizeAnswers(record, func(member int) peerAnswer { return m.fence.answers[record.Members[member].Key] })
		total.sufficient = total.sufficient && summary.sufficient
		total.confirmed = total.confirmed && summary.confirmed
		total.fewIntact = total.fewIntact || summary.fewIntact
		total.anyIntact = total.anyIntact || summary.anyIntact
		total.anyPassed = total.anyPassed || summary.anyPassed
		total.anyAuthorized = total.anyAuthorized || summary.anyAuthorized
		for _, key := range summary.missing {
			if !slices.Contains(total.missing, key) {
				total.missing = append(total.missing, key)
			}
		}
	}
	// A restored backup counts as intact, so unless a member has stayed up, only an
	// archive can show that the members are behind.
	needsArchives := total.fewIntact || !total.anyPassed
	for _, archive := range m.config.ListArchives() {
		if archive != m.key && !m.fence.answers[archive].received && !m.isDiskLost(archive) {
			total.missing = append(total.missing, archive)
			total.sufficient = total.sufficient && !needsArchives
		}
	}
	return total
}

func (m *Machine) updateFence() {
	if m.fence.state == FenceQuerying {
		m.establishFence()
	}
	if m.fence.state == FenceWaiting && m.position.Height >= m.fence.position.Height+2 {
		m.passFence()
	}
}

func (m *Machine) establishFence() {
	fence, timing := &m.fence, &m.config.Timing
	summary := m.summarizeFenceAnswers()
	firstLaunch := m.highest.Header.Height == 0
	fence.err = nil
	if summary.sufficient && (firstLaunch || !summary.anyIntact) {
		fence.err = fence.guard.checkAuthorization(&m.highest.Header, m.now, summary.anyAuthorized)
	}
	if !summary.sufficient || fence.err != nil {
		fence.sufficientTime = time.Time{}
	} else if fence.sufficientTime.IsZero() {
		fence.sufficientTime = m.now
	}
	grace := timing.LongFenceGrace
	if len(summary.missing) == 0 {
		grace = 0
	} else if summary.confirmed {
		grace = timing.ShortFenceGrace
	}
	if fence.sufficientTime.IsZero() || !m.isDue(fence.sufficientTime.Add(grace)) {
		m.sendFenceQuery(summary.missing)
		return
	}

	fence.raisePosition(m.position)
	if summary.fewIntact {
		// A member that answered with an empty disk may have restored a backup since.
		fence.raisePosition(m.getKnownPosition())
	}
	// A higher position can only have come from a retired committee's certificate,
	// which a certificate of a later epoch has replaced since.
	fence.position.Height = min(fence.position.Height, m.highest.Header.Height+2)
	if !summary.anyIntact {
		fence.guard.authorizedHeight = fence.position.Height
	}
	fence.state, fence.firstLaunch, fence.answers = FenceWaiting, firstLaunch, nil
	m.timer.startRound(m.now)
	if m.awaitsBatch() {
		m.broadcastImmediately(m.describePosition(purposePoll))
	}
}

// sendFenceQuery repeats the query to the missing peers, and less often to all
// peers, which may include a committee that this node does not know yet.
func (m *Machine) sendFenceQuery(missing []protocol.PublicKey) {
	if !m.startInterval(&m.fence.queryTime, m.config.Timing.RetransmitInterval) {
		return
	}
	query := &fenceQuery{nonce: m.config.Nonce}
	if m.startInterval(&m.fence.broadcastTime, m.config.Timing.ReportInterval) {
		m.broadcastImmediately(query)
	} else {
		m.sendImmediately(query, missing...)
	}
}

func (f *fence) raisePosition(position Position) {
	if position.Compare(f.position) > 0 {
		f.position = position
	}
}

func (m *Machine) passFence() {
	m.fence.state = FencePassed
	m.stateChanged = m.stateChanged || !m.intact
	m.intact = true
}

func (m *Machine) handleFenceQuery(from protocol.PublicKey, query *fenceQuery) {
	// A new nonce means that the member has restarted and cannot lead or vote yet.
	if member, ok := m.committee.record.FindMember(from); ok && from != m.key && m.committee.members[member].nonce != query.nonce {
		m.committee.members[member].nonce = query.nonce
		m.committee.members[member].report = reportMessage{}
		m.markUnreachable(member)
	}
	answer := &fenceAnswer{
		nonce: query.nonce, intact: m.intact, passed: m.fence.state == FencePassed,
		authorized:  m.fence.guard.isAuthorized(&m.highest.Header, m.now),
		latestEpoch: m.getLatestEpoch(), certificate: *m.highest.Certificate,
	}
	if m.isCurrent() {
		answer.timeoutCertificate = m.height.timeoutCertificate
	}
	if lock := m.height.lock; lock != nil {
		answer.latestEpoch = max(answer.latestEpoch, lock.Header.NextEpoch())
	}
	m.sendImmediately(answer, from)
}

func (m *Machine) handleFenceAnswer(from protocol.PublicKey, answer *fenceAnswer) error {
	if answer.nonce != m.config.Nonce {
		return nil
	}
	if err := m.handleCertificate(from, &answer.certificate); err != nil || m.fence.state != FenceQuerying {
		return err
	}
	header := &answer.certificate.Header
	if max(answer.latestEpoch, header.NextEpoch()) > m.getLatestEpoch() || m.supersedesHighest(header) {
		m.requestEpochs(from)
		return nil
	}
	// The highest certificate proves every position up to the start of the height
	// above it. Only a later round at that height needs a proof of its own.
	position := Position{Height: min(header.Height, m.highest.Header.Height) + 1}
	if certificate := answer.timeoutCertificate; certificate != nil && header.Height < m.highest.Header.Height {
		position.Height++
	} else if certificate != nil && header.Height == m.highest.Header.Height {
		record, known := m.config.Verifier.FindEpoch(m.highest.Header.NextEpoch())
		if !known {
			return nil
		}
		if err := m.verifyTimeoutCertificate(record, certificate); err != nil {
			return err
		}
		position.Round = certificate.position.Round + 1
	}
	m.fence.raisePosition(position)
	previous := m.fence.answers[from]
	m.fence.answers[from] = peerAnswer{
		received: true, intact: previous.intact || answer.intact, passed: previous.passed || answer.passed, authorized: answer.authorized,
	}
	return nil
}

// isFenced reports whether an earlier incarnation may have signed in the current round.
func (m *Machine) isFenced() bool {
	fence := m.fence.position
	return m.fence.state == FenceWaiting &&
		(m.position.Compare(Position{fence.Height, fence.Round + 1}) <= 0 || m.position == Position{Height: fence.Height + 1})
}

// needsAdoption reports whether only the adoption of a lock keeps the node from voting.
func (m *Machine) needsAdoption() bool {
	return m.fence.state == FenceWaiting && !m.isFenced() && !m.height.adopted
}

// summarizeTimeouts judges the timeouts for the previous round. A timeout counts
// only once this node's lock is at least as high as the lock that it carries.
func (m *Machine) summarizeTimeouts() answerSummary {
	lock := m.height.lock
	return m.summarizeAnswers(m.committee.record, func(member int) peerAnswer {
		timeout := m.height.timeouts[member]
		if timeout == nil || !m.coversPreviousRound(timeout) {
			return peerAnswer{}
		}
		if timeout.lock != nil && (lock == nil || timeout.lock.Round > lock.Round) {
			return peerAnswer{}
		}
		return peerAnswer{received: true, intact: timeout.intact}
	})
}

// adoptLock lets the node vote at the current height once its lock is the highest
// of a sufficient set. That lock then covers any certificate to which an earlier
// incarnation contributed.
func (m *Machine) adoptLock() {
	if !m.needsAdoption() || !m.summarizeTimeouts().sufficient {
		return
	}
	m.height.adopted = true
	m.counters.LockAdoptions++
	m.timer.progressTime = m.now
	if m.position.Height > m.fence.position.Height {
		m.passFence()
	}
}
