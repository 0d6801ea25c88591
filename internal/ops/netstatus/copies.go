package netstatus

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// CountVotersAtHeight returns the number of voters of partition that have applied the batch at height.
func (s *Survey) CountVotersAtHeight(partition protocol.PartitionID, height protocol.BatchHeight) int {
	voters := map[protocol.PublicKey]bool{}
	for report, status := range s.iterateReplicas(int(partition)) {
		if s.IsVoter(report, status) && status.BatchHeight >= uint64(height) {
			voters[report.Node.Key] = true
		}
	}
	return len(voters)
}

// hasOtherCommittee reports false for a node that names no committee.
func (s *Survey) hasOtherCommittee(status *cairnv1.PartitionStatus) bool {
	return status.CommitteeFingerprint != "" && status.CommitteeFingerprint != s.Committee.ComputeFingerprint().String()
}

// listVerifiedRanges returns the intact batches of a replica whose log the current committee
// continues. A log that ends in an earlier epoch, or in a forged one, can hold batches that retired keys have certified.
func (s *Survey) listVerifiedRanges(status *cairnv1.PartitionStatus) protocol.BatchRanges {
	if s.hasOtherCommittee(status) || status.Consensus.GetEpoch() < uint64(s.Committee.Epoch) {
		return nil
	}
	return apiconv.ParseBatchRanges(status.Log.GetIntactRanges())
}

// CountConfiguredArchives returns the number of archives of partition, whether or not they answered.
func (s *Survey) CountConfiguredArchives(partition protocol.PartitionID) int {
	count, _ := s.countArchives(int(partition), nil)
	return count
}

// FindArchivedHeight returns the last batch of partition that archiveQuorum archives, and
// at least one, have verified together with all batches from first, in a history store too if they have one.
// It fails if too few answered.
func (s *Survey) FindArchivedHeight(partition protocol.PartitionID, first protocol.BatchHeight, archiveQuorum int) (protocol.BatchHeight, error) {
	archived, err := s.ListArchivedRanges(partition, archiveQuorum)
	if err != nil {
		return 0, err
	}
	return archived.FindFirstAbsent(max(first, 1)) - 1, nil
}

// ListArchivedRanges returns the batches of partition that count for FindArchivedHeight, also those after a gap.
func (s *Survey) ListArchivedRanges(partition protocol.PartitionID, archiveQuorum int) (protocol.BatchRanges, error) {
	holders := map[protocol.PublicKey]protocol.BatchRanges{}
	for report, status := range s.iterateReplicas(int(partition)) {
		intact := s.listVerifiedRanges(status)
		if status.Log != nil && status.Log.StoredBatchHeight != nil {
			intact = intact.Intersect(apiconv.ParseBatchRanges(status.Log.ConfirmedRanges))
		}
		if report.Node.Archive && len(intact) > 0 {
			holders[report.Node.Key] = intact
		}
	}
	if archiveQuorum = max(archiveQuorum, 1); len(holders) >= archiveQuorum {
		return protocol.FindCopiedRanges(slices.Collect(maps.Values(holders)), archiveQuorum), nil
	}
	err := fmt.Errorf("%d archives reported history of partition %d, expected history.archive_quorum = %d", len(holders), partition, archiveQuorum)
	for _, report := range s.Nodes {
		if report.Node.Archive && report.Err != nil {
			err = errors.Join(err, fmt.Errorf("%s: %w", report.Node.Name, report.Err))
		}
	}
	return nil, err
}

// HasArchivedBatches reports whether any voter of partition may prune a batch.
func (s *Survey) HasArchivedBatches(partition int) bool {
	for report, status := range s.iterateReplicas(partition) {
		if s.IsVoter(report, status) && status.Log.GetArchivedBatchHeight() > 0 {
			return true
		}
	}
	return false
}
