package recovery

import "github.com/corvane-pay/cairn/internal/protocol"

// Action is what a member must do.
type Action uint8

const (
	// Wait means that evidence is missing. The member casts no vote.
	Wait Action = iota
	// Continue means that the member may vote.
	Continue
	// NeedsGovernance means that batches may be lost. The member casts no vote until a disk with them returns,
	// or governance gives them up.
	NeedsGovernance
)

// Cause is the reason for an Action. Its values are part of the status API.
type Cause string

// CauseSettled is the only cause of Continue.
const CauseSettled Cause = "settled"

// The causes of Wait.
const (
	// CauseMissingAnswers means that the partition's signing fence has no result yet.
	CauseMissingAnswers Cause = "missing_answers"
	// CausePartitionUnknown means that a partition has not reported that it is settled.
	CausePartitionUnknown Cause = "partition_unknown"
	// CausePartitionInDoubt means that a partition has lost logs, and cannot tell yet whether it has lost batches.
	CausePartitionInDoubt Cause = "partition_in_doubt"
	// CauseMissingTip means that the cut check lacks a current Tip of a partition, or a Prefix of one of its streams.
	CauseMissingTip Cause = "missing_tip"
	// CauseMissingStatement means that the node lacks the resume statement of its partition's generation.
	CauseMissingStatement Cause = "missing_statement"
)

// The causes of NeedsGovernance that a partition's own History shows.
const (
	// CauseNoBatch means that no node has a batch of a partition that may not start from genesis.
	CauseNoBatch Cause = "no_batch"
	// CauseNoIntactLog means that no member has kept its log.
	CauseNoIntactLog Cause = "no_intact_log"
	// CauseRecordReplaced means that a certificate contradicts the node's progress record.
	CauseRecordReplaced Cause = "record_replaced"
	// CauseRecordedBatchLost means that a progress record, a history store or a committee change names a batch that no node has.
	CauseRecordedBatchLost Cause = "recorded_batch_lost"
	// CauseNoCurrentRecord means that nothing shows that the few intact members were the last to stop.
	CauseNoCurrentRecord Cause = "no_current_record"
	// CauseStoredEnd means that the highest batch is the end of a history store, and later than the node's own.
	CauseStoredEnd Cause = "stored_end"
	// CauseNoWitness means that only nodes outside the committee vouch for the highest batch.
	CauseNoWitness Cause = "no_witness"
	// CauseBatchUnavailable means that no intact member has the highest batch. It ends once the node has fetched it.
	CauseBatchUnavailable Cause = "batch_unavailable"
)

// The causes of NeedsGovernance that involve another partition.
const (
	// CausePartitionRefused means that another partition needs governance.
	CausePartitionRefused Cause = "partition_refused"
	// CauseInconsistentStream means that a partition has used a message or an ack that another has lost.
	CauseInconsistentStream Cause = "inconsistent_stream"
	// CauseInconsistentCommittee means that the partitions disagree about a committee change.
	CauseInconsistentCommittee Cause = "inconsistent_committee"
)

// GetAction returns the Action that c demands. It is Wait for an unknown value.
func (c Cause) GetAction() Action {
	switch {
	case c == CauseSettled:
		return Continue
	case c.IsOwnRefusal() || c.IsSuspension():
		return NeedsGovernance
	}
	return Wait
}

// IsOwnRefusal reports that the partition needs governance because of its own History.
func (c Cause) IsOwnRefusal() bool {
	switch c {
	case CauseNoBatch, CauseNoIntactLog, CauseRecordReplaced, CauseRecordedBatchLost, CauseNoCurrentRecord,
		CauseStoredEnd, CauseNoWitness, CauseBatchUnavailable:
		return true
	}
	return false
}

// IsSuspension reports that the partition needs governance because of another one.
func (c Cause) IsSuspension() bool { return c == CausePartitionRefused || c.IsInconsistency() }

// IsInconsistency reports that the partitions contradict each other.
func (c Cause) IsInconsistency() bool {
	return c == CauseInconsistentStream || c == CauseInconsistentCommittee
}

// Decision is the result of Decide.
type Decision struct {
	Cause Cause
	// Partition is the one whose evidence is missing, or that may have lost batches. It is 0 with CauseSettled.
	Partition protocol.PartitionID
}

// GetAction returns the Action that d demands.
func (d Decision) GetAction() Action { return d.Cause.GetAction() }

// selectStricter returns the decision with the stricter Action, and first if they have the same.
func selectStricter(first, second Decision) Decision {
	if first.GetAction() == Continue || first.GetAction() == Wait && second.GetAction() == NeedsGovernance {
		return second
	}
	return first
}
