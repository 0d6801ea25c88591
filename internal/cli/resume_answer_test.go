package cli

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNoResumeBatchIsSelectedWhileANodeHasNotAnsweredTheFence(t *testing.T) {
	survey := newWaitingSurvey(1)
	batches, err := selectResumeBatches(survey, "")
	require.NoError(t, err)

	status := survey.Nodes[0].Status.Partitions[0]
	status.Failure, status.Consensus.WaitingFor = "", []string{"archive"}
	for _, recoveryID := range []string{"", computeRecoveryID(batches)} {
		_, err = selectResumeBatches(survey, recoveryID)
		require.ErrorContains(t, err, "has not answered")
	}
}
