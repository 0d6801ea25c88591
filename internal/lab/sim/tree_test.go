package sim

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSeedsWithVotesThroughTheTree(t *testing.T) {
	t.Parallel()
	treeProposalCount := 0
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		chosen := drawScenario(seed, getVersion())
		chosen.options.Proposals.VoteTreeMinMembers, chosen.options.Proposals.SendTimePerKilobyte = 1, 0
		report, err := newSimulation(seed, chosen, nil).runScenario()
		require.NoError(t, err, "seed %d", seed)
		treeProposalCount += report.Counters["proposal through the tree"]
	}
	require.Positive(t, treeProposalCount)
}
