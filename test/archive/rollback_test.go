package archive

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/lab/localnet"
	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/ops/config"
	"github.com/corvane-pay/cairn/internal/ops/netclient"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/recovery"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
	"github.com/corvane-pay/cairn/test/harness"
)

// launchWithDirectoryStore returns a network whose archives keep their whole logs, and the directory of its objects.
func launchWithDirectoryStore(t *testing.T, adjustments ...func(*testnet.Spec)) (_ *testNetwork, storePath string) {
	directory := filepath.Join(harness.CreateDirectory(t), "store")
	n := launchNetwork(t, func(spec *testnet.Spec) {
		spec.Archives, spec.Config.History.StoreURLs = 2, []string{"file://" + directory}
		spec.Config.Testing.TraceFile = "" // The lost batches are certified again with other content.
		for _, adjustSpec := range adjustments {
			adjustSpec(spec)
		}
	})
	return n, filepath.Join(directory, n.Directory.Genesis.Network().ID.String())
}

// saveMachineImages restarts every node, and copies its files meanwhile. restoreImages kills the nodes, and returns them to those copies.
func (n *testNetwork) saveMachineImages() (restoreImages func()) {
	images := n.t.TempDir()
	getImagePath := func(node localnet.Node) string { return filepath.Join(images, filepath.Base(node.GetPath(""))) }
	require.NoError(n.t, n.Terminate(n.NewContext(), n.ListNodes()))
	for _, node := range n.ListNodes() {
		for _, name := range []string{testnet.DataDirectory, "launched"} {
			require.NoError(n.t, os.CopyFS(filepath.Join(getImagePath(node), name), os.DirFS(node.GetPath(name))))
		}
	}
	require.NoError(n.t, n.Start(n.NewContext(), n.ListNodes()))
	n.WaitUntilReady(n.ListNodes())
	return func() {
		require.NoError(n.t, n.Kill(n.NewContext(), n.ListNodes()))
		for _, node := range n.ListNodes() {
			for _, name := range []string{testnet.DataDirectory, "launched"} {
				require.NoError(n.t, os.RemoveAll(node.GetPath(name)))
				require.NoError(n.t, os.CopyFS(node.GetPath(name), os.DirFS(filepath.Join(getImagePath(node), name))))
			}
		}
	}
}

// waitUntilUploaded returns when the stores have every batch that is certified now.
func (n *testNetwork) waitUntilUploaded() {
	var logs []*cairnv1.LogStatus
	for _, node := range n.ListValidatorNodes(0) { // They host the partitions in order.
		logs = append(logs, n.getLogs(node)...)
	}
	n.waitUntilLogs(n.ListArchiveNodes(), func(partition int, log *cairnv1.LogStatus) bool {
		return log.GetStoredBatchHeight() > logs[partition].LastBatchHeight
	})
}

// startOutage makes every request for the objects below path fail.
func startOutage(t *testing.T, path string) (endOutage func()) {
	require.NoError(t, os.Rename(path, path+".down"))
	require.NoError(t, os.Symlink(path, path))
	return func() {
		require.NoError(t, os.Remove(path))
		require.NoError(t, os.Rename(path+".down", path))
	}
}

func TestStoreOutageAfterARollbackOfEveryMachineConservesTheSupply(t *testing.T) {
	n, storePath := launchWithDirectoryStore(t)
	n.payAcrossPartitions()
	restoreImages := n.saveMachineImages()
	storedBalance := n.payAcrossPartitions()
	n.waitUntilUploaded()
	restoreImages()

	endOutage := startOutage(t, filepath.Join(storePath, "partition-1"))
	require.NoError(t, n.Start(n.NewContext(), n.ListNodes()))
	for _, archive := range n.ListArchiveNodes() {
		n.waitUntil(func() bool {
			return strings.Contains(n.readLog(archive), `cannot read the end of the history store" partition=1`)
		})
	}
	endOutage()

	n.resumeFromStore()
	n.requireConsistentLedger(storedBalance)
}

// resumeFromStore requires that the network waits for a resume statement, and submits one.
func (n *testNetwork) resumeFromStore() {
	n.t.Helper()
	n.waitUntil(func() bool {
		return slices.ContainsFunc(n.ListValidatorNodes(0), func(node localnet.Node) bool { return strings.Contains(n.readLog(node), "is from a history store") })
	})
	n.submitStatement("resume", n.proposeStatement("resume", ""), "", n.ListValidatorNodes(0)...)
	n.waitUntilRolledBack()
}

// listStoredSegments returns the paths of the segments of partition, in ascending order.
func (n *testNetwork) listStoredSegments(storePath string, partition protocol.PartitionID) []string {
	paths, err := filepath.Glob(filepath.Join(storePath, fmt.Sprint("partition-", partition), "segments", "*", "*", "*.segment"))
	require.NoError(n.t, err)
	return paths
}

// saveStoredEnd returns a function that deletes the later segments of partition, as if its uploads had ended now.
func (n *testNetwork) saveStoredEnd(storePath string, partition protocol.PartitionID) (deleteLaterSegments func()) {
	n.waitUntilUploaded()
	uploaded := n.listStoredSegments(storePath, partition)
	return func() {
		for _, path := range n.listStoredSegments(storePath, partition) {
			if !slices.Contains(uploaded, path) {
				require.NoError(n.t, os.Remove(path))
			}
		}
	}
}

func TestRollbackOfEveryMachineEndsUnequalUploadsAtOneCut(t *testing.T) {
	for name, test := range map[string]struct {
		isPayerBehind, endsBeforeImages bool
		// keptPaymentCount counts the payments after the images.
		keptPaymentCount protocol.Amount
	}{
		"debit is lost":                   {true, false, 1},
		"credit is lost":                  {false, false, 2},
		"only one partition is continued": {true, true, 0},
	} {
		t.Run(name, func(t *testing.T) {
			n, storePath := launchWithDirectoryStore(t)
			behind := n.client.Network().PartitionOf(1)
			if !test.isPayerBehind {
				behind = 1 - behind
			}
			balance := n.payAcrossPartitions()
			deleteLaterSegments := n.saveStoredEnd(storePath, behind)
			restoreImages := n.saveMachineImages()
			n.payAcrossPartitions()
			if !test.endsBeforeImages {
				deleteLaterSegments = n.saveStoredEnd(storePath, behind)
			}
			n.payAcrossPartitions()
			n.waitUntilUploaded()
			restoreImages()
			deleteLaterSegments()

			require.NoError(t, n.Start(n.NewContext(), n.ListNodes()))

			n.resumeFromStore()
			n.requireConsistentLedger(balance + test.keptPaymentCount)
		})
	}
}

func TestOperatorStepDoesNotCancelTheDemandForAResumeStatement(t *testing.T) {
	t.Parallel()
	for _, step := range []string{"later store end", "removed store", "restart without records"} {
		t.Run(step, func(t *testing.T) {
			n, storePath := launchWithDirectoryStore(t)
			validators, payerPartition := n.ListValidatorNodes(), n.client.Network().PartitionOf(1)
			n.payAcrossPartitions()
			restoreImages := n.saveMachineImages()
			keptBalance := n.payAcrossPartitions()
			deleteDebitSegments, deleteCreditSegments := n.saveStoredEnd(storePath, payerPartition), n.saveStoredEnd(storePath, 1-payerPartition)
			n.waitUntilUploaded()
			deleteLastDebitSegments := n.saveStoredEnd(storePath, payerPartition)
			n.payAcrossPartitions()
			n.waitUntilUploaded()
			restoreImages()
			deleteLastDebitSegments()
			laterStorePath := t.TempDir()
			switch step {
			case "later store end":
				require.NoError(t, os.CopyFS(laterStorePath, os.DirFS(storePath)))
				deleteDebitSegments()
				deleteCreditSegments()
			case "restart without records":
				for _, node := range n.ListNodes() {
					require.NoError(t, os.RemoveAll(node.GetPath("launched")))
				}
			}
			require.NoError(t, n.Start(n.NewContext(), n.ListNodes()))
			n.waitUntilRefusing(validators)

			restarted := n.ListArchiveNodes()
			switch step {
			case "later store end":
				require.NoError(t, n.Terminate(n.NewContext(), restarted))
				require.NoError(t, os.RemoveAll(storePath))
				require.NoError(t, os.CopyFS(storePath, os.DirFS(laterStorePath)))
			case "removed store":
				require.NoError(t, n.Terminate(n.NewContext(), restarted))
				for _, archive := range restarted {
					n.updateConfig(archive, func(node *config.Node) { node.History.StoreURLs = nil })
				}
			case "restart without records":
				restarted = validators
				require.NoError(t, n.Terminate(n.NewContext(), restarted))
			}
			require.NoError(t, n.Start(n.NewContext(), restarted))

			n.waitUntilRefusing(validators)
			if step == "removed store" { // Only restarted members show that the archives' new answers are marked.
				require.NoError(t, n.Terminate(n.NewContext(), validators))
				require.NoError(t, n.Start(n.NewContext(), validators))
				n.waitForFailure(validators, "is from a history store")
			}
			n.submitStatement("resume", n.proposeStatement("resume", ""), "", n.ListValidatorNodes(0)...)
			n.waitUntilRolledBack()
			n.requireConsistentLedger(keptBalance)
		})
	}
}

// waitUntilRefusing returns when every partition of nodes demands a resume statement, and has the last batch of every archive.
func (n *testNetwork) waitUntilRefusing(nodes []localnet.Node) {
	n.t.Helper()
	n.waitUntil(func() bool {
		lastHeights := map[int]uint64{}
		for _, node := range slices.Concat(n.ListArchiveNodes(), nodes) {
			status, err := n.client.GetNodeStatus(n.NewContext(), netclient.ConvertNode(node.BuildEntry()))
			if err != nil || len(status.Partitions) < n.Spec.CountPartitions() {
				return false
			}
			for index, partition := range status.Partitions {
				if height := partition.Log.GetLastBatchHeight(); node.BuildEntry().Archive {
					lastHeights[index] = max(lastHeights[index], height)
				} else if height < lastHeights[index] || !strings.Contains(partition.Failure, "the state may be old") {
					return false
				}
			}
		}
		return true
	})
}

func TestRestartOfEveryNodeNeedsNoStore(t *testing.T) {
	n, storePath := launchWithDirectoryStore(t)
	require.NoError(t, n.Terminate(n.NewContext(), n.ListArchiveNodes(0))) // The store will be ahead of its logs.
	balance := n.payAcrossPartitions()
	require.NoError(t, n.Kill(n.NewContext(), n.ListNodes()))
	startOutage(t, storePath)

	require.NoError(t, n.Start(n.NewContext(), n.ListNodes()))

	n.WaitUntilReady(n.ListValidatorNodes())
	require.Equal(t, balance+1, n.payAcrossPartitions())
}

func TestPartitionOnItsImagesWaitsForAnotherThatStartsLate(t *testing.T) {
	n, storePath := launchWithDirectoryStore(t, func(spec *testnet.Spec) {
		spec.NodesPerValidator = 2
		spec.Config.Testing.InternalOptions = map[string]any{"replica": map[string]any{"consensus": map[string]any{"long_fence_grace": "2s"}}}
	})
	payerNodes, recipientNodes := n.splitNodes(1)
	keptBalance := n.payAcrossPartitions()
	deleteLaterSegments := n.saveStoredEnd(storePath, n.client.Network().PartitionOf(1))
	restoreImages := n.saveMachineImages()
	n.payAcrossPartitions()
	n.waitUntilUploaded()
	restoreImages()
	deleteLaterSegments()

	require.NoError(t, n.Start(n.NewContext(), slices.Concat(payerNodes, n.ListArchiveNodes())))
	for _, node := range payerNodes { // This cause follows the end of every grace period.
		n.waitUntil(func() bool { return n.hasRecoveryCause(node, recovery.CausePartitionUnknown) })
	}
	require.NoError(t, n.Start(n.NewContext(), recipientNodes))
	n.resumeFromStore()

	n.requireConsistentLedger(keptBalance)
}
