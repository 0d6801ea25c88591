package archive

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/storage"
	"github.com/corvane-pay/cairn/internal/storage/history"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
	"github.com/corvane-pay/cairn/test/harness"
)

func TestArchiveRebuildsItsHistoryIndex(t *testing.T) {
	n := launchNetwork(t, func(spec *testnet.Spec) {
		spec.Validators, spec.Partitions, spec.Archives = 1, 1, 1
		// The index saves a window only after about a thousand batches.
		spec.Config.Testing.InternalOptions = map[string]any{"replica": map[string]any{"batch_interval": "1ms", "idle_interval": "1ms"}}
	})
	archive := n.ListArchiveNodes()
	indexPath := filepath.Join(n.loadFiles(archive[0]).Config.DataDirectory, "history")
	listTables := func() []string {
		paths, _ := filepath.Glob(filepath.Join(indexPath, "*.sst")) // The pattern is valid.
		return paths
	}
	readRows := func() (rows []string) {
		_, err := n.client.StreamStatement(n.NewContext(), 1, time.Time{}, time.Time{}, func(page []*cairnv1.StatementRow) error {
			for _, row := range page {
				rows = append(rows, row.String())
			}
			return nil
		})
		require.NoError(t, err)
		return rows
	}
	n.sendPayments(5, "credited")
	paidHeight := n.getLogs(n.ListValidatorNodes()[0])[0].LastBatchHeight
	n.waitUntilPruned()
	expectedRows := readRows()
	require.Len(t, expectedRows, 5)
	// Each window is one table. The next one completes the index of the payments.
	expectedTableCount := len(listTables()) + 1
	requireCompleteIndex := func() {
		require.Eventually(t, func() bool { return len(listTables()) >= expectedTableCount }, harness.Timeout, pollInterval)
		n.WaitUntilReady(archive)
		require.Equal(t, expectedRows, readRows())
		require.NoError(t, n.Kill(n.NewContext(), archive))
		engine, err := storage.OpenPebbleEngine(vfs.Default, indexPath, slog.Default())
		require.NoError(t, err)
		index, err := history.OpenIndex(engine, 0)
		require.NoError(t, errors.Join(err, engine.Close()))
		require.Greater(t, uint64(index.NextHeight()), paidHeight)
	}
	requireCompleteIndex()

	require.NoError(t, os.RemoveAll(indexPath))
	require.NoError(t, n.Start(n.NewContext(), archive))
	requireCompleteIndex()

	overwriteFileStarts(t, listTables())
	require.NoError(t, n.Start(n.NewContext(), archive))
	n.waitUntilDiscarded(archive[0], indexPath)
	requireCompleteIndex()
}
