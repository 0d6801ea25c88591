package statesync

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	"github.com/corvane-pay/cairn/internal/storage"
)

// measureHealthyRestore returns the virtual time of a restore from three healthy sources.
func measureHealthyRestore(state *testState) time.Duration {
	network := newTestNetwork(state, 1)
	network.addSources(3)
	return network.addJoiner().waitForRestore()
}

func dropChunks(payload []byte) []byte {
	if payload[0] == kindChunkResponse {
		return nil
	}
	return payload
}

func TestWrongUnfinishedRecordIsRefusedUntilAnHonestSourceExists(t *testing.T) {
	state := newSmallNetwork(t).testState
	state.addSavepoint(4000, 7)
	state.dropOldSavepoints()
	_, head := state.loadChain(state.stores[0], 7)
	ref, leaf := head.Children[len(head.Children)-1].Ref, []byte(nil)
	for children := []merkle.Ref{ref}; len(children) > 0; {
		var err error
		ref = children[0]
		leaf, err = state.stores[0].ReadPage(7, chain.MapOutbox, ref, nil)
		require.NoError(t, err)
		children, err = merkle.VerifyPage(protocol.OutboxLayout, ref, leaf)
		require.NoError(t, err)
	}
	reader := codec.NewReader(leaf)
	reader.ReadRaw(1 + int(protocol.OutboxLayout.KeySize))
	reader.ReadBytes(len(leaf))
	for name, page := range map[string][]byte{
		"page withheld":      nil,
		"one entry too few":  slices.Concat(leaf[:1], leaf[reader.Offset():]),
		"one entry too many": slices.Concat(leaf, leaf[1:reader.Offset()]),
	} {
		network := newTestNetwork(state, 1)
		faulty := network.addSources(1)[0]
		require.NoError(t, faulty.engine.Write([]storage.Mutation{{Key: new(faulty.stores[0].LocatePage(7, chain.MapOutbox, ref))[:], Value: page}}))
		joiner := network.addJoiner()
		joiner.waitForRestore()
		require.Equal(t, []protocol.ChainID{7}, joiner.listRefusedChains(), name)

		network.addSources(1)
		network.addJoiner().requireExactCopy()
	}
}

func TestRefusedChainIsNamedAndDelaysNoOther(t *testing.T) {
	network := newSmallNetwork(t)
	sources := network.addSources(3)
	for _, source := range sources {
		source.faults.Set(fault.Settings{CorruptSnapshots: fault.Rule{Probability: 1, Chain: new(protocol.ChainID(17))}})
		source.services[0].SetUnavailableChains([]protocol.ChainID{40, 41})
	}
	joiner := network.addJoiner()
	require.Less(t, joiner.waitForRestore(), measureHealthyRestore(network.testState)*11/10)
	require.Equal(t, []protocol.ChainID{17, 40, 41}, joiner.listRefusedChains())
	for _, source := range sources {
		require.EqualValues(t, 1, joiner.services[0].Progress().InvalidItems[source.key])
		require.Contains(t, joiner.log.String(), fmt.Sprintf(`"head of chain 17" peer=%s`, source.key))
	}
}

func TestSilentSourceDoesNotBlockARefusal(t *testing.T) {
	state := newSmallNetwork(t).testState
	limit := measureHealthyRestore(state) + 2*time.Second
	for seed := range uint64(10) {
		network := newTestNetwork(state, seed)
		network.addSources(1)[0].filterPayload = dropChunks
		for _, source := range network.addSources(2) {
			source.services[0].SetUnavailableChains([]protocol.ChainID{40})
		}
		joiner := network.addJoiner()
		require.Less(t, joiner.waitForRestore(), limit)
		require.Equal(t, []protocol.ChainID{40}, joiner.listRefusedChains())
	}
}

func TestOtherSourcesTakeOverFromASlowOne(t *testing.T) {
	state := newTestState(t, storage.NewMemoryEngine(nil), 8, 1000, 16<<20)
	limit := measureHealthyRestore(state) + 1500*time.Millisecond
	for _, bitsPerSecond := range []int{500_000, 5_000_000, 20_000_000} {
		for seed := range uint64(3) {
			network := newTestNetwork(state, seed)
			slow := network.addSources(4)[0]
			joiner := network.addJoiner()
			network.scheduler.RunUntil(time.Minute, func() bool { return len(joiner.pivots) > 0 })
			slow.bytesPerSecond = bitsPerSecond / 8 / sizeDivisor
			require.Less(t, joiner.waitForRestore(), limit, "%d bit/s", bitsPerSecond)
			require.Empty(t, joiner.listRefusedChains())
		}
	}
}

func TestRestartedSourcesAreUsedAgainAtOnce(t *testing.T) {
	network := newSmallNetwork(t)
	sources, joiner := network.addSources(3), network.addJoiner()
	for _, source := range sources {
		network.scheduler.Schedule(time.Second, func() { source.killProcess(0) })
		network.scheduler.Schedule(2*time.Second, source.startProcess)
	}
	require.Less(t, joiner.requireExactCopy(), measureHealthyRestore(network.testState)+2*time.Second)
}

func TestOneCorruptSourceCannotRefuseChainsWhileTheOthersPause(t *testing.T) {
	network := newSmallNetwork(t)
	sources, joiner := network.addSources(3), network.addJoiner()
	sources[0].faults.Set(fault.Settings{CorruptSnapshots: fault.Rule{Probability: 1}})
	for _, source := range sources[1:] {
		network.scheduler.Schedule(time.Second, source.loop.Pause)
		network.scheduler.Schedule(20*time.Second, source.loop.Resume)
	}
	joiner.requireExactCopy()
	require.Less(t, strings.Count(joiner.log.String(), "\n"), 100, "log lines")
	require.Less(t, sources[0].sentBytes, sources[1].sentBytes, "the corrupt source is asked less")
}

func TestPivotNeedsValidVotesAndMostSources(t *testing.T) {
	network := newSmallNetwork(t)
	network.addSources(1)
	network.addSavepoint(1, 1)
	network.dropOldSavepoints()
	sources := network.addSources(7)
	forged := getLatestSavepoint(network.stores[0]).Certificate.Header
	forged.Height++
	for _, source := range sources[:4] {
		require.NoError(t, source.stores[0].SaveSavepoint(&storage.Savepoint{Certificate: signHeader(forged, protocol.NewSigner([32]byte{9}))}, nil, nil))
	}
	forged.Height++
	require.NoError(t, sources[4].stores[0].SaveSavepoint(&storage.Savepoint{Certificate: signHeader(forged, memberSigner)}, nil, nil))
	joiner := network.addJoiner()
	joiner.requireExactCopy()
	require.Equal(t, []protocol.BatchHeight{1}, joiner.pivots)
}

func TestLeaseCannotHoldASavepointBeyondTheMaximumAge(t *testing.T) {
	network := newSmallNetwork(t)
	for range 12 {
		network.addSavepoint(1, 1)
	}
	nodes := network.addSources(2)
	for _, height := range []protocol.BatchHeight{3, 2, 1, 0} {
		require.NoError(t, nodes[0].services[0].HandleMessage(nodes[1].key, (&leaseRequest{true, height}).AppendTo([]byte{kindOfferRequest})))
	}
	require.EqualValues(t, 2, nodes[0].services[0].FindLeasedHeight(), "savepoints are a minute apart")
}
