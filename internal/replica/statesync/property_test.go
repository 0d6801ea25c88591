package statesync

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/storage"
)

func TestRestoreSurvivesRandomFaultsAndReleasesItsBudget(t *testing.T) {
	state := newTestState(t, storage.NewMemoryEngine(nil), 2, 80, 300<<10)
	rapid.Check(t, func(t *rapid.T) {
		network := newTestNetwork(state, rapid.Uint64().Draw(t, "seed"))
		network.options.ChunkBytes = rapid.IntRange(1, 64<<10).Draw(t, "chunk bytes")
		sources, joiner, random := network.addSources(3), network.addJoiner(), network.random
		network.scheduler.RunFor(offerInterval)
		sources[0].faults.Set(fault.Settings{CorruptSnapshots: fault.Rule{Probability: random.Float64()}})
		sources[0].filterPayload = func(payload []byte) []byte { return payload[:min(len(payload), random.IntN(4*len(payload)))] }
		sources[1].filterPayload = func(payload []byte) []byte {
			if random.IntN(10) == 0 {
				return nil
			}
			return payload
		}
		for _, source := range sources[1:] {
			delay := time.Duration(random.IntN(300)) * time.Millisecond
			network.scheduler.Schedule(delay, func() { source.killProcess(0) })
			network.scheduler.Schedule(delay+time.Duration(random.IntN(5000))*time.Millisecond, source.startProcess)
		}
		joiner.requireExactCopy()
		network.scheduler.RunFor(time.Hour)
		require.Empty(t, joiner.services[0].requests)
		for _, node := range network.nodes {
			require.Equal(t, newTestBudget().restores.free, node.budget.restores.free)
			require.Equal(t, newTestBudget().downloads.free, node.budget.downloads.free)
			require.Equal(t, newTestBudget().uploads.free, node.budget.uploads.free)
		}
	})
}

func TestJoinersServeEachOther(t *testing.T) {
	state := newTestState(t, storage.NewMemoryEngine(nil), 8, 400, 6<<20)
	require.Less(t, runMassRestore(state, 1, 1, 8, true), runMassRestore(state, 1, 1, 8, false)*3/4)
}

// FuzzHandleMessage gives one payload to a source and to a joiner with pending
// requests. The joiner must store nothing that the certificate does not cover.
func FuzzHandleMessage(f *testing.F) {
	state := newTestState(f, storage.NewMemoryEngine(nil), 1, 40, 80<<10)
	expected, _ := state.hashContents(state.stores[0])
	network := newTestNetwork(state, 1)
	network.addSources(1)
	joiner := network.addJoiner()
	for _, node := range network.nodes {
		node.filterPayload = func(payload []byte) []byte {
			f.Add(uint8(network.scheduler.Now().Sub(startTime).Milliseconds()), slices.Clone(payload))
			return payload
		}
	}
	joiner.waitForRestore()
	f.Fuzz(func(t *testing.T, delayMilliseconds uint8, payload []byte) {
		local := *state
		local.t = t
		network := newTestNetwork(&local, 1)
		source, joiner := network.addSources(1)[0], network.addJoiner()
		network.scheduler.RunFor(time.Duration(delayMilliseconds) * time.Millisecond)
		require.Equal(t, source.services[0].HandleMessage(joiner.key, payload), joiner.services[0].HandleMessage(source.key, payload))
		joiner.waitForRestore()
		actual, _ := local.hashContents(joiner.stores[0])
		for key, hash := range actual {
			require.Equal(t, expected[key], hash)
		}
	})
}
