package node

import (
	"context"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil/promlint"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/lab/localnet"
	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/ops/config"
	"github.com/corvane-pay/cairn/internal/ops/netclient"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
)

const testTimeout = time.Minute

// testNode is the only validator of a network, run in this process.
type testNode struct {
	localnet.Node
	config     config.Node
	connection *client.Client
}

func createNode(t *testing.T, seed uint64) *testNode {
	spec := testnet.DefaultSpec()
	spec.Validators, spec.Seed = 1, seed
	network, err := localnet.Create(t.TempDir(), localnet.Options{Spec: spec})
	require.NoError(t, err)
	n := &testNode{Node: network.ListNodes()[0]}
	n.config, err = config.LoadNode(n.GetPath(testnet.ConfigFile))
	require.NoError(t, err)
	directory, err := netdir.Open(network.Path)
	require.NoError(t, err)
	n.connection, err = netclient.Connect(t.Context(), directory)
	require.NoError(t, err)
	t.Cleanup(n.connection.Close)
	return n
}

func (n *testNode) startNode(t *testing.T) (stopNode func()) {
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error, 1)
	go func() { result <- Run(ctx, n.config, slog.New(slog.DiscardHandler)) }()
	stopNode = sync.OnceFunc(func() {
		cancel()
		require.NoError(t, <-result)
	})
	t.Cleanup(stopNode)
	return stopNode
}

// waitForReason waits for readiness if expected is empty.
func (n *testNode) waitForReason(t *testing.T, expected string) {
	t.Helper()
	require.Eventually(t, func() bool {
		status, err := n.Admin().GetStatus(t.Context())
		return err == nil && status.Ready == (expected == "") && strings.Contains(strings.Join(status.Reasons, "\n"), expected)
	}, testTimeout, 10*time.Millisecond)
}

func (n *testNode) requireValidMetrics(t *testing.T) {
	t.Helper()
	response, err := http.Get("http://" + n.Addresses.Admin + "/metrics")
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, response.StatusCode)
	problems, err := promlint.New(response.Body).Lint()
	require.NoError(t, err)
	require.Empty(t, problems)
	require.NoError(t, response.Body.Close())
}

func TestNodeWithAFullDiskStaysUpAndReportsTheCause(t *testing.T) {
	n := createNode(t, 1)
	stopNode := n.startNode(t)
	n.waitForReason(t, "")
	n.requireValidMetrics(t)
	require.NoError(t, n.Admin().SetFaults(t.Context(), fault.Settings{DiskFull: true}))
	n.waitForReason(t, "no space left")

	stopNode()
	stopNode = n.startNode(t)
	n.waitForReason(t, "no space left")
	n.requireValidMetrics(t)
	require.Eventually(t, func() bool {
		status, err := n.connection.GetNodeStatus(t.Context(), n.connection.ListNodes()[0])
		return err == nil && !status.Ready && status.DiskFull && strings.Contains(status.String(), "no space left")
	}, testTimeout, 10*time.Millisecond)
	_, err := n.connection.GetChain(t.Context(), 1, client.ReadOptions{})
	require.ErrorIs(t, err, client.ErrStopped)
	require.ErrorContains(t, err, "no space left")
	require.NoError(t, n.Admin().SetFaults(t.Context(), fault.Settings{}))
	n.waitForReason(t, "no space left")

	stopNode()
	n.startNode(t)
	n.waitForReason(t, "")
}

func TestDataOfAnotherNetworkIsRefused(t *testing.T) {
	first, second := createNode(t, 1), createNode(t, 2)
	stopNode := first.startNode(t)
	first.waitForReason(t, "")
	stopNode()
	second.config.DataDirectory = first.config.DataDirectory
	require.ErrorContains(t, Run(t.Context(), second.config, slog.New(slog.DiscardHandler)), "incompatible data directory")
}
