package benchmarks

import (
	"fmt"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/cli"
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

// startLoadWorker runs "cairn load serve" until the test ends, and returns its address.
func startLoadWorker(t *testing.T, network *harness.Network) string {
	progress, output := io.Pipe()
	exitCode := make(chan int, 1)
	go func() {
		defer output.Close()
		exitCode <- cli.Run(t.Context(), []string{"load", "serve", "--network", network.Path, "--listen", "127.0.0.1:0"}, output, output)
	}()
	var address string
	_, err := fmt.Fscanf(progress, "Listening on %s\n", &address)
	require.NoError(t, err)
	go func() { _, _ = io.Copy(io.Discard, progress) }()
	t.Cleanup(func() { require.Zero(t, <-exitCode) })
	return address
}

func TestRejoinBesideAPausedValidatorIsValidWithLoadFromTwoWorkers(t *testing.T) {
	t.Parallel()
	spec := harness.DefaultSpec()
	spec.Validators = 7
	network := harness.Launch(t, spec)
	workers := " --load-workers " + startLoadWorker(t, network) + "," + startLoadWorker(t, network)

	_, progress, exitCode := harness.RunCommand(t.Context(), "bench", "rejoin", "--network", network.Path, "--paused-validators", "2")
	require.NotZero(t, exitCode)
	require.Contains(t, progress, "paused validators is 2, expected 0 to 1 of 7")
	result, _, _ := runBenchmark(t, network, rejoinCommand+" --paused-validators 1 --skip-plain-copy"+workers)

	require.True(t, result.Valid, result.Violations)
	require.Positive(t, result.Checked.Credits)
}
