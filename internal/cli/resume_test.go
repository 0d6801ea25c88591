package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/ops/netstatus"
	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

func TestRecoveryIDIsComparedWithAnUnappliedBatch(t *testing.T) {
	status := &cairnv1.NodeStatus{Partitions: []*cairnv1.PartitionStatus{{
		BatchHeight: 466, BatchTimestampMs: 1, Failure: "no member's log is intact", RecoveryCause: "no_intact_log",
		Consensus: &cairnv1.ConsensusStatus{CertifiedHeight: 600, Fence: "querying"},
		Log:       &cairnv1.LogStatus{LastBatchHeight: 600},
	}}}
	survey := &netstatus.Survey{Committee: &protocol.EpochRecord{Members: []protocol.Member{{}}}, PartitionCount: 1, Nodes: []netstatus.NodeReport{{Status: status}}}

	_, err := selectResumeBatches(survey, computeRecoveryID([]protocol.KnownBatch{{Height: 534}}))
	require.ErrorContains(t, err, "does not match the nodes' last batches [600]")

	for _, recoveryID := range []string{"", computeRecoveryID([]protocol.KnownBatch{{Height: 600}})} {
		_, err = selectResumeBatches(survey, recoveryID)
		require.ErrorIs(t, err, netstatus.ErrUnappliedBatch)
	}
}

// newWaitingSurvey returns a network of one member, whose partitions have applied batch 100.
func newWaitingSurvey(partitionCount int) *netstatus.Survey {
	status := &cairnv1.NodeStatus{}
	for partition := range uint32(partitionCount) {
		status.Partitions = append(status.Partitions, &cairnv1.PartitionStatus{
			Partition: partition, BatchHeight: 100, BatchTimestampMs: 1, Failure: "no member's log is intact", RecoveryCause: "no_intact_log",
			Log: &cairnv1.LogStatus{LastBatchHeight: 100}, Consensus: &cairnv1.ConsensusStatus{CertifiedHeight: 100, Fence: "querying"},
		})
	}
	return &netstatus.Survey{Committee: &protocol.EpochRecord{Members: []protocol.Member{{}}}, PartitionCount: partitionCount, Nodes: []netstatus.NodeReport{{Status: status}}}
}

func TestCertificateWithoutABodyDoesNotBlockAResume(t *testing.T) {
	survey := newWaitingSurvey(1)
	survey.Nodes[0].Status.Partitions[0].Consensus.CertifiedHeight++

	batches, err := selectResumeBatches(survey, "")

	require.NoError(t, err)
	require.Equal(t, []protocol.KnownBatch{{Height: 100, Timestamp: 1}}, batches)
}

func TestRecoveryIDStaysValidAfterOnePartitionHasResumed(t *testing.T) {
	survey := newWaitingSurvey(2)
	all, err := selectResumeBatches(survey, "")
	require.NoError(t, err)
	partitions := survey.Nodes[0].Status.Partitions
	partitions[0].Failure, partitions[0].RecoveryCause = "", "settled"
	partitions[0].Consensus = &cairnv1.ConsensusStatus{Intact: true, Fence: "passed"}
	partitions[1].Log.StoredBatchHeight = new(uint64(100))

	for _, recoveryID := range []string{computeRecoveryID(all), ""} {
		batches, err := selectResumeBatches(survey, recoveryID, &protocol.ResumeStatement{Batches: all})
		require.NoError(t, err)
		require.Equal(t, all[1:], batches)
	}
	_, err = selectResumeBatches(survey, "0123")
	require.ErrorContains(t, err, "omit --recovery-id")
}

func TestRebuildIsNotDemandedIfARolledBackDiskIsAheadOfTheStore(t *testing.T) {
	survey := newWaitingSurvey(2)
	partitions := survey.Nodes[0].Status.Partitions
	partitions[0].Log.StoredBatchHeight, partitions[1].Log.StoredBatchHeight = new(uint64(100)), new(uint64(100))
	_, err := selectResumeBatches(survey, "")
	require.ErrorContains(t, err, "empty data directories")

	*partitions[1].Log.StoredBatchHeight = 90
	_, err = selectResumeBatches(survey, "")
	require.NoError(t, err)
}
