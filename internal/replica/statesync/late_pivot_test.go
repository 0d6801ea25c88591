package statesync

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/storage"
)

const firstPivot, secondPivot = 1000, 2000

// busyState has two savepoints with long tails. Its stores hold only the second.
type busyState struct {
	*testState
	firstDisk, bothDisk *storage.MemoryEngine
}

func newBusyState(t *testing.T, chainCount int, recordBytes uint64) *busyState {
	s := &busyState{testState: newTestState(t, storage.NewMemoryEngine(nil), 1, chainCount, recordBytes)}
	s.extraBatches = firstPivot - 1
	s.addSavepoint(500, 1, 2, 3)
	s.dropOldSavepoints()
	s.firstDisk = s.engine.(*storage.MemoryEngine).CloneAfterCrash(1)
	s.addSavepoint(500, 2, 3, 4)
	s.bothDisk = s.engine.(*storage.MemoryEngine).CloneAfterCrash(1)
	s.dropOldSavepoints()
	return s
}

// copyForTest returns a state with the same disks that reports failures to t.
func (s *busyState) copyForTest(t *testing.T) *busyState {
	state := *s.testState
	state.t = t
	return &busyState{&state, s.firstDisk, s.bothDisk}
}

// startJoiner returns once joiner has chosen the first savepoint. The sources then have both.
func (s *busyState) startJoiner(seed uint64, sourceCount int) (network *testNetwork, sources []*testNode, joiner *testNode) {
	network = newTestNetwork(s.testState, seed)
	network.options.MinLatePivotBytes = 1
	for range sourceCount {
		sources = append(sources, network.addNode(s.firstDisk.CloneAfterCrash(1)))
	}
	joiner = network.addJoiner()
	require.True(s.t, network.scheduler.RunUntil(time.Minute, func() bool { return joiner.services[0].Progress().PivotHeight == firstPivot }))
	for _, source := range sources {
		source.loop.Stop()
		source.engine, source.services = s.bothDisk.CloneAfterCrash(1), nil
		source.startProcess()
	}
	return network, sources, joiner
}

func TestLatePivotFetchesRecordsOnceAndKeepsNoReplacedKey(t *testing.T) {
	for _, chainCount := range []int{5, testChainCount} {
		network, _, joiner := newBusyState(t, chainCount, 8<<20).startJoiner(1, 3)
		joiner.requireExactCopy()
		require.Equal(t, []protocol.BatchHeight{secondPivot}, joiner.pivots)
		require.Equal(t, chainCount, joiner.headCount)
		_, totalBytes := network.hashContents(network.stores[0])
		require.Less(t, joiner.readBytes, totalBytes*11/10)
	}
}

func TestChainRefusedUnderThePreliminaryPivotIsFetchedUnderTheLateOne(t *testing.T) {
	network, sources, joiner := newBusyState(t, testChainCount, 4<<20).startJoiner(1, 3)
	setUnavailable := func(ids ...protocol.ChainID) {
		for _, source := range sources {
			source.services[0].SetUnavailableChains(ids)
		}
	}
	// The summary arrives, so only the records are missing.
	require.True(t, network.scheduler.RunUntil(time.Minute, func() bool { return joiner.services[0].Progress().DownloadedBytes > 1<<20 }))
	setUnavailable(testChainCount - 1)
	require.True(t, network.scheduler.RunUntil(time.Minute, func() bool { return len(joiner.pivots) > 0 }))
	setUnavailable()
	joiner.requireExactCopy()
	require.Positive(t, joiner.services[0].Progress().ReusedBytes, "the store was not verified again")
}

func TestLatePivotFinishesAfterACrashAtEachStep(t *testing.T) {
	state := newBusyState(t, 20, 64<<10)
	for eventCount, isLast := 0, false; !isLast; eventCount++ {
		network, _, joiner := state.startJoiner(1, 1)
		remaining := eventCount
		network.scheduler.RunUntil(time.Minute, func() bool { remaining--; return remaining < 0 || joiner.isDone() })
		isLast = joiner.isDone()
		joiner.killProcess(float64(eventCount%3) / 2)
		joiner.startProcess()
		if len(joiner.stores[0].ListSavepoints()) > 0 {
			require.Zero(t, network.countDifferences(joiner.stores), "a savepoint with an incomplete state")
		}
		joiner.startRestore()
		joiner.requireExactCopy()
	}
}

func TestLatePivotIsUsedOnlyWhenItHelps(t *testing.T) {
	state := newBusyState(t, testChainCount, 1<<20)
	idleState := newSmallNetwork(t).testState
	for name, configure := range map[string]func(*testNetwork){
		"busy":        func(*testNetwork) {},
		"small state": func(n *testNetwork) { n.options.MinLatePivotBytes = 2 << 20 },
		"only heads":  func(n *testNetwork) { n.options.ChunkBytes = DefaultOptions().ChunkBytes * 2 },
		"spare cores": func(n *testNetwork) { n.options.MaxLatePivotCores = 0 },
		"idle":        func(n *testNetwork) { n.testState = idleState },
		"no quorum":   func(n *testNetwork) { n.scheduler.RunFor(time.Hour) },
		"many joiners": func(n *testNetwork) {
			n.addNode(storage.NewMemoryEngine(nil))
			n.addNode(storage.NewMemoryEngine(nil))
		},
	} {
		network := newTestNetwork(state.testState, 1)
		network.options.MinLatePivotBytes = 1
		configure(network)
		sources, joiner := network.addSources(3), network.addJoiner()
		wasRequested := false
		network.scheduler.RunUntil(time.Minute, func() bool {
			wasRequested = wasRequested || sources[0].services[0].AreCheckpointsRequested() && sources[0].services[0].AreSavepointsRequested()
			return joiner.isDone()
		})
		joiner.requireExactCopy()
		require.Equal(t, name == "busy", wasRequested, name)
		require.Equal(t, name == "busy", joiner.services[0].Progress().UsedLatePivot, name)
		network.scheduler.RunFor(noticeDuration + noticeInterval)
		require.False(t, sources[0].services[0].AreCheckpointsRequested(), name)
	}
}

func TestPeersCanExpediteCheckpointsOnlyForAShareOfTheTime(t *testing.T) {
	const duration, step = time.Hour, 100 * time.Millisecond
	for peerCount, expected := range map[int]float64{1: peerExpeditingShare, 13: totalExpeditingShare} {
		t.Run(fmt.Sprint(peerCount), func(t *testing.T) {
			network := newSmallNetwork(t)
			service, payload := network.addSources(1)[0].services[0], append([]byte{kindLatePivotNotice}, codec.Encode(&latePivotNotice{true})...)
			var requestedTime time.Duration
			for range duration / step {
				for index := range peerCount {
					require.NoError(t, service.HandleMessage(protocol.PublicKey{byte(index)}, payload))
				}
				require.Equal(t, service.AreCheckpointsRequested(), service.AreSavepointsRequested())
				if service.AreCheckpointsRequested() {
					requestedTime += step
				}
				network.scheduler.RunFor(step)
			}
			require.InDelta(t, expected, requestedTime.Seconds()/duration.Seconds(), 0.03)
		})
	}
}
