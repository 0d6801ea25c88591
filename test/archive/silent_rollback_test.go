package archive

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/lab/localnet"
	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/ops/netclient"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/recovery"
)

// The payer's partition and the archive return to images, so nothing but the recipient's partition shows the lost debit.
func TestSilentRollbackOfOnePartitionCannotChangeTheSupplyOfVersion4(t *testing.T) {
	n := launchNetwork(t, func(spec *testnet.Spec) {
		spec.ProtocolVersion, spec.NodesPerValidator, spec.Archives = protocol.Version4, 2, 1
		spec.Config.History.ArchiveQuorum = 2 // The archive returns to an image, so the validators must keep the batches after it.
		spec.Config.Testing.TraceFile = ""    // The lost batches are certified again with other content.
	})
	payerNodes, _ := n.splitNodes(1)
	rolledBack, images := slices.Concat(payerNodes, n.ListArchiveNodes()), t.TempDir()
	copyFiles := func(copyDirectory func(nodePath, imagePath string)) {
		require.NoError(t, n.Kill(n.NewContext(), rolledBack))
		for _, node := range rolledBack {
			for _, name := range []string{testnet.DataDirectory, "launched"} {
				copyDirectory(node.GetPath(name), filepath.Join(images, filepath.Base(node.GetPath("")), name))
			}
		}
		require.NoError(t, n.Start(n.NewContext(), rolledBack))
	}
	keptBalance := n.payAcrossPartitions()
	copyFiles(func(nodePath, imagePath string) { require.NoError(t, os.CopyFS(imagePath, os.DirFS(nodePath))) })
	n.WaitUntilReady(n.ListNodes())
	n.payAcrossPartitions()

	copyFiles(func(nodePath, imagePath string) {
		require.NoError(t, os.RemoveAll(nodePath))
		require.NoError(t, os.CopyFS(nodePath, os.DirFS(imagePath)))
	})

	for _, node := range n.ListValidatorNodes() {
		n.waitUntil(func() bool { return n.hasRecoveryCause(node, recovery.CauseInconsistentStream) })
	}
	n.submitStatement("resume", n.proposeStatement("resume", ""), "", n.ListValidatorNodes(0)...)
	n.waitUntilRolledBack()
	n.requireConsistentLedger(keptBalance)
}

// hasRecoveryCause reports whether the first partition of node has cause.
func (n *testNetwork) hasRecoveryCause(node localnet.Node, cause recovery.Cause) bool {
	status, err := n.client.GetNodeStatus(n.NewContext(), netclient.ConvertNode(node.BuildEntry()))
	return err == nil && len(status.Partitions) > 0 && status.Partitions[0].RecoveryCause == string(cause)
}

// waitUntilResumedAlone waits for nodes whose partition has a resume statement that another may still lack.
// In protocol version 4 they then wait for the tip of that partition.
func (n *testNetwork) waitUntilResumedAlone(nodes []localnet.Node) {
	if n.Directory.Genesis.Committee.ProtocolVersion < protocol.Version4 {
		n.WaitUntilReady(nodes)
		return
	}
	for _, node := range nodes {
		n.waitUntil(func() bool {
			return n.hasRecoveryCause(node, recovery.CauseMissingTip) || n.hasRecoveryCause(node, recovery.CauseSettled)
		})
	}
}
