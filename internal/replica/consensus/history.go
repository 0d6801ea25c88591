package consensus

import (
	"fmt"
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/recovery"
)

// oldStateError is an ErrResumeStatementRequired that does not depend on every log being lost.
type oldStateError string

func (e oldStateError) Error() string { return string(e) }

func (oldStateError) Unwrap() error { return ErrResumeStatementRequired }

// judgeHistory applies the recovery rule to the fence answers. summary is sufficient.
func (f *fence) judgeHistory(summary *answerSummary) recovery.Cause {
	progress, highestHeight := &f.progress, f.highest.Header.Height
	isRecordCurrent := progress.Record.Height > 0 && !progress.WasUnhosted && !progress.IsOutdated && !progress.isRecordAdopted && progress.Err == nil
	isOwnBatchLost, answeredHeight := f.isRecordedBatchLost(), f.findAnsweredHeight()
	isFromStore := slices.ContainsFunc(f.config.ListArchives(), func(archive protocol.PublicKey) bool {
		return f.answers[archive].isRelayed && f.answers[archive].height == highestHeight
	})
	return recovery.JudgeHistory(&recovery.History{
		Height:              answeredHeight,
		Witnesses:           f.listWitnesses(),
		FaultLimit:          summary.counts.FaultLimit,
		IsRunning:           summary.counts.IsRunning(),
		HasFewIntact:        summary.fewIntact,
		HasPassedMember:     summary.anyPassed,
		HasLog:              summary.anyIntact || progress.isRolledBack,
		IsNodeCurrent:       f.intact || isRecordCurrent,
		IsRecordReplaced:    isOwnBatchLost && progress.isRecordReplaced,
		IsRecordedBatchLost: isOwnBatchLost || f.findLostPeerRecord().Height > 0,
		IsStoredEnd:         isFromStore && f.getWitnessedHeight() < highestHeight,
		IsLocked:            f.isBatchLocked(f.highest.hash),
		IsApplied:           f.tip.Header.Height >= answeredHeight,
		IsSolePartition:     f.network.PartitionCount == 1,
	})
}

// findAnsweredHeight returns recovery.History.Height. The highest certificate can be later, because members that have
// answered may have certified it since.
func (f *fence) findAnsweredHeight() protocol.BatchHeight {
	height := max(f.progress.initialTip.Height, recovery.LaunchBatchCount)
	for _, answer := range f.answers {
		height = max(height, answer.height)
	}
	// The certificate of a batch that a peer has reported as lost can arrive before any answer at its height.
	for _, record := range f.progress.peerRecords {
		if !f.isRecordAhead(&record) && !f.isRecordDiscarded(&record) {
			height = max(height, record.Height)
		}
	}
	return min(height, f.highest.Header.Height)
}

func (f *fence) listWitnesses() (witnesses []recovery.Witness) {
	if f.isRecentMember(f.key) {
		witnesses = append(witnesses, recovery.Witness{Height: f.getWitnessedHeight(), IsIntact: f.intact})
	}
	for key, answer := range f.answers {
		if key != f.key && !answer.isRelayed && f.isRecentMember(key) {
			witnesses = append(witnesses, recovery.Witness{Height: answer.height, IsIntact: answer.intact})
		}
	}
	return witnesses
}

// checkContinuation sets f.cause, and returns an error unless the node may continue after the highest known batch.
// summary is sufficient. usesAuthorization reports that the result depends on the resumeGuard.
func (f *fence) checkContinuation(summary *answerSummary) (usesAuthorization bool, err error) {
	highest := &f.highest.Header
	f.cause = f.judgeHistory(summary)
	if f.cause == recovery.CauseSettled {
		return false, nil
	}
	// A peer's authorization to complete a launch gives up no batch.
	isPeerAuthorized := summary.anyAuthorized &&
		(highest.Height > recovery.LaunchBatchCount || !f.isRecordedBatchLost() && f.findLostPeerRecord().Height == 0)
	err = f.checkAuthorization(isPeerAuthorized)
	if err == nil && highest.Height == 0 && f.progress.Err != nil {
		return true, fmt.Errorf("partition %d: refusing to start from genesis, because the node could not recognize a second launch: %w",
			highest.Partition, f.progress.Err)
	}
	if err != nil && f.cause != recovery.CauseNoBatch && f.cause != recovery.CauseNoIntactLog {
		err = oldStateError(fmt.Sprintf(`partition %d: the state may be old: %s, and the last known batch is %s: `+
			`bring back a later disk, or give up any later batch with "cairn resume"`, highest.Partition, f.describeOldState(), protocol.NewKnownBatch(highest)))
	}
	return true, err
}

// checkEpochReached sets f.cause and returns an error if every peer has answered, and the partition's epoch and the latest committee
// change do not fit together. One of them then proves a batch that no peer has, so no further answer can be sufficient.
func (f *fence) checkEpochReached(summary *answerSummary) error {
	highest, latest := &f.highest.Header, f.getLatestEpoch()
	switch {
	case len(summary.missing) > 0 || summary.anyPassed:
	case highest.NextEpoch()+1 < latest:
		f.cause = recovery.CauseRecordedBatchLost
		return oldStateError(fmt.Sprintf(`partition %d: the state is old: it has certified a batch in epoch %d, but the last known batch is %s, of epoch %d: `+
			`bring back a later disk, or give up any later batch with "cairn resume"`, highest.Partition, latest-1, protocol.NewKnownBatch(highest), highest.Epoch))
	case highest.NextEpoch() > latest && f.tip.Header.Height < highest.Height && !f.isBatchLocked(f.highest.hash):
		f.cause = recovery.CauseBatchUnavailable
		return oldStateError(fmt.Sprintf(`partition %d: the state may be old: batch %s switches to epoch %d, but no node has supplied that batch or the committee change yet: `+
			`if none that is starting has it, bring back a later disk, or give up that batch with "cairn resume"`, highest.Partition, protocol.NewKnownBatch(highest), highest.NextEpoch()))
	}
	return nil
}

// undoesLostEpoch reports whether statement discards the committee change for which checkEpochReached fails.
// Until the node accepts it, the partition's last batch counts as one of a retired committee, so it cannot compare the two.
func (f *fence) undoesLostEpoch(statement *protocol.ResumeStatement) bool {
	latest := f.getLatestEpoch()
	if f.highest.Header.NextEpoch()+1 >= latest {
		return false
	}
	change := f.config.Verifier.FindEpochChange(latest - 1)
	return change != nil && statement.DiscardsBatch(protocol.NewKnownBatch(&change.Certificate.Header))
}

// describeOldState explains f.cause to an operator.
func (f *fence) describeOldState() string {
	switch f.cause {
	case recovery.CauseRecordReplaced:
		return f.describeRecord() + ", which the other nodes have replaced (if they are running, audit the loss, then delete " +
			"this partition's progress file beside key_file and restart)"
	case recovery.CauseRecordedBatchLost:
		return f.describeLostBatch()
	case recovery.CauseNoCurrentRecord:
		return "at most f members are intact, none has stayed up, this node has no current progress record"
	case recovery.CauseStoredEnd:
		return "an archive's last batch is from a history store, whose partitions can end at different times"
	case recovery.CauseNoWitness:
		return "no member has logged the last known batch before its restart and kept it, and at most f have recorded it, " +
			"so the remaining partitions can end at different times"
	case recovery.CauseBatchUnavailable:
		return "no intact member has the last known batch, and this node has not fetched it from another peer yet"
	default:
		return string(f.cause)
	}
}

func (f *fence) describeRecord() string {
	record, recorder := &f.progress.Record, "this node"
	if f.progress.isRecordAdopted {
		recorder = "another node of this validator"
	}
	return fmt.Sprintf("%s once logged batch %s", recorder, protocol.KnownBatch{Height: record.Height, Timestamp: record.Timestamp})
}

func (f *fence) describeLostBatch() string {
	switch epoch, peerEpoch := f.progress.Record.Epoch, f.highest.Header.NextEpoch(); {
	case !f.isRecordedBatchLost():
		return fmt.Sprintf("a peer once logged batch %s, which no node has now", protocol.NewKnownBatch(&f.findLostPeerRecord().Certificate.Header))
	case epoch > peerEpoch:
		return fmt.Sprintf("%s in epoch %d, but its peers are in epoch %d (check that the nodes file lists the current committee)",
			f.describeRecord(), epoch, peerEpoch)
	}
	return f.describeRecord() + ", which no node has now"
}

// GetRecoveryCause returns the fence's judgement of its own partition.
func (m *Machine) GetRecoveryCause() recovery.Cause { return m.fence.getRecoveryCause() }

func (f *fence) getRecoveryCause() recovery.Cause {
	switch {
	case f.state != FenceQuerying:
		return recovery.CauseSettled
	case f.err != nil:
		return f.cause
	}
	return recovery.CauseMissingAnswers
}

// lacksOnlyHighestBatch reports that every peer has answered, and that only recovery.CauseBatchUnavailable keeps the node in FenceQuerying.
func (f *fence) lacksOnlyHighestBatch() bool {
	if f.getRecoveryCause() != recovery.CauseBatchUnavailable {
		return false
	}
	summary := f.summarizeFenceAnswers()
	if !summary.sufficient || len(summary.missing) > 0 || f.judgeHistory(&summary) != recovery.CauseBatchUnavailable {
		return false
	}
	return f.config.DescribeFenceDelay == nil || f.config.DescribeFenceDelay(&f.highest.Header, f.guard.hasRunningMembers) == ""
}
