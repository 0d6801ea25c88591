package rejoin

import (
	"bytes"
	"log/slog"
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/eventloop"
	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/engines/v4/durable"
	"github.com/corvane-pay/cairn/internal/replica/statesync"
)

// Tests keep the production intervals, and divide sizes and rates by sizeDivisor.
const (
	sizeDivisor        = 128
	linkBytesPerSecond = 200 << 20 / sizeDivisor
	linkLatency        = time.Millisecond
	downloadSlots      = 12
)

// testNetwork connects nodes in virtual time. Each node sends and receives at a limited rate.
type testNetwork struct {
	*testState
	scheduler *eventloop.Scheduler
	random    *rand.Rand
	options   statesync.Options
	nodes     []*testNode
}

type testNode struct {
	network     *testNetwork
	key         protocol.PublicKey
	faults      *fault.Injector
	interceptor *Interceptor
	disk        *disk
	stores      []*durable.Store
	loop        *eventloop.VirtualLoop
	budget      *statesync.Budget
	services    []*Service
	log         bytes.Buffer

	bytesPerSecond        int
	sendTime, receiveTime time.Time
	sentBytes, readBytes  int
	// filterPayload replaces each outgoing payload. A nil result drops it.
	filterPayload func([]byte) []byte

	pivots   []protocol.BatchHeight
	results  []error
	doneTime time.Time
}

func newTestNetwork(state *testState, seed uint64) *testNetwork {
	options := statesync.DefaultOptions()
	options.ChunkBytes /= sizeDivisor
	scheduler := eventloop.NewScheduler(seed, startTime)
	return &testNetwork{testState: state, scheduler: scheduler, random: rand.New(rand.NewPCG(seed, 1)), options: options}
}

// smallStateTime is what the link needs for the state of newSmallState.
const smallStateTime = 1500 * time.Millisecond

// newSmallState has one partition with every kind of item.
func newSmallState(t testing.TB) *testState {
	state := newTestState(t, newMemoryDisk(), stateOptions{partitionCount: 1, chainCount: 200, recordBytes: 2 << 20})
	state.addTraffic()
	return state
}

func newSmallNetwork(t testing.TB) *testNetwork { return newTestNetwork(newSmallState(t), 1) }

func (n *testNetwork) addNode(nodeDisk *disk) *testNode {
	node := &testNode{
		network: n, key: protocol.PublicKey{byte(len(n.nodes)), 1}, disk: nodeDisk,
		faults: fault.NewInjector(n.random.Uint64()), bytesPerSecond: linkBytesPerSecond,
	}
	n.nodes = append(n.nodes, node)
	node.startProcess()
	return node
}

func (n *testNetwork) addSources(count int) (sources []*testNode) {
	for range count {
		sources = append(sources, n.addNode(n.disk.cloneAfterCrash(1)))
	}
	return sources
}

func (n *testNetwork) addJoiner() *testNode {
	joiner := n.addNode(newMemoryDisk())
	joiner.startRestore()
	return joiner
}

func (n *testNode) startProcess() {
	n.loop, n.budget = n.network.scheduler.NewLoop(), statesync.NewBudget(3, downloadSlots, 2)
	n.results, n.interceptor = nil, NewInterceptor(n.faults.CorruptSnapshot)
	n.stores = n.disk.openStores(n.network.t, n.network.document.PartitionCount, n.faults)
	for id, store := range n.stores {
		n.services = append(n.services, New(Config{
			Partition: protocol.PartitionID(id), Self: n.key, Verifier: n.network.verifier, Loop: n.loop, Store: store, Sender: n,
			Budget: n.budget, Logger: slog.New(slog.NewTextHandler(&n.log, nil)), Rand: n.network.random, Options: n.network.options,
		}))
		// The committee has one member, who signs every certificate.
		n.services[id].getFaultLimit = func() int { return len(n.ListPeers()) / 3 }
	}
}

// killProcess keeps keptFraction of the unsynced writes.
func (n *testNode) killProcess(keptFraction float64) {
	n.loop.Stop()
	n.disk, n.services = n.disk.cloneAfterCrash(keptFraction), nil
	for _, other := range n.network.nodes {
		other.reportUnreachable(n.key)
	}
}

// replaceDisk restarts a source with the latest certified state.
func (n *testNode) replaceDisk() {
	n.killProcess(1)
	n.disk = n.network.disk.cloneAfterCrash(1)
	n.startProcess()
}

func (n *testNode) reportUnreachable(key protocol.PublicKey) {
	for _, service := range n.services {
		n.loop.Schedule(2*linkLatency, func() { service.HandleUnreachable(key) })
	}
}

func (n *testNode) startRestore() {
	n.results = nil
	for _, service := range n.services {
		service.Restore(engine.RestoreCallbacks{
			IsAcceptable: func(*protocol.Certificate) bool { return true },
			OnPivot: func(pivot *protocol.Certificate, proceed func()) {
				n.pivots = append(n.pivots, pivot.Header.Height)
				n.loop.Schedule(2*n.loop.MaxOffloadDelay, proceed) // All earlier writes have then finished.
			},
			CountUnreplayed: func() uint64 { return 0 },
			OnDone: func(err error) {
				n.results = append(n.results, err)
				n.doneTime = n.loop.Now()
			},
		})
	}
}

func (n *testNode) isDone() bool { return len(n.results) == len(n.stores) }

func (n *testNode) getProgress() engine.RestoreProgress { return n.services[0].Progress() }

// waitForBytes runs the network until the node has verified byteCount bytes of partition 0.
func (n *testNode) waitForBytes(byteCount uint64) {
	require.True(n.network.t, n.network.scheduler.RunUntil(time.Hour, func() bool { return n.getProgress().DownloadedBytes >= byteCount }))
}

// waitForRestore returns the virtual time until every partition has finished without an error.
func (n *testNode) waitForRestore() time.Duration {
	t, scheduler := n.network.t, n.network.scheduler
	start := scheduler.Now()
	require.True(t, scheduler.RunUntil(time.Hour, n.isDone), "the restore did not finish")
	require.Equal(t, make([]error, len(n.stores)), n.results)
	return scheduler.Now().Sub(start)
}

// requireExactCopy is waitForRestore for a node that must end with exactly the certified state, in memory and on disk.
func (n *testNode) requireExactCopy() time.Duration {
	duration, t := n.waitForRestore(), n.network.t
	reopened := n.disk.cloneAfterCrash(0).openStores(t, len(n.stores), nil)
	for id, expected := range n.network.stores {
		for _, state := range []*durable.State{n.services[id].TakeState(), n.network.loadState(protocol.PartitionID(id), reopened[id])} {
			require.Empty(t, state.Missing)
			require.Equal(t, expected.Pages.ListSavepoints()[0].Certificate.Header, state.Certificate.Header)
			restored := n.network.replayTail(state)
			require.Empty(t, restored.ListUnavailable())
			require.Empty(t, restored.Streams().ListGaps())
		}
		require.True(t, maps.Equal(n.network.hashPages(expected), n.network.hashPages(reopened[id])), "the pages differ")
	}
	return duration
}

// requireRefused is waitForRestore for a node that must lack exactly the expected chains of partition 0.
func (n *testNode) requireRefused(expected ...protocol.ChainID) time.Duration {
	duration, t := n.waitForRestore(), n.network.t
	for _, state := range []*durable.State{n.services[0].TakeState(), n.network.loadState(0, n.stores[0])} {
		require.Len(t, state.Unsaved, len(expected))
		require.Equal(t, expected, n.network.replayTail(state).ListUnavailable())
	}
	require.Len(t, n.stores[0].Pages.ListSavepoints()[0].Unsaved, len(expected))
	return duration
}

// requireIdleBudget checks that the node holds no download slot and awaits no bytes.
func (n *testNode) requireIdleBudget() {
	n.network.scheduler.RunFor(time.Second)
	require.Zero(n.network.t, n.budget.AddPendingBytes(0))
	grantedCount := 0
	for range downloadSlots + 1 {
		n.budget.AcquireDownloadSlot(0, func() { grantedCount++ })
	}
	require.Equal(n.network.t, downloadSlots, grantedCount)
}

func (n *testNode) ListPeers() (peers []peer.Info) {
	for _, other := range n.network.nodes {
		if other != n {
			peers = append(peers, peer.Info{Key: other.key})
		}
	}
	return peers
}

func (n *testNode) Send(to protocol.PublicKey, id protocol.PartitionID, _ peer.Lane, payload []byte) {
	receiver := n.network.nodes[to[0]]
	payload = n.interceptor.AlterResponse(to, id, payload)
	if n.filterPayload != nil {
		payload = n.filterPayload(payload)
	}
	if receiver.services == nil {
		n.reportUnreachable(to)
	}
	if payload == nil || receiver.services == nil {
		return
	}
	// A message other than a response has about its size in production, so it does not count at the divided rate.
	linkBytes := len(payload) / sizeDivisor
	if payload[0] == kindResponse {
		linkBytes = len(payload)
	}
	n.sentBytes += linkBytes
	loop, service := receiver.loop, receiver.services[id]
	n.loop.Schedule(n.reserveLink(&n.sendTime, linkBytes)+linkLatency, func() {
		loop.Schedule(receiver.reserveLink(&receiver.receiveTime, linkBytes), func() {
			receiver.readBytes += linkBytes
			receiver.interceptor.RecordRequest(n.key, id, payload)
			if err := service.HandleMessage(n.key, payload); n.filterPayload == nil {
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

// corruptItems makes the node alter all that it serves of chain, or of everything if chain is nil.
func (n *testNode) corruptItems(chain *protocol.ChainID) {
	n.faults.Set(fault.Settings{CorruptSnapshots: fault.Rule{Probability: 1, Chain: chain}})
}

// filterResponses replaces the node's responses.
func (n *testNode) filterResponses(filter func(payload []byte) []byte) {
	n.filterPayload = func(payload []byte) []byte {
		if payload[0] == kindResponse {
			return filter(payload)
		}
		return payload
	}
}

func dropPayload([]byte) []byte { return nil }
