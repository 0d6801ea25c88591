package archive

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/lab/localnet"
	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/ops/audit"
	"github.com/corvane-pay/cairn/test/harness"
)

func TestValidatorAndArchiveRebuildACorruptStore(t *testing.T) {
	n := launchNetwork(t, func(spec *testnet.Spec) { spec.Archives = 1 })
	// The discarded store then also held a committee change that the log depends on.
	require.NoError(t, n.Replace(n.NewContext(), n.ListValidatorNodes(3)))
	n.WaitUntilReady(n.ListNodes())
	n.sendPayments(3, "credited")
	n.waitUntilPruned()
	for _, nodes := range [][]localnet.Node{n.ListValidatorNodes(1), n.ListArchiveNodes()} {
		storePath := filepath.Join(n.loadFiles(nodes[0]).Config.DataDirectory, "store")
		require.NoError(t, n.Kill(n.NewContext(), nodes))
		tables, err := filepath.Glob(filepath.Join(storePath, "*.sst"))
		require.NoError(t, err)
		overwriteFileStarts(t, tables)
		require.NoError(t, n.Start(n.NewContext(), nodes))
		n.waitUntilDiscarded(nodes[0], storePath)
		n.sendPayments(1, "credited")
		n.WaitUntilReady(nodes)
	}
	require.Empty(t, n.RequireCleanAudit(audit.Options{}).UncheckedNodes)
}

func overwriteFileStarts(t *testing.T, paths []string) {
	for _, path := range paths {
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		require.NoError(t, err)
		_, err = file.WriteString("overwritten")
		require.NoError(t, err)
		require.NoError(t, file.Close())
	}
}

func (n *testNetwork) waitUntilDiscarded(node localnet.Node, storePath string) {
	require.Eventually(n.t, func() bool {
		log, err := os.ReadFile(node.GetPath(localnet.LogFile))
		return err == nil && bytes.Contains(log, []byte(`discarding the corrupt checkpoint store" path=`+storePath))
	}, harness.Timeout, pollInterval)
}
