package operations

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/ops/config"
	"github.com/corvane-pay/cairn/internal/ops/governance"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/test/harness"
)

func TestDoctorAndPruneUseTheCurrentCommittee(t *testing.T) {
	spec := harness.DefaultSpec()
	// The validators keep batch 1, because a second archive never confirms it.
	spec.Archives, spec.Config.History.ArchiveQuorum = 1, 2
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

	// A validator serves its logged batches from before its trust root.
	connection := network.NewClient()
	require.NoError(t, connection.StreamBatches(network.NewContext(), 0, client.StreamOptions{Last: 1, Validator: &validators[0].Key},
		func(*protocol.CertifiedBatch) error { return nil }))

	for range 5 {
		require.Contains(t, requireSuccess(t, "doctor --network", network.Path), "members of epoch 1")
		requireSuccess(t, "lost-disk propose --network", network.Path, "--validator", validators[3].Name, "--output", filepath.Join(t.TempDir(), "lost.json"))
	}
	require.NoError(t, network.Kill(network.NewContext(), validators[3:]))
	editConfiguration(t, validators[3], func(configuration *config.Node) { configuration.History.ArchiveQuorum = 1 })
	requireSuccess(t, "prune --config", configPath)
	require.NoError(t, network.Kill(network.NewContext(), network.ListArchiveNodes()))
	// The validators pass on the changes that they stored before their trust root.
	require.Contains(t, requireSuccess(t, "doctor --network", network.Path), "members of epoch 1")
	require.NoError(t, network.Kill(network.NewContext(), validators))
	output := requireFailure(t, "has no quorum", "doctor --config", configPath)
	require.Contains(t, output, "members of epoch 1")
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
	output := requireFailure(t, "has no quorum", "doctor --network", createWithoutFirstMember())
	require.Contains(t, output, "may have been replaced")
	require.NotContains(t, output, "add the missing entries")
}

func TestWipedNodeAloneDoesNotDefineTheCommittee(t *testing.T) {
	network := harness.Launch(t, harness.DefaultSpec())
	require.NoError(t, network.Replace(network.NewContext(), network.ListValidatorNodes(3)))
	wiped := network.ListValidatorNodes(0)
	require.NoError(t, network.Kill(network.NewContext(), network.ListNodes()))
	require.NoError(t, network.EraseData(network.NewContext(), wiped))
	require.NoError(t, network.Start(network.NewContext(), wiped))
	waitUntil(t, func() bool {
		stdout, _, _ := runCommand(t, "committee show --network", network.Path)
		return stdout != ""
	})

	trustRoot := filepath.Join(t.TempDir(), netdir.TrustedEpochFile)
	requireFailure(t, "a later committee may exist", "committee show --network", network.Path, "--output", trustRoot)
	require.NoFileExists(t, trustRoot)
	_, err := governance.ConfirmCommittee(network.NewContext(), network.NewClient(), client.ReadOptions{})
	require.ErrorIs(t, err, governance.ErrUnconfirmed)
}
