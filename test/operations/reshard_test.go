package operations

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/config"
	"github.com/corvane-pay/cairn/internal/localnet"
	"github.com/corvane-pay/cairn/internal/netdir"
	"github.com/corvane-pay/cairn/internal/testnet"
	"github.com/corvane-pay/cairn/test/harness"
)

func TestValidatorChangesItsNodeCountUnderLoad(t *testing.T) {
	spec := harness.DefaultSpec()
	spec.Partitions = 4
	network := harness.Launch(t, spec)
	finishLoad := startLoad(t, network)
	for _, nodeCount := range []int{3, 2} {
		require.NoError(t, network.Reshard(network.NewContext(), network.ListValidatorNodes(1), nodeCount))
		require.Len(t, network.ListValidatorNodes(1), nodeCount)
	}
	// Every certificate now needs the resharded validator.
	require.NoError(t, network.Kill(network.NewContext(), network.ListValidatorNodes(0)))
	finishLoad()
}

func TestTwoNodesNeverHostOnePartition(t *testing.T) {
	network := harness.Launch(t, harness.DefaultSpec())
	addresses, err := localnet.ReserveAddresses(network.Path, 1)
	require.NoError(t, err)
	nodes := network.ListNodes()
	original, added := &nodes[0], nodes[0]
	original.Partitions, added.Partitions = added.Partitions[:1], added.Partitions[1:]
	added.Addresses, added.Directory = addresses[0], t.TempDir()
	nodes = append(nodes, added)

	configuration, err := config.LoadNode(original.GetPath(testnet.ConfigFile))
	require.NoError(t, err)
	configuration.Partitions, configuration.DataDirectory, configuration.Testing = added.Partitions, t.TempDir(), config.Testing{}
	configuration.Peer.Listen, configuration.API.Listen, configuration.Admin.Listen = addresses[0].Peer, addresses[0].API, addresses[0].Admin
	startAddedNode := func() func() string {
		require.NoError(t, configuration.Save(added.GetPath(testnet.ConfigFile)))
		return startNode(t, added.GetPath(testnet.ConfigFile))
	}
	require.Contains(t, startAddedNode()(), "nodes_file assigns [0 1]")
	configuration.NodesFile = writeDirectory(t, network, t.TempDir(), nodes...)
	configuration.Tuning.Set("runtime.sibling_timeout", harness.Timeout.String())
	require.Contains(t, startAddedNode()(), "still hosts partition 1")

	// An invalid nodes file changes nothing. One that moves a partition stops its host.
	require.NoError(t, os.WriteFile(filepath.Join(network.Path, netdir.NodesFile), []byte("[[node"), config.PublicFileMode))
	require.ErrorContains(t, original.Admin().ReloadNodes(network.NewContext()), "line 1")
	network.WaitUntilReady(network.ListNodes())
	writeDirectory(t, network, network.Path, nodes...)
	waitUntil(t, func() bool { return !original.IsRunning() })

	editConfiguration(t, *original, func(configuration *config.Node) { configuration.Partitions = original.Partitions })
	require.NoError(t, network.Start(network.NewContext(), network.ListNodes()))
	startAddedNode()
	require.NoError(t, network.Kill(network.NewContext(), network.ListValidatorNodes(1)))
	for _, recipient := range []string{"2", "3", "4", "5"} {
		requireSuccess(t, "pay --from 1 --amount 1 --wait credited --to "+recipient+" --network", network.Path)
	}
}
