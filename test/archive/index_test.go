package archive

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/storage"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

var smallIndexFiles = map[string]any{"window_batches": 8, "part_windows": 3}

func TestArchiveRebuildsItsHistoryIndex(t *testing.T) {
	n := launchNetwork(t, func(spec *testnet.Spec) {
		spec.Validators, spec.Partitions, spec.Archives = 1, 1, 1
		spec.Config.Testing.InternalOptions = map[string]any{"replica": map[string]any{"idle_interval": "50ms"}, "history_index": smallIndexFiles}
	})
	archive := n.ListArchiveNodes()
	indexPath := filepath.Join(n.loadFiles(archive[0]).Config.DataDirectory, "history")
	listParts := func() []string {
		paths, _ := filepath.Glob(filepath.Join(indexPath, "partition-0", "*.part")) // The pattern is valid.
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
	// isIndexed reports whether valid parts cover every batch up to the payments.
	isIndexed := func() bool {
		next := uint64(1)
		for _, path := range listParts() {
			var first, last uint64
			content, readErr := os.ReadFile(path)
			if _, err := fmt.Sscanf(filepath.Base(path), "%d-%d", &first, &last); err == nil && readErr == nil && first == next && !bytes.HasPrefix(content, []byte("overwritten")) {
				next = last + 1
			}
		}
		return next > paidHeight
	}
	requireCompleteIndex := func() {
		n.WaitUntilReady(archive)
		require.Equal(t, expectedRows, readRows())
		n.waitUntil(isIndexed)
		require.Equal(t, expectedRows, readRows())
		require.NoError(t, n.Kill(n.NewContext(), archive))
	}
	requireCompleteIndex()

	// The first release kept a Pebble database here.
	require.NoError(t, os.RemoveAll(indexPath))
	engine, err := storage.OpenPebbleEngine(vfs.Default, indexPath, slog.Default())
	require.NoError(t, err)
	require.NoError(t, errors.Join(engine.Write([]storage.Mutation{{Key: []byte{2}, Value: []byte{1}}}), engine.Sync(), engine.Close()))
	closeMarkers, _ := filepath.Glob(filepath.Join(indexPath, "CLOSED-*")) // That release wrote none.
	require.Len(t, closeMarkers, 1)
	require.NoError(t, os.Remove(closeMarkers[0]))
	require.NoError(t, n.Start(n.NewContext(), archive))
	requireCompleteIndex()
	remaining, err := filepath.Glob(filepath.Join(indexPath, "*"))
	require.NoError(t, err)
	require.Equal(t, []string{filepath.Join(indexPath, "LABEL"), filepath.Join(indexPath, "partition-0")}, remaining)

	for _, path := range listParts() {
		require.NoError(t, os.WriteFile(path, []byte("overwritten"), 0o600))
	}
	require.NoError(t, n.Start(n.NewContext(), archive))
	requireCompleteIndex()
	require.Contains(t, n.readLog(archive[0]), "rebuilding a file of the history index")
}
