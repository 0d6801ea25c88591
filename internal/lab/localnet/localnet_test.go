package localnet

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/ops/admin"
	"github.com/corvane-pay/cairn/internal/ops/config"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// TestMain lets the test binary act as the node executable.
func TestMain(m *testing.M) {
	if len(os.Args) > 3 && os.Args[1] == "node" {
		fmt.Fprintln(os.Stderr, runFakeNode(os.Args[3]))
		os.Exit(1)
	}
	m.Run()
}

// fakeNode is always ready, and has an outbox message while delivery is held.
type fakeNode struct {
	admin.Backend
	key    protocol.PublicKey
	faults *fault.Injector
}

func (n fakeNode) GetFaults() (fault.Settings, error) { return n.faults.Settings(), nil }

func (n fakeNode) SetFaults(settings fault.Settings) error {
	n.faults.Set(settings)
	return nil
}

func (n fakeNode) GetStatus() admin.Status {
	status := admin.Status{Readiness: admin.Readiness{Ready: true}, Key: n.key}
	if n.faults.IsDeliveryHeld() {
		status.Partitions = []admin.PartitionStatus{{OutboxMessages: 1}}
	}
	return status
}

func runFakeNode(configPath string) error {
	configuration, err := config.LoadNode(configPath)
	if err != nil {
		return err
	}
	key, err := netdir.ReadKeyFile(configuration.KeyFile)
	if err != nil {
		return err
	}
	node := fakeNode{key: key.NewSigner().PublicKey(), faults: fault.NewInjector(0)}
	var settings fault.Settings
	if config.ReadJSON(configuration.Testing.FaultFile, &settings) == nil {
		node.faults.Set(settings)
	}
	exit := make(chan error)
	go func() {
		exit <- http.ListenAndServe(configuration.Admin.Listen, admin.NewHandler(node, http.NotFoundHandler(), http.NotFoundHandler()))
	}()
	go func() {
		_, err := io.Copy(io.Discard, os.Stdin)
		exit <- err
	}()
	return <-exit
}

func launchFakeNetwork(t *testing.T) *Network {
	t.Helper()
	spec := testnet.DefaultSpec()
	spec.Validators, spec.NodesPerValidator, spec.Archives, spec.Chains = 2, 2, 1, 3
	network, err := Launch(t.Context(), filepath.Join(t.TempDir(), "network"), Options{Spec: spec})
	require.NoError(t, err)
	t.Cleanup(func() {
		require.NoError(t, network.Delete())
		require.NoDirExists(t, network.Path)
	})
	return network
}

func TestFaultsPersistAcrossWipeAndPause(t *testing.T) {
	network, ctx := launchFakeNetwork(t), t.Context()
	nodes := network.ListValidatorNodes(1)
	require.NoError(t, network.Isolate(ctx, nodes))
	require.NoError(t, network.Wipe(ctx, nodes))
	require.NoError(t, WaitUntilDrained(ctx, nodes))
	require.NoError(t, network.Pause(ctx, nodes))
	require.NoError(t, network.UpdateFaults(ctx, nodes, func(settings *fault.Settings) { settings.HoldDelivery = true }))
	require.NoError(t, network.Resume(ctx, nodes))

	actual, err := nodes[1].Admin().GetFaults(ctx)
	require.NoError(t, err)
	otherKeys := []protocol.PublicKey{network.ListValidatorNodes(0)[0].Key, network.ListArchiveNodes()[0].Key}
	require.Equal(t, fault.Settings{HoldDelivery: true, CutPeers: otherKeys}, actual)

	shortContext, cancel := context.WithTimeout(ctx, 200*time.Millisecond)
	defer cancel()
	require.ErrorIs(t, WaitUntilDrained(shortContext, nodes), context.DeadlineExceeded)
}

func TestRollBackRestoresTheBackupAfterAWipe(t *testing.T) {
	network, ctx := launchFakeNetwork(t), t.Context()
	nodes, err := network.SelectNodes(Selection{Validators: []int{0}, NodeIndex: new(1)})
	require.NoError(t, err)
	require.Len(t, nodes, 1)
	require.ErrorContains(t, network.RollBack(ctx, nodes), "validator-0-node-1 has no backup")
	require.True(t, nodes[0].IsRunning())

	dataFile := filepath.Join(nodes[0].GetPath(testnet.DataDirectory), "log", "segment")
	require.NoError(t, config.WriteFile(dataFile, nil, config.PublicFileMode))
	require.NoError(t, network.BackUp(ctx, nodes))
	require.NoError(t, network.Wipe(ctx, nodes))
	require.NoFileExists(t, dataFile)
	require.NoError(t, network.RollBack(ctx, nodes))
	require.FileExists(t, dataFile)
	require.NoError(t, WaitUntilReady(ctx, nodes))
}

func TestStartLeavesRunningNodesAndCloseStopsPausedOnes(t *testing.T) {
	network, ctx := launchFakeNetwork(t), t.Context()
	nodes := network.ListNodes()
	expectedID, err := nodes[0].FindProcessID(ctx)
	require.NoError(t, err)
	require.NoError(t, network.Start(ctx, nodes))
	actualID, err := nodes[0].FindProcessID(ctx)
	require.NoError(t, err)
	require.Equal(t, expectedID, actualID)

	require.NoError(t, network.Pause(ctx, nodes))
	require.NoError(t, network.Close())
	for _, node := range nodes {
		require.False(t, node.IsRunning())
	}
}

func TestWaitReportsTheLogOfAProcessThatExited(t *testing.T) {
	network, ctx := launchFakeNetwork(t), t.Context()
	nodes := network.ListArchiveNodes()
	require.NoError(t, os.Chmod(nodes[0].GetPath(testnet.KeyFile), config.PublicFileMode))
	require.NoError(t, network.Wipe(ctx, nodes))
	err := WaitUntilReady(ctx, network.ListNodes())
	require.ErrorIs(t, err, ErrNotRunning)
	require.ErrorContains(t, err, "chmod 600")
}

func TestInvalidRequestsAreRefused(t *testing.T) {
	network := launchFakeNetwork(t)
	_, err := Create(network.Path, Options{Spec: testnet.DefaultSpec()})
	require.ErrorContains(t, err, "already holds a network")
	_, err = network.SelectNodes(Selection{Validators: []int{2}})
	require.ErrorContains(t, err, "no validator 2")
	_, err = network.SelectNodes(Selection{NodeIndex: new(2)})
	require.ErrorContains(t, err, "no node 2")
}
