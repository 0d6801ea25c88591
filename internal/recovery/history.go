package recovery

import "github.com/corvane-pay/cairn/internal/protocol"

// LaunchBatchCount is the number of batches that a first launch certifies before its members are intact.
const LaunchBatchCount = 1

// Answers counts what the members of one committee, the asking node included, have said of themselves.
type Answers struct {
	// FaultLimit is the committee's f.
	FaultLimit int
	// MissingCount excludes the members that a lost-disk statement names.
	MissingCount int
	// IntactCount counts the members that have kept their logs, and PassedCount those that have passed their fences.
	IntactCount, PassedCount int
}

// IsSufficient reports answers from every member, or from a quorum with f+1 intact members.
// At most f members did not sign a certificate, so f+1 intact ones include a signer.
func (a Answers) IsSufficient() bool {
	return a.MissingCount == 0 || a.MissingCount <= a.FaultLimit && !a.HasFewIntact()
}

// HasFewIntact reports that at most f members are intact.
func (a Answers) HasFewIntact() bool { return a.IntactCount <= a.FaultLimit }

// IsRunning reports that more than f members have passed their fences, so one of them has signed the last batch.
func (a Answers) IsRunning() bool { return a.PassedCount > a.FaultLimit }

// Witness is what one member has had of its partition, apart from what it has fetched while its fence had no result.
type Witness struct {
	// Height is the highest batch that the member has logged, locked or recorded.
	Height protocol.BatchHeight
	// IsIntact reports that the member still has that batch. Otherwise it has only a progress record.
	IsIntact bool
}

// History is what one node's sufficient answers show about the end of its partition.
type History struct {
	// Height is that of the highest certificate in the answers.
	Height protocol.BatchHeight
	// Witnesses has at most one element for each member, the node included.
	Witnesses  []Witness
	FaultLimit int
	// IsRunning and HasFewIntact are those of the Answers. HasPassedMember reports a PassedCount above 0.
	IsRunning, HasFewIntact, HasPassedMember bool
	// HasLog reports that a member is intact, or that the node's log is only older than its record.
	HasLog bool
	// IsNodeCurrent reports that the node has an intact log or a current progress record.
	IsNodeCurrent bool
	// IsRecordReplaced reports a certificate that contradicts the node's record.
	IsRecordReplaced bool
	// IsRecordedBatchLost reports a record of any node, or the end of a store, above every certificate and lock.
	IsRecordedBatchLost bool
	// IsStoredEnd reports that an archive has the highest batch from the end of a store, and that the node is no witness of it.
	IsStoredEnd bool
	// IsLocked reports a verified lock on the highest batch, and IsApplied that the node has that batch now.
	IsLocked, IsApplied bool
	// IsSolePartition reports a network in which every batch is a consistent cut.
	IsSolePartition bool
}

// JudgeHistory returns CauseSettled if the partition may continue after its highest certificate, as far as h shows.
// Otherwise the result satisfies IsOwnRefusal.
func JudgeHistory(h *History) Cause {
	switch {
	case h.Height == 0:
		return CauseNoBatch
	case !h.HasLog:
		return CauseNoIntactLog
	case h.IsRecordReplaced:
		return CauseRecordReplaced
	case h.IsRecordedBatchLost:
		return CauseRecordedBatchLost
	case h.HasFewIntact && !h.HasPassedMember && !h.IsNodeCurrent:
		return CauseNoCurrentRecord
	case h.IsStoredEnd && !h.HasPassedMember:
		// An upload follows the certification of the next batch, so that one is lost.
		return CauseStoredEnd
	case h.IsRunning || h.IsLocked || h.Height <= LaunchBatchCount || h.countWitnesses(true) > 0:
		return CauseSettled
	case h.countWitnesses(false) <= h.FaultLimit && !h.IsSolePartition:
		// An archive's partitions end at different times. Only f+1 records include one of a signer of any later batch.
		return CauseNoWitness
	case !h.IsApplied:
		return CauseBatchUnavailable
	}
	return CauseSettled
}

func (h *History) countWitnesses(isIntact bool) (count int) {
	for _, witness := range h.Witnesses {
		if witness.IsIntact == isIntact && witness.Height >= h.Height {
			count++
		}
	}
	return count
}
