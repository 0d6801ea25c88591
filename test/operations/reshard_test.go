package operations

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/lab/localnet"
	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/ops/audit"
	"github.com/corvane-pay/cairn/internal/ops/config"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
	"github.com/corvane-pay/cairn/internal/protocol"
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
	configuration.Partitions, configuration.DataDirectory, configuration.Testing = added.Partitions, t.TempDir(), config.DefaultNode().Testing
	configuration.Peer.Listen, configuration.API.Listen, configuration.Admin.Listen = addresses[0].Peer, addresses[0].API, addresses[0].Admin
	startAddedNode := func() func() string {
		require.NoError(t, configuration.Save(added.GetPath(testnet.ConfigFile)))
		return startNode(t, added.GetPath(testnet.ConfigFile))
	}
	require.Contains(t, startAddedNode()(), "nodes_file assigns [0 1]")
	configuration.NodesFile = writeDirectory(t, network, t.TempDir(), nodes...)
	configuration.Testing.InternalOptions.Set("runtime.sibling_timeout", harness.Timeout.String())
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

func TestMovedPartitionIsDroppedOnlyWhileOtherCopiesExist(t *testing.T) {
	spec := harness.DefaultSpec()
	spec.Archives = 1
	network := harness.Launch(t, spec)
	t.Setenv("CAIRN_NETWORK", network.Path)
	requireSuccess(t, "pay --from 1 --to 2 --amount 5 --wait credited")
	validator, archive := network.ListValidatorNodes(3), network.ListArchiveNodes()
	configPath, archiveConfigPath := validator[0].GetPath(testnet.ConfigFile), archive[0].GetPath(testnet.ConfigFile)
	stopAndAssign := func(node localnet.Node, partitions ...protocol.PartitionID) {
		require.NoError(t, network.Kill(network.NewContext(), []localnet.Node{node}))
		nodes := network.ListNodes()
		nodes[slices.IndexFunc(nodes, func(other localnet.Node) bool { return other.Key == node.Key })].Partitions = partitions
		editConfiguration(t, node, func(configuration *config.Node) {
			configuration.Partitions, configuration.NodesFile = partitions, writeDirectory(t, network, t.TempDir(), nodes...)
		})
	}
	startUntilReady := func(nodes []localnet.Node) {
		require.NoError(t, network.Start(network.NewContext(), nodes))
		network.WaitUntilReady(nodes)
	}

	stopAndAssign(archive[0], 0)
	requireFailure(t, "0 archives reported history of partition 1", "drop --partition 1 --without-archive --config", archiveConfigPath)
	stopAndAssign(validator[0], 0)
	startUntilReady(validator)
	require.Contains(t, requireSuccess(t, "status"), "data_directory keeps partitions [1]")
	requireFailure(t, "another process", "drop --partition 1 --config", configPath)
	require.NoError(t, network.Kill(network.NewContext(), validator))
	requireFailure(t, "the node hosts partition 0", "drop --partition 0 --config", configPath)
	requireFailure(t, "0 archives reported history of partition 1", "drop --partition 1 --config", configPath)
	stopAndAssign(archive[0], 0, 1)
	startUntilReady(archive)
	require.NoError(t, network.Kill(network.NewContext(), network.ListValidatorNodes(2)))
	requireFailure(t, "expected a quorum of 3", "drop --partition 1 --config", configPath)
	startUntilReady(network.ListValidatorNodes(2))

	requireSuccess(t, "drop --partition 1 --config", configPath)

	requireFailure(t, "holds partitions [0], not partition 1", "drop --partition 1 --config", configPath)
	startUntilReady(validator)
	require.NotContains(t, requireSuccess(t, "status"), "data_directory keeps")
	stopAndAssign(validator[0], 0, 1)
	startUntilReady(validator)
	require.Empty(t, network.RequireCleanAudit(audit.Options{}).UncheckedNodes)
}
