package rejoin

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/ledger/v4/pieces"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/replica/engines/v4/durable"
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
	{"withholding", withholdChains},
}

func withholdChains(n *testNode) {
	var stopped []engine.UnavailableChain
	for chain := range protocol.ChainID(2000) {
		stopped = append(stopped, engine.UnavailableChain{Chain: chain, State: engine.StateStopped})
	}
	for _, service := range n.services {
		service.SetUnavailableChains(stopped)
	}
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
		network.scheduler.RunFor(100 * time.Millisecond)
		require.Less(t, joiner.budget.GetFlowController().ComputeTimeout(time.Second), 3*time.Second, "seed %d", seed)
		require.Less(t, joiner.requireExactCopy(), smallStateTime+3*time.Second, "seed %d", seed)
	}
}

func TestPauseOfTheJoinerDemotesNoSource(t *testing.T) {
	network := newSmallNetwork(t)
	sources := network.addSources(3)
	joiner := network.addJoiner()
	joiner.waitForBytes(200 << 10)
	joiner.loop.Pause()
	network.scheduler.RunFor(15 * time.Second)
	joiner.loop.Resume()
	for !joiner.isDone() {
		network.scheduler.RunFor(10 * time.Millisecond)
		for _, source := range sources {
			require.False(t, joiner.budget.GetFlowController().IsLastResort(source.key, network.scheduler.Now()))
			require.Less(t, joiner.budget.GetFlowController().EstimateResponseTime(source.key, network.scheduler.Now()), time.Second)
		}
	}
}

func TestSourcesThatOfferAndNeverAnswerAreLeftForANewerPivot(t *testing.T) {
	network := newSmallNetwork(t)
	for _, source := range network.addSources(3) {
		source.filterResponses(dropPayload)
	}
	joiner := network.addJoiner()
	network.scheduler.RunFor(time.Second)
	network.addBatch(false, newTransfer(10, 20, 1))
	network.addSavepoint()
	network.addSources(3)
	require.Less(t, joiner.requireExactCopy(), smallStateTime+(stallTimeouts+4)*minRequestTimeout)
}

func TestSoleSourceCannotRefuseAChainWhileMostPeersAreSilent(t *testing.T) {
	network := newSmallNetwork(t)
	sources := network.addSources(4)
	sources[0].corruptItems(new(protocol.ChainID(9)))
	for _, source := range sources[1:] {
		source.filterPayload = dropPayload
	}
	joiner := network.addJoiner()
	require.False(t, network.scheduler.RunUntil(20*time.Second, joiner.isDone))
	sources[1].filterPayload = nil
	joiner.requireExactCopy()
}

func TestDroppedPivotRefusesNoChain(t *testing.T) {
	network := newSmallNetwork(t)
	sources := network.addSources(3)
	joiner := network.addJoiner()
	joiner.waitForBytes(400 << 10)
	network.addBatch(false, network.newRecordUpdate(199))
	network.addSavepoint()
	for _, source := range sources {
		source.replaceDisk()
	}
	joiner.requireExactCopy()
	require.Len(t, joiner.pivots, 2)
}

func TestSourceOfOnlyLeavesDoesNotForceSingleChains(t *testing.T) {
	state := newTestState(t, newMemoryDisk(), stateOptions{partitionCount: 1, chainCount: 500})
	for seed := range uint64(8) {
		network := newTestNetwork(state, seed)
		withholdChains(network.addSources(2)[0])
		joiner := network.addJoiner()
		joiner.requireExactCopy()
		require.Less(t, joiner.getProgress().DownloadedBytes, uint64(500*64))
	}
}

// requestAnswers returns the answers of n for items.
func (n *testNode) requestAnswers(items ...item) (answers [][]byte) {
	n.filterResponses(func(payload []byte) []byte {
		message, err := codec.Decode[response](payload[1:])
		require.NoError(n.network.t, err)
		answers = message.answers
		return nil
	})
	request := encodeRequest(1, n.network.executor.Header().Height, codec.AppendList(nil, items))
	require.NoError(n.network.t, n.services[0].HandleMessage(n.key, request))
	n.network.scheduler.RunFor(time.Second)
	return answers
}

func TestStoppedChainIsNotServedInAnyForm(t *testing.T) {
	network := newSmallNetwork(t)
	source, leaf, records := network.addSources(1)[0], network.findLeaf(payrollChain), durable.RecordsOf(payrollChain)
	items := []item{
		{kind: itemChain, leaf: leaf}, {kind: itemPart, leaf: leaf},
		{kind: itemSubtree, root: durable.MapRoot{ID: records, Ref: network.savedRoots[records]}},
	}
	for state, cause := range map[engine.ChainState]error{engine.StateRefused: storage.ErrCorrupt, engine.StateStopped: storage.ErrInjected} {
		source.services[0].SetUnavailableChains([]engine.UnavailableChain{{Chain: payrollChain, State: state, Cause: cause}})
		for _, requested := range items {
			require.Equal(t, state == engine.StateStopped, len(source.requestAnswers(requested)[0]) == 0, "%s, %s", &requested, state)
		}
	}
}

func TestAnswerWithoutTheRequestedSnapshotIsInvalid(t *testing.T) {
	network := newSmallNetwork(t)
	leaf := network.findLeaf(9)
	otherChain := network.addSources(1)[0].requestAnswers(item{kind: itemChain, leaf: network.findLeaf(10)})[0]
	assembler := pieces.NewAssembler(nil)
	assembler.ExpectChain(leaf)
	for _, answer := range [][]byte{otherChain, pieces.AppendLeaf(nil, &leaf)} {
		result := storeChainAnswers(assembler, nil, []item{{kind: itemChain, leaf: leaf}}, [][]byte{answer}, 1)
		require.ErrorIs(t, result.failures[0], pieces.ErrInvalid)
		require.Empty(t, result.units)
	}
}

func TestJoinerOfAnotherPivotTakesNoShare(t *testing.T) {
	network := newSmallNetwork(t)
	source, joiner := network.addSources(1)[0], network.addJoiner()
	joiner.waitForBytes(1)
	for expectedCount, pivot := range []protocol.Hash{{1}, network.executor.Header().ComputeHash()} {
		require.NoError(t, joiner.services[0].HandleMessage(source.key, (&announcement{pivot: pivot}).encodePayload()))
		require.Len(t, joiner.services[0].restore.download.swarm.joiners, expectedCount)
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
	f.Add((&announcement{pivot: state.executor.Header().ComputeHash(), units: []unitID{1, 1, 2}}).encodePayload())
	f.Add([]byte{kindResponse, 1, 1, 0, 0, 0, 0, 1, 7})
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
