package benchmarks

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/lab/voterbench"
	"github.com/corvane-pay/cairn/test/harness"
)

func TestVoterVotesOnARecordedStream(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	profilePath := filepath.Join(directory, "voter.pprof")
	_, progress, exitCode := harness.RunCommand(t.Context(), append(strings.Fields(
		"bench record --validators 7 --partitions 2 --chains 300 --state-bytes 1MB --rate 200 --warmup 1s --duration 3s --stream"), directory)...)
	require.Zero(t, exitCode, progress)

	output, progress, exitCode := harness.RunCommand(t.Context(), "bench", "voter", "--stream", directory, "--json", "--cpu-profile", profilePath)

	require.Zero(t, exitCode, progress)
	var cost voterbench.Cost
	require.NoError(t, json.Unmarshal([]byte(output), &cost))
	require.Positive(t, cost.Votes)
	require.Positive(t, cost.CPUPerPayment)
	require.InEpsilon(t, cost.CPUSeconds*1e6, cost.CPUPerPayment*float64(cost.Operations), 1e-9)
	require.FileExists(t, profilePath)

	// The node refuses the batches of another partition, and must then get no figure.
	stream, err := os.ReadFile(filepath.Join(directory, "stream-0.gob"))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "stream-1.gob"), stream, 0o600))
	_, progress, exitCode = harness.RunCommand(t.Context(), "bench", "voter", "--stream", directory)
	require.NotZero(t, exitCode)
	require.Contains(t, progress, "replay partition 1: the node did not send the recorded vote")
}
