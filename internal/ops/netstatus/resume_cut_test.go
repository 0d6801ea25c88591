package netstatus

import (
	"context"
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

func TestSuspendedPartitionIsNamedOnceNoNodeCanHoldALaterBatch(t *testing.T) {
	last := protocol.KnownBatch{Height: 100, Timestamp: 1}
	for name, test := range map[string]struct {
		lockedHeight, loggedHeight uint64
		isMemberDown, isDiskLost   bool
		hasNoLog, isWiped          bool
		expectedError              string
	}{
		"a lock":                          {lockedHeight: 101, loggedHeight: 100},
		"a member is down":                {loggedHeight: 100, isMemberDown: true},
		"a lock, and a member is down":    {lockedHeight: 101, loggedHeight: 100, isMemberDown: true, expectedError: "has not answered"},
		"a lock, and a lost disk":         {lockedHeight: 101, loggedHeight: 100, isMemberDown: true, isDiskLost: true},
		"a member has no log":             {loggedHeight: 100, hasNoLog: true},
		"a lock, and a member has no log": {lockedHeight: 101, loggedHeight: 100, hasNoLog: true, expectedError: "has not reported its log"},
		"a lock, no log, and a lost disk": {lockedHeight: 101, loggedHeight: 100, hasNoLog: true, isDiskLost: true},
		"a member is wiped":               {loggedHeight: 100, isWiped: true},
		"a lock, and a member is wiped":   {lockedHeight: 101, loggedHeight: 100, isWiped: true, expectedError: "may have lost the certificate of batch 101"},
		"a lock, a wipe, and a lost disk": {lockedHeight: 101, loggedHeight: 100, isWiped: true, isDiskLost: true},
		"a batch that is only in a log":   {loggedHeight: 101, expectedError: ErrUnappliedBatch.Error()},
	} {
		survey := &ResumeSurvey{Survey: newHealthySurvey(4), logs: make([][]*recoveryLog, 1)}
		description := &cairnv1.GetRecoveryLogResponse{LockedBatchHeight: test.lockedHeight}
		if report := &survey.Nodes[3]; test.isMemberDown {
			report.Status, report.Err = nil, context.DeadlineExceeded
		} else if test.hasNoLog {
			report.Status.Partitions = nil
		} else if test.isWiped {
			report.Status.Partitions[0].Consensus.Intact = false
		}
		if test.isDiskLost {
			description.LostDiskKeys = []string{survey.Nodes[3].Node.Key.String()}
		}
		for report, status := range survey.iterateReplicas(0) {
			status.BatchHeight, status.BatchTimestampMs, status.Log.LastBatchHeight, status.Failure = 100, 1, test.loggedHeight, suspendedFailure
			status.Consensus.CertifiedHeight = 100
			survey.logs[0] = append(survey.logs[0], &recoveryLog{node: report.Node, status: status, description: description})
		}
		batches, err := survey.addSuspendedBatches(nil, 2)
		if test.expectedError != "" {
			require.ErrorContains(t, err, test.expectedError, name)
			continue
		}
		require.NoError(t, err, name)
		require.Equal(t, []protocol.KnownBatch{last}, batches, name)
	}
}
