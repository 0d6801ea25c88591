package archive

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/lab/localnet"
	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/ops/netclient"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
	"github.com/corvane-pay/cairn/test/harness"
	"github.com/corvane-pay/cairn/test/s3server"
)

const pollInterval = 100 * time.Millisecond

func TestMain(m *testing.M) {
	s3server.SetEnvironment()
	harness.Main(m)
}

type testNetwork struct {
	*harness.Network
	t      *testing.T
	client *client.Client
}

func launchNetwork(t *testing.T, adjustSpec func(*testnet.Spec)) *testNetwork {
	t.Parallel()
	spec := harness.DefaultSpec()
	spec.CheckpointInterval, spec.SavepointInterval = time.Second, 500*time.Millisecond
	adjustSpec(&spec)
	network := harness.Launch(t, spec)
	return &testNetwork{network, t, network.NewClient()}
}

// runCommand returns the standard error of a command, and decodes its output into result if it succeeds.
func (n *testNetwork) runCommand(expectedExitCode int, result any, arguments ...string) string {
	n.t.Helper()
	stdout, stderr, exitCode := harness.RunCommand(n.NewContext(), append(arguments, "--json")...)
	require.Equal(n.t, expectedExitCode, exitCode, stderr)
	if result != nil {
		require.NoError(n.t, json.Unmarshal([]byte(stdout), result))
	}
	return stderr
}

// runOffline runs a command on the files of node and returns its result for each partition.
func runOffline[T any](n *testNetwork, node localnet.Node, arguments ...string) []T {
	n.t.Helper()
	var result struct{ Partitions []T }
	n.runCommand(0, &result, append(arguments, "--config", node.GetPath(testnet.ConfigFile))...)
	require.Len(n.t, result.Partitions, n.Spec.CountPartitions())
	return result.Partitions
}

func (n *testNetwork) requireRefusal(expectedMessage string, node localnet.Node, arguments ...string) {
	n.t.Helper()
	require.Regexp(n.t, expectedMessage, n.runCommand(1, nil, append(arguments, "--config", node.GetPath(testnet.ConfigFile))...))
}

func (n *testNetwork) sendPayments(count int, awaitedStatus string) {
	for range count {
		n.runCommand(0, nil, "pay", "--network", n.Path, "--from", "1", "--to", "2", "--amount", "1", "--wait", awaitedStatus)
	}
}

func (n *testNetwork) getPartitions(node localnet.Node) []*cairnv1.PartitionStatus {
	status, err := n.client.GetNodeStatus(n.NewContext(), netclient.ConvertNode(node.BuildEntry()))
	require.NoError(n.t, err)
	return status.Partitions
}

// getLogs returns the log bounds of each partition of node.
func (n *testNetwork) getLogs(node localnet.Node) (logs []*cairnv1.LogStatus) {
	for _, partition := range n.getPartitions(node) {
		logs = append(logs, partition.Log)
	}
	return logs
}

func (n *testNetwork) waitUntilLogs(nodes []localnet.Node, isExpected func(partition int, log *cairnv1.LogStatus) bool) {
	n.t.Helper()
	ctx := n.NewContext()
	for _, node := range nodes {
		for partition := range n.Spec.CountPartitions() {
			for log := n.getLogs(node)[partition]; !isExpected(partition, log); log = n.getLogs(node)[partition] {
				require.NoError(n.t, ctx.Err(), "partition %d of %s has log %v", partition, node.Directory, log)
				time.Sleep(pollInterval)
			}
		}
	}
}

// waitUntilPruned returns when no validator has a batch that is certified now.
func (n *testNetwork) waitUntilPruned() {
	n.t.Helper()
	current := n.getLogs(n.ListValidatorNodes()[0])
	n.waitUntilLogs(n.ListValidatorNodes(), func(partition int, log *cairnv1.LogStatus) bool {
		return log.FirstBatchHeight > current[partition].LastBatchHeight
	})
}

// waitForSavepoints returns when each validator has a savepoint that is several checkpoint intervals
// later than the current batch, so that only missing archives can prevent pruning.
func (n *testNetwork) waitForSavepoints() {
	n.t.Helper()
	const idleBatchCount = 8
	current := n.getLogs(n.ListValidatorNodes()[0])
	for _, node := range n.ListValidatorNodes() {
		for partition, log := range current {
			n.waitUntil(func() bool {
				return n.getPartitions(node)[partition].Ledger.GetSavepointBatchHeight() > log.LastBatchHeight+idleBatchCount
			})
		}
	}
}
