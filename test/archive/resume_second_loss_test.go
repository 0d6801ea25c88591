package archive

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/ops/config"
	"github.com/corvane-pay/cairn/internal/ops/netclient"
	"github.com/corvane-pay/cairn/internal/replica"
)

func TestStatementIsRefusedAfterASecondLossOfEveryMachine(t *testing.T) {
	n := launchNetwork(t, func(spec *testnet.Spec) {
		splitValidators(spec)
		spec.Config.History.ArchiveQuorum = 2 // The archive returns to a backup, so the validators must keep the batches after it.
	})
	keptBalance := n.payWithoutArchive()
	lost, intact := n.splitNodes(1)
	loseMachines := func() {
		require.NoError(t, n.Kill(n.NewContext(), lost))
		require.NoError(t, n.EraseData(n.NewContext(), lost))
		for _, node := range append(n.ListArchiveNodes(), lost...) {
			require.NoError(t, os.RemoveAll(filepath.Join(filepath.Dir(n.loadFiles(node).Config.KeyFile), config.LaunchDirectory)))
		}
	}
	startUntilSuspended := func() {
		require.NoError(t, n.Start(n.NewContext(), n.ListNodes()))
		for _, node := range intact {
			n.waitUntil(func() bool {
				status, err := n.client.GetNodeStatus(n.NewContext(), netclient.ConvertNode(node.BuildEntry()))
				return err == nil && len(status.Partitions) > 0 && strings.Contains(status.Partitions[0].Failure, replica.ErrPartitionSuspended.Error())
			})
		}
	}
	dataPath, backupPath := n.loadFiles(n.ListArchiveNodes()[0]).Config.DataDirectory, filepath.Join(t.TempDir(), "data")
	require.NoError(t, os.CopyFS(backupPath, os.DirFS(dataPath)))
	loseMachines()
	startUntilSuspended()
	path := n.proposeStatement("resume", "")
	n.submitStatement("resume", path, "", n.ListValidatorNodes(0)...)
	n.WaitUntilReady(n.ListNodes())
	require.NoError(t, n.Kill(n.NewContext(), n.ListArchiveNodes()))
	n.payAcrossPartitions()

	require.NoError(t, n.EraseData(n.NewContext(), n.ListArchiveNodes()))
	require.NoError(t, os.CopyFS(dataPath, os.DirFS(backupPath)))
	loseMachines()
	startUntilSuspended()
	n.submitStatement("resume", path, "have lost their data directories since", lost[0])
	n.submitStatement("resume", n.proposeStatement("resume", ""), "", n.ListValidatorNodes(0)...)
	n.requireConsistentLedger(keptBalance)
}
