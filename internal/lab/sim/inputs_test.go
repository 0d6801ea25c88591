package sim

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSeedsWithInputOnlyProposals(t *testing.T) {
	t.Parallel()
	rebuildCount := 0
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		chosen := drawScenario(rand.New(rand.NewPCG(seed, 1)))
		chosen.options.Proposals.InputsOnly = true
		report, err := newSimulation(seed, chosen, nil).runScenario()
		require.NoError(t, err, "seed %d", seed)
		rebuildCount += report.Counters["rebuilt proposal"]
	}
	require.Positive(t, rebuildCount)
}
