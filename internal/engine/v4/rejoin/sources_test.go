package rejoin

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/engine/v4/durable"
	"github.com/corvane-pay/cairn/internal/ledger/v4/manifest"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
	"github.com/corvane-pay/cairn/internal/replica/statesync"
	"github.com/corvane-pay/cairn/internal/storage"
)

// sourceFaults are the ways in which a node can be a bad source.
var sourceFaults = []struct {
	name  string
	apply func(*testNode)
}{
	{"corrupt", func(n *testNode) { n.corruptItems(nil) }},
	{"silent", func(n *testNode) { n.filterResponses(dropPayload) }},
	{"slow", func(n *testNode) { n.bytesPerSecond /= 100 }},
	{"empty", func(n *testNode) { n.filterResponses(func(payload []byte) []byte { return keepAnswers(payload, 0) }) }},
	{"partial", func(n *testNode) { n.filterResponses(func(payload []byte) []byte { return keepAnswers(payload, 1) }) }},
	{"truncated", func(n *testNode) { n.filterResponses(func(payload []byte) []byte { return payload[:len(payload)-1] }) }},
	{"withholding", func(n *testNode) {
		var stopped []engine.UnavailableChain
		for chain := range protocol.ChainID(2000) {
			stopped = append(stopped, engine.UnavailableChain{Chain: chain, State: engine.StateStopped})
		}
		for _, service := range n.services {
			service.SetUnavailableChains(stopped)
		}
	}},
}

// keepAnswers returns a response with at most its first answerCount answers.
func keepAnswers(payload []byte, answerCount int) []byte {
	reader := codec.NewReader(payload[1:])
	reader.ReadUvarint()
	reader.ReadBool()
	for ; answerCount > 0 && reader.Remaining() > 0; answerCount-- {
		readFramed(reader)
	}
	return payload[:1+reader.Offset()]
}

func TestFaultySourceCostsLittleTime(t *testing.T) {
	state := newSmallState(t)
	for _, sourceFault := range sourceFaults {
		for seed := range uint64(4) {
			network := newTestNetwork(state, seed)
			sourceFault.apply(network.addSources(4)[0])
			joiner := network.addJoiner()
			require.Less(t, joiner.requireExactCopy(), smallStateTime+time.Second, "%s, seed %d", sourceFault.name, seed)
			require.Len(t, joiner.pivots, 1)
			joiner.requireIdleBudget()
		}
	}
}

func TestSlowSourceNeverHoldsTheLastUnit(t *testing.T) {
	state := newSmallState(t)
	for seed := range uint64(6) {
		network := newTestNetwork(state, seed)
		sources := network.addSources(4)
		joiner := network.addJoiner()
		joiner.waitForBytes(2 << 20)
		sources[0].loop.Pause()
		require.Less(t, joiner.requireExactCopy(), minRequestTimeout, "seed %d", seed)
	}
}

func TestOneCorrectSourceSuffices(t *testing.T) {
	state := newSmallState(t)
	for _, sourceFault := range sourceFaults {
		network := newTestNetwork(state, 1)
		for _, source := range network.addSources(4)[1:] {
			sourceFault.apply(source)
		}
		require.Less(t, network.addJoiner().requireExactCopy(), smallStateTime+5*time.Second, sourceFault.name)
	}
}

func TestSilentSourceDoesNotBlockARefusal(t *testing.T) {
	network := newSmallNetwork(t)
	sources := network.addSources(4)
	sources[0].filterResponses(dropPayload)
	for _, source := range sources[1:] {
		source.corruptItems(new(protocol.ChainID(9)))
	}
	require.Less(t, network.addJoiner().requireRefused(9), smallStateTime+5*time.Second)
}

func TestOneCorruptSourceCannotRefuseChainsWhileTheOthersPause(t *testing.T) {
	network := newSmallNetwork(t)
	sources := network.addSources(4)
	joiner := network.addJoiner()
	joiner.waitForBytes(200 << 10)
	sources[0].corruptItems(nil)
	for _, source := range sources[1:] {
		source.loop.Pause()
	}
	require.False(t, network.scheduler.RunUntil(time.Minute, joiner.isDone))
	for _, source := range sources[1:] {
		source.loop.Resume()
	}
	require.Less(t, joiner.requireExactCopy(), smallStateTime+5*time.Second)
}

func TestRestartedSourcesAreUsedAgainAtOnce(t *testing.T) {
	network := newSmallNetwork(t)
	sources := network.addSources(3)
	joiner := network.addJoiner()
	joiner.waitForBytes(200 << 10)
	for _, source := range sources {
		source.killProcess(1)
	}
	network.scheduler.RunFor(3 * time.Second)
	for _, source := range sources {
		source.startProcess()
	}
	require.Less(t, joiner.requireExactCopy(), smallStateTime+500*time.Millisecond)
}

func TestPauseOfTheJoinerDoesNotDelayItsSwitchToNewSources(t *testing.T) {
	state := newSmallState(t)
	for seed := range uint64(6) {
		network := newTestNetwork(state, seed)
		sources := network.addSources(3)
		joiner := network.addJoiner()
		joiner.waitForBytes(200<<10 + seed<<14)
		joiner.loop.Pause()
		network.scheduler.RunFor(15 * time.Second)
		for _, source := range sources {
			source.filterPayload = dropPayload
		}
		network.addSources(3)
		joiner.loop.Resume()
		require.Less(t, joiner.requireExactCopy(), smallStateTime+3*time.Second, "seed %d", seed)
		require.Less(t, joiner.budget.GetFlowController().ComputeTimeout(time.Second), 3*time.Second)
	}
}

func TestRestoreSurvivesRandomFaultsAndReleasesItsBudget(t *testing.T) {
	state := newSmallState(t)
	for seed := range uint64(12) {
		network := newTestNetwork(state, seed)
		random, sources := network.random, network.addSources(5)
		sourceFaults[random.IntN(len(sourceFaults))].apply(sources[0])
		joiners := []*testNode{network.addJoiner(), network.addJoiner(), network.addJoiner()}
		for range 6 {
			network.scheduler.RunFor(time.Duration(random.IntN(600)) * time.Millisecond)
			switch node := network.nodes[1+random.IntN(len(network.nodes)-1)]; random.IntN(3) {
			case 0:
				node.killProcess(random.Float64())
				node.startProcess()
				if slices.Contains(joiners, node) {
					node.startRestore()
				}
			case 1:
				node.loop.Pause()
				network.scheduler.RunFor(time.Duration(random.IntN(3000)) * time.Millisecond)
				node.loop.Resume()
			default:
				node.filterPayload = func(payload []byte) []byte {
					if random.IntN(20) == 0 {
						return nil
					}
					return payload
				}
			}
		}
		for _, joiner := range joiners {
			require.Less(t, joiner.requireExactCopy(), time.Minute, "seed %d", seed)
		}
		for _, joiner := range joiners {
			joiner.requireIdleBudget()
		}
	}
}

// runMassRestore returns the time until the last of the joiners has finished, and the bytes that the sources have sent.
// prepareJoiner may be nil. A joiner for which it returns true is faulty, and is not awaited.
func runMassRestore(
	network *testNetwork, sourceCount, joinerCount int, prepareJoiner func(index int, joiner *testNode) bool,
) (duration time.Duration, sentBytes int) {
	sources := network.addSources(sourceCount)
	var awaited []*testNode
	for index := range joinerCount {
		if joiner := network.addJoiner(); prepareJoiner == nil || !prepareJoiner(index, joiner) {
			awaited = append(awaited, joiner)
		}
	}
	for _, joiner := range awaited {
		duration += joiner.waitForRestore()
	}
	for _, source := range sources {
		sentBytes += source.sentBytes
	}
	return duration, sentBytes
}

func TestJoinersServeEachOtherBeforeAnyHasFinished(t *testing.T) {
	const stateBytes = 6 << 20
	state := newTestState(t, newMemoryDisk(), stateOptions{partitionCount: 1, chainCount: 600, recordBytes: stateBytes})
	transferTime := stateBytes * time.Second / linkBytesPerSecond
	network := newTestNetwork(state, 1)
	duration, sentBytes := runMassRestore(network, 2, 10, nil)
	require.Less(t, duration, transferTime*3/2) // The sources alone would need 5 times transferTime.
	require.Less(t, sentBytes, 3*stateBytes)
	network.nodes[len(network.nodes)-1].requireExactCopy()

	for _, sourceFault := range sourceFaults {
		duration, _ = runMassRestore(newTestNetwork(state, 1), 2, 10, func(index int, joiner *testNode) bool {
			if index < 2 {
				sourceFault.apply(joiner)
			}
			return index < 2
		})
		require.Less(t, duration, 2*transferTime, sourceFault.name)
	}
}

// fetchChain runs a repair to its end.
func (n *testNode) fetchChain(leaf manifest.Leaf) (snapshot *v4.Snapshot, err error) {
	isDone := false
	n.services[0].FetchChain(leaf, func(fetched *v4.Snapshot, fetchErr error) { snapshot, err, isDone = fetched, fetchErr, true })
	require.True(n.network.t, n.network.scheduler.RunUntil(time.Minute, func() bool { return isDone }))
	return snapshot, err
}

func TestRepairFetchesANewerCheckpointAndLeavesNoReplacedPage(t *testing.T) {
	network := newSmallNetwork(t)
	node := network.addSources(1)[0]
	network.addBatch(false, network.newRecordUpdate(payrollChain))
	network.addSavepoint()
	network.addSources(3)[0].corruptItems(nil)
	leaf := network.findLeaf(payrollChain)
	snapshot, err := node.fetchChain(leaf)
	require.NoError(t, err)
	require.Len(t, snapshot.Unfinished, 1500)
	require.Equal(t, leaf.Hash, new(snapshot.ComputeCheckpoint()).ComputeLeaf())
	require.NoError(t, node.stores[0].Pages.CollectGarbage(snapshot.BatchHeight))
	require.True(t, maps.Equal(network.hashPages(network.stores[0]), network.hashPages(node.stores[0])))
	node.requireIdleBudget()
}

func TestRepairReplacesADamagedPageAndCancelsTheDeletionOfTheOthers(t *testing.T) {
	network := newTestNetwork(newTestState(t, newMemoryDisk(), stateOptions{partitionCount: 1, chainCount: 1, recordBytes: 1 << 20}), 1)
	sources := network.addSources(3)
	node := sources[0]
	keys, err := node.stores[0].Pages.ListKeys()
	require.NoError(t, err)
	require.NoError(t, node.disk.engine.Write([]storage.Mutation{{Key: keys[len(keys)/2][:], Value: []byte("damaged")}}))
	require.NoError(t, node.stores[0].Pages.MarkObsolete(0, keys))
	snapshot, err := node.fetchChain(network.findLeaf(0))
	require.NoError(t, err)
	require.Equal(t, network.savedRoots[durable.RecordsOf(0)], snapshot.Extension.Records)
	require.Less(t, node.readBytes, 100<<10)
	require.NoError(t, node.stores[0].Pages.CollectGarbage(0))
	require.True(t, maps.Equal(network.hashPages(network.stores[0]), network.hashPages(node.stores[0])))
}

func TestRepairFailsWithoutASourceAndEndsSilentlyAtARestore(t *testing.T) {
	network := newSmallNetwork(t)
	node := network.addSources(1)[0]
	_, err := node.fetchChain(network.findLeaf(9))
	require.ErrorIs(t, err, statesync.ErrNoSource)
	sources := network.addSources(2)
	_, err = node.fetchChain(manifest.Leaf{Chain: 9})
	require.ErrorIs(t, err, statesync.ErrNoSource)

	for _, source := range sources {
		source.filterResponses(dropPayload)
	}
	node.services[0].FetchChain(network.findLeaf(9), func(*v4.Snapshot, error) { require.Fail(t, "the repair has ended") })
	network.scheduler.RunFor(5 * time.Second)
	for _, source := range sources {
		require.Equal(t, network.executor.Header().Height, source.services[0].FindLeasedHeight())
	}
	node.startRestore()
	require.True(t, network.scheduler.RunUntil(time.Minute, func() bool { return len(node.pivots) > 0 }))
	for _, source := range sources {
		source.filterPayload = nil
	}
	node.requireExactCopy()
	node.requireIdleBudget()
}

// FuzzHandleMessage checks that no payload crashes a source, or a joiner in the middle of its download.
func FuzzHandleMessage(f *testing.F) {
	state := newTestState(f, newMemoryDisk(), stateOptions{partitionCount: 1, chainCount: 10, recordBytes: 200 << 10, pastPayments: 2})
	root := durable.MapRoot{ID: durable.RecordsOf(1), Ref: state.savedRoots[durable.RecordsOf(1)]}
	for kind := range itemSubtree + 1 {
		for _, index := range []uint64{0, 1 << 31} {
			requested := item{kind: kind, index: index, end: 1<<64 - 1, leaf: state.findLeaf(1), root: root}
			f.Add(encodeRequest(1, 0, codec.AppendList(nil, []item{requested, {kind: itemChain}, {kind: itemHeader}})))
		}
	}
	f.Add((&announcement{state.executor.Header().ComputeHash(), []unitID{1, 1, 2}}).encodePayload())
	f.Add([]byte{kindResponse, 1, 1, 0, 0, 0, 1, 7})
	f.Fuzz(func(t *testing.T, payload []byte) {
		copied := *state
		copied.t = t
		network := newTestNetwork(&copied, 1)
		source, joiner := network.addSources(1)[0], network.addJoiner()
		joiner.waitForBytes(10 << 10)
		_ = source.services[0].HandleMessage(joiner.key, payload)
		_ = joiner.services[0].HandleMessage(source.key, payload)
		joiner.requireExactCopy()
	})
}
