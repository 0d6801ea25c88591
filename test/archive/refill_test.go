package archive

import (
	"encoding/binary"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
	"github.com/corvane-pay/cairn/internal/lab/localnet"
	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/ops/audit"
	"github.com/corvane-pay/cairn/internal/ops/offline"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/storage"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

func launchWithSmallSegments(t *testing.T, archiveCount int) *testNetwork {
	return launchNetwork(t, func(spec *testnet.Spec) {
		spec.Archives, spec.Config.Testing.InternalOptions = archiveCount, map[string]any{"storage": map[string]any{"segment_bytes": 2000}}
	})
}

// listSegments returns the paths of the segments of partition 0.
func (n *testNetwork) listSegments(node localnet.Node) []string {
	paths, err := filepath.Glob(filepath.Join(node.GetPath(testnet.DataDirectory), "log-0", "*.log"))
	require.NoError(n.t, err)
	return paths
}

// damageFirstCertificate flips one bit in the first certificate of a segment, and returns its height or 0.
func damageFirstCertificate(t *testing.T, path string) protocol.BatchHeight {
	const lengthOffset, kindOffset, heightOffset, dataOffset = 4, 8, 9, 49
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	for record := content; len(record) > dataOffset; record = record[dataOffset+binary.BigEndian.Uint32(record[lengthOffset:]):] {
		if storage.EntryKind(record[kindOffset]) == storage.EntryCertificate {
			record[dataOffset] ^= 1
			require.NoError(t, os.WriteFile(path, content, 0o600))
			return protocol.BatchHeight(binary.BigEndian.Uint64(record[heightOffset:]))
		}
	}
	return 0
}

// restartAndWaitForCompleteLogs returns when nodes report every batch from genesis as intact.
func (n *testNetwork) restartAndWaitForCompleteLogs(nodes []localnet.Node) {
	n.t.Helper()
	require.NoError(n.t, n.Start(n.NewContext(), nodes))
	n.WaitUntilReady(nodes)
	n.waitUntilLogs(nodes, func(_ int, log *cairnv1.LogStatus) bool {
		return apiconv.ParseBatchRanges(log.IntactRanges).CountBatches() == log.LastBatchHeight
	})
}

func TestOnlyArchiveKeepsItsDamagedSegmentAndReportsTheGap(t *testing.T) {
	n := launchNetwork(t, func(spec *testnet.Spec) { spec.Archives = 1 })
	archive := n.ListArchiveNodes()
	n.sendPayments(3, "credited")
	n.waitUntilPruned()
	require.NoError(t, n.Kill(n.NewContext(), archive))
	path := n.listSegments(archive[0])[0]
	require.EqualValues(t, 1, damageFirstCertificate(t, path))
	damaged, err := os.ReadFile(path)
	require.NoError(t, err)

	require.NoError(t, n.Start(n.NewContext(), archive))
	n.WaitUntilReady(archive)
	n.waitUntilPruned()

	kept, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, damaged, kept)
	log := n.getLogs(archive[0])[0]
	require.Equal(t, protocol.NewBatchRanges(1, 1), apiconv.ParseBatchRanges(log.MissingRanges))
	require.Equal(t, protocol.NewBatchRanges(2, protocol.BatchHeight(log.LastBatchHeight)), apiconv.ParseBatchRanges(log.IntactRanges))
	n.requireRefusal("batches 1 are damaged or absent", archive[0], "archive", "verify")
}

func TestArchiveRefillsItsPrefixAMiddleSegmentAndADamagedBatch(t *testing.T) {
	n := launchWithSmallSegments(t, 2)
	archive := n.ListArchiveNodes(0)
	paymentCount := 0
	for ; len(n.listSegments(archive[0])) < 6; paymentCount++ {
		n.sendPayments(1, "credited")
	}
	n.waitUntilPruned()
	require.NoError(t, n.Kill(n.NewContext(), archive))
	segments := n.listSegments(archive[0])
	require.NoError(t, os.Remove(segments[0]))
	require.NoError(t, os.Remove(segments[2]))
	require.Positive(t, damageFirstCertificate(t, segments[4]))
	// Without these, the archive must execute and index the missing batches again.
	for _, name := range []string{"store", "history"} {
		require.NoError(t, os.RemoveAll(filepath.Join(archive[0].GetPath(testnet.DataDirectory), name)))
	}

	n.restartAndWaitForCompleteLogs(archive)

	require.Equal(t, paymentCount, n.countVerifiedOperations(archive[0]))
	n.RequireCleanAudit(audit.Options{})
}

func TestValidatorKeepsItsHistoryAfterDamageInTheReplayRange(t *testing.T) {
	n := launchWithSmallSegments(t, 0)
	validator := n.ListValidatorNodes(3)
	n.runCommand(0, nil, "load", "--network", n.Path, "--rate", "60", "--duration", "4s")
	require.NoError(t, n.Kill(n.NewContext(), validator))
	restartHeight := runOffline[offline.PartitionInspection](n, validator[0], "inspect")[0].RestartHeight
	segments := n.listSegments(validator[0])
	var damagedHeight protocol.BatchHeight
	for index := len(segments) - 3; damagedHeight == 0; index-- {
		damagedHeight = damageFirstCertificate(t, segments[index])
	}
	t.Logf("batch %d is damaged, and the oldest savepoint replays from batch %d", damagedHeight, restartHeight)

	n.restartAndWaitForCompleteLogs(validator)

	require.Positive(t, n.countVerifiedOperations(validator[0]))
	n.RequireCleanAudit(audit.Options{})
}

func TestPruningNeedsTwoIntactCopiesOnlineAndOffline(t *testing.T) {
	n := launchWithSmallSegments(t, 2)
	archives, validators := n.ListArchiveNodes(), n.ListValidatorNodes()
	require.NoError(t, n.Kill(n.NewContext(), archives[:1]))
	n.sendPayments(5, "credited")
	n.requireUnprunedAfter(archives[0])
	stored := runOffline[offline.PartitionInspection](n, archives[0], "inspect")

	// Without peers, the first archive answers but cannot catch up.
	require.NoError(t, n.Kill(n.NewContext(), append(validators, archives[1])))
	require.NoError(t, n.Start(n.NewContext(), archives[:1]))
	files := n.loadFiles(validators[0])
	files.Config.History.ArchiveQuorum, files.Config.History.AllowSingleCopy = 1, true
	ctx := n.NewContext()
	pruned, err := files.PruneLogs(ctx)
	for err != nil && ctx.Err() == nil {
		pruned, err = files.PruneLogs(ctx)
	}
	require.NoError(t, err)
	for partition, result := range pruned {
		require.LessOrEqual(t, result.FirstBatchHeight, stored[partition].LastBatchHeight+1)
	}
	n.requireRefusal("1 archives reported", validators[0], "prune")
}

func TestOfflinePruningContinuesAfterABatchThatNoArchiveHas(t *testing.T) {
	n := launchWithSmallSegments(t, 2)
	archive, validator := n.ListArchiveNodes()[:1], n.ListValidatorNodes(3)
	require.NoError(t, n.Kill(n.NewContext(), n.ListArchiveNodes()[1:])) // Running validators then prune nothing.
	n.sendPayments(5, "credited")
	n.waitForSavepoints()
	// Without peers, the archive cannot refill the validator's first batch.
	require.NoError(t, n.Kill(n.NewContext(), n.ListNodes()))
	segments := n.listSegments(validator[0])
	for _, path := range n.listSegments(archive[0]) {
		if filepath.Base(path) <= filepath.Base(segments[0]) {
			require.NoError(t, os.Remove(path))
		}
	}
	require.NoError(t, n.Start(n.NewContext(), archive))

	files := n.loadFiles(validator[0])
	files.Config.History.ArchiveQuorum, files.Config.History.AllowSingleCopy = 1, true
	n.waitUntil(func() bool {
		pruned, err := files.PruneLogs(n.NewContext())
		return err == nil && pruned[0].FreedBytes > 0
	})
	remaining := n.listSegments(validator[0])
	require.Less(t, len(remaining), len(segments))
	require.Equal(t, segments[0], remaining[0])

	require.NoError(t, n.Start(n.NewContext(), n.ListNodes()))
	n.WaitUntilReady(n.ListNodes())
	n.waitUntilLogs(n.ListNodes(), func(_ int, log *cairnv1.LogStatus) bool { return len(log.MissingRanges) == 0 })
	output, err := os.ReadFile(validator[0].GetPath(localnet.LogFile))
	require.NoError(t, err)
	require.NotContains(t, string(output), "damaged or absent")
	n.RequireCleanAudit(audit.Options{})
}

func TestArchiveVerificationNeedsScratchSpaceForTheStateOnly(t *testing.T) {
	n := launchNetwork(t, func(spec *testnet.Spec) { spec.Archives = 1 })
	n.runCommand(0, nil, "load", "--network", n.Path, "--rate", "200", "--duration", "30s")
	archives := n.ListArchiveNodes()
	require.NoError(t, n.Terminate(n.NewContext(), archives))
	files, scratchPath := n.loadFiles(archives[0]), t.TempDir()
	_, err := files.VerifyArchive(n.NewContext(), offline.VerifyOptions{ScratchPath: scratchPath})
	require.NoError(t, err)

	countKeys := func(path string) int {
		engine, err := storage.OpenPebbleEngine(vfs.Default, path, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		defer func() { require.NoError(t, engine.Close()) }()
		partition, err := storage.NewStore(engine, nil).OpenPartition(0)
		require.NoError(t, err)
		keys, err := partition.ListKeys()
		require.NoError(t, err)
		return len(keys)
	}
	scratchCount, storeCount := countKeys(filepath.Join(scratchPath, "0")), countKeys(filepath.Join(files.Config.DataDirectory, "store"))
	t.Logf("the scratch store has %d keys, and the archive's store %d", scratchCount, storeCount)
	require.LessOrEqual(t, scratchCount, 3*storeCount)
}
