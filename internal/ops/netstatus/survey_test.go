package netstatus

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

func TestMemberWhoseVotesAreNotRecordedIsNoVoter(t *testing.T) {
	survey := newHealthySurvey(4)
	getPartition(survey, 3).Consensus.InactiveMs = 1
	require.True(t, survey.AssessWipe(survey.Nodes[0].Node.Key).Safe)
	require.Contains(t, survey.ExplainAbsence(survey.Nodes[3].Node.Key), "votes in 0 of 1")
	getPartition(survey, 3).Consensus.InactiveMs = 5000
	require.False(t, survey.AssessWipe(survey.Nodes[0].Node.Key).KeepsQuorum)
}

func TestNodeThatIsListedTwiceCountsOnce(t *testing.T) {
	survey := newHealthySurvey(4)
	survey.PartitionCount, survey.Nodes = 2, append(survey.Nodes, survey.Nodes[0])
	require.Equal(t, 4, survey.SummarizePartitions()[0].VoterCount)
	summary := survey.SummarizeValidators()[0]
	require.False(t, summary.Ready)
	require.Equal(t, 1, summary.VotingPartitions)
}

func TestOneNodeCannotHideAnOverduePayment(t *testing.T) {
	survey := newHealthySurvey(4)
	for index := range 3 {
		getPartition(survey, index).Ledger = &cairnv1.LedgerStatus{OldestUndeliveredMs: 2 * stallAge.Milliseconds()}
	}
	getPartition(survey, 3).BatchHeight = 999
	require.True(t, survey.SummarizePartitions()[0].IsOverdue())
}

func TestUnprovenEpochIsAnErrorOfItsNodeUnlessACorrectMemberReportsIt(t *testing.T) {
	for _, liarCount := range []int{1, 2} {
		survey := newHealthySurvey(4)
		proven := &protocol.EpochRecord{Epoch: 1, Members: survey.Committee.Members}
		for index := range survey.Nodes {
			getPartition(survey, index).Consensus.Epoch = 1
			if index < liarCount {
				getPartition(survey, index).Consensus.Epoch = 99
			}
		}
		err := survey.verifyReportedEpochs(func(epoch uint64) (*protocol.EpochRecord, error) {
			if epoch > 1 {
				return nil, errors.New("no proof")
			}
			return proven, nil
		})
		if liarCount > 1 {
			require.ErrorContains(t, err, "epoch 99")
			continue
		}
		require.NoError(t, err)
		require.Same(t, proven, survey.Committee)
		require.ErrorContains(t, survey.Nodes[0].Err, "epoch 99")
		require.Equal(t, 3, survey.SummarizePartitions()[0].VoterCount)
	}
}
