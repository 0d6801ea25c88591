package consensus

import (
	"errors"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// ErrConflictingCertificates halts a partition whose committee certified two
// different histories.
var ErrConflictingCertificates = errors.New("conflicting certificates")

// maxActivityAge is how long a header shows who is voting. Idle partitions certify one batch per second.
const maxActivityAge = 4 * time.Second

// FenceState is a node's progress through its signing fence.
type FenceState string

// The states of the signing fence, in order.
const (
	// FenceQuerying means that the node is collecting answers and signs nothing.
	FenceQuerying FenceState = "querying"
	// FenceWaiting means that the fence position is known, and that an earlier
	// incarnation may have signed at the current height or the next one.
	FenceWaiting FenceState = "waiting"
	// FencePassed means that the fence restricts the node no longer.
	FencePassed FenceState = "passed"
)

// Status is a snapshot of a Machine.
type Status struct {
	// Epoch is the epoch that certifies Position.Height, the height above the tip.
	Epoch    protocol.Epoch
	Position Position
	// CertifiedHeight is the height of the highest known certificate.
	CertifiedHeight protocol.BatchHeight
	// LockedHeight is Position.Height if the node holds a lock, and otherwise 0.
	LockedHeight protocol.BatchHeight
	Leader       protocol.PublicKey
	Member       bool
	// Voting reports a member that is ready and has passed its fence.
	Voting bool
	Intact bool
	// Inactivity is how long the headers have not recorded the votes of a member that is Voting, or 0.
	Inactivity time.Duration
	// HasWithdrawn reports that the node is not ready to lead, does not lead, and has told the committee.
	HasWithdrawn bool

	Fence FenceState
	// FencePosition is the highest position that the fence answers proved.
	FencePosition Position
	// FirstLaunch reports that the fence accepted a start from genesis.
	FirstLaunch bool
	// WaitingFor lists the peers whose fence answer or timeout the node lacks
	// while that keeps it from voting.
	WaitingFor []protocol.PublicKey
	// WaitCause says why the node needs the peers in WaitingFor.
	WaitCause string

	// ActiveMembers lists the members that the tip's header records as voting. It is
	// empty if the node is not ready, or has seen no new certificate for maxActivityAge.
	ActiveMembers []protocol.PublicKey
	// MarginMissed reports that fewer members than the durability margin are
	// voting, or that a member reports that its recent certificates lack it.
	MarginMissed bool
	RoundTimeout time.Duration
	// TimeoutReason is the cause of this node's latest timeout.
	TimeoutReason string
	Counters      Counters

	// Err wraps ErrConflictingCertificates, which is permanent, or one of
	// ErrLaunchWindowClosed, ErrAlreadyLaunched and ErrResumeStatementRequired,
	// which end if an intact member returns.
	Err error
}

// Counters count events since the Machine was created.
type Counters struct {
	// Timeouts counts the rounds in which this node timed out.
	Timeouts uint64
	// RoundChanges counts the rounds entered through a timeout certificate.
	RoundChanges uint64
	// MarginMisses counts the commit and timeout certificates that this node
	// collected with fewer signers than the durability margin.
	MarginMisses uint64
	// LockAdoptions counts the heights at which the node adopted a lock, or the
	// absence of one, in order to vote before passing its fence.
	LockAdoptions uint64
	// Reproposals counts the locked batches that this node proposed again.
	Reproposals uint64
	// SplitProposals counts this node's proposals that split the signature checks.
	SplitProposals uint64
	// TreeProposals counts this node's proposals that it sent through forwarders.
	TreeProposals uint64
	// TreeFallbacks counts the proposals that this node requested because a forwarder failed.
	TreeFallbacks uint64
	// DraftedProposals counts this node's proposals that it sent without their bodies.
	DraftedProposals uint64
	// RebuiltProposals and FailedRebuilds count such proposals whose complete draft has, or has not, given this node the body.
	RebuiltProposals, FailedRebuilds uint64
	// BodyRequests counts requests for the body of a locked batch.
	BodyRequests uint64
	// InvalidMessages counts the messages that HandleMessage rejected.
	InvalidMessages uint64
}

// Err returns Status().Err without allocating.
func (m *Machine) Err() error {
	if m.haltErr != nil {
		return m.haltErr
	}
	return m.fence.err
}

func (m *Machine) isVoting() bool {
	return m.committee.isMember && m.ready && m.fence.state == FencePassed && m.haltErr == nil
}

// Status returns a snapshot of the Machine.
func (m *Machine) Status() Status {
	active := listActiveKeys(&m.tip.Header, m.committee.record)
	status := Status{
		Epoch:           m.committee.epoch,
		Position:        m.position,
		CertifiedHeight: m.highest.Header.Height,
		Leader:          m.Leader(),
		Member:          m.committee.isMember,
		Voting:          m.isVoting(),
		Intact:          m.fence.intact,
		HasWithdrawn:    m.reports.own.withdrawn && (!m.committee.isMember || m.reports.isWithdrawalKnown() && m.Leader() != m.key),
		Fence:           m.fence.state,
		FencePosition:   m.fence.proven,
		FirstLaunch:     m.fence.firstLaunch,
		ActiveMembers:   active,
		MarginMissed:    m.IsMarginMissed(),
		RoundTimeout:    m.timer.timeout,
		TimeoutReason:   m.timeoutReason,
		Counters:        m.counters,
		Err:             m.Err(),
	}
	if m.locks.lock != nil {
		status.LockedHeight = m.position.Height
	}
	if status.Voting {
		status.Inactivity = m.activity.measureOwnInactivity()
	}
	if !m.ready || m.now.Sub(m.highestTime) > maxActivityAge {
		status.ActiveMembers = nil
	}
	if m.fence.state == FenceQuerying {
		summary := m.fence.summarizeFenceAnswers()
		status.WaitingFor = summary.missing
		status.WaitCause = summary.describeWait()
		if m.fence.delayCause != "" && len(summary.missing) == 0 {
			status.WaitingFor, status.WaitCause = []protocol.PublicKey{m.key}, m.fence.delayCause
		}
	} else if m.canSign() && m.fence.needsAdoption() {
		status.WaitingFor = m.fence.summarizeTimeouts().missing
		status.WaitCause = "their timeouts may carry a lock that the node must adopt"
	}
	return status
}

// MayHaveCommittedAbove is false only if the node knows no certificate above height, and has sent no commit vote above it.
func (m *Machine) MayHaveCommittedAbove(height protocol.BatchHeight) bool {
	return m.fence.state != FencePassed || m.locks.lock != nil || m.position.Height > height+1 || m.highest.Header.Height > height
}
