package operations

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/node/config"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
	"github.com/corvane-pay/cairn/test/harness"
)

func TestDoctorAndPruneUseTheCurrentCommittee(t *testing.T) {
	spec := harness.DefaultSpec()
	spec.Archives = 1
	network := harness.Launch(t, spec)
	require.NoError(t, network.Replace(network.NewContext(), network.ListValidatorNodes(3)))
	trustRoot, validators := filepath.Join(t.TempDir(), netdir.TrustedEpochFile), network.ListValidatorNodes()
	configPath := validators[3].GetPath(testnet.ConfigFile)
	for _, node := range validators {
		editConfiguration(t, node, func(configuration *config.Node) { configuration.TrustedEpochFile = trustRoot })
	}
	requireFailure(t, "read trusted_epoch_file", "doctor --config", configPath)
	requireSuccess(t, "committee show --network", network.Path, "--output", trustRoot)
	require.NoError(t, network.Kill(network.NewContext(), validators))
	require.NoError(t, network.Start(network.NewContext(), validators))
	network.WaitUntilReady(network.ListNodes())

	// Only the archive still proves the change to a client that trusts genesis.
	for range 5 {
		require.Contains(t, requireSuccess(t, "doctor --network", network.Path), "members of epoch 1")
		requireSuccess(t, "lost-disk propose --network", network.Path, "--validator", validators[3].Name, "--output", filepath.Join(t.TempDir(), "lost.json"))
	}
	require.NoError(t, network.Kill(network.NewContext(), validators[3:]))
	requireSuccess(t, "prune --config", configPath)
	require.NoError(t, network.Kill(network.NewContext(), network.ListArchiveNodes()))
	requireFailure(t, "use a current trust root", "doctor --network", network.Path)
	require.NoError(t, network.Kill(network.NewContext(), validators))
	require.Contains(t, requireSuccess(t, "doctor --config", configPath), "members of epoch 1")
}

func TestDoctorRequiresTheGenesisMembersOnlyWithinTheLaunchWindow(t *testing.T) {
	f := newLaunchFixture(t)
	f.writeAccounts(t, 2, "")
	createWithoutFirstMember := func() string {
		directory, err := netdir.Open(f.createGenesis(t, "25"))
		require.NoError(t, err)
		require.NoError(t, netdir.WriteNodes(filepath.Join(directory.Path, netdir.NodesFile), directory.Nodes[1:]))
		return directory.Path
	}
	requireFailure(t, "add the missing entries", "doctor --network", createWithoutFirstMember())
	f.arguments = append(f.arguments, "--launch-window", "1ms")
	require.Contains(t, requireSuccess(t, "doctor --network", createWithoutFirstMember()), "may have been replaced")
}
