package consensus

import (
	"fmt"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// ProgressRecord names the last batch that a node has logged. The node keeps it outside
// its data directory, so it outlasts a wipe or a rollback. Height 0 means that there is none.
type ProgressRecord struct {
	Height     protocol.BatchHeight
	Epoch      protocol.Epoch
	Timestamp  protocol.Timestamp
	HeaderHash protocol.Hash
}

// Progress is what a node knows about its earlier incarnations, apart from its log.
type Progress struct {
	Record ProgressRecord
	// WasUnhosted reports that the node has run without the partition since it wrote
	// Record and its log. Another node may have signed with its key meanwhile.
	WasUnhosted bool
	// Err is why the node cannot update Record, which may then be old.
	Err error
}

// progressCheck compares a node's Progress with what its peers know. It is used only in FenceQuerying.
type progressCheck struct {
	Progress
	// isRolledBack reports a log that is intact, except that it ended below Record at this start or an earlier one.
	// The voting state holds it until the node passes its fence.
	isRolledBack bool
	// isRecordLocked reports that a member holds a lock on the batch of Record.
	isRecordLocked bool
}

// oldStateError is an ErrResumeStatementRequired that does not depend on every log being lost.
type oldStateError string

func (e oldStateError) Error() string { return string(e) }

func (oldStateError) Unwrap() error { return ErrResumeStatementRequired }

// ShouldRecordBatch reports whether the batch at height, once it is durable, must replace the node's
// ProgressRecord before the driver applies it. A batch below the fence height may be below an earlier incarnation's last.
func (m *Machine) ShouldRecordBatch(height protocol.BatchHeight) bool {
	return m.fence.state != FenceQuerying && height >= m.fence.proven.Height
}

// restoreProgress follows restoreVotingState. A log that is known to be old is not intact.
func (f *fence) restoreProgress(progress Progress) {
	f.progress.Progress = progress
	if progress.WasUnhosted && f.progress.isRolledBack {
		f.progress.isRolledBack, f.stateChanged = false, true
	}
	if f.intact && (progress.WasUnhosted || f.isRecordAhead()) {
		f.intact, f.stateChanged, f.guard.authorizedHeight = false, true, 0
		f.progress.isRolledBack = !progress.WasUnhosted
	}
	if lock := f.locks.lock; lock != nil {
		f.observeLock(lock.Certificate)
	}
}

// isRecordAhead reports whether the recorded batch follows the highest known one. A lower
// batch with a later timestamp or epoch shows that the partition has discarded the recorded one.
func (f *fence) isRecordAhead() bool {
	record, highest := &f.progress.Record, &f.highest.Header
	return record.Height > highest.Height && record.Timestamp >= highest.Timestamp && record.Epoch >= highest.Epoch
}

func (f *fence) isRecordedBatchLost() bool {
	return f.isRecordAhead() && (!f.progress.isRecordLocked || f.progress.Record.Height > f.highest.Header.Height+1)
}

// observeLock notes a lock, which may be nil, that this node or a peer holds. Lock adoption
// makes the committee certify that batch again, so it is not lost.
func (f *fence) observeLock(lock *protocol.Certificate) {
	record := &f.progress.Record
	if f.state == FenceQuerying && lock != nil && lock.Header.Height == record.Height && lock.Header.ComputeHash() == record.HeaderHash {
		f.progress.isRecordLocked = true
	}
}

// describeOldState returns why the node cannot rule out a certified batch above the highest
// known one, or "". summary is sufficient.
func (f *fence) describeOldState(summary *answerSummary) string {
	progress := &f.progress
	record := &progress.Record
	isRecordCurrent := record.Height > 0 && !progress.WasUnhosted && progress.Err == nil
	switch {
	case f.isRecordedBatchLost():
		return fmt.Sprintf("this node once logged batch %s, which no node has now", protocol.KnownBatch{Height: record.Height, Timestamp: record.Timestamp})
	case summary.fewIntact && !summary.anyPassed && !f.intact && !isRecordCurrent:
		// The intact members may have stopped long before the others lost their logs.
		return "at most f members are intact, none has stayed up, this node has no current progress record"
	}
	return ""
}

// checkContinuation returns an error unless the node may continue after the highest known batch.
// summary is sufficient. usesAuthorization reports that the result depends on the resumeGuard.
func (f *fence) checkContinuation(summary *answerSummary) (usesAuthorization bool, err error) {
	highest := &f.highest.Header
	hasLog := highest.Height > 0 && (summary.anyIntact || f.progress.isRolledBack)
	cause := f.describeOldState(summary)
	if hasLog && cause == "" {
		return false, nil
	}
	// A peer's authorization to complete a launch gives up no batch.
	isPeerAuthorized := summary.anyAuthorized && (highest.Height > launchBatchCount || !f.isRecordedBatchLost())
	err = f.guard.checkAuthorization(highest, f.now, isPeerAuthorized)
	if err == nil && highest.Height == 0 && f.progress.Err != nil {
		return true, fmt.Errorf("partition %d: refusing to start from genesis, because the node could not recognize a second launch: %w",
			highest.Partition, f.progress.Err)
	}
	if err != nil && hasLog {
		err = oldStateError(fmt.Sprintf(`partition %d: the state may be old: %s, and the last known batch is %s: `+
			`bring back a later disk, or give up any later batch with "cairn resume"`, highest.Partition, cause, protocol.NewKnownBatch(highest)))
	}
	return true, err
}
