package client

import (
	"context"
	"errors"
	"slices"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// Balance is the result of a balance read.
type Balance struct {
	// Amount includes Held, the total of the open holds. The chain can pay the difference.
	Amount, Held Amount
	Status       cairnv1.ChainStatus
	// Height is that of the chain's latest block.
	Height BlockHeight
	// Position is shared with other reads, and must not be modified.
	Position *cairnv1.Position
}

func newBalance(reported *cairnv1.Balance, position *cairnv1.Position) Balance {
	return Balance{
		Amount: Amount(reported.Balance), Held: Amount(reported.Held), Status: reported.Status, Height: BlockHeight(reported.Height), Position: position,
	}
}

// GetBalance returns the balance of chain id. f+1 members attest it, or else it is proven like the state of GetChain.
// Concurrent calls without options share their requests, and so each node's signature and certificate.
func (c *Client) GetBalance(ctx context.Context, id ChainID, options ReadOptions) (Balance, error) {
	if options == (ReadOptions{}) {
		return c.balanceQueues[c.network.PartitionOf(id)].readBalance(ctx, id)
	}
	read := newBalanceRead(c, c.network.PartitionOf(id), options)
	read.ids = []ChainID{id}
	read.fetchBalances(ctx)
	return read.results[0].balance, read.results[0].err
}

// GetBalances is GetBalance for any number of chains of any partitions. It returns the
// balances in the order of ids, or the error of the first chain that has none.
func (c *Client) GetBalances(ctx context.Context, ids []ChainID, options ReadOptions) ([]Balance, error) {
	open, indexes := map[PartitionID]*balanceRead{}, make([]int, len(ids))
	reads := make([]*balanceRead, len(ids))
	for index, id := range ids {
		partition := c.network.PartitionOf(id)
		if open[partition] == nil || len(open[partition].ids) == cairnv1.MaxReadItems {
			open[partition] = newBalanceRead(c, partition, options)
		}
		reads[index], indexes[index] = open[partition], len(open[partition].ids)
		open[partition].ids = append(open[partition].ids, id)
	}
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentBalanceCalls)
	for index, read := range reads {
		if indexes[index] == 0 {
			calls.Go(func() error { read.fetchBalances(ctx); return nil })
		}
	}
	_ = calls.Wait() // Each result has its error.
	balances := make([]Balance, len(ids))
	for index, read := range reads {
		result := read.results[indexes[index]]
		if result.err != nil {
			return nil, result.err
		}
		balances[index] = result.balance
	}
	return balances, nil
}

// balanceRead reads up to cairnv1.MaxReadItems chains of one partition. Members that are at different batches still agree
// on each chain without a block in between, which is nearly every one. Only the others need a second round, with proofs.
type balanceRead struct {
	client    *Client
	partition PartitionID
	options   ReadOptions
	ids       []ChainID
	// results and needsProof are indexed like ids. Those results without needsProof are final once attested is closed, and all once finished is.
	results            []balanceResult
	needsProof         []bool
	attested, finished chan struct{}
}

type balanceResult struct {
	balance Balance
	err     error
}

func newBalanceRead(c *Client, partition PartitionID, options ReadOptions) *balanceRead {
	return &balanceRead{client: c, partition: partition, options: options, attested: make(chan struct{}), finished: make(chan struct{})}
}

// fetchBalances sets every result.
func (r *balanceRead) fetchBalances(ctx context.Context) {
	defer close(r.finished)
	r.results, r.needsProof = make([]balanceResult, len(r.ids)), make([]bool, len(r.ids))
	var agreed *cairnv1.GetBalancesResponse
	var err error
	if asksOneNode := r.options.Validator != nil || r.options.AllowStale; r.client.config.TrustNodes || !asksOneNode {
		agreed, err = runRead(ctx, r.client, r.partition, r.options, r.collectAgreement)
	}
	if len(r.ids) > 1 && errors.Is(err, ErrPermissionDenied) {
		r.fetchHalves(ctx)
		close(r.attested)
		return
	}
	var unproven []int
	for index := range r.ids {
		var balance *cairnv1.Balance
		if index < len(agreed.GetBalances()) {
			balance = agreed.Balances[index]
		}
		switch {
		case err != nil:
			r.results[index].err = err
		case balance != nil && balance.Error == nil && BlockHeight(balance.Height) >= r.options.MinHeight:
			r.results[index].balance = newBalance(balance, agreed.Position)
		case balance.GetError().Is(ErrUnknownChain) && r.options.MinHeight == 0:
			r.results[index].err = cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_UNKNOWN_CHAIN, "unknown chain %d", r.ids[index])
		default:
			r.needsProof[index] = true
			unproven = append(unproven, index)
		}
	}
	close(r.attested)
	r.fetchProvenBalances(ctx, unproven)
}

// fetchHalves separates the chains that the credential covers from the others, with few calls if those are few.
func (r *balanceRead) fetchHalves(ctx context.Context) {
	r.results = r.results[:0]
	for ids := range slices.Chunk(r.ids, (len(r.ids)+1)/2) {
		half := newBalanceRead(r.client, r.partition, r.options)
		half.ids = ids
		half.fetchBalances(ctx)
		r.results = append(r.results, half.results...)
	}
}

// collectAgreement returns the balances on which the first f+1 members agree, and nil for the others. Each block is the chain's
// latest at the returned position: it is no later than that, and an honest member at that position or above has no later one.
func (r *balanceRead) collectAgreement(ctx context.Context, options ReadOptions) (*cairnv1.GetBalancesResponse, error) {
	type answer struct {
		response *cairnv1.GetBalancesResponse
		attester PublicKey
		endpoint *nodepool.Endpoint
	}
	c, chains := r.client, make([]uint64, len(r.ids))
	for index, id := range r.ids {
		chains[index] = uint64(id)
	}
	invoke := func(ctx context.Context, endpoint *nodepool.Endpoint) (answer, error) {
		request := &cairnv1.GetBalancesRequest{Partition: uint32(r.partition), Chains: chains, Options: c.buildReadOptions(endpoint, options)}
		response, attester, err := callAttested(ctx, c, endpoint, request, cairnv1.CairnServiceClient.GetBalances)
		if connect.CodeOf(err) == connect.CodeUnimplemented { // The node runs 0e0bb7a.
			return answer{}, nil
		}
		if err == nil {
			err = r.checkResponse(ctx, response, options)
		}
		return answer{response, attester, endpoint}, err
	}
	c.discoverMembers(ctx, r.partition)
	attesters := c.newAttesterSet(r.partition)
	var first answer
	candidates := c.listCandidates(r.partition, options.Validator)
	for each := range nodepool.CallKeys(ctx, candidates, max(attesters.countRequired(), 1), nodepool.ReadHedgeDelay, invoke) {
		if each.Err != nil || each.Value.response == nil || c.config.TrustNodes {
			return each.Value.response, each.Err
		}
		if !attesters.addAnswer(each.Key, each.Value.attester) {
			continue
		}
		if first.response == nil {
			first = each.Value
		} else if intersectBalances(first.response, each.Value.response) {
			// One of the two is faulty, and can make every read need proofs. The next reads ask other members.
			first.endpoint.MarkFailed()
			each.Value.endpoint.MarkFailed()
		}
		attesterCount := 0
		for key := range attesters.answered { // The committee may have changed since an earlier answer.
			if c.isMember(key) {
				attesterCount++
			}
		}
		if attesterCount >= attesters.countRequired() {
			return first.response, nil
		}
	}
	return nil, nil
}

func (r *balanceRead) checkResponse(ctx context.Context, response *cairnv1.GetBalancesResponse, options ReadOptions) error {
	if len(response.Balances) != len(r.ids) {
		return newProofError("node returned %d balances, expected %d", len(response.Balances), len(r.ids))
	}
	for index, balance := range response.Balances {
		if ChainID(balance.Chain) != r.ids[index] || balance.BatchHeight > response.Position.GetBatchHeight() {
			return newProofError("node returned chain %d of batch %d, expected chain %d of at most batch %d",
				balance.Chain, balance.BatchHeight, r.ids[index], response.Position.GetBatchHeight())
		}
	}
	if r.client.config.TrustNodes {
		return nil
	}
	_, err := r.client.verifyPosition(ctx, response.Position, r.partition, uint64(options.MinBatchHeight))
	return err
}

// intersectBalances gives agreed the lower position, and removes the balances in which added differs.
// It reports whether they differ in an amount that no block after the lower position explains.
func intersectBalances(agreed, added *cairnv1.GetBalancesResponse) (hasContradiction bool) {
	if added.Position.BatchHeight < agreed.Position.BatchHeight {
		agreed.Position = added.Position
	}
	for index, balance := range agreed.Balances {
		other := added.Balances[index]
		if balance == nil || nodepool.SummarizeBalance(balance) == nodepool.SummarizeBalance(other) {
			continue
		}
		agreed.Balances[index] = nil
		if balance.Error == nil && other.Error == nil && balance.Balance != other.Balance {
			hasContradiction = hasContradiction || max(balance.BatchHeight, other.BatchHeight) <= agreed.Position.BatchHeight
		}
	}
	return hasContradiction
}

// fetchProvenBalances sets the results at indexes. One chain can fail a page, so each is then read by itself.
func (r *balanceRead) fetchProvenBalances(ctx context.Context, indexes []int) {
	for len(indexes) > 1 && r.options.MinHeight == 0 {
		ids := make([]ChainID, len(indexes))
		for pageIndex, index := range indexes {
			ids[pageIndex] = r.ids[index]
		}
		page, err := r.client.fetchChainPage(ctx, r.partition, ids, r.options)
		if errors.Is(err, ErrOverloaded) {
			for _, index := range indexes {
				r.results[index].err = err
			}
			return
		}
		if err != nil {
			break
		}
		for pageIndex, proven := range page.Chains {
			r.results[indexes[pageIndex]].balance = newBalance(apiconv.ExtractBalance(proven.Chain), page.Position)
		}
		indexes = slices.Delete(indexes, 0, len(page.Chains))
	}
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentBalanceCalls)
	for _, index := range indexes {
		calls.Go(func() error {
			response, err := r.client.GetChain(ctx, r.ids[index], r.options)
			if r.results[index].err = err; err == nil {
				r.results[index].balance = newBalance(apiconv.ExtractBalance(response.Chain), response.Position)
			}
			return nil
		})
	}
	_ = calls.Wait() // Each result has its error.
}
