package benchmarks

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/test/harness"
)

func TestLoadWithABurstATopSenderAndAPausedValidatorIsValid(t *testing.T) {
	t.Parallel()
	network := harness.Launch(t, harness.DefaultSpec())

	result, _, _ := runBenchmark(t, network, capacityCommand+" --rate 20 --max-rate 20 --duration 9s"+
		" --paused-validators 1 --burst-duration 1s --top-sender-share 0.5")

	require.True(t, result.Valid, result.Violations)
	require.True(t, result.Checked.ForgedProposal)
	trial := result.Trials[0]
	require.EqualValues(t, 220, trial.Load.Credited)
	require.Positive(t, min(trial.Pause.EarlyP99, trial.Pause.LateP99, trial.Load.Others.P99))
}
