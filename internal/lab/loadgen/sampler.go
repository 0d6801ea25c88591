package loadgen

import (
	"context"
	"sync"
	"time"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/async"
	"github.com/corvane-pay/cairn/internal/ops/loadhistory"
)

// readTimeout bounds one read of a chain.
const readTimeout = 2 * time.Second

// startSamplers starts one goroutine per validator and archive that reads chains
// from it until the run ends. The reads let a checker verify P2 and P5. The shards
// of a workload divide the validators among them.
func (r *Run) startSamplers(samplers *sync.WaitGroup, workload Workload) {
	if r.options.ReadInterval <= 0 {
		return
	}
	shardIndex, shardCount := 0, 1
	if synthetic, ok := workload.(*Synthetic); ok {
		shardIndex, shardCount = synthetic.profile.ShardIndex, synthetic.profile.ShardCount
	}
	isListed := map[client.PublicKey]bool{}
	for _, node := range r.target.selectClient(0).ListNodes() {
		isSampled := !isListed[node.Key] && len(isListed)%shardCount == shardIndex
		isListed[node.Key] = true
		if !isSampled {
			continue
		}
		samplers.Go(func() {
			for readCount := 0; async.Sleep(r.ctx, r.options.ReadInterval) == nil; readCount++ {
				if payment := r.latestPayment.Load(); payment != nil {
					r.sampleChain(node.Key, node.Name, [...]client.ChainID{payment.FirstHop(), payment.Sender}[readCount%2])
				}
			}
		})
	}
}

func (r *Run) sampleChain(validator client.PublicKey, name string, chain client.ChainID) {
	ctx, cancel := context.WithTimeout(r.ctx, readTimeout)
	defer cancel()
	read := &loadhistory.ChainRead{Run: r.id, Validator: validator, ValidatorName: name, Chain: chain, StartedAt: r.convertOffset(r.getOffset())}
	response, err := r.target.selectClient(0).GetChain(ctx, chain, client.ReadOptions{Validator: &validator})
	read.CompletedAt, read.Error = r.convertOffset(r.getOffset()), formatReason(err)
	if err == nil {
		state := response.GetChain()
		read.BatchHeight = client.BatchHeight(response.GetPosition().GetBatchHeight())
		read.BlockHeight, read.Balance, read.StateHash = client.BlockHeight(state.GetHeight()), client.Amount(state.GetBalance()), state.GetStateHash()
	}
	r.options.History.Append(loadhistory.Record{Read: read})
}
