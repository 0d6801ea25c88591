package archive

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/audit"
	"github.com/corvane-pay/cairn/internal/localnet"
	"github.com/corvane-pay/cairn/internal/testnet"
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
		for _, path := range tables {
			table, err := os.OpenFile(path, os.O_WRONLY, 0)
			require.NoError(t, err)
			_, err = table.WriteString("overwritten")
			require.NoError(t, err)
			require.NoError(t, table.Close())
		}
		require.NoError(t, n.Start(n.NewContext(), nodes))
		isDiscarded := func() bool {
			log, err := os.ReadFile(nodes[0].GetPath(localnet.LogFile))
			return err == nil && bytes.Contains(log, []byte("discarding the corrupt checkpoint store"))
		}
		require.Eventually(t, isDiscarded, harness.Timeout, pollInterval)
		n.sendPayments(1, "credited")
		n.WaitUntilReady(nodes)
	}
	require.Empty(t, n.RequireCleanAudit(audit.Options{}).UncheckedNodes)
}
