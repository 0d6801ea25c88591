package statesync

import (
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/cputime"
	"github.com/corvane-pay/cairn/internal/eventloop"
	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/storage"
)

var benchmarkBytes = flag.Uint64("state-bytes", 2_000_000_000, "record bytes in BenchmarkRestore")

// BenchmarkRestore copies a state between two Pebble stores in one process,
// without a transport. Its CPU time covers the source and the joiner.
func BenchmarkRestore(b *testing.B) {
	for _, chainCount := range []int{250_000, 1} {
		b.Run(fmt.Sprintf("chains=%d", chainCount), func(b *testing.B) {
			source := openEngine(b, b.TempDir())
			state := newTestState(b, source, 8, chainCount, *benchmarkBytes)
			b.SetBytes(int64(*benchmarkBytes))
			b.ReportAllocs()
			var cpuTime time.Duration
			for b.Loop() {
				directory, cpuStart := b.TempDir(), cputime.MeasureProcess()
				engine := openEngine(b, directory)
				stores := state.openStores(storage.NewStore(engine, nil))
				copyState(b, state, stores)
				b.StopTimer()
				cpuTime += cputime.MeasureProcess() - cpuStart
				require.Zero(b, state.countDifferences(stores))
				require.NoError(b, engine.Close())
				require.NoError(b, os.RemoveAll(directory))
				b.StartTimer()
			}
			b.ReportMetric(cpuTime.Seconds()/float64(b.N), "cpu-s/op")
			require.NoError(b, source.Close())
		})
	}
}

// BenchmarkMassRestore reports the virtual time in which 30 joiners restore from
// 10 sources. Only link rates and pacing limit it: the model has no CPU or disk.
func BenchmarkMassRestore(b *testing.B) {
	state := newTestState(b, storage.NewMemoryEngine(nil), 8, 250_000/sizeDivisor, 2_000_000_000/sizeDivisor)
	for _, isSharing := range []bool{true, false} {
		b.Run(fmt.Sprintf("sharing=%t", isSharing), func(b *testing.B) {
			var duration time.Duration
			for seed := uint64(0); b.Loop(); seed++ {
				duration += runMassRestore(state, seed, 10, 30, isSharing)
			}
			b.ReportMetric(duration.Seconds()/float64(b.N), "virtual-s/op")
		})
	}
}

func runMassRestore(state *testState, seed uint64, sourceCount, joinerCount int, isSharing bool) (duration time.Duration) {
	network := newTestNetwork(state, seed)
	network.addSources(sourceCount)
	for range joinerCount {
		network.addJoiner().filterPayload = func(payload []byte) []byte {
			if !isSharing && payload[0] == kindOffer {
				return new(offer).AppendTo([]byte{kindOffer})
			}
			return payload
		}
	}
	for _, joiner := range network.nodes[sourceCount:] {
		duration += joiner.waitForRestore()
		require.Empty(state.t, joiner.listRefusedChains())
	}
	return duration
}

func openEngine(b *testing.B, directory string) storage.Engine {
	engine, err := storage.OpenPebbleEngine(vfs.Default, directory, slog.New(slog.DiscardHandler))
	require.NoError(b, err)
	return engine
}

// directSender connects the services of one partition. A key's first byte is its service's index.
type directSender struct {
	key      protocol.PublicKey
	services []*Service
}

func (d directSender) Send(to protocol.PublicKey, _ protocol.PartitionID, _ peer.Lane, payload []byte) {
	receiver := d.services[to[0]]
	receiver.config.Loop.Post(func() { _ = receiver.HandleMessage(d.key, payload) })
}

func (d directSender) ListPeers() (peers []peer.Info) {
	for index := 1; index < len(d.services); index++ {
		peers = append(peers, peer.Info{Key: protocol.PublicKey{byte(index)}})
	}
	return peers
}

// copyState restores stores from sources that all read the stores of state.
func copyState(b *testing.B, state *testState, stores []*storage.PartitionStore) {
	const sourceCount = 12
	var budgets []*Budget
	for range 1 + sourceCount {
		budgets = append(budgets, newTestBudget())
	}
	results := make(chan error, len(stores))
	for partition, store := range stores {
		loop, services := eventloop.NewRunner(eventloop.NewLimiter(1), time.Now), make([]*Service, len(budgets))
		defer loop.Stop()
		for index, budget := range budgets {
			services[index] = New(Config{
				Partition: protocol.PartitionID(partition), Verifier: state.verifier, Loop: loop, Store: store, Budget: budget,
				Sender: directSender{protocol.PublicKey{byte(index)}, services}, Logger: slog.Default(),
				Rand: rand.New(rand.NewPCG(rand.Uint64(), 0)), Options: DefaultOptions(),
			})
			store = state.stores[partition]
		}
		loop.Post(func() {
			services[0].Restore(RestoreCallbacks{
				IsAcceptable:    func(*protocol.Certificate) bool { return true },
				OnPivot:         func(_ *protocol.Certificate, proceed func()) { proceed() },
				CountUnreplayed: func() uint64 { return 0 },
				OnDone:          func(err error) { results <- err },
			})
		})
	}
	for range stores {
		require.NoError(b, <-results)
	}
}
