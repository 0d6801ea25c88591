package node

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica"
	"github.com/corvane-pay/cairn/internal/replica/consensus"
	"github.com/corvane-pay/cairn/internal/storage"
)

func TestProgressFileKeepsTheLatestRecord(t *testing.T) {
	prefix := filepath.Join(t.TempDir(), launchDirectory, "network-0")
	for range 2 {
		_, progress, hasLaunched := openProgressFile(prefix)
		require.Zero(t, progress)
		require.False(t, hasLaunched)
	}
	file, _, _ := openProgressFile(prefix)
	record := consensus.ProgressRecord{Height: 7, Epoch: 2, Timestamp: 9, HeaderHash: protocol.Hash{1}}
	file.writeRecord(record)
	require.NoError(t, file.syncFile())
	_, progress, hasLaunched := openProgressFile(prefix)
	require.Equal(t, consensus.Progress{Record: record}, progress)
	require.True(t, hasLaunched)

	damaged := encodeProgressRecord(record)
	damaged[1] ^= 1
	require.NoError(t, os.WriteFile(file.path, damaged, 0o600))
	_, progress, hasLaunched = openProgressFile(prefix)
	require.Zero(t, progress)
	require.True(t, hasLaunched)
}

func TestLaunchRecordOfAnEarlierReleaseCounts(t *testing.T) {
	prefix := filepath.Join(t.TempDir(), "network-0")
	require.NoError(t, os.WriteFile(prefix, nil, 0o600))
	_, progress, hasLaunched := openProgressFile(prefix)
	require.Zero(t, progress)
	require.True(t, hasLaunched)
}

func TestUnwritableProgressFileIsReportedAndRetried(t *testing.T) {
	directory := filepath.Join(t.TempDir(), launchDirectory)
	keyFile := filepath.Join(filepath.Dir(directory), "node.key")
	require.NoError(t, os.WriteFile(directory, nil, 0o600))
	file, progress, _ := openProgressFile(filepath.Join(directory, "network-0"))
	require.Error(t, progress.Err)
	require.Error(t, file.syncFile())
	require.Error(t, CheckLaunchDirectory(keyFile))

	require.NoError(t, os.Remove(directory))
	require.NoError(t, CheckLaunchDirectory(keyFile))
	file.writeRecord(consensus.ProgressRecord{Height: 1})
	require.NoError(t, file.syncFile())
}

func TestPartitionThatTheNodeHasNotHostedIsMarkedUntilItsNextBatch(t *testing.T) {
	logger := slog.New(slog.DiscardHandler)
	n := &node{config: createNode(t, 1).config, logger: logger, warnings: warningSet{logger: logger}}
	require.NoError(t, n.loadFiles())
	directory, err := storage.OpenDirectory(vfs.NewMem(), "/data", storage.Identity{}, storage.DefaultOptions(), nil, logger)
	require.NoError(t, err)
	defer directory.Close()
	_, _, err = directory.OpenLog(1)
	require.NoError(t, err)
	configureReplica := func() *replica.Config {
		config := &replica.Config{Partition: 1}
		require.NoError(t, n.configureProgress(&replicaSet{directory: directory}, config))
		return config
	}
	require.NoError(t, n.markUnhostedPartitions(directory))
	require.False(t, configureReplica().Progress.WasUnhosted)

	n.partitionIDs = []protocol.PartitionID{0}
	require.NoError(t, n.markUnhostedPartitions(directory))
	require.True(t, configureReplica().Progress.WasUnhosted)
	require.True(t, configureReplica().Progress.WasUnhosted, "a second start")

	require.NoError(t, configureReplica().RecordProgress(consensus.ProgressRecord{Height: 1}))
	require.False(t, configureReplica().Progress.WasUnhosted)
}
