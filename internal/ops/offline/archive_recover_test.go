package offline

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	"github.com/corvane-pay/cairn/internal/storage"
	"github.com/corvane-pay/cairn/internal/storage/historystore"
)

// idleHistory is an executed partition with one empty batch for each of some checkpoint intervals.
type idleHistory struct {
	*partitionReplay
	node *Node
	log  *storage.Log
}

func createEmptyLog(t *testing.T) *storage.Log {
	log, _, err := storage.OpenLog(vfs.NewMem(), "log", 1, nil)
	require.NoError(t, err)
	return log
}

func executeIdleHistory(t *testing.T, node *Node, id protocol.PartitionID, intervals ...int) *idleHistory {
	replay, err := node.startReplay(t.Context(), &period{partition: &archivedPartition{id: id}}, storage.NewStore(storage.NewMemoryEngine(nil), nil))
	require.NoError(t, err)
	key, err := netdir.ReadKeyFile(node.Config.KeyFile)
	require.NoError(t, err)
	committee := &protocoltest.Committee{Network: node.Verifier.Network(), Record: *node.Verifier.LatestEpoch(), Members: []protocol.Signer{key.NewSigner()}}
	target := &importTarget{log: createEmptyLog(t)}
	for _, interval := range intervals {
		timestamp := node.Genesis.Timestamp.Add(time.Duration(interval) * node.Genesis.CheckpointInterval)
		header, body := buildNextBatch(t, replay, engine.BuildInput{Timestamp: timestamp, Epoch: node.Verifier.LatestEpoch()})
		certificate := committee.CertifyHeader(header, protocol.PhaseCommit)
		require.NoError(t, replay.executeBatch(&engine.Batch{Certificate: certificate, Body: body}))
		require.NoError(t, target.appendBatch(codec.Encode(certificate), body.Encoded()))
		require.NoError(t, target.flushEntries())
	}
	return &idleHistory{replay, node, target.log}
}

// uploadSegments stores every batch but the last, which seals no segment, and returns the store.
func (h *idleHistory) uploadSegments(t *testing.T, address string) *historystore.Store {
	stores, err := historystore.OpenStores([]string{address}, h.node.Verifier)
	require.NoError(t, err)
	p := historystore.StartPartition(t.Context(), historystore.Config{
		Stores: stores, Partition: h.Partition, Log: h.log, ScrubInterval: time.Hour, Logger: slog.New(slog.DiscardHandler),
	})
	defer p.Stop()
	require.Eventually(t, func() bool { return p.GetConfirmedHeight() == h.BatchHeight-1 }, time.Minute, time.Millisecond)
	return stores[0]
}

func TestRepeatedRecoveryDiscardsNothingMore(t *testing.T) {
	node, address := createGenesisNode(t, 1), "file://"+t.TempDir()
	node.Config.History.StoreURLs = []string{address}
	for _, id := range node.Partitions {
		executeIdleHistory(t, node, id, 1, 2, 3, 4, 5, 6, 7).uploadSegments(t, address)
	}
	before := node.Genesis.Timestamp.Add(5 * node.Genesis.CheckpointInterval).Time()
	for _, before := range []time.Time{before, before, {}} {
		recovery, err := node.PlanRecovery(t.Context(), before)
		require.NoError(t, err)
		_, err = recovery.Apply(t.Context())
		require.NoError(t, err)
		for _, partition := range recovery.Partitions {
			require.EqualValues(t, 4, partition.BatchHeight)
		}
	}
}

func TestRepeatedRecoveryAcceptsAGapBeyondTheAppliedCut(t *testing.T) {
	for name, test := range map[string]struct {
		uploadedHeights []protocol.BatchHeight
		expectedHeight  protocol.BatchHeight
	}{
		"gap after the cut":    {[]protocol.BatchHeight{7}, 4},
		"gap after one upload": {[]protocol.BatchHeight{5, 7}, 5},
		"no gap":               {[]protocol.BatchHeight{5, 6, 7}, 7},
	} {
		t.Run(name, func(t *testing.T) {
			node, directory := createGenesisNode(t, 1), t.TempDir()
			node.Config.History.StoreURLs = []string{"file://" + directory}
			for _, id := range node.Partitions {
				executeIdleHistory(t, node, id, 1, 2, 3, 4, 5, 6, 7, 8).uploadSegments(t, "file://"+directory)
			}
			first, err := node.PlanRecovery(t.Context(), node.Genesis.Timestamp.Add(5*node.Genesis.CheckpointInterval).Time())
			require.NoError(t, err)
			discardedDirectory, err := first.Apply(t.Context())
			require.NoError(t, err)
			root := filepath.Join(directory, node.Verifier.Network().ID.String())
			formatName := func(height protocol.BatchHeight) string {
				return historystore.FormatSegmentName(0, protocol.BatchRange{First: height, Last: height})
			}
			for _, height := range test.uploadedHeights { // These uploads were in flight during Apply.
				require.NoError(t, os.Link(filepath.Join(root, discardedDirectory, formatName(height)), filepath.Join(root, formatName(height))))
			}

			second, err := node.PlanRecovery(t.Context(), time.Time{})

			require.NoError(t, err)
			require.Equal(t, test.expectedHeight, second.Partitions[0].BatchHeight)
			require.EqualValues(t, 7-test.expectedHeight, second.Partitions[0].DiscardedBatchCount)
			require.Equal(t, first.ListLastBatches()[1:], second.ListLastBatches()[1:])

			require.NoError(t, os.Remove(filepath.Join(root, formatName(3))))
			_, err = node.PlanRecovery(t.Context(), time.Time{})
			require.ErrorIs(t, err, historystore.ErrNotStored, "a gap below the cut is a loss")
		})
	}
}

func TestRecoveryCanGiveUpAnUnverifiableEnd(t *testing.T) {
	for name, expectedHeight := range map[string]protocol.BatchHeight{"absent epoch": 2, "damaged epoch": 2, "empty last segment": 6} {
		t.Run(name, func(t *testing.T) {
			node, directory := createGenesisNode(t, 1), t.TempDir()
			node.Config.History.StoreURLs = []string{"file://" + directory}
			writeObject := func(name string, content []byte) string {
				path := filepath.Join(directory, node.Verifier.Network().ID.String(), name)
				require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
				require.NoError(t, os.WriteFile(path, content, 0o600))
				return path
			}
			for _, id := range node.Partitions {
				history := executeIdleHistory(t, node, id, 1, 2, 3, 4, 5, 6, 7, 8, 9)
				if strings.HasSuffix(name, "epoch") {
					history = history.recertifyInNextEpoch(t, 4)
				}
				history.uploadSegments(t, "file://"+directory)
			}
			require.NoError(t, os.RemoveAll(filepath.Join(directory, node.Verifier.Network().ID.String(), "epochs")))
			var damagedPaths []string
			switch name {
			case "damaged epoch":
				damagedPaths = append(damagedPaths, writeObject("epochs/000000000001.epoch", nil), writeObject("epochs/000000000002.epoch", nil))
			case "empty last segment":
				damagedPaths = append(damagedPaths, writeObject(historystore.FormatSegmentName(0, protocol.BatchRange{First: 8, Last: 8}), nil))
			}

			before := node.Genesis.Timestamp.Add(time.Duration(expectedHeight+1) * node.Genesis.CheckpointInterval).Time()
			for _, tooLate := range []time.Time{{}, before.Add(time.Millisecond)} {
				_, err := node.PlanRecovery(t.Context(), tooLate)
				require.ErrorContains(t, err, "--before "+before.Format(time.RFC3339Nano))
			}
			for _, before := range []time.Time{before, {}} {
				recovery, err := node.PlanRecovery(t.Context(), before)
				require.NoError(t, err)
				require.Equal(t, expectedHeight, recovery.Partitions[0].BatchHeight)
				require.Equal(t, !before.IsZero(), recovery.Partitions[0].DiscardedBatchCount == uint64(8-expectedHeight))
				_, err = recovery.Apply(t.Context())
				require.NoError(t, err)
			}
			for _, path := range damagedPaths {
				require.NoFileExists(t, path)
			}
		})
	}
}

// recertifyInNextEpoch returns h with the batches from height first on certified in an epoch that only the result's node knows.
func (h *idleHistory) recertifyInNextEpoch(t *testing.T, first protocol.BatchHeight) *idleHistory {
	key, err := netdir.ReadKeyFile(h.node.Config.KeyFile)
	require.NoError(t, err)
	committee := &protocoltest.Committee{Network: h.node.Verifier.Network(), Record: *h.node.Verifier.LatestEpoch(), Members: []protocol.Signer{key.NewSigner()}}
	keyring, err := netdir.OpenKeyring(filepath.Dir(h.node.Config.GenesisFile))
	require.NoError(t, err)
	for _, key := range keyring.GovernanceKeys {
		committee.Governance = append(committee.Governance, key.NewSigner())
	}
	next, change := committee.ProposeSuccessor()
	node := &Node{Genesis: h.node.Genesis}
	node.Verifier, err = protocol.NewVerifier(node.Genesis, protocol.Ed25519, nil)
	require.NoError(t, err)
	require.NoError(t, node.Verifier.AddEpochChange(committee.CertifyChange(change, protocol.ResultApplied)))
	target, parent := &importTarget{log: createEmptyLog(t)}, node.Genesis.Certificate(h.Partition).Header.ComputeHash()
	var epochStart protocol.Timestamp
	for height := protocol.BatchHeight(1); height <= h.BatchHeight; height++ {
		header, err := h.log.ReadHeader(height)
		require.NoError(t, err)
		if header.Parent = parent; height == first {
			committee, epochStart = next, header.Timestamp
		}
		header.EpochStart = epochStart
		certificate, body := committee.CertifyEmptyBatch(*header)
		require.NoError(t, target.appendBatch(codec.Encode(certificate), body))
		parent = certificate.Header.ComputeHash()
	}
	require.NoError(t, target.flushEntries())
	return &idleHistory{h.partitionReplay, node, target.log}
}

// No store has a resume record in the following tests, as after a recovery with an earlier release.
func TestLogIsNotContinuedWithADiscardedHistory(t *testing.T) {
	node := createGenesisNode(t, 1)
	discarded, resumed := executeIdleHistory(t, node, 0, 1, 2, 3, 4, 5, 6, 7, 8), executeIdleHistory(t, node, 0, 1, 2, 20, 21)
	stores := []*historystore.Store{discarded.uploadSegments(t, "file://"+t.TempDir()), resumed.uploadSegments(t, "file://"+t.TempDir())}
	emptyLog := createEmptyLog(t)

	loadPartitionHistory(t, node, stores[:1], resumed.store, resumed.log)
	loadPartitionHistory(t, node, stores, resumed.store, emptyLog)

	for log, expected := range map[*storage.Log]protocol.BatchHeight{resumed.log: 4, emptyLog: 3} {
		_, last := log.Bounds()
		require.Equal(t, expected, last)
	}
}

func TestSnapshotOfADiscardedHistoryIsNotUsed(t *testing.T) {
	node, address := createGenesisNode(t, 1), "file://"+t.TempDir()
	node.Config.History.StoreURLs = []string{address}
	var store *historystore.Store
	for _, id := range node.Partitions {
		store = executeIdleHistory(t, node, id, 1, 2, 20, 21, 22).uploadSegments(t, address)
	}
	discarded := executeIdleHistory(t, node, 0, 1, 2, 3, 4)
	pivot := discarded.store.ListSavepoints()[0].Certificate
	require.Greater(t, pivot.Header.Height, protocol.BatchHeight(2))
	snapshot := historystore.Snapshot{Store: store, KnownBatch: protocol.NewKnownBatch(&pivot.Header)}
	require.NoError(t, node.UploadSnapshot(t.Context(), snapshot, pivot, discarded.store, discarded.log))

	recovery, err := node.PlanRecovery(t.Context(), time.Time{})
	require.NoError(t, err)
	require.Zero(t, recovery.Partitions[0].SnapshotHeight)

	empty, err := storage.NewStore(storage.NewMemoryEngine(nil), nil).OpenPartition(0)
	require.NoError(t, err)
	loadPartitionHistory(t, node, []*historystore.Store{store}, empty, createEmptyLog(t))
	require.Empty(t, empty.ListSavepoints())
}

func TestRecoverySplitsADamagedSegmentFromAnotherStore(t *testing.T) {
	node, directory := createGenesisNode(t, 1), t.TempDir()
	node.Config.History.StoreURLs = []string{"file://" + t.TempDir(), "file://" + directory}
	for _, id := range node.Partitions {
		for _, address := range node.Config.History.StoreURLs {
			executeIdleHistory(t, node, id, 1, 2, 2, 3).uploadSegments(t, address)
		}
	}
	name := historystore.FormatSegmentName(0, protocol.BatchRange{First: 2, Last: 3})
	require.NoError(t, os.Truncate(filepath.Join(directory, node.Verifier.Network().ID.String(), name), 20))
	recovery, err := node.PlanRecovery(t.Context(), time.Time{})
	require.NoError(t, err)
	recovery.Partitions[0].BatchHeight = 2

	_, err = recovery.Apply(t.Context())
	require.NoError(t, err)

	node.Config.History.StoreURLs = node.Config.History.StoreURLs[1:]
	recovery, err = node.PlanRecovery(t.Context(), time.Time{})
	require.NoError(t, err)
	require.EqualValues(t, 2, recovery.Partitions[0].BatchHeight)
}

func TestRecoveryRefusesAStoreWithoutBatches(t *testing.T) {
	node, address, unmounted := createGenesisNode(t, 1), "file://"+t.TempDir(), "file://"+t.TempDir()+"/store"
	for _, id := range node.Partitions {
		executeIdleHistory(t, node, id, 1, 2, 3).uploadSegments(t, address)
	}
	node.Config.History.StoreURLs = []string{address, unmounted}

	_, err := node.PlanRecovery(t.Context(), time.Time{})

	require.ErrorContains(t, err, unmounted)
}

func TestRecoveryGivesATimeForDamageUpToTheSnapshot(t *testing.T) {
	node, directory := createGenesisNode(t, 1), t.TempDir()
	node.Config.History.StoreURLs = []string{"file://" + directory}
	var store *historystore.Store
	for _, id := range node.Partitions {
		store = executeIdleHistory(t, node, id, 1, 2, 3, 4, 5, 6, 7, 8).uploadSegments(t, "file://"+directory)
	}
	earlier := executeIdleHistory(t, node, 0, 1, 2, 3, 4, 5)
	pivot := earlier.store.ListSavepoints()[0].Certificate
	snapshot := historystore.Snapshot{Store: store, KnownBatch: protocol.NewKnownBatch(&pivot.Header)}
	require.NoError(t, node.UploadSnapshot(t.Context(), snapshot, pivot, earlier.store, earlier.log))
	name := historystore.FormatSegmentName(0, protocol.BatchRange{First: snapshot.Height, Last: snapshot.Height})
	require.NoError(t, os.Truncate(filepath.Join(directory, node.Verifier.Network().ID.String(), name), 20))

	before := node.Genesis.Timestamp.Add(time.Duration(snapshot.Height-1) * node.Genesis.CheckpointInterval).Time()
	_, err := node.PlanRecovery(t.Context(), time.Time{})
	require.ErrorContains(t, err, name)
	require.ErrorContains(t, err, "--before "+before.Format(time.RFC3339Nano))
	_, err = node.PlanRecovery(t.Context(), before)
	require.NoError(t, err)
}

func TestInterruptedRecoveryWithADamagedEpochCanBeRepeated(t *testing.T) {
	node, directory := createGenesisNode(t, 1), t.TempDir()
	node.Config.History.StoreURLs = []string{"file://" + directory}
	for _, id := range node.Partitions {
		executeIdleHistory(t, node, id, 1, 2, 3, 4, 5, 6).recertifyInNextEpoch(t, 4).uploadSegments(t, "file://"+directory)
	}
	root := filepath.Join(directory, node.Verifier.Network().ID.String())
	require.NoError(t, os.MkdirAll(filepath.Join(root, "epochs"), 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(root, "epochs/000000000001.epoch"), nil, 0o600))
	before := node.Genesis.Timestamp.Add(3 * node.Genesis.CheckpointInterval).Time()
	interrupted, err := node.PlanRecovery(t.Context(), before)
	require.NoError(t, err)
	// An additional partition that cannot be listed stops Apply after all segments have moved.
	require.NoError(t, os.Symlink("partition-9", filepath.Join(root, "partition-9")))
	interrupted.Partitions = append(interrupted.Partitions, RecoveredPartition{Partition: 9})
	_, err = interrupted.Apply(t.Context())
	require.Error(t, err)

	repeated, err := node.PlanRecovery(t.Context(), before)

	require.NoError(t, err)
	require.Equal(t, interrupted.ListLastBatches()[:len(node.Partitions)], repeated.ListLastBatches())
}

// interruptingContext is canceled by its first use after more than movedCount of paths have been moved.
type interruptingContext struct {
	context.Context
	cancel     context.CancelFunc
	paths      []string
	movedCount int
}

func (c *interruptingContext) Done() <-chan struct{} {
	absentCount := 0
	for _, path := range c.paths {
		if _, err := os.Stat(path); err != nil {
			absentCount++
		}
	}
	if absentCount > c.movedCount {
		c.cancel()
	}
	return c.Context.Done()
}

func TestRecoveryWithADamagedStoreCanBeRepeatedAfterEachMove(t *testing.T) {
	node, originals := createGenesisNode(t, 1), t.TempDir()
	for _, id := range node.Partitions {
		executeIdleHistory(t, node, id, 1, 2, 3, 4, 5, 6).uploadSegments(t, "file://"+originals)
	}
	before := node.Genesis.Timestamp.Add(4 * node.Genesis.CheckpointInterval).Time()
	getPath := func(directory string, height protocol.BatchHeight) string {
		return filepath.Join(directory, node.Verifier.Network().ID.String(), historystore.FormatSegmentName(0, protocol.BatchRange{First: height, Last: height}))
	}
	for name, damagedHeights := range map[string][2][]protocol.BatchHeight{
		"end of the second store":    {nil, {4, 5}},
		"middle of the second store": {nil, {4}},
		"middle of the first store":  {{4}, nil},
		"both stores":                {{5}, {4}},
	} {
		for movedCount := range 4 {
			t.Run(fmt.Sprintf("%s/%d", name, movedCount), func(t *testing.T) {
				ctx := &interruptingContext{movedCount: movedCount}
				ctx.Context, ctx.cancel = context.WithCancel(t.Context())
				defer ctx.cancel()
				node.Config.History.StoreURLs = nil
				for _, heights := range damagedHeights {
					directory := t.TempDir()
					require.NoError(t, os.CopyFS(directory, os.DirFS(originals)))
					for _, height := range heights {
						require.NoError(t, os.Truncate(getPath(directory, height), 20))
					}
					node.Config.History.StoreURLs = append(node.Config.History.StoreURLs, "file://"+directory)
					ctx.paths = append(ctx.paths, getPath(directory, 4), getPath(directory, 5))
				}
				interrupted, err := node.PlanRecovery(t.Context(), before)
				require.NoError(t, err)
				_, err = interrupted.Apply(ctx)
				require.ErrorIs(t, err, context.Canceled)

				repeated, err := node.PlanRecovery(t.Context(), before)

				require.NoError(t, err)
				require.Equal(t, interrupted.ListLastBatches(), repeated.ListLastBatches())
				_, err = repeated.Apply(t.Context())
				require.NoError(t, err)
				for _, path := range ctx.paths {
					require.NoFileExists(t, path)
				}
			})
		}
	}
}
