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
		BatchHeight: 466, BatchTimestampMs: 1, Failure: "no member's log is intact", Consensus: &cairnv1.ConsensusStatus{CertifiedHeight: 600},
	}}}
	survey := &netstatus.Survey{Committee: &protocol.EpochRecord{}, PartitionCount: 1, Nodes: []netstatus.NodeReport{{Status: status}}}

	_, err := selectResumeBatches(survey, computeRecoveryID([]protocol.KnownBatch{{Height: 534}}))
	require.ErrorContains(t, err, "does not match the nodes' last batches [600]")

	for _, recoveryID := range []string{"", computeRecoveryID([]protocol.KnownBatch{{Height: 600}})} {
		_, err = selectResumeBatches(survey, recoveryID)
		require.ErrorIs(t, err, netstatus.ErrUnappliedBatch)
	}
}
