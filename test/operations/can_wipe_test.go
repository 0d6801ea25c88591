package operations

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/test/harness"
)

func waitUntilWipeIsApproved(t *testing.T, networkPath, name string) {
	t.Helper()
	waitUntil(t, func() bool {
		_, _, exitCode := runCommand(t, "status --can-wipe", name, "--network", networkPath)
		return exitCode == 0
	})
}

// dropFirstBatches wipes the validators with the given indexes in turn, once a restore needs no batch 1.
func dropFirstBatches(t *testing.T, network *harness.Network, indexes ...int) {
	connection := network.NewClient()
	waitUntil(t, func() bool {
		status, err := connection.GetNodeStatus(t.Context(), connection.ListNodes()[0])
		return err == nil && status.Partitions[0].Ledger.GetSavepointBatchHeight() > 5
	})
	for _, index := range indexes {
		require.NoError(t, network.Wipe(network.NewContext(), network.ListValidatorNodes(index)))
		network.WaitUntilReady(network.ListValidatorNodes(index))
	}
}

func TestWipeOfTheOnlyArchiveIsRefusedAlsoWhenItIsStopped(t *testing.T) {
	t.Parallel()
	network := launchWithArchives(t, 1)
	dropFirstBatches(t, network, 0, 1, 2, 3)
	requireFailure(t, "loses history", "status --can-wipe archive-0 --network", network.Path)

	require.NoError(t, network.Terminate(network.NewContext(), network.ListArchiveNodes()))

	requireFailure(t, "archive-0 gave no status", "status --can-wipe archive-0 --network", network.Path)
}

func TestWipeOfAStoppedValidatorNeedsAnotherCopyOfAllHistory(t *testing.T) {
	t.Parallel()
	network := launchWithArchives(t, 0)
	require.NoError(t, network.Terminate(network.NewContext(), network.ListValidatorNodes(1)))
	waitUntilWipeIsApproved(t, network.Path, "validator-1")
	dropFirstBatches(t, network, 1, 2, 3)

	require.NoError(t, network.Terminate(network.NewContext(), network.ListValidatorNodes(0)))

	requireFailure(t, "validator-0 gave no status", "status --can-wipe validator-0 --network", network.Path)
}

func TestWipeOfAMemberIsRefusedWhileTheArchivesAreStopped(t *testing.T) {
	t.Parallel()
	network := launchWithArchives(t, 2)
	require.NoError(t, network.Terminate(network.NewContext(), network.ListArchiveNodes()))

	for _, validator := range network.ListValidatorNodes() {
		requireFailure(t, "0 current archives, expected 2", "status --can-wipe", validator.Name, "--network", network.Path)
	}

	require.NoError(t, network.Start(network.NewContext(), network.ListArchiveNodes()))
	waitUntilWipeIsApproved(t, network.Path, "validator-0")
}

func TestWipeOfANameThatARetiredMemberSharesIsRefused(t *testing.T) {
	t.Parallel()
	network := launchWithArchives(t, 0)
	retired := network.ListValidatorNodes(0)[0]
	require.NoError(t, network.Replace(network.NewContext(), network.ListValidatorNodes(0)))
	successor := network.ListValidatorNodes(0)[0]
	successor.Name = retired.Name
	path := t.TempDir()
	writeDirectory(t, network, path, append(network.ListValidatorNodes(1, 2, 3), retired, successor)...)
	waitUntilWipeIsApproved(t, path, "validator-1")
	require.NoError(t, network.Terminate(network.NewContext(), network.ListValidatorNodes(1)))

	requireFailure(t, "is ambiguous", "status --can-wipe validator-0 --network", path)
	requireFailure(t, "is ambiguous", "status --can-wipe 3 --network", path)
	requireFailure(t, "a quorum is 3", "status --network", path, "--can-wipe", successor.Key.String())
	requireFailure(t, "--can-wipe names no", "status --network", path, "--can-wipe", "")
	waitUntilWipeIsApproved(t, path, retired.Key.String())
}
