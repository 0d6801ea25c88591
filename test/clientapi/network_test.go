package clientapi

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/lab/localnet"
	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/node"
	"github.com/corvane-pay/cairn/internal/ops/config"
	"github.com/corvane-pay/cairn/internal/ops/netclient"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

const (
	chainCount     = 40
	initialBalance = 100_000
	relayChain     = 3
	unopenedChain  = 999
	waitTimeout    = time.Minute
	pollInterval   = 50 * time.Millisecond
)

// testNetwork is four validators of two nodes each, and optionally an archive.
type testNetwork struct {
	*localnet.Network
	t         *testing.T
	ctx       context.Context
	directory *netdir.Directory
	keyring   *netdir.Keyring
	client    *client.Client
	stops     map[string]func()
}

func startNetwork(t *testing.T, adjust func(*testnet.Spec)) *testNetwork {
	t.Helper()
	t.Parallel()
	spec := testnet.DefaultSpec()
	spec.Seed, spec.Validators, spec.NodesPerValidator, spec.Archives = 1, 4, 2, 0
	spec.Chains, spec.InitialBalance, spec.RelayChains = chainCount, initialBalance, []protocol.ChainID{relayChain}
	if adjust != nil {
		adjust(&spec)
	}
	created, err := localnet.Create(t.TempDir(), localnet.Options{Spec: spec})
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 2*waitTimeout)
	t.Cleanup(cancel)
	n := &testNetwork{Network: created, t: t, ctx: ctx, stops: map[string]func(){}}
	for _, member := range n.ListNodes() {
		n.startNode(member)
	}
	n.directory, err = netdir.Open(n.Path)
	require.NoError(t, err)
	n.keyring, err = netdir.OpenKeyring(n.Path)
	require.NoError(t, err)
	n.client = n.connect(netclient.BuildConfig(n.directory))
	for _, member := range n.client.ListNodes() {
		n.waitUntil(func() bool {
			status, _ := n.client.GetNodeStatus(ctx, member)
			return status.GetReady()
		})
	}
	return n
}

func (n *testNetwork) startNode(member localnet.Node) {
	configuration, err := config.LoadNode(member.GetPath(testnet.ConfigFile))
	require.NoError(n.t, err)
	// All nodes share this process. A node that requests huge pages briefly allocates
	// its whole heap, which the running nodes would count against their memory_limit.
	configuration.Tuning.Set("runtime.huge_page_bytes", "0")
	// Each node also counts the live heap of every other node and test. Several networks run
	// at once, and with the largest requests they exceed the 1 GiB of a test network.
	configuration.MemoryLimit = config.DefaultNode().MemoryLimit
	ctx, cancel := context.WithCancel(context.WithoutCancel(n.ctx))
	result := make(chan error, 1)
	go func() { result <- node.Run(ctx, configuration, slog.New(slog.DiscardHandler)) }()
	stopOnce := sync.OnceValue(func() error {
		cancel()
		return <-result
	})
	n.stops[member.Directory] = func() { require.NoError(n.t, stopOnce()) }
	n.t.Cleanup(n.stops[member.Directory])
}

func (n *testNetwork) stopNodes(members ...localnet.Node) {
	for _, member := range members {
		n.stops[member.Directory]()
	}
}

func (n *testNetwork) setFaults(members []localnet.Node, settings fault.Settings) {
	for _, member := range members {
		require.NoError(n.t, member.Admin().SetFaults(n.ctx, settings))
	}
}

func (n *testNetwork) waitUntil(condition func() bool) {
	n.t.Helper()
	require.Eventually(n.t, condition, waitTimeout, pollInterval)
}

// waitUntilApplied returns when every node has applied the batches that n.client has seen. A new client may read from any of them.
func (n *testNetwork) waitUntilApplied() {
	n.t.Helper()
	for _, member := range n.client.ListNodes() {
		for _, partition := range member.Partitions {
			height, err := n.client.GetBatchHeight(n.ctx, partition, client.ReadOptions{})
			require.NoError(n.t, err)
			n.waitUntil(func() bool {
				_, err := n.client.GetPosition(n.ctx, partition, client.ReadOptions{Validator: &member.Key, MinBatchHeight: height})
				return err == nil
			})
		}
	}
}

func (n *testNetwork) connect(configuration client.Config) *client.Client {
	connected, err := client.New(n.ctx, configuration)
	require.NoError(n.t, err)
	n.t.Cleanup(connected.Close)
	return connected
}

func (n *testNetwork) connectNode(member localnet.Node) cairnv1.CairnServiceClient {
	return n.client.ConnectNode(client.Node{Address: member.Addresses.API})
}

// findChain returns an account in partition.
func (n *testNetwork) findChain(partition client.PartitionID) client.ChainID {
	id := client.ChainID(relayChain + 1)
	for n.client.Network().PartitionOf(id) != partition {
		id++
	}
	return id
}

func (n *testNetwork) signOperation(operation *client.Operation) *client.Operation {
	key, err := n.keyring.FindOwnerKey(operation.Chain)
	require.NoError(n.t, err)
	n.client.SignOperation(operation, key.NewSigner())
	return operation
}

// requireStatus signs and submits operation, and waits for credits unless StatusSent is expected.
func (n *testNetwork) requireStatus(expected client.Status, operation *client.Operation) client.Result {
	n.t.Helper()
	options := client.SubmitOptions{Wait: client.WaitCredited, SkipRecipientCheck: expected == client.StatusRefunded}
	if expected == client.StatusSent {
		options.Wait = client.WaitSent
	}
	result, err := n.client.Submit(n.ctx, n.signOperation(operation), options)
	require.NoError(n.t, err)
	require.Equal(n.t, expected, result.Status)
	return result
}

func (n *testNetwork) getBalance(id client.ChainID) int {
	n.t.Helper()
	response, err := n.client.GetChain(n.ctx, id, client.ReadOptions{})
	require.NoError(n.t, err)
	return int(response.Chain.Balance)
}
