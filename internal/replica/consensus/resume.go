package consensus

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/recovery"
)

var (
	// ErrLaunchWindowClosed reports that no member has any certified batch and
	// that the time for a first launch has passed.
	ErrLaunchWindowClosed = errors.New("refusing to start from genesis after the launch window")
	// ErrAlreadyLaunched reports that no member has any certified batch although the partition has run before.
	ErrAlreadyLaunched = errors.New("refusing to start from genesis, because the network has launched before")
	// ErrResumeStatementRequired reports that no member can tell whether the
	// highest known certificate is the last one.
	ErrResumeStatementRequired = errors.New("no member's log is intact")
)

// resumeGuard decides whether a committee without an intact member may sign. Such a
// committee cannot know what it has certified before, so it needs an authorization:
// the launch window for height 0, and a resume statement for any later height.
type resumeGuard struct {
	launchDeadline protocol.Timestamp
	hasLaunched    bool
	statement      *protocol.ResumeStatement
	// authorizedHeight is the highest certified height that a used authorization
	// covers, or 0. The members are intact before they certify the next one.
	authorizedHeight protocol.BatchHeight
	// pending holds the signed statements that members and archives have sent, and that this node has not accepted.
	pending []*pendingStatement
	// dataHolders is the latest result of listDataHolders in FenceQuerying.
	dataHolders []protocol.PublicKey
	// announceTime and queryTime are those of the latest repetition of the statements, and request for a missing one.
	announceTime, queryTime time.Time
	// isTipDisputed reports that a peer has sent a signed statement that discards the tip.
	isTipDisputed bool
	// conflictTime is when the node first deferred a conflict, or zero.
	conflictTime time.Time
	// hasRunningMembers reports that more than f members had passed their fence when they answered this node.
	hasRunningMembers bool
}

func newResumeGuard(config *Config, recovered *Recovered) resumeGuard {
	guard := resumeGuard{launchDeadline: config.LaunchDeadline, hasLaunched: config.LaunchDeadline == 0}
	if len(recovered.VotingState) > 0 && !recovered.Damaged {
		// The node has signed with this log, so it may complete an interrupted first launch.
		guard.authorizedHeight = recovery.LaunchBatchCount
	}
	return guard
}

// namesLastBatch reports whether statement names the highest known batch, or a successor of it that has a
// verified lock. Lock adoption makes the committee certify that successor again.
func (f *fence) namesLastBatch(statement *protocol.ResumeStatement) bool {
	named, _ := statement.FindBatch(f.config.Partition)
	isNamed := func(lock *hashedCertificate) bool {
		return lock != nil && lock.Header.Parent == f.highest.hash && protocol.NewKnownBatch(&lock.Header) == named
	}
	if named == protocol.NewKnownBatch(&f.highest.Header) || isNamed(f.locks.lock) {
		return true
	}
	for _, lock := range f.progress.peerLocks {
		if isNamed(lock) && f.isBatchLocked(lock.hash) {
			return true
		}
	}
	return false
}

// isAuthorized reports whether this node has an authorization to continue after the highest known batch.
func (f *fence) isAuthorized() bool {
	height, statement := f.highest.Header.Height, f.guard.statement
	if height > 0 && height <= f.guard.authorizedHeight {
		return true
	}
	return statement != nil && protocol.NewTimestamp(f.now) <= statement.NotAfter && f.namesLastBatch(statement)
}

// claimsAuthorization is isAuthorized for a fence answer. After FenceQuerying the node does not keep
// the locks of its peers, so it leaves the check of a named successor to isPeerClaimCovered of the recipient.
func (f *fence) claimsAuthorization() bool {
	if statement := f.guard.statement; statement != nil && f.state == FenceWaiting && protocol.NewTimestamp(f.now) <= statement.NotAfter {
		if named, _ := statement.FindBatch(f.config.Partition); named.Height == f.highest.Header.Height+1 {
			return true
		}
	}
	return f.isAuthorized()
}

// isPeerClaimCovered reports whether another member can have an authorization to continue after the highest known batch. A faulty
// one can claim it, so it needs a statement that this node has verified. Members become intact one batch after that.
func (f *fence) isPeerClaimCovered() bool {
	highest, verifier := &f.highest.Header, f.config.Verifier
	return highest.Height <= recovery.LaunchBatchCount || slices.ContainsFunc(verifier.ListResumeStatements(), func(statement *protocol.ResumeStatement) bool {
		named, found := statement.FindBatch(highest.Partition)
		return found && protocol.NewTimestamp(f.now) <= statement.NotAfter &&
			(f.namesLastBatch(statement) || named.Height+1 == highest.Height && verifier.CheckBatchRetained(highest) == nil)
	})
}

// checkAuthorization returns an error unless the committee may continue after the highest
// known batch. isPeerAuthorized reports that another member claims an authorization.
func (f *fence) checkAuthorization(isPeerAuthorized bool) error {
	g, highest := &f.guard, &f.highest.Header
	switch {
	case highest.Height == 0 && !g.hasLaunched && protocol.NewTimestamp(f.now) > g.launchDeadline:
		return fmt.Errorf("partition %d: no member has a certified batch: %w", highest.Partition, ErrLaunchWindowClosed)
	case highest.Height == 0 && g.hasLaunched:
		return fmt.Errorf("partition %d: no member has a certified batch: %w", highest.Partition, ErrAlreadyLaunched)
	case highest.Height == 0 || isPeerAuthorized && f.isPeerClaimCovered() || f.isAuthorized():
		return nil
	}
	return fmt.Errorf(`partition %d: %w, and the last known batch is %s: bring back a member's disk, or give up any later batch with "cairn resume"`,
		highest.Partition, ErrResumeStatementRequired, protocol.NewKnownBatch(highest))
}

// AddResumeStatement verifies statement. While it is valid and names the highest known batch or its locked
// successor, the members may establish their fences although none is intact. The caller must have checked
// that it names a consistent cut, and must give one that discards a known batch to the Verifier first.
func (m *Machine) AddResumeStatement(now time.Time, statement *protocol.ResumeStatement) error {
	isApplicable, err := m.judgeResumeStatement(now, statement, m.config.Verifier.HasResumeStatement(statement))
	if isApplicable {
		m.now = now
		m.config.Verifier.AcceptResumeStatement(statement)
		m.fence.guard.statement = statement
		m.applyRules()
	}
	return err
}

// CheckResumeStatement returns the error that AddResumeStatement would return once the Verifier has statement. It changes nothing.
func (m *Machine) CheckResumeStatement(now time.Time, statement *protocol.ResumeStatement) error {
	_, err := m.judgeResumeStatement(now, statement, true)
	return err
}

// judgeResumeStatement reports whether statement authorizes this node. isAccepted reports that the Verifier has it.
func (m *Machine) judgeResumeStatement(now time.Time, statement *protocol.ResumeStatement, isAccepted bool) (isApplicable bool, err error) {
	if err := m.config.Verifier.VerifyResumeStatement(statement, protocol.NewTimestamp(now)); err != nil {
		return false, fmt.Errorf("resume statement: %w", err)
	}
	known := protocol.NewKnownBatch(&m.highest.Header)
	named, found := statement.FindBatch(m.config.Partition)
	switch {
	case errors.Is(m.fence.err, ErrResumeStatementRequired) && m.fence.hasLostBatchAfter(statement):
		return false, errors.New(`a batch from after the resume statement is lost, so the partition needs a new statement: run "cairn resume propose" again`)
	case found && m.fence.state != FencePassed && m.fence.isDirectoryNewerThan(statement):
		return false, errors.New(`this node's data directory is newer than the resume statement, so the partition may have lost batches again: ` +
			`run "cairn resume propose" again`)
	case named == known || found && isAccepted && m.fence.state != FencePassed && known.Timestamp < statement.NotBefore:
		return true, nil
	case found && m.fence.state == FenceQuerying:
		return false, fmt.Errorf("resume statement names batch %s, but the last known batch is %s", named, known)
	case errors.Is(m.fence.err, ErrResumeStatementRequired):
		return false, fmt.Errorf("resume statement names no batch of this partition, expected batch %s", known)
	}
	return false, nil
}

// hasLostBatchAfter reports whether a progress record names a lost batch that statement is too old to discard.
func (f *fence) hasLostBatchAfter(statement *protocol.ResumeStatement) bool {
	return slices.ContainsFunc([]ProgressRecord{f.progress.Record, f.findLostPeerRecord()}, func(record ProgressRecord) bool {
		return record.Timestamp >= statement.NotBefore && f.isBatchLost(&record)
	})
}

// isDirectoryNewerThan reports whether the node has lost its disk since statement was proposed. It cannot tell then whether
// the partition has already resumed on statement, and has lost the batches that followed.
func (f *fence) isDirectoryNewerThan(statement *protocol.ResumeStatement) bool {
	return f.progress.DirectoryTime > statement.NotBefore
}

// GetRecoveryState returns what the other partitions must know of the fence.
func (m *Machine) GetRecoveryState() recovery.State {
	switch fence := &m.fence; {
	case fence.state == FencePassed:
		return recovery.StatePassed
	case fence.state == FenceWaiting || fence.guard.hasRunningMembers:
		return recovery.StateSettled
	case errors.Is(fence.err, ErrResumeStatementRequired) && slices.ContainsFunc(m.config.Verifier.ListResumeStatements(), fence.isLossGivenUp):
		return recovery.StateSettled
	case fence.err != nil:
		return recovery.StateRefused
	case !fence.intact && fence.sufficientTime.IsZero():
		return recovery.StateInDoubt
	}
	return recovery.StateUnknown
}

// isLossGivenUp reports whether statement is valid, names the last batch, and is later than every loss that the node knows.
func (f *fence) isLossGivenUp(statement *protocol.ResumeStatement) bool {
	return f.namesLastBatch(statement) && protocol.NewTimestamp(f.now) <= statement.NotAfter &&
		!f.hasLostBatchAfter(statement) && !f.isDirectoryNewerThan(statement)
}

// PublishRecordedCertificate adopts and broadcasts the certificate of the node's progress record, if its batch is the locked
// successor of the highest known one. The members that hold the body then log it. A suspended partition cannot certify it again.
func (m *Machine) PublishRecordedCertificate(now time.Time) {
	record := &m.fence.progress.Record
	if record.Certificate == nil || record.Certificate.Header.Parent != m.highest.hash || m.haltErr != nil {
		return
	}
	if lock := m.locks.lock; (lock == nil || lock.hash != record.HeaderHash) && !m.fence.isBatchLocked(record.HeaderHash) {
		return
	}
	m.now = now
	if m.handleCertificate(m.key, record.Certificate) == nil && m.highest.hash == record.HeaderHash {
		m.broadcastImmediately(&commitMessage{*record.Certificate})
		m.applyRules()
	}
}

// FindLockedBatch returns the node's lock and the encoded body of its batch. body is nil if the node lacks either.
func (m *Machine) FindLockedBatch() (lock *protocol.Certificate, body []byte) {
	locked := m.locks.lock
	if locked == nil {
		return nil, nil
	}
	if found := m.candidates.findCandidate(locked.hash); found != nil {
		return locked.Certificate, found.body
	}
	return locked.Certificate, m.candidates.logged[locked.hash]
}

// IsRoundProposal reports whether headerHash is that of the current round's proposal.
func (m *Machine) IsRoundProposal(headerHash protocol.Hash) bool { return m.proposalHash == headerHash }

// IsPartitionRunning reports whether the partition has stayed up while this node restarted, or has certified batches since.
func (m *Machine) IsPartitionRunning() bool {
	return m.fence.state == FencePassed || m.fence.guard.hasRunningMembers
}

func (m *Machine) recordRunningMembers() {
	if m.fence.state != FenceQuerying {
		return
	}
	committee := m.config.Verifier.LatestEpoch()
	summary := m.fence.summarizeAnswers(committee, func(member int) peerAnswer { return m.fence.answers[committee.Members[member].Key] })
	m.fence.guard.hasRunningMembers = summary.counts.IsRunning()
}

// conflictDelayIntervals is the number of report intervals for which a starting node waits for a statement that explains a conflict.
const conflictDelayIntervals = 3

// DeferConflict reports whether the node must ignore a certified batch that conflicts with its own. Its disk may be from
// before a recovery, and one peer's batches can precede the statements of f+1. Meanwhile it signs and serves nothing.
func (m *Machine) DeferConflict(now time.Time) bool {
	if m.fence.guard.conflictTime.IsZero() {
		m.fence.guard.conflictTime = now
	}
	return m.IsConflictDeferred(now)
}

// IsConflictDeferred reports whether the result of an earlier DeferConflict still holds.
func (m *Machine) IsConflictDeferred(now time.Time) bool {
	guard := &m.fence.guard
	if guard.conflictTime.IsZero() {
		return false
	}
	return m.config.Verifier.IsBatchDiscarded(protocol.NewKnownBatch(&m.tip.Header)) ||
		m.fence.state == FenceQuerying && (guard.isTipDisputed || now.Sub(guard.conflictTime) < conflictDelayIntervals*m.config.Timing.ReportInterval)
}

// resumeMessage is a statement that its sender has accepted.
type resumeMessage struct{ protocol.ResumeStatement }

func (*resumeMessage) getKind() messageKind { return kindResume }

// handleResumeMessage accepts a statement from one member while the partition awaits it. Otherwise it needs
// f+1 members, because governance may have signed a statement that a returning disk then made unnecessary.
// After a mass wipe there are not that many, and acceptStatementsOfDataHolders applies.
func (m *Machine) handleResumeMessage(from protocol.PublicKey, statement *protocol.ResumeStatement) {
	verifier, guard := m.config.Verifier, &m.fence.guard
	committee := verifier.LatestEpoch()
	_, isMember := committee.FindMember(from)
	discardsTip := statement.DiscardsBatch(protocol.NewKnownBatch(&m.tip.Header))
	isArchive := slices.Contains(m.config.ListArchives(), from)
	if !isMember && !isArchive && !discardsTip || verifier.HasResumeStatement(statement) {
		return
	}
	if verifier.VerifyPastResumeStatement(statement) != nil {
		return // The node may not know the epoch of its signers. The sender repeats it.
	}
	guard.isTipDisputed = guard.isTipDisputed || discardsTip
	if !isMember && !isArchive {
		return
	}
	pending := guard.addPendingStatement(statement)
	if !isMember {
		pending.archives[from] = true
		return
	}
	pending.members[from] = true
	known := protocol.NewKnownBatch(&m.highest.Header)
	isAwaited := (m.fence.state == FenceWaiting || errors.Is(m.fence.err, ErrResumeStatementRequired)) &&
		(m.fence.namesLastBatch(statement) || statement.DiscardsBatch(known) || m.fence.undoesLostEpoch(statement)) &&
		protocol.NewTimestamp(m.now) <= statement.NotAfter
	if isAwaited || len(pending.members) > committee.FaultLimit() {
		verifier.AcceptResumeStatement(statement)
	}
}

// sendResumeStatements tells a starting peer of every recovery, because its disk may be from before one.
func (m *Machine) sendResumeStatements(peer protocol.PublicKey) {
	for _, statement := range m.config.Verifier.ListResumeStatements() {
		m.sendImmediately(&resumeMessage{*statement}, peer)
	}
	m.sendGenerationProofs(peer)
}

// applyResumeStatements drops each excluded batch and the locks on it, and repeats the statements that are still valid.
func (m *Machine) applyResumeStatements() {
	m.recordRunningMembers()
	m.fetchCertifiedStatements()
	m.fence.acceptStatementsOfDataHolders()
	statements := m.config.Verifier.ListResumeStatements()
	if len(statements) == 0 {
		return
	}
	if guard := &m.fence.guard; guard.statement != nil && m.fence.state == FenceQuerying && m.fence.hasLostBatchAfter(guard.statement) {
		guard.statement = nil // The record has arrived after the statement.
	}
	isDiscarded := func(lock *hashedCertificate) bool {
		return lock != nil && m.config.Verifier.IsBatchExcluded(protocol.NewKnownBatch(&lock.Header))
	}
	if isDiscarded(m.locks.lock) {
		m.locks.lock, m.stateChanged = nil, true
	}
	for member, offered := range m.locks.offered {
		if isDiscarded(offered) {
			m.locks.offered[member] = nil
		}
	}
	m.candidates.deleteCandidates(func(c *candidate) bool {
		return c.state != candidateValidating && m.config.Verifier.IsBatchExcluded(protocol.NewKnownBatch(c.header))
	})
	if !m.committee.isMember || !m.startInterval(&m.fence.guard.announceTime, m.config.Timing.ReportInterval) {
		return
	}
	for _, statement := range statements {
		if protocol.NewTimestamp(m.now) <= statement.NotAfter {
			m.broadcastImmediately(&resumeMessage{*statement})
		}
	}
}
