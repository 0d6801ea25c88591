package netstatus

import (
	"errors"
	"fmt"
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/recovery"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// The values of ConsensusStatus.Fence, in the order in which a node reaches them.
const (
	queryingFence = "querying"
	waitingFence  = "waiting"
	passedFence   = "passed"
)

// ErrUnappliedBatch reports that the height of a partition's last batch is known, but not yet its timestamp.
var ErrUnappliedBatch = errors.New("no node has applied it yet")

// ListResumeBatches returns the last batch that a node holds of each partition that waits for a resume
// statement. It fails if there is no such partition and no inconsistent cut, or if one of those batches is in doubt.
// With ErrUnappliedBatch it still returns every height.
func (s *Survey) ListResumeBatches() ([]protocol.KnownBatch, error) {
	if err := s.checkCausesReported(); err != nil {
		return nil, err
	}
	var batches []protocol.KnownBatch
	var unappliedErr error
	for partition := range s.PartitionCount {
		if s.isRunning(partition) {
			continue
		}
		batch, err := s.findLastBatch(partition)
		if err != nil {
			err = fmt.Errorf(`the last batch of partition %d is not known: %w; see "cairn status"`, partition, err)
			if !errors.Is(err, ErrUnappliedBatch) {
				return nil, err
			}
			unappliedErr = err
		}
		batches = append(batches, batch)
	}
	if len(batches) == 0 && !s.hasInconsistentCut() {
		return nil, errors.New("a quorum of every partition has established its signing fence, so no node waits for a resume statement")
	}
	return batches, unappliedErr
}

// IsFromHistoryStore reports whether batch, the last of its partition, may be known only from a history store.
// An archive that followed the committee to the end is intact, and has a batch that no sealed segment holds.
func (s *Survey) IsFromHistoryStore(batch protocol.KnownBatch) bool {
	hasStore, hasIntactHolder := false, false
	for _, status := range s.iterateReplicas(int(batch.Partition)) {
		if status.Log.GetStoredBatchHeight() >= uint64(batch.Height) {
			return true
		}
		hasStore = hasStore || status.Log != nil && status.Log.StoredBatchHeight != nil
		hasIntactHolder = hasIntactHolder || status.Consensus.GetIntact() && status.Log.GetLastBatchHeight() >= uint64(batch.Height)
	}
	return hasStore && !hasIntactHolder
}

// countMembers returns the number of members whose replicas of partition satisfy isCounted.
func (s *Survey) countMembers(partition int, isCounted func(*cairnv1.PartitionStatus) bool) (count int) {
	for report, status := range s.iterateReplicas(partition) {
		if _, isMember := s.Committee.FindMember(report.Node.Key); isMember && isCounted(status) {
			count++
		}
	}
	return count
}

func (s *Survey) countCauses(partition int, isCounted func(recovery.Cause) bool) int {
	return s.countMembers(partition, func(status *cairnv1.PartitionStatus) bool { return isCounted(recovery.Cause(status.RecoveryCause)) })
}

func (s *Survey) countFences(partition int, fences ...string) int {
	return s.countMembers(partition, func(status *cairnv1.PartitionStatus) bool {
		return slices.Contains(fences, status.Consensus.GetFence())
	})
}

// hasInconsistentCut reports whether more than f members of a partition have found that the partitions contradict each other.
// None of those need have noticed a loss of its own.
func (s *Survey) hasInconsistentCut() bool {
	for partition := range s.PartitionCount {
		if s.countCauses(partition, recovery.Cause.IsInconsistency) > s.Committee.FaultLimit() {
			return true
		}
	}
	return false
}

// checkCausesReported returns an error if a member has a failure whose type is unknown.
func (s *Survey) checkCausesReported() error {
	for partition := range s.PartitionCount {
		for report, status := range s.iterateReplicas(partition) {
			if _, isMember := s.Committee.FindMember(report.Node.Key); isMember && status.Failure != "" && status.RecoveryCause == "" {
				return fmt.Errorf("%s runs an earlier release, which does not report why partition %d waits: upgrade that node", report.Node.Name, partition)
			}
		}
	}
	return nil
}

// HasIntactLog reports whether any member or archive has kept the log of any partition.
func (s *Survey) HasIntactLog() bool {
	for partition := range s.PartitionCount {
		for _, status := range s.iterateReplicas(partition) {
			if status.Consensus.GetIntact() {
				return true
			}
		}
	}
	return false
}

// IsOnlyOnDisks reports whether a member has logged batch although no history store has it. Some disk has then
// survived, even if it does not count as intact.
func (s *Survey) IsOnlyOnDisks(batch protocol.KnownBatch) (isLogged bool) {
	for report, status := range s.iterateReplicas(int(batch.Partition)) {
		if status.Log.GetStoredBatchHeight() >= uint64(batch.Height) {
			return false
		}
		isLogged = isLogged || !report.Node.Archive && status.Log.GetLastBatchHeight() >= uint64(batch.Height)
	}
	return isLogged
}

// isRunning reports whether partition continues, or has continued, without a further statement. While at most
// f members are intact, lock adoption needs every member, so one that demands a statement halts the partition.
func (s *Survey) isRunning(partition int) bool {
	intactCount := s.countMembers(partition, func(status *cairnv1.PartitionStatus) bool { return status.Consensus.GetIntact() })
	return s.countFences(partition, waitingFence, passedFence) >= s.Committee.Quorum() &&
		(s.countCauses(partition, recovery.Cause.IsOwnRefusal) == 0 || intactCount > s.Committee.FaultLimit())
}

// findLastBatch returns the last batch that any node holds. Some node must have applied it, and some node must
// have every fence answer. A later certificate does not count: without its body, it can never be applied.
func (s *Survey) findLastBatch(partition int) (protocol.KnownBatch, error) {
	applied := protocol.KnownBatch{Partition: protocol.PartitionID(partition)}
	loggedHeight, hasEveryAnswer := uint64(0), false
	for _, status := range s.iterateReplicas(partition) {
		loggedHeight = max(loggedHeight, status.Log.GetLastBatchHeight())
		hasEveryAnswer = hasEveryAnswer || status.Failure != "" && status.Consensus.GetFence() == queryingFence && len(status.Consensus.GetWaitingFor()) == 0
		if status.BatchHeight > uint64(applied.Height) && status.BatchTimestampMs != 0 {
			applied.Height, applied.Timestamp = protocol.BatchHeight(status.BatchHeight), protocol.Timestamp(status.BatchTimestampMs)
		}
	}
	switch {
	case !hasEveryAnswer:
		return applied, errors.New("a member or an archive has not answered")
	case loggedHeight == 0:
		return applied, errors.New("no node has any batch")
	case uint64(applied.Height) < loggedHeight:
		logged := protocol.KnownBatch{Partition: applied.Partition, Height: protocol.BatchHeight(loggedHeight)}
		return logged, fmt.Errorf("batch %d is certified, but %w", loggedHeight, ErrUnappliedBatch)
	}
	return applied, nil
}
