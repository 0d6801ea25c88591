package clientapi

import (
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/async"
	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	"github.com/corvane-pay/cairn/internal/eventloop"
	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/genesis"
	"github.com/corvane-pay/cairn/internal/node"
	"github.com/corvane-pay/cairn/internal/node/api"
	"github.com/corvane-pay/cairn/internal/ops/config"
	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	"github.com/corvane-pay/cairn/internal/replica"
	"github.com/corvane-pay/cairn/internal/replica/consensus"
	"github.com/corvane-pay/cairn/internal/replica/statesync"
	"github.com/corvane-pay/cairn/internal/storage"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// memoryNetwork is one partition on four validators, with a node's default tuning and no sockets or files.
// It runs in a synctest bubble, where the load of the machine delays no batch.
type memoryNetwork struct {
	committee *protocoltest.Committee
	replicas  map[protocol.PublicKey]*replica.Replica
	// latencyNanoseconds delays each message between replicas.
	latencyNanoseconds atomic.Int64
}

type memorySender struct {
	network *memoryNetwork
	self    protocol.PublicKey
}

func (s memorySender) Send(to protocol.PublicKey, _ protocol.PartitionID, lane peer.Lane, payload []byte) {
	time.AfterFunc(time.Duration(s.network.latencyNanoseconds.Load()), func() { s.network.replicas[to].HandleMessage(s.self, lane, payload) })
}

func (s memorySender) ListPeers() (peers []peer.Info) {
	for key := range s.network.replicas {
		if key != s.self {
			peers = append(peers, peer.Info{Key: key})
		}
	}
	return peers
}

// startMemoryNetwork returns a ready network that has chain 1, and the API of its first validator.
func startMemoryNetwork(t *testing.T) (*memoryNetwork, *api.Server) {
	time.Sleep(time.Until(protocoltest.GenesisTime.Time()))
	n := &memoryNetwork{committee: protocoltest.NewCommittee(4, 1), replicas: map[protocol.PublicKey]*replica.Replica{}}
	n.latencyNanoseconds.Store(int64(time.Millisecond))
	accounts := []genesis.Account{{ID: 1, Owner: protocoltest.NewSigner("owner").PublicKey(), Kind: protocol.ChainAccount, Balance: initialBalance}}
	document := n.committee.Genesis
	document.LaunchDeadline = document.Timestamp.Add(time.Minute)
	require.NoError(t, genesis.CommitAccounts(document, genesis.IterateSlice(accounts)))
	n.committee.Network = document.Network()
	for _, signer := range n.committee.Members {
		n.replicas[signer.PublicKey()] = n.newReplica(t, signer, accounts)
	}
	for _, hosted := range n.replicas {
		hosted.Start()
	}
	signer := n.committee.Members[0]
	self, hosted := nodepool.Node{Name: "validator-0", Key: signer.PublicKey(), Partitions: []protocol.PartitionID{0}}, n.replicas[signer.PublicKey()]
	server := api.NewServer(api.Config{
		Genesis: document, Verifier: n.committee.NewVerifier(t), Self: self, Signer: signer, Replicas: map[protocol.PartitionID]*replica.Replica{0: hosted},
		ListNodes: func() []nodepool.Node { return nil }, Limits: api.Limits{MemoryBytes: 1 << 30, OpenFiles: 1024}, Logger: slog.New(slog.DiscardHandler),
	})
	t.Cleanup(func() { require.NoError(t, server.Close()) })
	require.Eventually(t, func() bool { return hosted.Status().Phase == replica.PhaseReady }, waitTimeout, pollInterval)
	return n, server
}

func (n *memoryNetwork) newReplica(t *testing.T, signer protocol.Signer, accounts []genesis.Account) *replica.Replica {
	tuning, err := node.ResolveTuning(config.DefaultNode(), 1)
	require.NoError(t, err)
	faults, loop := fault.NewInjector(1), eventloop.NewRunner(eventloop.NewLimiter(1), time.Now)
	t.Cleanup(loop.Stop)
	store, err := storage.NewStore(storage.NewMemoryEngine(faults), faults).OpenPartition(0)
	require.NoError(t, err)
	log, recovered, err := storage.OpenLog(vfs.NewMem(), "/log", 1<<20, faults)
	require.NoError(t, err)
	hosted, err := replica.New(replica.Config{
		Genesis: n.committee.Genesis, Verifier: n.committee.NewVerifier(t), Signer: signer, Loop: loop, Sender: memorySender{n, signer.PublicKey()},
		Store: store, Log: log, Recovered: recovered, RestoreBudget: statesync.NewBudget(1, 4, 2),
		Logger: slog.New(slog.DiscardHandler), Options: tuning.Replica, Rand: rand.New(rand.NewPCG(1, 1)),
		ListArchives: func() []protocol.PublicKey { return nil },
		ImportGenesis: func() error {
			return genesis.ImportPartition(n.committee.Genesis, 0, genesis.IterateSlice(accounts), store)
		},
	})
	require.NoError(t, err)
	return hosted
}

// A node that forwards a read asks for the batch after the highest one that a quorum reports.
// The reads span several leader terms, and the latency makes every second batch late.
func TestReadWaitsForTheNextBatchOfAnIdlePartition(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n, server := startMemoryNetwork(t)
		readHeight := func(minimum uint64) uint64 {
			options := &cairnv1.ReadOptions{Routing: cairnv1.Routing_ROUTING_LOCAL, MinBatchHeight: minimum}
			response, err := server.GetChain(t.Context(), &cairnv1.GetChainRequest{Chain: 1, Options: options})
			require.NoError(t, err)
			return response.Position.BatchHeight
		}
		height, longestWait := readHeight(0), time.Duration(0)
		for index := range 40 {
			n.latencyNanoseconds.Store(int64([]time.Duration{time.Millisecond, 20 * time.Millisecond}[index%2]))
			start := time.Now()
			height++
			require.Equal(t, height, readHeight(height))
			longestWait = max(longestWait, time.Since(start))
		}
		require.Greater(t, longestWait, replica.DefaultOptions().IdleInterval, "no read has waited for a whole idle interval")
		require.Less(t, longestWait, consensus.MaxIdle)
	})
}

// On a starved machine, a batch can be later than the documented wait. A read that has waited that long may be
// refused, as may one on a stale node. TestReadWaitsForTheNextBatchOfAnIdlePartition allows no refusal.
func TestNodeRefusesNoReadOfAnIdlePartitionBeforeItsTimeout(t *testing.T) {
	const documentedWait, expectedIntervalCount = 2 * time.Second, 7
	n := startNetwork(t, useOnePartition)
	service := n.connectNode(n.ListNodes()[0])
	options := &cairnv1.ReadOptions{Routing: cairnv1.Routing_ROUTING_LOCAL}
	// Only a read that follows a successful one starts at a batch, and so waits for a whole interval.
	for intervalCount, followsSuccess := 0, false; intervalCount < expectedIntervalCount; {
		start := time.Now()
		response, err := service.GetChain(n.ctx, &cairnv1.GetChainRequest{Chain: 1, Options: options})
		if err != nil {
			require.Equal(t, cairnv1.ErrorReason_ERROR_REASON_NOT_READY, cairnv1.ConvertError(err).GetReason(), "error: %v", err)
			if time.Since(start) < documentedWait {
				require.ErrorContains(t, err, "is stale")
			}
			require.NoError(t, async.Sleep(n.ctx, pollInterval))
			followsSuccess = false
			continue
		}
		require.GreaterOrEqual(t, response.Position.BatchHeight, options.MinBatchHeight)
		if followsSuccess {
			intervalCount++
		}
		options.MinBatchHeight, followsSuccess = response.Position.BatchHeight+1, true
	}
}
