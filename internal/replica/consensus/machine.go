package consensus

import (
	"cmp"
	"fmt"
	"maps"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// Position is a round at a batch height.
type Position struct {
	Height protocol.BatchHeight
	Round  protocol.Round
}

// Compare orders positions by height and then by round, as cmp.Compare does.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Height, other.Height), cmp.Compare(p.Round, other.Round))
}

// Machine is the consensus state of one node in one partition. Its parts each own one
// piece of that state, and none of them calls the Machine.
type Machine struct {
	view
	timer      roundTimer
	activity   activity
	candidates candidateSet
	locks      lockSet
	votes      voteTally
	timeouts   timeoutSet
	fence      fence
	positions  positionExchange
	tree       proposalTree
	voteTree   voteTree
	lists      signatureLists
	drafts     draftSet
	reports    reportSet
	leadership leadership
	buffer     messageBuffer
	stall      stallTracker

	round   roundState
	ready   bool
	haltErr error
	// highestTime is when a received certificate last raised highest.
	highestTime   time.Time
	timeoutReason string
	// proposalHoldEnd follows an own certificate that has waited for another partition's leader.
	proposalHoldEnd time.Time
	// splitBackoffStart is when the node last entered a round above 0, or waited long for the lock of a split batch.
	splitBackoffStart time.Time
}

// roundState is this node's own part in the current round.
type roundState struct {
	// proposalErr is why this node rejected the proposal.
	proposalErr error
	// vote is this node's latest vote.
	vote *voteMessage
	// isResendDue makes the next CastVote repeat vote.
	isResendDue bool
	// isLeaderStalled reports that the leader has sent a stall notice, and no heartbeat since.
	isLeaderStalled bool
}

// hashedCertificate is a verified certificate and its header hash.
type hashedCertificate struct {
	*protocol.Certificate
	hash protocol.Hash
}

func hashCertificate(certificate *protocol.Certificate) *hashedCertificate {
	return &hashedCertificate{Certificate: certificate, hash: certificate.Header.ComputeHash()}
}

// New returns a Machine that is not ready. Its first Output has the fence query.
func New(config Config, recovered Recovered, now time.Time) (*Machine, error) {
	m := &Machine{}
	m.environment = environment{config: config, network: config.Verifier.Network(), key: config.Signer.PublicKey(), now: now}
	m.connectParts()
	m.highest = hashCertificate(recovered.Tip)
	m.enterHeight(m.highest)
	maps.Copy(m.candidates.logged, recovered.Bodies)
	if err := m.restoreVotingState(recovered); err != nil {
		return nil, fmt.Errorf("partition %d: restore voting state: %w", config.Partition, err)
	}
	m.fence.restoreProgress(recovered.Progress)
	m.applyRules()
	return m, nil
}

// connectParts gives each part the ones that it uses, which all precede it.
func (m *Machine) connectParts() {
	shared := &m.view
	m.timer = roundTimer{timing: m.config.Timing, timeout: m.config.Timing.RoundTimeout}
	m.activity = activity{view: shared}
	m.candidates = candidateSet{view: shared}
	m.locks = lockSet{view: shared, timer: &m.timer, candidates: &m.candidates}
	m.reports = reportSet{view: shared, activity: &m.activity}
	m.votes = voteTally{view: shared, timer: &m.timer, activity: &m.activity, reports: &m.reports}
	m.timeouts = timeoutSet{view: shared}
	m.fence = newFence(shared, &m.locks, &m.timeouts)
	m.positions = positionExchange{view: shared, fence: &m.fence, timeouts: &m.timeouts}
	m.tree = proposalTree{view: shared, activity: &m.activity, reports: &m.reports, timeouts: &m.timeouts, positions: &m.positions, leadership: &m.leadership}
	m.voteTree = voteTree{view: shared, activity: &m.activity, votes: &m.votes}
	m.lists = signatureLists{view: shared, activity: &m.activity, tree: &m.tree, penaltyTimes: map[protocol.PublicKey]time.Time{}}
	m.drafts = draftSet{view: shared, activity: &m.activity, reports: &m.reports, tree: &m.tree, lists: &m.lists}
	m.drafts.progress = map[protocol.BatchHeight]*draftProgress{}
	m.leadership = leadership{view: shared, activity: &m.activity, reports: &m.reports}
	m.buffer = messageBuffer{view: shared}
}

// HandleMessage processes a payload from an authenticated peer and may retain
// it. An error describes an invalid message; the Machine stays usable.
func (m *Machine) HandleMessage(now time.Time, from protocol.PublicKey, payload []byte) error {
	if m.haltErr != nil {
		return nil
	}
	m.now = now
	defer m.applyRules()
	decoded, err := decodeMessage(payload)
	if err == nil {
		err = m.dispatchMessage(from, decoded, len(payload))
	}
	if err != nil {
		m.counters.InvalidMessages++
		return fmt.Errorf("partition %d at height %d: message from peer %s: %w",
			m.config.Partition, m.position.Height, from, err)
	}
	return nil
}

// Tick processes expired timers. Early calls are harmless.
func (m *Machine) Tick(now time.Time) {
	m.now = now
	m.applyRules()
}

// NextDeadline returns when Tick is next due. It is later than the last input.
func (m *Machine) NextDeadline() time.Time { return m.deadline }

// Advance makes certificate the tip; it may skip heights. The batch must be
// applied, and either durable or queued in the log ahead of the writes of any
// later Output. A certificate that is not above the tip is ignored.
func (m *Machine) Advance(now time.Time, certificate *protocol.Certificate) {
	if certificate.Header.Height <= m.tip.Header.Height {
		return
	}
	m.now = now
	tip := hashCertificate(certificate)
	if m.ready && tip.hash == m.highest.hash {
		m.stall.recordApply(min(now.Sub(m.highestTime), m.timer.timeout))
	}
	if m.hasConflict(tip) {
		m.haltOnConflict(tip, m.key)
	}
	if tip.Header.Height >= m.highest.Header.Height || tip.Header.NextEpoch() > m.highest.Header.Epoch {
		m.highest = tip
		m.fence.restartQueryIfOutdated()
	}
	m.enterHeight(tip)
	m.replayDeferredMessages()
	m.applyRules()
}

// SetReady tells whether the ledger is at the tip and can validate. A node that
// is not ready signs nothing, and all its earlier validations are void.
func (m *Machine) SetReady(now time.Time, ready bool) {
	if ready == m.ready {
		return
	}
	m.now = now
	m.ready = ready
	m.candidates.voidValidations()
	m.timer.startRound(now)
	m.applyRules()
}

// HighestCertificate returns the highest known certificate, which is at or
// above the tip.
func (m *Machine) HighestCertificate() *protocol.Certificate { return m.highest.Certificate }

// GetHighestTime returns when a received certificate last raised HighestCertificate, or the zero time.
func (m *Machine) GetHighestTime() time.Time { return m.highestTime }

// applyRules runs after every input. Inputs only record facts; each rule here
// tests its own condition and acts on it. The rules are ordered so that one pass
// suffices.
func (m *Machine) applyRules() {
	m.deadline = m.now.Add(m.config.Timing.ReportInterval)
	if m.haltErr != nil {
		return
	}
	m.loadMissingCommittee()
	m.applyResumeStatements()
	if m.fence.state == FenceQuerying && m.fence.establishFence() {
		m.timer.startRound(m.now)
		m.positions.announceAwaitedBatch()
	}
	m.fence.passIfCleared()
	if m.committee.isMember && m.isCurrent() {
		m.collectTimeouts()
		m.collectVotes()
	}
	if m.canSign() {
		m.locks.raiseLock()
		if !m.drafts.isRebuilding() {
			m.locks.requestMissingBody()
		}
		m.drafts.checkDraftTimeout()
		if m.fence.adoptLock() {
			m.timer.progressTime = m.now
		}
		m.proposeLockedBatch()
		m.requestValidations()
		m.checkRoundTimeout()
	}
	m.tree.checkForwarderTimeout()
	m.voteTree.sendBundleIfDue()
	m.announceStall()
	m.retransmitMessages()
	m.reports.updateReports()
}

// canSign reports whether the node may sign at least timeouts.
func (m *Machine) canSign() bool {
	return m.ready && m.committee.isMember && m.isCurrent() && m.fence.state != FenceQuerying && m.haltErr == nil
}

// canVote reports whether the node may propose and vote in the current round.
func (m *Machine) canVote() bool {
	return m.canSign() && !m.timeouts.timedOut && (m.fence.state == FencePassed || m.fence.adopted)
}

func (m *Machine) enterHeight(tip *hashedCertificate) {
	proposedHere := m.tree.payload != nil && m.proposalHash == tip.hash
	m.tip = tip
	if epoch := tip.Header.NextEpoch(); m.committee == nil || m.committee.epoch != epoch || len(m.committee.keys) == 0 {
		m.committee = m.newCommittee(epoch)
		proposedHere = false
		m.startEpoch()
	}
	m.position.Height = tip.Header.Height + 1
	m.activity.startHeight()
	m.activity.recordOwnActivity(m.isVoting())
	m.activity.recordOmissions()
	m.activity.recordSigners()
	m.candidates.startHeight()
	m.locks.startHeight()
	m.timeouts.startHeight()
	m.fence.startHeight()
	if !proposedHere {
		m.activity.inheritActivity()
	}
	m.updateMarginRoundTrip()
	m.leadership.startHeight(proposedHere, m.votes.prepares.votes)
	m.timer.decayTimeout(m.now)
	m.enterRound(nil)
}

// startEpoch makes each part discard what it knows by member index.
func (m *Machine) startEpoch() {
	m.activity.startEpoch()
	m.candidates.startEpoch()
	m.votes.startEpoch()
	m.voteTree.startEpoch()
	m.fence.startEpoch()
	m.reports.startEpoch()
	m.leadership.startEpoch()
	m.timer.startEpoch(m.committee.record.FaultLimit())
}

// enterRound starts the round that follows certificate, or round 0 if it is nil.
func (m *Machine) enterRound(certificate *timeoutCertificate) {
	m.locks.pruneCandidates()
	m.position.Round = 0
	if certificate != nil {
		m.position = certificate.getPosition()
		m.splitBackoffStart = m.now
		m.activity.recordRoundChange(m.timer.timeout)
	}
	m.leader = m.committee.findLeader(&m.tip.Header, m.position.Round)
	m.proposalHash = protocol.Hash{}
	m.round = roundState{}
	m.timeouts.startRound(certificate)
	m.fence.startRound()
	m.votes.startRound()
	m.tree.startRound()
	m.drafts.startRound()
	m.voteTree.startRound()
	m.leadership.startRound()
	m.timer.setLeader(m.leader, int(m.position.Round) >= len(m.committee.keys))
	m.timer.startRound(m.now)
	for member, timeout := range m.timeouts.received {
		if timeout != nil {
			m.votes.countTimeout(protocol.MemberIndex(member), timeout)
		}
	}
}

// loadMissingCommittee restarts the height once the Verifier has learned its epoch. It keeps
// the voting state and the bodies that were recovered from the log.
func (m *Machine) loadMissingCommittee() {
	if len(m.committee.keys) > 0 {
		return
	}
	if _, known := m.config.Verifier.FindEpoch(m.committee.epoch); known {
		state, bodies := m.getVotingState(), m.candidates.logged
		m.enterHeight(m.tip)
		m.candidates.logged = bodies
		m.resumeRound(state)
	}
}

// HandleUnreachable reports that peer refused a connection. If peer is the
// leader, the node times out at once.
func (m *Machine) HandleUnreachable(now time.Time, peer protocol.PublicKey) {
	m.now = now
	if member, ok := m.committee.record.FindMember(peer); ok && peer != m.key {
		m.activity.markUnreachable(member)
	}
	m.applyRules()
}
