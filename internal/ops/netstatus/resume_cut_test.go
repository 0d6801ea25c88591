package netstatus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

func TestWipeIsAdvisedOnlyIfAnArchiveCanResumeThePartition(t *testing.T) {
	log := &recoveryLog{
		status:      &cairnv1.PartitionStatus{Log: &cairnv1.LogStatus{LastBatchHeight: 20}},
		description: &cairnv1.GetRecoveryLogResponse{EarliestStateHeight: new(uint64(5))},
	}
	survey := &ResumeSurvey{logs: [][]*recoveryLog{{log}}}
	getAdvice := func(height protocol.BatchHeight) string {
		return survey.addWipeAdvice(&protocol.RunningPartitionError{Heights: []protocol.BatchHeight{height}}, height).Error()
	}
	require.Contains(t, getAdvice(10), "wipe nothing", "only a member has the log")
	log.node.Archive = true
	require.Contains(t, getAdvice(10), "wipe every member")
	require.Contains(t, getAdvice(21), "wipe nothing", "the archive is behind")
	survey.governanceChangeHeight = 11
	require.Contains(t, getAdvice(10), "wipe nothing", "the cut gives up a change of the governance keys")
	require.ErrorContains(t, survey.checkGovernanceKept(10), "cannot undo the committee change in batch 11")
	require.NoError(t, survey.checkGovernanceKept(11))
}
