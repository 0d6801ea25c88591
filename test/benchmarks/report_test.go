package benchmarks

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/lab/bench"
	"github.com/corvane-pay/cairn/internal/ops/config"
	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
	"github.com/corvane-pay/cairn/test/harness"
)

const (
	rejoinCommand   = "bench rejoin --json --latency-limit 1m --rate 200 --wipe-after 2s"
	capacityCommand = "bench capacity --json --latency-limit 1m --rate 200 --max-rate 200"
)

func TestMain(m *testing.M) { harness.Main(m) }

type benchResult struct {
	Valid bool   `json:"valid"`
	Audit string `json:"audit"`
	bench.Capacity
}

// runBenchmark returns the files of the report.
func runBenchmark(t *testing.T, network *harness.Network, command string) (result benchResult, diagnostics bench.Diagnostics, reportDirectory string) {
	reportDirectory = t.TempDir()
	output, progress, _ := harness.RunCommand(t.Context(), append(strings.Fields(command), "--network", network.Path, "--report", reportDirectory)...)
	removeKeptFiles(t, progress)
	var printed benchResult
	require.NoError(t, json.Unmarshal([]byte(output), &printed))
	require.NoError(t, json.Unmarshal(readReportFile(t, reportDirectory, "report.json"), &result))
	require.NoError(t, json.Unmarshal(readReportFile(t, reportDirectory, "diagnostics.json"), &diagnostics))
	require.Equal(t, printed.Valid, result.Valid)
	return result, diagnostics, reportDirectory
}

// removeKeptFiles logs progress, and deletes the work directory that it names if the test passes.
func removeKeptFiles(t *testing.T, progress string) {
	t.Log(progress)
	t.Cleanup(func() {
		if _, path, found := strings.Cut(progress, "the run's files are in "); found && !t.Failed() {
			require.NoError(t, os.RemoveAll(strings.TrimSpace(path)))
		}
	})
}

func readReportFile(t *testing.T, directory, name string) []byte {
	text, err := config.ReadText(filepath.Join(directory, name))
	require.NoError(t, err)
	return text
}

func TestCapacityIsNotValidWithADeadValidator(t *testing.T) {
	t.Parallel()
	network := harness.Launch(t, harness.DefaultSpec())
	require.NoError(t, network.Kill(t.Context(), network.ListValidatorNodes(2)))

	result, _, _ := runBenchmark(t, network, capacityCommand+" --duration 1s --timeout 5s")

	require.False(t, result.Valid)
	require.Contains(t, result.Violations[0], "validator-2")
	require.Equal(t, "passed", result.Audit)
}

func TestRunThatLosesAValidatorIsReportedAndAudited(t *testing.T) {
	t.Parallel()
	network := harness.Launch(t, harness.DefaultSpec())
	connection, killResult := network.NewClient(), make(chan error, 1)
	go func() {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		_ = connection.StreamBatches(ctx, 0, client.StreamOptions{Follow: true}, func(batch *client.CertifiedBatch) error {
			if len(batch.Body.Blocks) > 0 {
				cancel()
			}
			return nil
		})
		killResult <- network.Kill(t.Context(), network.ListValidatorNodes(2))
	}()

	result, diagnostics, reportDirectory := runBenchmark(t, network, capacityCommand+" --duration 5s --timeout 5s")

	require.NoError(t, <-killResult)
	require.False(t, result.Valid)
	require.Zero(t, result.PaymentsPerSecond)
	require.Equal(t, "passed", result.Audit)
	require.Contains(t, result.Trials[0].Violation, "1 nodes were not current; the first: validator-2")
	require.EqualValues(t, 200, result.Trials[0].Load.Seconds[4].Scheduled)
	require.NotEmpty(t, diagnostics.PeakPending)
	first, last := diagnostics.Timeline[0], diagnostics.Timeline[len(diagnostics.Timeline)-1]
	require.Equal(t, []int{0, 1}, []int{first.UnreachableNodes, last.UnreachableNodes})
	require.Greater(t, last.Partitions[1].BatchHeight, first.Partitions[1].BatchHeight)
	require.FileExists(t, filepath.Join(reportDirectory, diagnostics.Captures[0].Profiles[0].FilePrefix+"-cpu.pprof"))
}

func TestAgedNetworkHasTheChannelsOfPastLoadAndServesFortyClients(t *testing.T) {
	t.Parallel()
	spec := harness.DefaultSpec()
	spec.ProtocolVersion = protocol.Version3 // Version 4 has no channels.
	spec.OperationTTL, spec.OutcomeRetention = 9*time.Second, 10*time.Second
	network := harness.Launch(t, spec)

	// The 220 payments in real time cannot open the channels from 90 senders to 10 merchants.
	result, _, _ := runBenchmark(t, network, capacityCommand+" --rate 20 --max-rate 20 --duration 1s --age 2h --clients 40")

	require.True(t, result.Valid, result.Violations)
	require.GreaterOrEqual(t, result.Checked.Balances, spec.Chains)
	require.Positive(t, min(result.Checked.Credits, result.Checked.RefusedForgeries))
	steps := result.Trials[0].Breakdown
	require.Len(t, steps.Hosts, spec.Validators)
	require.Positive(t, min(steps.Batches.Count, steps.Payments.Count))
	require.LessOrEqual(t, steps.Payments.Slowest.TotalMs, result.Trials[0].Load.Max*1.02)
	connection, channelCount := network.NewClient(), 0
	for sender := range uint64(spec.Chains) {
		var queries []*cairnv1.ChannelQuery
		for recipient := range uint64(spec.Chains) {
			queries = append(queries, &cairnv1.ChannelQuery{Chain: sender, Recipient: &recipient})
		}
		response, err := connection.GetChannels(t.Context(), connection.Network().PartitionOf(client.ChainID(sender)), queries, client.ReadOptions{})
		require.NoError(t, err)
		channelCount += len(slices.DeleteFunc(response.States, func(state *cairnv1.ChannelState) bool { return state.Sent == 0 }))
	}
	require.Equal(t, 900, channelCount)
}
