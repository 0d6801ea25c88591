package archive

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/lab/localnet"
	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/ops/governance"
	"github.com/corvane-pay/cairn/internal/ops/netclient"
	"github.com/corvane-pay/cairn/internal/recovery"
	"github.com/corvane-pay/cairn/internal/replica"
)

// launchForSilentRollback returns a network in which each node hosts one partition, and pruning needs two archives.
func launchForSilentRollback(t *testing.T, archiveCount int) *testNetwork {
	return launchNetwork(t, func(spec *testnet.Spec) {
		spec.NodesPerValidator, spec.Archives = 2, archiveCount
		spec.Config.History.ArchiveQuorum = 2
		spec.Config.Testing.TraceFile = "" // The lost batches are certified again with other content.
	})
}

// savePayerImages restarts the nodes of chain 1 and the first archive, to copy their files. restoreImages restarts them on those copies,
// or on the copies of the named directories alone.
func (n *testNetwork) savePayerImages() (restoreImages func(names ...string)) {
	payerNodes, _ := n.splitNodes(1)
	rolledBack, images := slices.Concat(payerNodes, n.ListArchiveNodes(0)), n.t.TempDir()
	copyFiles := func(names []string, copyDirectory func(nodePath, imagePath string)) {
		require.NoError(n.t, n.Kill(n.NewContext(), rolledBack))
		if len(names) == 0 {
			names = []string{testnet.DataDirectory, "launched"}
		}
		for _, node := range rolledBack {
			for _, name := range names {
				copyDirectory(node.GetPath(name), filepath.Join(images, filepath.Base(node.GetPath("")), name))
			}
		}
		require.NoError(n.t, n.Start(n.NewContext(), rolledBack))
	}
	copyFiles(nil, func(nodePath, imagePath string) { require.NoError(n.t, os.CopyFS(imagePath, os.DirFS(nodePath))) })
	n.WaitUntilReady(n.ListNodes())
	return func(names ...string) {
		copyFiles(names, func(nodePath, imagePath string) {
			require.NoError(n.t, os.RemoveAll(nodePath))
			require.NoError(n.t, os.CopyFS(nodePath, os.DirFS(imagePath)))
		})
	}
}

// resumePartitions submits a resume statement, and returns when every node has applied it.
func (n *testNetwork) resumePartitions(flags ...string) {
	n.submitStatement("resume", n.proposeStatement("resume", "", flags...), "", n.ListValidatorNodes(0)...)
	n.waitUntilRolledBack()
}

// The payer's partition and the archive return to images, so nothing but the recipient's partition shows the lost debit.
// With one archive, the validators prune nothing.
func TestSilentRollbackOfOnePartitionCannotChangeTheSupplyOfVersion4(t *testing.T) {
	n := launchForSilentRollback(t, 1)
	keptBalance := n.payAcrossPartitions()
	restoreImages := n.savePayerImages()
	n.payAcrossPartitions()

	restoreImages()

	for _, node := range n.ListValidatorNodes() {
		n.waitUntil(func() bool { return n.hasRecoveryCause(node, recovery.CauseInconsistentStream) })
	}
	n.resumePartitions()
	n.requireConsistentLedger(keptBalance)
}

// After the rollback only the second archive has the pruned batches, and with them the second payment.
// No progress record vouches for the end of its log, so the network needs a resume statement in either case.
func TestSilentRollbackAfterPruningKeepsWhatTheOtherArchiveHas(t *testing.T) {
	t.Parallel()
	for name, isArchiveBehind := range map[string]bool{"the other archive lacks a debit": true, "the other archive has every debit": false} {
		t.Run(name, func(t *testing.T) {
			n := launchForSilentRollback(t, 2)
			n.payAcrossPartitions()
			restoreImages := n.savePayerImages()
			keptBalance := n.payAcrossPartitions()
			n.waitUntilOwnPartitionPruned()
			if isArchiveBehind {
				require.NoError(t, n.Kill(n.NewContext(), n.ListArchiveNodes(1)))
				n.payAcrossPartitions()
			}

			restoreImages()

			if isArchiveBehind {
				require.NoError(t, n.Start(n.NewContext(), n.ListArchiveNodes(1)))
			}
			payerNodes, recipientNodes := n.splitNodes(1)
			n.waitForFailure(payerNodes, "the state may be old")
			n.waitForFailure(recipientNodes, replica.ErrPartitionSuspended.Error())
			n.resumePartitions()
			n.requireConsistentLedger(keptBalance)
		})
	}
}

// waitUntilOwnPartitionPruned is waitUntilPruned for nodes that host one partition.
func (n *testNetwork) waitUntilOwnPartitionPruned() {
	lastHeights := map[string]uint64{}
	for _, node := range n.ListValidatorNodes() {
		lastHeights[node.Directory] = n.getLogs(node)[0].LastBatchHeight
	}
	for _, node := range n.ListValidatorNodes() {
		n.waitUntil(func() bool { return n.getLogs(node)[0].FirstBatchHeight > lastHeights[node.Directory] })
	}
}

// waitUntilGapSkipped returns once the first archive has continued after a gap in the partition of member.
func (n *testNetwork) waitUntilGapSkipped(member localnet.Node) {
	partition := n.loadFiles(member).Partitions[0]
	n.waitUntil(func() bool { return len(n.getLogs(n.ListArchiveNodes(0)[0])[partition].MissingRanges) > 0 })
}

// hasRecoveryCause reports whether the first partition of node has cause.
func (n *testNetwork) hasRecoveryCause(node localnet.Node, cause recovery.Cause) bool {
	status, err := n.client.GetNodeStatus(n.NewContext(), netclient.ConvertNode(node.BuildEntry()))
	return err == nil && len(status.Partitions) > 0 && status.Partitions[0].RecoveryCause == string(cause)
}

// waitUntilResumedAlone waits for nodes whose partition has a resume statement that another may still lack.
// They then wait for the tip of that partition.
func (n *testNetwork) waitUntilResumedAlone(nodes []localnet.Node) {
	for _, node := range nodes {
		n.waitUntil(func() bool {
			return n.hasRecoveryCause(node, recovery.CauseMissingTip) || n.hasRecoveryCause(node, recovery.CauseSettled)
		})
	}
}

// The recipient's partition has used no lost batch before its savepoint, as the streams there show.
func TestSilentRollbackOfTheOnlyArchiveKeepsTheBatchesAfterAnIdleGap(t *testing.T) {
	n := launchNetwork(t, func(spec *testnet.Spec) {
		splitValidators(spec)
		spec.Config.History.ArchiveQuorum = 1
	})
	_, recipientNodes := n.splitNodes(1)
	n.payAcrossPartitions()
	n.WaitUntilDrained(n.ListNodes())
	restoreImages := n.savePayerImages()
	n.waitUntilOwnPartitionPruned()
	// The records show the loss, although no other partition has used a lost batch.
	restoreImages(testnet.DataDirectory)

	n.waitForFailure(recipientNodes, replica.ErrPartitionSuspended.Error())
	lastHeight, partition := n.getLogs(recipientNodes[0])[0].LastBatchHeight, n.loadFiles(recipientNodes[0]).Partitions[0]
	n.waitUntilGapSkipped(recipientNodes[0])
	path := n.proposeStatement("resume", "")
	proposal, err := governance.ReadProposal(path)
	require.NoError(t, err)
	named, _ := proposal.BuildResumeStatement().FindBatch(partition)
	require.GreaterOrEqual(t, uint64(named.Height), lastHeight)

	n.submitStatement("resume", path, "", n.ListValidatorNodes(0)...)
	for _, node := range n.ListValidatorNodes() {
		n.waitUntil(func() bool { return n.hasRecoveryCause(node, recovery.CauseSettled) })
	}
	n.WaitUntilReady(n.ListValidatorNodes())
	n.payAcrossPartitions()
}

// The batches between the archive's image and the validators' logs exist nowhere, and one of them has used the lost debit.
func TestSilentRollbackOfTheOnlyArchiveResumesAtItsEnd(t *testing.T) {
	n := launchNetwork(t, func(spec *testnet.Spec) {
		splitValidators(spec)
		spec.Config.History.ArchiveQuorum = 1
	})
	keptBalance := n.payAcrossPartitions()
	n.WaitUntilDrained(n.ListNodes())
	restoreImages := n.savePayerImages()
	n.payAcrossPartitions()
	n.waitUntilOwnPartitionPruned()

	restoreImages()

	_, recipientNodes := n.splitNodes(1)
	n.waitForFailure(recipientNodes, replica.ErrPartitionSuspended.Error())
	n.waitUntilGapSkipped(recipientNodes[0])
	n.proposeStatement("resume", "or pass --discard-gap")
	n.resumePartitions("--discard-gap")
	n.requireConsistentLedger(keptBalance)
}
