package statesync

import (
	"bytes"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/eventloop"
	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/storage"
)

// Tests keep the production intervals, and divide sizes and rates by sizeDivisor.
const (
	sizeDivisor        = 128
	linkBytesPerSecond = 200 << 20 / sizeDivisor
	linkLatency        = time.Millisecond
	testChainCount     = 300
)

func newTestBudget() *Budget { return NewBudget(3, 12, 2) }

// testNetwork connects nodes in virtual time. Each node sends and receives at a limited rate.
type testNetwork struct {
	*testState
	scheduler *eventloop.Scheduler
	random    *rand.Rand
	options   Options
	nodes     []*testNode
	// extraLatency is added to linkLatency.
	extraLatency time.Duration
}

type testNode struct {
	network     *testNetwork
	key         protocol.PublicKey
	faults      *fault.Injector
	interceptor *Interceptor
	engine      *storage.MemoryEngine
	stores      []*storage.PartitionStore
	loop        *eventloop.VirtualLoop
	budget      *Budget
	services    []*Service
	log         bytes.Buffer

	bytesPerSecond        int
	sendTime, receiveTime time.Time
	sentBytes, readBytes  int
	// filterPayload replaces each outgoing payload. A nil result drops it.
	filterPayload func([]byte) []byte

	pivots    []protocol.BatchHeight
	results   []error
	headCount int
	// unreplayedCount is what every partition reports to its restore slot.
	unreplayedCount uint64
}

func newTestNetwork(state *testState, seed uint64) *testNetwork {
	options := DefaultOptions()
	options.ChunkBytes /= sizeDivisor
	options.ServeBytesPerSecond = votingServeBytesPerSecond / sizeDivisor
	return &testNetwork{testState: state, scheduler: eventloop.NewScheduler(seed, startTime), random: rand.New(rand.NewPCG(seed, 1)), options: options}
}

// newSmallNetwork has one partition that takes about three seconds to download.
func newSmallNetwork(t require.TestingT) *testNetwork {
	return newTestNetwork(newTestState(t, storage.NewMemoryEngine(nil), 1, testChainCount, 4<<20), 1)
}

func (n *testNetwork) cloneState() *storage.MemoryEngine {
	return n.engine.(*storage.MemoryEngine).CloneAfterCrash(1)
}

func (n *testNetwork) addNode(engine *storage.MemoryEngine) *testNode {
	node := &testNode{
		network: n, key: protocol.PublicKey{byte(len(n.nodes)), 1}, engine: engine,
		faults: fault.NewInjector(n.random.Uint64()), bytesPerSecond: linkBytesPerSecond,
	}
	n.nodes = append(n.nodes, node)
	node.startProcess()
	return node
}

func (n *testNetwork) addSources(count int) (sources []*testNode) {
	for range count {
		sources = append(sources, n.addNode(n.cloneState()))
	}
	return sources
}

func (n *testNetwork) addJoiner() *testNode {
	joiner := n.addNode(storage.NewMemoryEngine(nil))
	joiner.startRestore()
	return joiner
}

func (n *testNode) startProcess() { n.startProcessOn(n.engine) }

func (n *testNode) startProcessOn(engine storage.Engine) {
	n.loop, n.budget, n.results = n.network.scheduler.NewLoop(), newTestBudget(), nil
	n.interceptor = NewInterceptor(n.faults.CorruptSnapshot)
	n.stores = n.network.openStores(storage.NewStore(engine, n.faults))
	for partition, store := range n.stores {
		n.services = append(n.services, New(Config{
			Partition: protocol.PartitionID(partition), Verifier: n.network.verifier, Loop: n.loop, Store: store, Sender: n, Budget: n.budget,
			Logger: slog.New(slog.NewTextHandler(&n.log, nil)), Rand: n.network.random, Options: n.network.options,
		}))
	}
}

// killProcess keeps keptFraction of the unsynced writes.
func (n *testNode) killProcess(keptFraction float64) {
	n.loop.Stop()
	n.engine, n.services = n.engine.CloneAfterCrash(keptFraction), nil
	for _, other := range n.network.nodes {
		other.reportUnreachable(n.key)
	}
}

func (n *testNode) reportUnreachable(key protocol.PublicKey) {
	for _, service := range n.services {
		n.loop.Schedule(2*linkLatency, func() { service.HandleUnreachable(key) })
	}
}

func (n *testNode) startRestore() {
	for _, service := range n.services {
		service.Restore(RestoreCallbacks{
			IsAcceptable: func(*protocol.Certificate) bool { return true },
			OnPivot: func(pivot *protocol.Certificate, proceed func()) {
				n.pivots = append(n.pivots, pivot.Header.Height)
				proceed()
			},
			OnHead:          func(*chain.Head) { n.headCount++ },
			CountUnreplayed: func() uint64 { return n.unreplayedCount },
			OnDone:          func(err error) { n.results = append(n.results, err) },
		})
	}
}

func (n *testNode) isDone() bool { return len(n.results) == len(n.stores) }

// waitForRestore returns the virtual time until every partition has finished without an error.
func (n *testNode) waitForRestore() time.Duration {
	t, scheduler := n.network.t, n.network.scheduler
	start := scheduler.Now()
	require.True(t, scheduler.RunUntil(time.Hour, n.isDone), "the restore did not finish")
	require.Equal(t, make([]error, len(n.stores)), n.results)
	return scheduler.Now().Sub(start)
}

// requireExactCopy is waitForRestore for a node that must end with exactly the certified state.
func (n *testNode) requireExactCopy() time.Duration {
	duration, t := n.waitForRestore(), n.network.t
	require.Zero(t, len(n.listRefusedChains()), "refused chains")
	require.Zero(t, n.network.countDifferences(n.stores), "differing keys")
	require.Equal(t, getLatestSavepoint(n.network.stores[0]).Certificate.Header, getLatestSavepoint(n.stores[0]).Certificate.Header)
	return duration
}

func (n *testNode) listRefusedChains() (ids []protocol.ChainID) {
	for _, store := range n.stores {
		for _, unsaved := range getLatestSavepoint(store).Unsaved {
			ids = append(ids, unsaved.Chain)
		}
	}
	slices.Sort(ids)
	return ids
}

func (n *testNode) ListPeers() (peers []peer.Info) {
	for _, other := range n.network.nodes {
		if other != n {
			peers = append(peers, peer.Info{Key: other.key})
		}
	}
	return peers
}

func (n *testNode) Send(to protocol.PublicKey, partition protocol.PartitionID, _ peer.Lane, payload []byte) {
	receiver := n.network.nodes[to[0]]
	payload = n.interceptor.AlterResponse(to, partition, payload)
	if n.filterPayload != nil {
		payload = n.filterPayload(payload)
	}
	if receiver.services == nil {
		n.reportUnreachable(to)
	}
	if payload == nil || receiver.services == nil {
		return
	}
	n.sentBytes += len(payload)
	loop, service := receiver.loop, receiver.services[partition]
	n.loop.Schedule(n.reserveLink(&n.sendTime, len(payload))+linkLatency+n.network.extraLatency, func() {
		loop.Schedule(receiver.reserveLink(&receiver.receiveTime, len(payload)), func() {
			receiver.readBytes += len(payload)
			receiver.interceptor.RecordRequest(n.key, partition, payload)
			err := service.HandleMessage(n.key, payload)
			if n.filterPayload == nil {
				require.NoError(n.network.t, err)
			}
		})
	})
}

// reserveLink advances freeTime by the transmission of byteCount bytes, and returns the delay until then.
func (n *testNode) reserveLink(freeTime *time.Time, byteCount int) time.Duration {
	now := n.network.scheduler.Now()
	delay := max(freeTime.Sub(now), 0) + time.Duration(byteCount)*time.Second/time.Duration(n.bytesPerSecond)
	*freeTime = now.Add(delay)
	return delay
}
