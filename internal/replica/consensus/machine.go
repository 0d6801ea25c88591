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

// Machine is the consensus state of one node in one partition.
type Machine struct {
	config  Config
	network *protocol.Network
	key     protocol.PublicKey

	now      time.Time
	deadline time.Time
	output   Output
	counters Counters
	haltErr  error

	// highestTime is when a received certificate last raised highest.
	highestTime time.Time

	ready  bool
	intact bool
	// stateChanged makes the next Output carry the voting state.
	stateChanged bool

	// tip is the last applied batch, and highest the last known to be certified.
	// The node signs only at the height above tip, and only while the two are equal.
	tip, highest *hashedCertificate
	position     Position
	committee    *committee

	height   heightState
	round    roundState
	timer    roundTimer
	fence    fence
	reports  reportState
	recovery recoveryState
	deferred []deferredMessage

	resigning     bool
	timeoutReason string
	// roundChangeTime is when the node last entered a round above 0.
	roundChangeTime time.Time
	// forwardedHeight is the last height at which the node acted as a relay.
	forwardedHeight protocol.BatchHeight
	marginRoundTrip time.Duration
}

// heightState is the state that is discarded when the tip advances.
type heightState struct {
	// lock is the highest prepare certificate whose body this node has logged.
	lock *hashedCertificate
	// timeoutCertificate ended the previous round. It is nil in round 0.
	timeoutCertificate *timeoutCertificate
	candidates         []*candidate
	// logged has a key for each body in the log. The value is nil unless the body
	// was recovered at startup and has not become a candidate yet.
	logged map[protocol.Hash][]byte
	// offeredLocks and timeouts hold the latest of each member, by member index.
	offeredLocks []*hashedCertificate
	timeouts     []*timeoutMessage
	// silenceDeadline is when every running member should have sent a timeout for
	// the first round change. It is zero in round 0.
	silenceDeadline time.Time
	// ownTimeout caches the signature of this node's latest timeout.
	ownTimeout timeoutMessage
	bodyFetch  bodyFetch
	adopted    bool
}

// roundState is the state that is discarded when the round or the tip advances.
type roundState struct {
	leader protocol.MemberIndex
	// proposalHash is the header hash that the leader proposed, or zero.
	proposalHash protocol.Hash
	// proposalPayload is the encoded proposal, on the leader only.
	proposalPayload []byte
	// proposalErr is why this node rejected the proposal.
	proposalErr error
	// vote is this node's latest vote.
	vote *voteMessage
	// isResendDue makes the next CastVote repeat vote.
	isResendDue bool
	timedOut    bool
	leaf        leafState

	prepares, commits, timeouts collector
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
	m := &Machine{
		config:  config,
		network: config.Verifier.Network(),
		key:     config.Signer.PublicKey(),
		now:     now,
		timer:   roundTimer{timing: config.Timing, timeout: config.Timing.RoundTimeout},
		fence:   newFence(),
	}
	m.highest = hashCertificate(recovered.Tip)
	m.enterHeight(m.highest)
	maps.Copy(m.height.logged, recovered.Bodies)
	if err := m.restoreVotingState(recovered); err != nil {
		return nil, fmt.Errorf("partition %d: restore voting state: %w", config.Partition, err)
	}
	m.applyRules()
	return m, nil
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
	if m.hasConflict(tip) {
		m.haltOnConflict(tip, m.key)
	}
	if tip.Header.Height >= m.highest.Header.Height || tip.Header.NextEpoch() > m.highest.Header.Epoch {
		m.highest = tip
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
	m.now, m.ready = now, ready
	for _, candidate := range m.height.candidates {
		candidate.state = candidateReceived
	}
	m.timer.startRound(now)
	m.applyRules()
}

// HighestCertificate returns the highest known certificate, which is at or
// above the tip.
func (m *Machine) HighestCertificate() *protocol.Certificate { return m.highest.Certificate }

// applyRules runs after every input. Inputs only record facts; each rule here
// tests its own condition and acts on it. The rules are ordered so that one pass
// suffices.
func (m *Machine) applyRules() {
	m.deadline = m.now.Add(m.config.Timing.ReportInterval)
	if m.haltErr != nil {
		return
	}
	m.loadMissingCommittee()
	m.updateFence()
	if m.committee.isMember && m.isCurrent() {
		m.collectTimeouts()
		m.collectVotes()
	}
	if m.canSign() {
		m.raiseLock()
		m.adoptLock()
		m.proposeLockedBatch()
		m.requestValidations()
		m.checkRoundTimeout()
	}
	m.checkRelayTimeout()
	m.retransmitMessages()
	m.updateReports()
}

// isDue reports whether deadline has passed, and otherwise schedules a Tick for it.
func (m *Machine) isDue(deadline time.Time) bool {
	if !m.now.Before(deadline) {
		return true
	}
	if deadline.Before(m.deadline) {
		m.deadline = deadline
	}
	return false
}

// startInterval reports whether interval has passed since *start, and if so sets
// *start to the current time. It schedules a Tick for the end of the interval.
func (m *Machine) startInterval(start *time.Time, interval time.Duration) bool {
	if !m.isDue(start.Add(interval)) {
		return false
	}
	*start = m.now
	m.isDue(m.now.Add(interval))
	return true
}

func (m *Machine) isCurrent() bool { return m.highest.Header.Height == m.tip.Header.Height }

// canSign reports whether the node may sign at least timeouts.
func (m *Machine) canSign() bool {
	return m.ready && m.committee.isMember && m.isCurrent() && m.fence.state != FenceQuerying && m.haltErr == nil
}

// canVote reports whether the node may propose and vote in the current round.
func (m *Machine) canVote() bool {
	return m.canSign() && !m.round.timedOut && (m.fence.state == FencePassed || m.height.adopted)
}

func (m *Machine) enterHeight(tip *hashedCertificate) {
	proposedHere := m.round.proposalPayload != nil && m.round.proposalHash == tip.hash
	m.tip = tip
	if epoch := tip.Header.NextEpoch(); m.committee == nil || m.committee.epoch != epoch || len(m.committee.keys) == 0 {
		m.committee = m.newCommittee(epoch)
		proposedHere = false
	}
	memberCount := len(m.committee.keys)
	m.position.Height = tip.Header.Height + 1
	m.height = heightState{
		logged:       map[protocol.Hash][]byte{},
		offeredLocks: make([]*hashedCertificate, memberCount),
		timeouts:     make([]*timeoutMessage, memberCount),
	}
	if !proposedHere {
		m.inheritActivity()
	}
	m.updateMarginRoundTrip()
	m.recordPromptness(tip.Certificate)
	m.timer.decayTimeout(m.now)
	m.enterRound(nil)
}

// enterRound starts the round that follows certificate, or round 0 if it is nil.
func (m *Machine) enterRound(certificate *timeoutCertificate) {
	m.pruneCandidates()
	m.position.Round = 0
	if certificate != nil {
		m.position, m.roundChangeTime = certificate.getPosition(), m.now
		if m.height.silenceDeadline.IsZero() {
			m.height.silenceDeadline = m.now.Add(m.timer.timeout / silentMemberDivisor)
		}
	}
	m.height.timeoutCertificate = certificate
	m.round = roundState{leader: m.committee.findLeader(&m.tip.Header, m.position.Round)}
	m.resigning = m.resigning && m.isLeader()
	m.timer.startRound(m.now)
	for member, timeout := range m.height.timeouts {
		if timeout != nil {
			m.countTimeout(protocol.MemberIndex(member), timeout)
		}
	}
}
