package statesync

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/storage"
)

func TestRestoredNodeIsTheOnlySourceOfTheNext(t *testing.T) {
	network := newSmallNetwork(t)
	network.addSavepoint(4000, 7)
	network.dropOldSavepoints()
	source, first := network.addSources(1)[0], network.addJoiner()
	first.requireExactCopy()
	source.killProcess(0)
	first.killProcess(0)
	first.startProcess()

	second := network.addJoiner()
	second.requireExactCopy()
	merchant, _ := network.loadChain(second.stores[0], 7)
	require.NoError(t, merchant.VerifyPages())
	require.EqualValues(t, 4000, merchant.OutboxCount())
}

func TestDifferenceCountDetectsMissingAlteredAndExcessKeys(t *testing.T) {
	network := newSmallNetwork(t)
	node := network.addSources(1)[0]
	for index, mutation := range []storage.Mutation{
		{Key: new(node.stores[0].LocateHead(1, 0))[:]},
		{Key: new(node.stores[0].LocateHead(2, 0))[:], Value: []byte{1}},
		{Key: new(node.stores[0].LocateHead(2, 9))[:], Value: []byte{1}},
	} {
		require.NoError(t, node.engine.Write([]storage.Mutation{mutation}))
		require.Equal(t, index+1, network.countDifferences(node.stores))
	}
}

func TestLargeChainIsSplitOverAllSources(t *testing.T) {
	network := newTestNetwork(newTestState(t, storage.NewMemoryEngine(nil), 1, 1, 8<<20), 1)
	sources := network.addSources(4)
	for _, source := range sources {
		source.filterPayload = func(payload []byte) []byte {
			require.Less(t, len(payload), 3*network.options.ChunkBytes)
			return payload
		}
	}
	network.addJoiner().requireExactCopy()
	for _, source := range sources {
		require.Greater(t, source.sentBytes, 1<<20)
	}
}

func TestOldDiskFetchesOnlyDifferencesAndKeepsNoReplacedPage(t *testing.T) {
	network := newSmallNetwork(t)
	network.addSavepoint(500, 1, 2, 3)
	stale := network.addSources(1)[0]
	network.addSavepoint(5, 2, 3, 4)
	network.dropOldSavepoints()
	network.addSources(3)
	stale.startRestore()
	stale.requireExactCopy()
	_, totalBytes := network.hashContents(network.stores[0])
	require.Less(t, stale.readBytes, totalBytes/20)
	require.Greater(t, int(stale.services[0].Progress().ReusedBytes), totalBytes*9/10)
}

func TestJoinerKilledNearTheEndFetchesOnlyWhatIsMissingOrChanged(t *testing.T) {
	network := newSmallNetwork(t)
	sources, joiner := network.addSources(3), network.addJoiner()
	_, totalBytes := network.hashContents(network.stores[0])
	require.True(t, network.scheduler.RunUntil(time.Minute, func() bool {
		return int(joiner.services[0].Progress().DownloadedBytes) > totalBytes*95/100
	}))
	joiner.killProcess(1)
	network.advanceSources(sources, 1, 2, 3)
	joiner.readBytes = 0
	joiner.startProcess()
	require.Empty(t, joiner.stores[0].ListSavepoints())
	joiner.startRestore()
	joiner.requireExactCopy()
	require.Less(t, joiner.readBytes, totalBytes/10)
}

// advanceSources restarts sources with one savepoint, in which the chains in ids have changed.
func (n *testNetwork) advanceSources(sources []*testNode, ids ...protocol.ChainID) {
	n.addSavepoint(1, ids...)
	n.dropOldSavepoints()
	for _, source := range sources {
		source.killProcess(0)
		source.engine = n.cloneState()
		source.startProcess()
	}
}

func TestExpiredPivotIsReplacedAndRefusesNoChain(t *testing.T) {
	network := newSmallNetwork(t)
	sources, joiner := network.addSources(3), network.addJoiner()
	require.True(t, network.scheduler.RunUntil(time.Minute, func() bool { return joiner.services[0].Progress().TotalBytes > 0 }))
	network.advanceSources(sources, listChainIDs(testChainCount)...)
	joiner.requireExactCopy()
	require.Equal(t, []protocol.BatchHeight{0, 1}, joiner.pivots)
}

func TestDownloadOutlastsThreeCheckpointIntervalsUnderItsLease(t *testing.T) {
	network := newSmallNetwork(t)
	sources, joiner := network.addSources(3), network.addJoiner()
	joiner.bytesPerSecond = linkBytesPerSecond / 40
	for !network.scheduler.RunUntil(time.Second, joiner.isDone) {
		require.Less(t, network.scheduler.Now().Sub(startTime), time.Hour)
		for _, source := range sources {
			require.Zero(t, source.services[0].FindLeasedHeight())
		}
	}
	joiner.requireExactCopy()
	require.Greater(t, network.scheduler.Now().Sub(startTime), 3*network.document.CheckpointInterval)
	require.Len(t, joiner.pivots, 1)
	_, totalBytes := network.hashContents(network.stores[0])
	require.Less(t, joiner.readBytes, totalBytes*5/4, "a slow link must not multiply the traffic")

	network.scheduler.RunFor(2 * network.options.leaseDuration)
	require.NotZero(t, sources[0].services[0].FindLeasedHeight())
}

func TestRestoreFinishesAfterACrashOrFailureAtEachWrite(t *testing.T) {
	state := newTestState(t, storage.NewMemoryEngine(nil), 1, 45, 96<<10)
	oldDisk := state.engine.(*storage.MemoryEngine).CloneAfterCrash(1)
	state.addSavepoint(100, listChainIDs(2)...)
	state.dropOldSavepoints()
	failEveryWrite := fault.Rule{Probability: 1}
	for _, disk := range []*storage.MemoryEngine{storage.NewMemoryEngine(nil), oldDisk} {
		for _, settings := range []fault.Settings{{}, {FailWrites: failEveryWrite}, {FailWrites: failEveryWrite, AppliedFraction: 1}} {
			// Every write is one event, so a fault after each event covers all of them.
			for eventCount, isLast := 0, false; !isLast; eventCount++ {
				network := newTestNetwork(state, 1)
				network.addSources(1)
				joiner, remaining := network.addNode(disk.CloneAfterCrash(1)), eventCount
				joiner.startRestore()
				network.scheduler.RunUntil(time.Minute, func() bool { remaining--; return remaining < 0 || joiner.isDone() })
				isLast = joiner.isDone()
				joiner.faults.Set(settings)
				if settings.FailWrites == failEveryWrite {
					require.True(t, network.scheduler.RunUntil(time.Minute, joiner.isDone))
				}
				joiner.killProcess(float64(eventCount%3) / 2)
				joiner.faults.Set(fault.Settings{})
				joiner.startProcess()
				joiner.startRestore()
				joiner.requireExactCopy()
			}
		}
	}
}

func TestFailedImportIsReportedAndCommitsNothing(t *testing.T) {
	network := newSmallNetwork(t)
	network.addSources(2)
	joiner := network.addJoiner()
	network.scheduler.RunFor(time.Second)
	joiner.faults.Set(fault.Settings{FailWrites: fault.Rule{Probability: 1}})
	network.scheduler.RunFor(time.Minute)
	require.Len(t, joiner.results, 1)
	require.ErrorIs(t, joiner.results[0], storage.ErrInjected)
	require.Empty(t, joiner.stores[0].ListSavepoints())
}

func TestDamagedLocalHeadIsFetchedAgain(t *testing.T) {
	network := newSmallNetwork(t)
	node := network.addSources(2)[0]
	require.NoError(t, node.stores[0].Import([]storage.Item{{Key: node.stores[0].LocateHead(5, 0), Data: []byte("damaged")}}))
	node.startRestore()
	node.requireExactCopy()
}

func TestRepairReplacesADamagedPage(t *testing.T) {
	network := newSmallNetwork(t)
	node := network.addSources(1)[0]
	_, head := network.loadChain(node.stores[0], 5)
	key := node.stores[0].LocatePage(5, chain.MapRecords, head.Children[0].Ref)
	require.NoError(t, node.stores[0].Import([]storage.Item{{Key: key, Data: bytes.Repeat([]byte{1}, 50)}}))
	fetchChain := func() (err error) {
		isDone := false
		node.services[0].ReplaceChain(5, network.readEntry(5), nil, func(result error) { err, isDone = result, true })
		require.True(t, network.scheduler.RunUntil(time.Hour, func() bool { return isDone }))
		return err
	}
	require.ErrorIs(t, fetchChain(), ErrNoSource, "no peers")
	source := network.addSources(1)[0]
	source.killProcess(1)
	require.ErrorIs(t, fetchChain(), ErrNoSource, "a stopped peer")
	source.startProcess()
	source.services[0].SetUnavailableChains([]protocol.ChainID{5})
	require.ErrorIs(t, fetchChain(), ErrNoSource, "a peer on which the chain is stopped")
	network.addSources(1)
	require.NoError(t, fetchChain())
	require.Zero(t, network.countDifferences(node.stores))
}

func TestDamagedLocalLeafIsFetchedAgain(t *testing.T) {
	network := newSmallNetwork(t)
	node := network.addSources(2)[0]
	keys, err := node.stores[0].ListChainPages(5)
	require.NoError(t, err)
	for _, key := range keys {
		require.NoError(t, node.stores[0].Import([]storage.Item{{Key: key, Data: []byte("damaged")}}))
	}
	node.startRestore()
	node.requireExactCopy()
}

func TestRepairLeavesNoKeyOfTheReplacedCheckpoint(t *testing.T) {
	network := newSmallNetwork(t)
	network.addSavepoint(500, 5)
	network.dropOldSavepoints()
	node, stored := network.addSources(1)[0], network.readEntry(5)
	network.addSavepoint(500, 5)
	network.dropOldSavepoints()
	network.addSources(2)
	results := []error{}
	node.services[0].ReplaceChain(5, network.readEntry(5), &stored, func(err error) { results = append(results, err) })
	network.scheduler.RunFor(time.Minute)
	require.Equal(t, []error{nil}, results)

	_, err := node.stores[0].Read(node.stores[0].LocateHead(5, stored.BatchHeight))
	require.NoError(t, err, "the earlier savepoint still needs its head")
	require.NoError(t, node.stores[0].CollectGarbage(network.readEntry(5).BatchHeight))
	_, err = node.stores[0].Read(node.stores[0].LocateHead(5, stored.BatchHeight))
	require.ErrorIs(t, err, storage.ErrNotFound)
	expected, err := network.stores[0].ListChainPages(5)
	require.NoError(t, err)
	actual, err := node.stores[0].ListChainPages(5)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestRepairThatOverlapsARestoreMakesNoPageOfThePivotGarbage(t *testing.T) {
	network := newSmallNetwork(t)
	oldSource, oldEntry := network.addSources(1)[0], network.readEntry(5)
	network.addSavepoint(500, 5)
	network.dropOldSavepoints()
	node := network.addSources(3)[0]
	oldSource.loop.Pause()
	node.services[0].ReplaceChain(5, oldEntry, nil, func(error) { t.Error("the repair outlived the restore") })
	node.startRestore()
	node.waitForRestore()
	oldSource.loop.Resume()
	network.scheduler.RunFor(time.Minute)
	require.NoError(t, node.stores[0].CollectGarbage(1))
	require.Zero(t, network.countDifferences(node.stores))
}

func TestProgressRisesToTheSizeOfThePivot(t *testing.T) {
	network := newSmallNetwork(t)
	network.addSavepoint(4000, 1, 2, 3)
	stale := network.addSources(1)[0]
	network.addSavepoint(4000, 2, 3, 4)
	network.dropOldSavepoints()
	network.addSources(3)
	stale.startRestore()
	for _, node := range []*testNode{stale, network.addJoiner()} {
		var previous Progress
		require.True(t, network.scheduler.RunUntil(time.Minute, func() bool {
			progress := node.services[0].Progress()
			require.GreaterOrEqual(t, progress.DoneBytes, previous.DoneBytes)
			previous = progress
			return node.isDone()
		}))
		require.Positive(t, previous.TotalBytes)
		require.Equal(t, previous.TotalBytes, previous.DoneBytes)
	}
}
