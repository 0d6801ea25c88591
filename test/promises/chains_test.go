package promises

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/async"
	"github.com/corvane-pay/cairn/internal/ops/loadhistory"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

const (
	chainsPerRead     = 8
	chainReadInterval = 200 * time.Millisecond
	chainReadTimeout  = 2 * time.Second
	// chainReadRun is the run of these reads in the history.
	chainReadRun = "GetChains"
)

// startChainReaders calls GetChains on every node until the schedule ends.
func (w *workload) startChainReaders() {
	connection := w.clients[0]
	chains := map[client.PartitionID][]client.ChainID{}
	for id := range client.ChainID(w.Spec.Chains) {
		partition := connection.Network().PartitionOf(id)
		chains[partition] = append(chains[partition], id)
	}
	for index, node := range connection.ListNodes() {
		random := rand.New(rand.NewPCG(w.Spec.Seed, uint64(100+index)))
		w.submitters.Go(func() {
			for async.Sleep(w.schedule, chainReadInterval) == nil {
				partition, ids := node.Partitions[random.IntN(len(node.Partitions))], make([]client.ChainID, chainsPerRead)
				for position := range ids {
					// Low IDs have special roles, so they are drawn more often. An ID may repeat.
					ids[position] = chains[partition][random.IntN(len(chains[partition]))>>random.IntN(4)]
				}
				w.recordChains(node, partition, ids)
				w.verifyChains(node, partition, ids)
			}
		})
	}
}

// recordChains adds the answer of node to the history, where the audit checks it for P2, P3 and P5.
func (w *workload) recordChains(node client.Node, partition client.PartitionID, ids []client.ChainID) {
	ctx, cancel := context.WithTimeout(w.schedule, chainReadTimeout)
	defer cancel()
	request := &cairnv1.GetChainsRequest{Partition: uint32(partition), Options: &cairnv1.ReadOptions{Routing: cairnv1.Routing_ROUTING_LOCAL}}
	for _, id := range ids {
		request.Chains = append(request.Chains, uint64(id))
	}
	startedAt := time.Now().UnixMicro()
	response, err := w.clients[0].ConnectNode(node).GetChains(ctx, request)
	completedAt := time.Now().UnixMicro()
	if err != nil {
		return
	}
	var returned []uint64
	for _, proven := range response.Chains {
		state := proven.Chain
		returned = append(returned, state.Id)
		w.history.Append(loadhistory.Record{Read: &loadhistory.ChainRead{
			Run: chainReadRun, Validator: node.Key, ValidatorName: node.Name, Chain: client.ChainID(state.Id),
			StartedAt: startedAt, CompletedAt: completedAt, BatchHeight: client.BatchHeight(response.Position.BatchHeight),
			BlockHeight: client.BlockHeight(state.Height), Balance: client.Amount(state.Balance), StateHash: state.StateHash,
		}})
	}
	assert.Equal(w.t, request.Chains, returned, "chains from %s", node.Name)
}

// verifyChains checks that node, which may be unavailable, neither sends a bad proof nor denies that a chain exists.
func (w *workload) verifyChains(node client.Node, partition client.PartitionID, ids []client.ChainID) {
	ctx, cancel := context.WithTimeout(w.t.Context(), chainReadTimeout)
	defer cancel()
	_, err := w.clients[0].GetChains(ctx, partition, ids, client.ReadOptions{Validator: &node.Key})
	if err == nil {
		w.provenReadCount.Add(1)
	} else if ctx.Err() == nil {
		assert.NotErrorIs(w.t, err, client.ErrInvalidProof)
		assert.NotErrorIs(w.t, err, client.ErrUnknownChain)
	}
}
