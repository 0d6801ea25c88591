package offline

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/storage"
	"github.com/corvane-pay/cairn/internal/storage/historystore"
)

func loadPartitionHistory(t *testing.T, node *Node, stores []*historystore.Store, store *storage.PartitionStore, log *storage.Log) {
	t.Helper()
	loader := &HistoryLoader{
		Node: node, Partitions: []*StartingPartition{{Store: store, Log: log}}, DataDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler),
	}
	require.NoError(t, loader.LoadHistory(t.Context(), stores, nil))
}

// rolledBackArchive has two partitions whose logs end at batch 2, and directory stores with later batches.
type rolledBackArchive struct {
	t      *testing.T
	loader *HistoryLoader
	stores []*historystore.Store
	roots  []string
}

// createRolledBackArchive creates one store for each of storedHeights. Each partition's batches from its switchHeights on are of the next epoch.
func createRolledBackArchive(t *testing.T, switchHeights [2]protocol.BatchHeight, storedHeights ...int) *rolledBackArchive {
	node := createGenesisNode(t, 1)
	a := &rolledBackArchive{t: t, loader: &HistoryLoader{Node: node, DataDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}}
	var addresses []string
	for _, height := range storedHeights {
		directory := t.TempDir()
		addresses, a.roots = append(addresses, "file://"+directory), append(a.roots, filepath.Join(directory, node.Verifier.Network().ID.String()))
		for _, id := range node.Partitions {
			stored := executeIdleHistory(t, node, id, []int{1, 2, 3, 4, 5, 6, 7, 8}[:height+1]...)
			stored.recertifyInNextEpoch(t, switchHeights[id]).uploadSegments(t, "file://"+directory)
		}
	}
	for _, id := range node.Partitions {
		logged := executeIdleHistory(t, node, id, 1, 2)
		a.loader.Partitions = append(a.loader.Partitions, &StartingPartition{ID: id, Store: logged.store, Log: logged.log})
	}
	var err error
	a.stores, err = historystore.OpenStores(addresses, node.Verifier)
	require.NoError(t, err)
	return a
}

// startOutage makes every request for the object or directory name of one store fail.
func (a *rolledBackArchive) startOutage(storeIndex int, name string) (endOutage func()) {
	path, hiddenPath := filepath.Join(a.roots[storeIndex], name), filepath.Join(a.t.TempDir(), "hidden")
	require.NoError(a.t, os.Rename(path, hiddenPath))
	require.NoError(a.t, os.Symlink(path, path))
	return func() {
		require.NoError(a.t, os.Remove(path))
		require.NoError(a.t, os.Rename(hiddenPath, path))
	}
}

// requireLoad requires the error of LoadHistory, and that every log then ends at expectedHeight.
func (a *rolledBackArchive) requireLoad(expectedErr error, expectedHeight protocol.BatchHeight) {
	a.t.Helper()
	err := a.loader.LoadHistory(a.t.Context(), a.stores, nil)
	for _, p := range a.loader.Partitions {
		_, last := p.Log.Bounds()
		require.Equal(a.t, expectedHeight, last, "partition %d", p.ID)
	}
	require.ErrorIs(a.t, err, expectedErr)
}

func TestOutageOfOnePartitionsObjectsDelaysTheContinuationOfAllLogs(t *testing.T) {
	for id := range protocol.PartitionID(2) {
		for _, name := range []string{
			fmt.Sprint("partition-", id),
			historystore.FormatSegmentName(id, protocol.BatchRange{First: 7, Last: 7}),
			historystore.FormatSegmentName(id, protocol.BatchRange{First: 4, Last: 4}), // Only the fork check reads it.
		} {
			t.Run(name, func(t *testing.T) {
				a := createRolledBackArchive(t, [2]protocol.BatchHeight{6, 6}, 7)
				endOutage := a.startOutage(0, name)
				a.requireLoad(ErrContinuationUnavailable, 2)

				endCompleteOutage := a.startOutage(0, "")
				a.requireLoad(ErrContinuationUnavailable, 2)

				endCompleteOutage()
				endOutage()
				a.requireLoad(nil, 7)
			})
		}
	}
}

func TestOutageOfACommitteeChangeDelaysTheContinuationOfAllLogs(t *testing.T) {
	a := createRolledBackArchive(t, [2]protocol.BatchHeight{6, 8}, 7)
	endOutage := a.startOutage(0, "epochs")
	a.requireLoad(ErrContinuationUnavailable, 2)

	endOutage()
	a.requireLoad(nil, 7)
}

func TestFailingStoreDelaysTheStartOnlyIfItIsKnownToBeAhead(t *testing.T) {
	for name, test := range map[string]struct {
		storedHeights  []int
		failingName    string
		expectedErr    error
		expectedHeight protocol.BatchHeight
	}{
		"only store is down":              {[]int{7}, "", nil, 2},
		"only store is not ahead":         {[]int{2}, "partition-1", nil, 2},
		"first store is down":             {[]int{7, 5}, "", nil, 5},
		"second store has the same end":   {[]int{7, 7}, "partition-1", nil, 7},
		"second store has an earlier end": {[]int{7, 5}, "partition-1", ErrContinuationUnavailable, 2},
	} {
		t.Run(name, func(t *testing.T) {
			a := createRolledBackArchive(t, [2]protocol.BatchHeight{4, 4}, test.storedHeights...)
			a.startOutage(0, test.failingName)

			a.requireLoad(test.expectedErr, test.expectedHeight)
		})
	}
}

func TestInterruptedContinuationWaitsForAStore(t *testing.T) {
	a := createRolledBackArchive(t, [2]protocol.BatchHeight{4, 4}, 7)
	partitions := a.loader.Partitions
	closed := executeIdleHistory(t, a.loader.Node, 1, 1, 2).log
	require.NoError(t, closed.Close())
	a.loader.Partitions = []*StartingPartition{{Store: partitions[0].Store, Log: partitions[0].Log}, {ID: 1, Store: partitions[1].Store, Log: closed}}
	require.ErrorContains(t, a.loader.LoadHistory(t.Context(), a.stores, nil), "partition 1")
	a.loader.Partitions = partitions

	endOutage := a.startOutage(0, "")
	require.ErrorIs(t, a.loader.LoadHistory(t.Context(), a.stores, nil), ErrContinuationUnavailable)

	endOutage()
	a.requireLoad(nil, 7)
	a.startOutage(0, "")
	a.requireLoad(nil, 7)
}

func TestTipFromAStoreIsRecognizedAfterARestartUntilTheLogGrows(t *testing.T) {
	a := createRolledBackArchive(t, [2]protocol.BatchHeight{8, 8}, 5)
	continued, grown := a.loader.Partitions[0], executeIdleHistory(t, a.loader.Node, 1, 1, 2, 3, 4, 5, 6)
	a.requireLoad(nil, 5)
	a.startOutage(0, "")
	a.loader.Partitions = []*StartingPartition{{Store: continued.Store, Log: continued.Log}, {ID: 1, Store: grown.store, Log: grown.log}}

	require.NoError(t, a.loader.LoadHistory(t.Context(), a.stores, nil))

	for _, p := range a.loader.Partitions {
		_, last := p.Log.Bounds()
		tip, err := p.Log.ReadHeader(last)
		require.NoError(t, err)
		isFromStore, err := IsTipFromStore(a.loader.DataDirectory, tip)
		require.NoError(t, err)
		require.Equal(t, p.ID == 0, isFromStore)
	}
}

func TestUnreadableSegmentEndsTheWaitOnlyIfEveryStoredEndIsKnown(t *testing.T) {
	formatName := func(height protocol.BatchHeight) string {
		return historystore.FormatSegmentName(1, protocol.BatchRange{First: height, Last: height})
	}
	for name, test := range map[string]struct {
		switchHeights [2]protocol.BatchHeight
		failingName   string
		hasNoState    bool
		expectedErr   error
	}{
		"segment of the fork check":  {[2]protocol.BatchHeight{6, 6}, formatName(4), false, nil},
		"last segment":               {[2]protocol.BatchHeight{6, 6}, formatName(7), false, ErrContinuationUnavailable},
		"listing":                    {[2]protocol.BatchHeight{6, 6}, "partition-1", false, ErrContinuationUnavailable},
		"one end is of an old epoch": {[2]protocol.BatchHeight{8, 6}, formatName(4), false, ErrContinuationUnavailable},
		"one partition has no state": {[2]protocol.BatchHeight{6, 6}, formatName(4), true, ErrContinuationUnavailable},
	} {
		t.Run(name, func(t *testing.T) {
			a := createRolledBackArchive(t, test.switchHeights, 7)
			if test.hasNoState {
				require.NoError(t, a.loader.Partitions[0].Store.DeleteAll())
			}
			a.startOutage(0, test.failingName)
			a.requireLoad(ErrContinuationUnavailable, 2)

			a.requireLoad(test.expectedErr, 2)

			for _, p := range a.loader.Partitions {
				if test.expectedErr == nil {
					require.EqualValues(t, 7, readStoredEnd(t, a.loader, p).Header.Height)
					require.Equal(t, p.ID, readStoredEnd(t, a.loader, p).Header.Partition)
				}
			}
		})
	}
}

// See journal/bugs/unreadable-segment-blocks-archive-start.md.
func TestKnownBugUnreadableLastSegmentBlocksAnArchivesStart(t *testing.T) {
	a := createRolledBackArchive(t, [2]protocol.BatchHeight{6, 6}, 7)
	a.startOutage(0, historystore.FormatSegmentName(1, protocol.BatchRange{First: 7, Last: 7}))
	for range 2 * maxForkCheckAttempts {
		a.requireLoad(ErrContinuationUnavailable, 2) // Once the bug is fixed, require that the archive starts.
	}
}

// No verified evidence shows this loss. See journal/recovery-limits.md.
func TestLimitUnreadableCommitteeChangeHidesTheLaterBatchesOfAStore(t *testing.T) {
	a := createRolledBackArchive(t, [2]protocol.BatchHeight{6, 6}, 7)
	a.startOutage(0, "epochs")
	a.requireLoad(nil, 2)
	for _, p := range a.loader.Partitions {
		require.Nil(t, readStoredEnd(t, a.loader, p))
	}
}

func TestRestartDuringAnOutageKeepsAStoredEnd(t *testing.T) {
	a := createRolledBackArchive(t, [2]protocol.BatchHeight{6, 6}, 7)
	a.startOutage(0, historystore.FormatSegmentName(1, protocol.BatchRange{First: 4, Last: 4}))
	a.requireLoad(ErrContinuationUnavailable, 2)
	a.requireLoad(nil, 2)
	restarted := &HistoryLoader{Node: a.loader.Node, DataDirectory: a.loader.DataDirectory, Logger: a.loader.Logger}
	for _, p := range a.loader.Partitions {
		require.NotNil(t, readStoredEnd(t, a.loader, p))
		restarted.Partitions = append(restarted.Partitions, &StartingPartition{ID: p.ID, Store: p.Store, Log: p.Log})
	}

	a.loader = restarted
	a.startOutage(0, "")
	a.requireLoad(nil, 2)

	for _, p := range restarted.Partitions {
		require.EqualValues(t, 7, readStoredEnd(t, a.loader, p).Header.Height)
	}
}

func readStoredEnd(t *testing.T, loader *HistoryLoader, p *StartingPartition) *protocol.Certificate {
	certificate, err := ReadStoredEnd(loader.DataDirectory, p.ID)
	require.NoError(t, err)
	return certificate
}

func TestEndOfALaggingStoreDoesNotReplaceALaterStoredEnd(t *testing.T) {
	loader := &HistoryLoader{DataDirectory: t.TempDir()}

	for _, height := range []protocol.BatchHeight{5, 9, 7} {
		header := protocol.Header{Height: height, Timestamp: protocol.Timestamp(height)}
		require.NoError(t, loader.saveStoredEnd(&protocol.Certificate{Header: header, Phase: protocol.PhaseCommit}))
	}

	require.EqualValues(t, 9, readStoredEnd(t, loader, &StartingPartition{}).Header.Height)
}
