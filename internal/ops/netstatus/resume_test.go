package netstatus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/recovery"
)

func TestIsFromHistoryStore(t *testing.T) {
	const archiveIndex = 4
	for name, test := range map[string]struct {
		storedHeight       *uint64
		isIntact, expected bool
	}{
		"no store":                            {nil, false, false},
		"surviving archive":                   {new(uint64(90)), true, false},
		"old disk continued from the store":   {new(uint64(100)), true, true},
		"empty disk before the first listing": {new(uint64(0)), false, true},
	} {
		survey := newHealthySurvey(archiveIndex)
		for index := range archiveIndex {
			getPartition(survey, index).Consensus.Intact = false
		}
		archive := getPartition(survey, archiveIndex)
		archive.Log.StoredBatchHeight, archive.Consensus.Intact = test.storedHeight, test.isIntact
		require.Equal(t, test.expected, survey.IsFromHistoryStore(protocol.KnownBatch{Height: 100}), name)
	}
}

func TestOneRefusingMemberNeedsAResumeStatementUnlessOthersCanAdopt(t *testing.T) {
	const refusal = recovery.CauseNoCurrentRecord
	for name, test := range map[string]struct {
		intactCount int
		cause       recovery.Cause
		isListed    bool
	}{
		"f intact members":   {1, refusal, true},
		"f+1 intact members": {2, refusal, false},
		"another failure":    {1, recovery.CauseMissingAnswers, false},
	} {
		survey := newHealthySurvey(4)
		for index := range 4 {
			status := getPartition(survey, index)
			status.BatchHeight, status.BatchTimestampMs, status.Log.LastBatchHeight = 100, 1, 100
			status.Consensus.Fence, status.Consensus.Intact = "waiting", index < test.intactCount
		}
		refusing := getPartition(survey, 3)
		refusing.Consensus.Fence, refusing.Failure, refusing.RecoveryCause = queryingFence, "any text", string(test.cause)
		batches, err := survey.ListResumeBatches()
		if !test.isListed {
			require.ErrorContains(t, err, "no node waits for a resume statement", name)
			continue
		}
		require.NoError(t, err, name)
		require.Equal(t, []protocol.KnownBatch{{Height: 100, Timestamp: 1}}, batches, name)
	}
}

func TestNoStatementIsProposedWhileAMemberReportsAFailureWithoutItsCause(t *testing.T) {
	survey := newHealthySurvey(4)
	getPartition(survey, 3).Failure = "voting is suspended until another partition can resume"

	_, err := survey.ListResumeBatches()

	require.ErrorContains(t, err, "runs an earlier release")
}
