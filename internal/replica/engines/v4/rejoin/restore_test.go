package rejoin

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/ledger/v4/manifest"
	"github.com/corvane-pay/cairn/internal/ledger/v4/outcomes"
	"github.com/corvane-pay/cairn/internal/ledger/v4/partition"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/engines/v4/durable"
	"github.com/corvane-pay/cairn/internal/replica/statesync"
	"github.com/corvane-pay/cairn/internal/storage"
)

func TestRestoredNodeIsTheOnlySourceOfTheNext(t *testing.T) {
	network := newSmallNetwork(t)
	source := network.addSources(1)[0]
	first := network.addJoiner()
	require.Less(t, first.requireExactCopy(), smallStateTime*5/4)
	progress := first.getProgress()
	require.Equal(t, progress.TotalBytes, progress.DoneBytes)
	require.InEpsilon(t, progress.DownloadedBytes, progress.TotalBytes, 0.1)
	require.Nil(t, first.services[0].TakeState())
	source.killProcess(1)
	network.addJoiner().requireExactCopy()
	first.requireIdleBudget()
}

func TestSeveralPartitionsAndPiecesAreRestored(t *testing.T) {
	options := stateOptions{partitionCount: 2, chainCount: 2*manifest.MaxPieceChains + 2000, recordBytes: 1 << 20, pastPayments: 1}
	network := newTestNetwork(newTestState(t, newMemoryDisk(), options), 1)
	network.addSources(3)
	network.addJoiner().requireExactCopy()
}

func TestLargeChainIsSplitOverAllSources(t *testing.T) {
	network := newTestNetwork(newTestState(t, newMemoryDisk(), stateOptions{partitionCount: 1, chainCount: 1, recordBytes: 4 << 20}), 1)
	sources := network.addSources(4)
	network.addJoiner().requireExactCopy()
	for _, source := range sources {
		require.Greater(t, source.sentBytes, 256<<10)
	}
}

func TestOldDiskFetchesOnlyDifferencesAndKeepsNoReplacedPage(t *testing.T) {
	network := newSmallNetwork(t)
	old := network.addSources(1)[0]
	network.addBatch(false, network.newRecordUpdate(9), network.newRecordUpdate(10))
	network.addSavepoint()
	network.addSources(3)
	old.startRestore()
	old.requireExactCopy()
	require.Less(t, old.readBytes, 200<<10)
	require.Greater(t, old.getProgress().ReusedBytes, uint64(2<<20-100<<10))
	names, err := old.disk.files.List("/savepoints-0")
	require.NoError(t, err)
	require.Len(t, names, 5) // The label, the savepoint, and the tables of pieces, of later chains and of outcomes.
}

func TestDamagedLocalDataIsFetchedAgain(t *testing.T) {
	network := newSmallNetwork(t)
	network.addSources(2)
	damaged := network.addSources(1)[0]
	keys, err := damaged.stores[0].Pages.ListKeys()
	require.NoError(t, err)
	for index := 0; index < len(keys); index += 20 {
		require.NoError(t, damaged.disk.engine.Write([]storage.Mutation{{Key: keys[index][:], Value: []byte("damaged")}}))
	}
	require.NoError(t, damaged.disk.files.RemoveAll("/savepoints-0"))
	damaged.killProcess(1)
	damaged.startProcess()
	config := partition.Config{Network: network.verifier.Network(), Pages: damaged.stores[0]}
	_, err = damaged.stores[0].LoadLatest(config, runSequentially)
	require.ErrorIs(t, err, engine.ErrCorruptSavepoint)
	damaged.startRestore()
	damaged.requireExactCopy()
	require.Less(t, damaged.readBytes, 1<<20)
}

func TestRestoreFinishesAfterACrashAtAnyTimeAndKeepsTheOldSavepointUntilThen(t *testing.T) {
	state := newSmallState(t)
	oldDisk, oldHeight := state.disk.cloneAfterCrash(1), state.executor.Header().Height
	state.addBatch(false, state.newRecordUpdate(9), newTransfer(payrollChain, 20, 1))
	state.addSavepoint()
	for eventCount, isDone := 0, false; !isDone; eventCount += 1 + eventCount/8 {
		network := newTestNetwork(state, 1)
		network.addSources(2)
		joiner := network.addNode(oldDisk.cloneAfterCrash(1))
		joiner.startRestore()
		remaining := eventCount
		network.scheduler.RunUntil(time.Hour, func() bool { remaining--; return remaining < 0 || joiner.isDone() })
		isDone = joiner.isDone()
		joiner.killProcess(float64(eventCount%3) / 2)
		joiner.startProcess()
		loaded := network.loadState(0, joiner.stores[0])
		require.Contains(t, []protocol.BatchHeight{oldHeight, oldHeight + 1}, loaded.Certificate.Header.Height)
		require.Empty(t, loaded.Missing)
		joiner.startRestore()
		joiner.requireExactCopy()
	}
}

func TestJoinerKilledNearTheEndFetchesOnlyWhatIsMissing(t *testing.T) {
	network := newSmallNetwork(t)
	network.addSources(3)
	joiner := network.addJoiner()
	joiner.bytesPerSecond /= 10
	joiner.waitForBytes(2 << 20)
	joiner.killProcess(0)
	joiner.startProcess()
	joiner.startRestore()
	joiner.requireExactCopy()
	require.Less(t, joiner.getProgress().DownloadedBytes, uint64(800<<10))
}

func TestFailedWriteIsReportedAndCommitsNothing(t *testing.T) {
	state := newSmallState(t)
	for name, settings := range map[string]fault.Settings{"pages": {FailWrites: fault.Rule{Probability: 1}}, "files": {DiskFull: true}} {
		for _, byteCount := range []uint64{0, 100 << 10, 2 << 20} {
			network := newTestNetwork(state, 1)
			network.addSources(2)
			joiner := network.addJoiner()
			joiner.waitForBytes(byteCount)
			joiner.faults.Set(settings)
			require.True(t, network.scheduler.RunUntil(time.Minute, joiner.isDone), name)
			require.Error(t, joiner.results[0], name)
			require.Empty(t, joiner.stores[0].Pages.ListSavepoints(), name)
			require.Nil(t, joiner.services[0].TakeState())
			joiner.requireIdleBudget()
		}
	}
}

func TestCancelledRestoreReleasesItsBudgetAndFiles(t *testing.T) {
	network := newSmallNetwork(t)
	network.addSources(2)
	joiner := network.addJoiner()
	joiner.waitForBytes(500 << 10)
	joiner.services[0].CancelRestore()
	network.scheduler.RunFor(time.Minute)
	require.Empty(t, joiner.results)
	require.NoError(t, joiner.stores[0].Rows.Prune(0))
	names, err := joiner.disk.files.List("/savepoints-0")
	require.NoError(t, err)
	require.Equal(t, []string{"LABEL"}, names)
	joiner.requireIdleBudget()
}

func TestExpiredPivotIsReplacedAndRefusesNoChain(t *testing.T) {
	network := newSmallNetwork(t)
	sources := network.addSources(3)
	joiner := network.addJoiner()
	joiner.waitForBytes(100 << 10)
	var updates []protocol.Operation
	for chain := range protocol.ChainID(200) {
		updates = append(updates, network.newRecordUpdate(chain))
	}
	network.addBatch(false, updates...)
	network.addSavepoint()
	for _, source := range sources {
		source.replaceDisk()
	}
	require.Less(t, joiner.requireExactCopy(), smallStateTime+3*time.Second)
	require.Len(t, joiner.pivots, 2)
}

func TestDownloadKeepsItsLease(t *testing.T) {
	network := newSmallNetwork(t)
	source := network.addSources(1)[0]
	joiner := network.addJoiner()
	joiner.bytesPerSecond /= 40
	for joiner.waitForBytes(1); !joiner.isDone(); network.scheduler.RunFor(time.Second) {
		require.Equal(t, network.executor.Header().Height, source.services[0].FindLeasedHeight())
	}
	require.Greater(t, network.scheduler.Now().Sub(startTime), 50*time.Second)
	require.Len(t, joiner.pivots, 1)
	joiner.requireExactCopy()
}

func TestChainThatEverySourceCorruptsOrWithholdsIsRefusedAlone(t *testing.T) {
	state := newSmallState(t)
	for _, chain := range []protocol.ChainID{payrollChain, 9} {
		for seed := range uint64(4) {
			network := newTestNetwork(state, seed)
			for _, source := range network.addSources(3) {
				if seed == 0 {
					source.services[0].SetUnavailableChains([]engine.UnavailableChain{{Chain: chain, State: engine.StateStopped}})
				} else {
					source.corruptItems(&chain)
				}
			}
			joiner := network.addJoiner()
			require.Less(t, joiner.requireRefused(chain), smallStateTime+2*time.Second)
			require.Equal(t, seed > 0, len(joiner.getProgress().InvalidItems) == 3)
		}
	}
}

func TestChainWhosePageNoSourceHasIsRefusedAndItsLocalCopyKept(t *testing.T) {
	network := newSmallNetwork(t)
	old := network.addSources(1)[0]
	oldRoot, oldHeader := network.savedRoots[durable.RecordsOf(9)], *network.executor.Header()
	network.addBatch(false, network.newRecordUpdate(9))
	network.addSavepoint()
	lostKey := network.stores[0].LocatePage(durable.RecordsOf(9), network.savedRoots[durable.RecordsOf(9)])
	for _, source := range network.addSources(3) {
		require.NoError(t, source.disk.engine.Write([]storage.Mutation{{Key: lostKey[:]}}))
	}
	old.startRestore()
	old.requireRefused(9)
	lease := old.stores[0].AcquireLease(network.executor.Header())
	require.Equal(t, oldHeader.ReplayFrom, lease.Unsaved[0].ReplayFrom)
	stored, err := lease.ReadStoredSnapshot(9)
	require.NoError(t, err)
	require.Equal(t, oldRoot, stored.Extension.Records)
	require.Contains(t, slices.Collect(maps.Keys(network.hashPages(old.stores[0]))), old.stores[0].LocatePage(durable.RecordsOf(9), oldRoot))
}

func TestPivotIsAbandonedIfMostOfItsChainsOrItsInboxHaveNoSource(t *testing.T) {
	state := newSmallState(t)
	var stopped []engine.UnavailableChain
	for chain := range protocol.ChainID(150) {
		stopped = append(stopped, engine.UnavailableChain{Chain: chain, State: engine.StateStopped})
	}
	inboxKey := state.stores[0].LocatePage(durable.Inbox, state.savedRoots[durable.Inbox])
	for _, damage := range []func(*testNode){
		func(source *testNode) { source.services[0].SetUnavailableChains(stopped) },
		func(source *testNode) {
			require.NoError(t, source.disk.engine.Write([]storage.Mutation{{Key: inboxKey[:]}}))
		},
	} {
		network := newTestNetwork(state, 1)
		sources := network.addSources(3)
		for _, source := range sources {
			damage(source)
		}
		joiner := network.addJoiner()
		require.False(t, network.scheduler.RunUntil(10*time.Second, joiner.isDone))
		require.Greater(t, len(joiner.pivots), 1)
		sources[0].replaceDisk()
		joiner.requireExactCopy()
	}
}

func TestOutcomePieceAboveOneResponseIsContinued(t *testing.T) {
	segments := [][]byte{make([]byte, fullResponseBytes), {1}, make([]byte, fullResponseBytes), {2}}
	network := newSmallNetwork(t)
	joiner := network.addNode(newMemoryDisk())
	source := network.addNode(newMemoryDisk())
	source.bytesPerSecond, joiner.bytesPerSecond = 1<<30, 1<<30
	source.services[0].restore = &restore{service: source.services[0], attempt: newAttempt(network), header: new(savepointHeader), segments: map[uint64][]byte{}}
	for index, segment := range segments {
		source.services[0].restore.segments[uint64(10+index)] = segment
	}
	received := new(recordingJob)
	d := joiner.services[0].newDownload(received, network.executor.Header().Height, []protocol.PublicKey{source.key})
	d.progress = new(engine.RestoreProgress)
	d.addUnits([]*unit{newUnit(item{kind: itemOutcomes, index: 10, end: 14})})
	require.True(t, network.scheduler.RunUntil(time.Second, func() bool { return received.isFinished }))
	unpacked, err := outcomes.Unpack(joiner.services[0].getParameters(), splitSegments(received.answer, 4))
	require.NoError(t, err)
	require.True(t, slices.EqualFunc(segments, unpacked, slices.Equal))
	joiner.requireIdleBudget()
}

func TestOversizedOutcomePieceIsAcceptedOnlyAfterACorrectHolderHasFailed(t *testing.T) {
	const segmentCount = minOversizedBytes/fullResponseBytes + 2
	segment, state := make([]byte, fullResponseBytes), newSmallState(t)
	for sourceCount, expectedFailures := range map[int]int{1: 0, 2: 1, 5: 2} {
		network := newTestNetwork(state, 1)
		joiner := network.addNode(newMemoryDisk())
		joiner.bytesPerSecond, joiner.services[0].getFaultLimit = 1<<30, func() int { return 1 }
		var keys []protocol.PublicKey
		for range sourceCount {
			source := network.addNode(newMemoryDisk())
			service := source.services[0]
			source.bytesPerSecond, keys = 1<<30, append(keys, source.key)
			service.restore = &restore{service: service, attempt: newAttempt(network), header: new(savepointHeader), segments: map[uint64][]byte{}}
			for index := range uint64(segmentCount) {
				service.restore.segments[index] = segment
			}
		}
		received := new(recordingJob)
		d := joiner.services[0].newDownload(received, network.executor.Header().Height, keys)
		d.progress = new(engine.RestoreProgress)
		d.addUnits([]*unit{newUnit(item{kind: itemOutcomes, end: segmentCount, estimatedBytes: 1 << 20})})
		require.True(t, network.scheduler.RunUntil(time.Minute, func() bool {
			for _, pending := range d.requests {
				require.True(t, len(pending.prefix) <= minOversizedBytes || len(pending.unit.failedSources) == expectedFailures)
			}
			return received.isFinished
		}))
		require.Len(t, splitSegments(received.answer, segmentCount), segmentCount)
		require.Equal(t, expectedFailures, received.failureCount)
		require.Empty(t, d.progress.InvalidItems)
	}
}

func newAttempt(network *testNetwork) *statesync.Attempt {
	return &statesync.Attempt{Pivot: network.certificates[len(network.certificates)-1]}
}

// recordingJob accepts any answer that is not empty.
type recordingJob struct {
	job
	answer       []byte
	isFinished   bool
	failureCount int
}

func (j *recordingJob) storeAnswers(_ []item, answers [][]byte, failureCount int) outcome {
	j.answer, j.failureCount = slices.Clone(answers[0]), failureCount
	return outcome{failures: []error{checkPresent(answers[0])}}
}

func (j *recordingJob) finishUnits(err error) { j.isFinished = err == nil }

func TestFilesThatTheStoreHasNotCommittedAreIgnored(t *testing.T) {
	network := newSmallNetwork(t)
	old, oldHeader := network.addSources(1)[0], *network.executor.Header()
	network.addBatch(false, newTransfer(10, 20, 1))
	network.addSavepoint()
	network.addSources(2)
	// No page has changed, so the first write of the checkpoint store is the commit.
	old.faults.Set(fault.Settings{FailWrites: fault.Rule{Probability: 1}})
	old.startRestore()
	require.True(t, network.scheduler.RunUntil(time.Minute, old.isDone))
	require.ErrorContains(t, old.results[0], "commit restore")
	require.Equal(t, oldHeader.Height+1, old.stores[0].Rows.FindLatest().Height)
	old.faults.Set(fault.Settings{})
	old.killProcess(1)
	old.startProcess()
	require.Equal(t, oldHeader, network.loadState(0, old.stores[0]).Certificate.Header)
	old.startRestore()
	old.requireExactCopy()
}

func TestOutcomeRequestsAlternateWithOthers(t *testing.T) {
	network := newSmallNetwork(t)
	joiner, source := network.addNode(newMemoryDisk()), network.addNode(newMemoryDisk())
	d := joiner.services[0].newDownload(new(recordingJob), 0, []protocol.PublicKey{source.key})
	for _, kind := range []itemKind{itemOutcomes, itemOutcomes, itemOutcomes, itemSubtree, itemSubtree, itemSubtree} {
		d.queueUnit(&unit{items: []item{{kind: kind}}})
	}
	var kinds []itemKind
	for d.sendRequest() {
		kinds = append(kinds, d.requests[len(kinds)].unit.items[0].kind)
		d.sources.all[0].requestCount = 0
	}
	require.Equal(t, []itemKind{itemOutcomes, itemSubtree, itemSubtree, itemOutcomes, itemSubtree, itemOutcomes}, kinds)
}
