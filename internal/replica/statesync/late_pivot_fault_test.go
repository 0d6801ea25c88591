package statesync

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/storage"
)

func TestSummaryMustBeExactlyThatOfItsManifestEntry(t *testing.T) {
	state := newTestState(t, storage.NewMemoryEngine(nil), 1, 5, 1<<20)
	readSummary := func(id protocol.ChainID) (*item, []byte) {
		requested := &item{kind: itemSummary, chain: id, entry: new(state.readEntry(id))}
		head, err := state.stores[0].Read(requested.locateKey(state.stores[0]))
		require.NoError(t, err)
		summary, err := chain.ExtractSummary(head)
		require.NoError(t, err)
		return requested, slices.Clone(summary)
	}
	_, outdated := readSummary(1)
	state.addSavepoint(5, 1)
	_, ofOtherChain := readSummary(2)
	requested, valid := readSummary(1)
	roots, err := new(pageWalker).verifyData(requested, nil, valid)
	require.NoError(t, err)
	require.NotEmpty(t, roots)

	invalid := [][]byte{outdated, ofOtherChain, append(slices.Clone(valid), 0)}
	for index := range valid {
		altered := slices.Clone(valid)
		altered[index] ^= 1
		invalid = append(invalid, altered, valid[:index])
	}
	for index, summary := range invalid {
		_, err := new(pageWalker).verifyData(requested, nil, summary)
		require.ErrorIs(t, err, chain.ErrInvalidSnapshot, "variant %d", index)
	}
}

// waitForRequest returns the source of the next request of n whose first item satisfies isSelected.
func (n *testNode) waitForRequest(isSelected func(*download, *item) bool) *testNode {
	service, index := n.services[0], -1
	require.True(n.network.t, n.network.scheduler.RunUntil(time.Minute, func() bool {
		index = slices.IndexFunc(service.requests, func(request *pendingRequest) bool {
			return isSelected(request.download, &request.chunk.items[0])
		})
		return index >= 0
	}), "the joiner sent no such request")
	return n.network.nodes[service.requests[index].source.key[0]]
}

// twoPassRequests selects each kind of request of a download in two passes.
var twoPassRequests = map[string]func(*download, *item) bool{
	"first manifest": func(d *download, i *item) bool { return d.pivot.Height == firstPivot && i.kind == itemManifestPage },
	"summaries":      func(_ *download, i *item) bool { return i.kind == itemSummary },
	"first branches": func(d *download, i *item) bool { return d.isPreliminary && i.kind == itemPage && !i.isSubtree },
	"first subtrees": func(d *download, i *item) bool { return d.isPreliminary && i.kind == itemPage && i.isSubtree },
	"late manifest":  func(d *download, i *item) bool { return d.pivot.Height == secondPivot && i.kind == itemManifestPage },
	"late heads":     func(_ *download, i *item) bool { return i.kind == itemHead },
	"late pages":     func(d *download, i *item) bool { return d.pivot.Height == secondPivot && i.kind == itemPage },
}

var sourceFaults = map[string]func(*testNode){
	"lying":     func(n *testNode) { n.faults.Set(fault.Settings{CorruptSnapshots: fault.Rule{Probability: 1}}) },
	"slow":      func(n *testNode) { n.bytesPerSecond = 100 },
	"silent":    func(n *testNode) { n.filterPayload = dropChunks },
	"vanishing": func(n *testNode) { n.killProcess(0) },
}

func TestLatePivotSurvivesAFaultySourceOfEachRequest(t *testing.T) {
	state := newBusyState(t, testChainCount, 1<<20)
	for request, isSelected := range twoPassRequests {
		for name, applyFault := range sourceFaults {
			t.Run(request+"/"+name, func(t *testing.T) {
				_, _, joiner := state.copyForTest(t).startJoiner(1, 3)
				faulty := joiner.waitForRequest(isSelected)
				applyFault(faulty)
				require.Less(t, joiner.requireExactCopy(), 10*time.Second)
				progress := joiner.services[0].Progress()
				require.Equal(t, []protocol.BatchHeight{secondPivot}, joiner.pivots)
				require.True(t, progress.UsedLatePivot)
				require.Equal(t, name == "lying", progress.InvalidItems[faulty.key] > 0)
			})
		}
	}
}

func TestFirstPassWhosePivotExpiresEndsWithTheNextPivot(t *testing.T) {
	state := newBusyState(t, testChainCount, 1<<20)
	for _, request := range []string{"first manifest", "summaries", "first branches", "first subtrees"} {
		t.Run(request, func(t *testing.T) {
			network, sources, joiner := state.copyForTest(t).startJoiner(1, 3)
			joiner.waitForRequest(twoPassRequests[request])
			for _, source := range sources {
				source.killProcess(0)
				source.engine = network.cloneState()
				source.startProcess()
			}
			require.Less(t, joiner.requireExactCopy(), 10*time.Second)
			require.Equal(t, []protocol.BatchHeight{secondPivot}, joiner.pivots)
		})
	}
}

func TestLatePivotOutlastsAnOutageOfAllSourcesAtEachRequest(t *testing.T) {
	state := newBusyState(t, testChainCount, 1<<20)
	for request, isSelected := range twoPassRequests {
		t.Run(request, func(t *testing.T) {
			network, sources, joiner := state.copyForTest(t).startJoiner(1, 3)
			joiner.waitForRequest(isSelected)
			for _, source := range sources {
				source.killProcess(0)
				network.scheduler.Schedule(time.Minute, source.startProcess)
			}
			require.Less(t, joiner.requireExactCopy(), time.Minute+10*time.Second)
			network.scheduler.RunFor(time.Hour)
			require.Equal(t, newTestBudget().restores.free, joiner.budget.restores.free)
			require.Equal(t, newTestBudget().downloads.free, joiner.budget.downloads.free)
		})
	}
}

func TestFailedWriteInEitherPassIsReportedAndCommitsNothing(t *testing.T) {
	state := newBusyState(t, testChainCount, 1<<20)
	for request, isSelected := range twoPassRequests {
		t.Run(request, func(t *testing.T) {
			network, _, joiner := state.copyForTest(t).startJoiner(1, 3)
			joiner.waitForRequest(isSelected)
			joiner.faults.Set(fault.Settings{FailWrites: fault.Rule{Probability: 1}})
			require.True(t, network.scheduler.RunUntil(time.Minute, joiner.faults.HasFailedWrite))
			joiner.faults.Set(fault.Settings{})
			require.True(t, network.scheduler.RunUntil(time.Minute, joiner.isDone))
			require.ErrorIs(t, joiner.results[0], storage.ErrInjected)
			require.Empty(t, joiner.stores[0].ListSavepoints())

			joiner.killProcess(0.5)
			joiner.startProcess()
			joiner.startRestore()
			joiner.requireExactCopy()
		})
	}
}
