package sim

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Byzantine leaders forge one owner signature in a batch with split checks. The
// half that skips it and the Byzantine members together make a quorum.
func TestForgedOwnerSignatureIsNeverCertified(t *testing.T) {
	t.Parallel()
	for _, validatorCount := range []int{4, 5, 7} {
		forgedLockCount := 0
		for seed := range uint64(2) {
			chosen := drawScenario(rand.New(rand.NewPCG(seed, 1)))
			chosen.validatorCount, chosen.partitionCount, chosen.byzantineCount = validatorCount, 1, (validatorCount-1)/3
			chosen.faults, chosen.onlyForgesSignatures, chosen.loadDuration = nil, true, 8*time.Second
			chosen.options.Consensus.Term = 500 * time.Millisecond
			report, err := newSimulation(seed, chosen, nil).runScenario()
			require.NoError(t, err, "%d validators, seed %d", validatorCount, seed)
			forgedLockCount += report.Counters[eventLockWithoutHalf]
		}
		require.Positive(t, forgedLockCount, "%d validators", validatorCount)
	}
}
