package archive

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/lab/localnet"
	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/ops/audit"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
	"github.com/corvane-pay/cairn/test/harness"
)

// launchWithDirectoryStore returns a network whose archives keep their whole logs, and the directory of its objects.
func launchWithDirectoryStore(t *testing.T) (_ *testNetwork, storePath string) {
	directory := filepath.Join(harness.CreateDirectory(t), "store")
	n := launchNetwork(t, func(spec *testnet.Spec) {
		spec.Archives, spec.Config.History.StoreURLs = 2, []string{"file://" + directory}
		spec.Config.Testing.TraceFile = "" // The lost batches are certified again with other content.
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
	logs := n.getLogs(n.ListValidatorNodes()[0])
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
		n.waitUntil(func() bool { return strings.Contains(n.readLog(archive), `cannot read the end of the history store" partition=1`) })
	}
	endOutage()

	n.WaitUntilReady(n.ListNodes())
	n.RequireCleanAudit(audit.Options{})
	require.Equal(t, storedBalance+1, n.payAcrossPartitions())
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
