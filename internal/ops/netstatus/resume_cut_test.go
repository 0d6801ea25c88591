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
		return survey.addWipeAdvice(&protocol.RunningPartitionError{Heights: []protocol.BatchHeight{height}}).Error()
	}
	require.Contains(t, getAdvice(10), "wipe nothing", "only a member has the log")
	log.node.Archive = true
	require.Contains(t, getAdvice(10), "wipe every member")
	require.Contains(t, getAdvice(21), "wipe nothing", "the archive is behind")
}
