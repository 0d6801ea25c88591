package operations

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/lab/bench"
)

func TestRejoinBenchmarkControlsADeployedNetwork(t *testing.T) {
	network := startDeployedNetwork(t, "--first-port 7500 --state-bytes 1MB --savepoint-interval 500ms")
	stoppedID, runningID := readProcessID(t, network.path, network.nodes[0]), readProcessID(t, network.path, network.nodes[1])
	var result struct {
		Valid bool `json:"valid"`
		bench.Rejoin
	}
	output := requireSuccess(t, "bench rejoin --rate 50 --wipe-after 1s --latency-limit 1m --json --network", network.path)
	require.NoError(t, json.Unmarshal([]byte(output), &result))

	require.True(t, result.Valid, result.Violations)
	require.True(t, result.VotingProven)
	require.NotEqual(t, stoppedID, readProcessID(t, network.path, network.nodes[0]))
	require.Equal(t, runningID, readProcessID(t, network.path, network.nodes[1]))
	wipe := result.Wipes[0]
	require.Greater(t, wipe.DownloadedBytes, uint64(900_000))
	require.Positive(t, wipe.PlainWriteSeconds)
	require.Positive(t, wipe.PeakMemoryBytes)
	require.Positive(t, wipe.Breakdown.Rejoin.LimitSeconds)
	require.Equal(t, wipe.Seconds, wipe.Breakdown.Rejoin.Seconds)
	require.Positive(t, wipe.Breakdown.Hosts[0].NodeSeconds+wipe.Breakdown.Hosts[0].IdleSeconds)
	require.Len(t, wipe.Stages, 2)
	for _, stages := range wipe.Stages {
		require.Positive(t, min(stages.FenceSeconds, stages.DownloadSeconds))
		require.IsNonDecreasing(t, []float64{stages.DownloadSeconds, stages.OpenSeconds, stages.ReplaySeconds, stages.ReadySeconds, wipe.Seconds})
	}
}
