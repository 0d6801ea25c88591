package sim

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestSeedsWithCreditsInBatch(t *testing.T) {
	t.Parallel()
	localMessageCount := 0
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		chosen := drawScenario(rand.New(rand.NewPCG(seed, 1)))
		chosen.options.Ledger.CreditsInBatch = true
		report, err := newSimulation(seed, chosen, nil).runScenario()
		assert.NoError(t, err, "seed %d", seed)
		localMessageCount += report.Counters["local message"]
	}
	t.Logf("%d local messages", localMessageCount)
	require.Positive(t, localMessageCount)
}
