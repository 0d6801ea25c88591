package rejoin

import (
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/cputime"
	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/eventloop"
	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/engines/v4/durable"
	"github.com/corvane-pay/cairn/internal/replica/statesync"
)

var benchmarkBytes = flag.Uint64("state-bytes", 2_000_000_000, "record bytes in BenchmarkRestore")

// BenchmarkMassRestore reports the virtual time in which joiners restore from the rest of 40 nodes, in units of the
// time of one copy over one link. Only link rates limit it: the model has no CPU or disk.
func BenchmarkMassRestore(b *testing.B) {
	options := stateOptions{partitionCount: 6, chainCount: 250_000 / sizeDivisor, recordBytes: 2_000_000_000 / sizeDivisor}
	state := newTestState(b, newMemoryDisk(), options)
	for _, run := range []struct {
		name                         string
		joinerCount, survivorDivisor int
		isSharing                    bool
	}{
		{"joiners=1", 1, 1, true}, {"joiners=13", 13, 1, true}, {"joiners=30", 30, 1, true},
		{"joiners=30/slow-survivors", 30, 4, true},
		{"joiners=30/only-whole-partitions", 30, 1, false},
		{"joiners=30/only-whole-partitions/slow-survivors", 30, 4, false},
	} {
		b.Run(run.name, func(b *testing.B) {
			var linkTimes, copyCount float64
			for seed := uint64(0); b.Loop(); seed++ {
				copied := *state
				copied.t = b
				network := newTestNetwork(&copied, seed)
				duration, sentBytes := runMassRestore(network, 40-run.joinerCount, run.joinerCount, func(_ int, joiner *testNode) bool {
					for _, survivor := range network.nodes[:40-run.joinerCount] {
						survivor.bytesPerSecond = linkBytesPerSecond / run.survivorDivisor
					}
					joiner.filterPayload = func(payload []byte) []byte {
						if !run.isSharing && payload[0] == kindAnnouncement {
							return nil
						}
						return payload
					}
					return false
				})
				stateBytes := 0.0
				for _, service := range network.nodes[39].services {
					stateBytes += float64(service.Progress().DownloadedBytes)
				}
				linkTimes += duration.Seconds() / (stateBytes / linkBytesPerSecond)
				copyCount += float64(sentBytes) / stateBytes
			}
			b.ReportMetric(linkTimes/float64(b.N), "link-times")
			b.ReportMetric(copyCount/float64(b.N), "copies-from-survivors")
		})
	}
}

// BenchmarkRestore copies a state between two data directories in one process, without a transport.
// Its CPU time covers the sources and the joiner.
func BenchmarkRestore(b *testing.B) {
	for _, chainCount := range []int{250_000, 1} {
		b.Run(fmt.Sprintf("chains=%d", chainCount), func(b *testing.B) {
			options := stateOptions{partitionCount: 6, chainCount: chainCount, recordBytes: *benchmarkBytes}
			state := newTestState(b, &disk{files: vfs.Default, path: b.TempDir()}, options)
			var cpuTime time.Duration
			for b.Loop() {
				stores := (&disk{files: vfs.Default, path: b.TempDir()}).openStores(b, options.partitionCount, nil)
				cpuStart := cputime.MeasureProcess()
				copyState(b, state, stores)
				cpuTime += cputime.MeasureProcess() - cpuStart
			}
			b.SetBytes(int64(*benchmarkBytes))
			b.ReportMetric(cpuTime.Seconds()/float64(b.N)/(float64(*benchmarkBytes)/1e9), "cpu-s/GB")
		})
	}
}

// directSender connects the services of one partition. A key's first byte is its service's index, and 0 is the joiner.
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
func copyState(b *testing.B, state *testState, stores []*durable.Store) {
	const sourceCount = 12
	var budgets []*statesync.Budget
	for range 1 + sourceCount {
		budgets = append(budgets, statesync.NewBudget(3, downloadSlots, 2))
	}
	results := make(chan error, len(stores))
	for id, store := range stores {
		loop, services := eventloop.NewRunner(eventloop.NewLimiter(1), time.Now), make([]*Service, len(budgets))
		defer loop.Stop()
		for index, budget := range budgets {
			key := protocol.PublicKey{byte(index)}
			services[index] = New(Config{
				Partition: protocol.PartitionID(id), Self: key, Verifier: state.verifier, Loop: loop, Store: store, Budget: budget,
				Sender: directSender{key, services}, Logger: slog.Default(),
				Rand: rand.New(rand.NewPCG(rand.Uint64(), 0)), Options: statesync.DefaultOptions(),
			})
			store = state.stores[id]
		}
		loop.Post(func() {
			services[0].Restore(engine.RestoreCallbacks{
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
