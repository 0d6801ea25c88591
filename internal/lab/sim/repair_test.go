package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Failed saves stop chains early in the load. The restart comes only with the healing,
// so each repair passes many checkpoints, and saves end between its steps.
func TestChainStoppedAcrossManyCheckpointsIsRepairedFromTheLocalLog(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		chosen := drawScenario(seed, getVersion())
		chosen.validatorCount, chosen.partitionCount, chosen.byzantineCount = 4, 1, 0
		chosen.faults, chosen.maxFaultGap = []faultKind{{"chain write fault", (*simulation).injectChainWriteFault}}, time.Second
		chosen.options.Ledger.RepairStepBatches = 8

		report, err := newSimulation(seed, chosen, nil).runScenario()

		require.NoError(t, err, "seed %d", seed)
		require.Positive(t, report.Counters["chain restoring"], "seed %d", seed)
		require.Zero(t, report.Counters["chain refused"], "seed %d", seed)
	}
}
