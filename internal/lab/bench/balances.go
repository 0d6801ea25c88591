package bench

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"math"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/async"
	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	"github.com/corvane-pay/cairn/internal/lab/loadgen"
	"github.com/corvane-pay/cairn/internal/ops/loadhistory"
	"github.com/corvane-pay/cairn/internal/ops/netclient"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

const (
	// maxAgreedChains is the size of a network above which one validator lists each balance, because the attestations of f+1 take 20 us per chain.
	maxAgreedChains = 1 << 20
	// concurrentRanges is the number of ranges of IDs in which each partition of such a network is listed.
	concurrentRanges = 4
	// maxPageAttempts bounds the requests for one page of such a range.
	maxPageAttempts = 25
)

// balanceModel derives every chain's balance from its opening balance and the results
// that the generator received. Its chains never change, so it needs no lock.
type balanceModel struct {
	// chains has, in ascending order, those that the load can use. expected is parallel to it.
	chains   []client.ChainID
	expected []expectedBalance
	// otherChecksum is that of the opening balances.
	otherChecksum uint64
}

// expectedBalance is the range from minimum to minimum + uncertainty, modulo 2^64.
// Only a payment without a final result adds uncertainty.
type expectedBalance struct{ minimum, uncertainty atomic.Uint64 }

// balanceListing has the balances of some chains, and a checksum of those of all others.
type balanceListing struct {
	// balances and isListed are parallel to chains, which is in ascending order.
	chains        []client.ChainID
	balances      []uint64
	isListed      []bool
	otherChecksum atomic.Uint64
	listedCount   atomic.Int64
}

// checksumSeed makes changes of several balances cancel only by chance.
var checksumSeed = maphash.MakeSeed()

func newBalanceListing(chains []client.ChainID) *balanceListing {
	return &balanceListing{chains: chains, balances: make([]uint64, len(chains)), isListed: make([]bool, len(chains))}
}

// addChains is safe for concurrent use with distinct chains.
func (l *balanceListing) addChains(chains []nodepool.ChainSummary) {
	var checksum uint64
	for _, chain := range chains {
		if index, found := slices.BinarySearch(l.chains, chain.ID); found {
			l.balances[index], l.isListed[index] = uint64(chain.Balance), true
		} else {
			checksum += uint64(chain.Balance) * (maphash.Comparable(checksumSeed, chain.ID) | 1)
		}
	}
	l.otherChecksum.Add(checksum)
	l.listedCount.Add(int64(len(chains)))
}

// listAgreed adds the chains of partition, from pages on which f+1 validators agree.
func (l *balanceListing) listAgreed(ctx context.Context, network *client.Client, partition client.PartitionID, minBatchHeight uint64) error {
	return network.ListChains(ctx, partition, client.ReadOptions{MinBatchHeight: client.BatchHeight(minBatchHeight)}, func(page *cairnv1.ListChainsResponse) error {
		chains, _, err := nodepool.ParseChainSummaries(page, 0, math.MaxUint64)
		l.addChains(chains)
		return err
	})
}

// listRange adds the chains of partition from start to last, as node alone lists them.
func (l *balanceListing) listRange(
	ctx context.Context, node cairnv1.CairnServiceClient, partition client.PartitionID, start, last client.ChainID, minBatchHeight uint64,
) error {
	options := &cairnv1.ReadOptions{Routing: cairnv1.Routing_ROUTING_LOCAL, MinBatchHeight: minBatchHeight, AllowStale: true}
	for attempt := 1; ; attempt++ {
		page, err := node.ListChains(ctx, &cairnv1.ListChainsRequest{Partition: uint32(partition), StartChain: uint64(start), Summarize: true, Options: options})
		if err != nil {
			if attempt == maxPageAttempts || async.Sleep(ctx, statusInterval) != nil {
				return err
			}
			continue
		}
		chains, coveredID, err := nodepool.ParseChainSummaries(page, start, last)
		l.addChains(chains)
		if err != nil || coveredID == last {
			return err
		}
		start, attempt = coveredID+1, 0
	}
}

func newBalanceModel(opening *balanceListing) (*balanceModel, error) {
	model := &balanceModel{opening.chains, make([]expectedBalance, len(opening.chains)), opening.otherChecksum.Load()}
	for index, balance := range opening.balances {
		if !opening.isListed[index] {
			return nil, fmt.Errorf("the network does not list chain %d", opening.chains[index])
		}
		model.expected[index].minimum.Store(balance)
	}
	return model, nil
}

// getExpected needs one of m.chains.
func (m *balanceModel) getExpected(chain client.ChainID) *expectedBalance {
	index, _ := slices.BinarySearch(m.chains, chain)
	return &m.expected[index]
}

func (m *balanceModel) applyResult(attempt *loadhistory.Payment) {
	sender, recipient, amount := m.getExpected(attempt.Sender), m.getExpected(attempt.Recipient), uint64(attempt.Amount)
	switch client.Status(attempt.Status) {
	case client.StatusCredited:
		sender.minimum.Add(-amount)
		recipient.minimum.Add(amount)
	case client.StatusSent:
		sender.minimum.Add(-amount)
		recipient.uncertainty.Add(amount)
	case client.StatusUnknown:
		sender.minimum.Add(-amount)
		sender.uncertainty.Add(amount)
		recipient.uncertainty.Add(amount)
	}
}

// compareBalances returns an error unless closing, a listing of m.chains, has the expected balance for every chain.
func (m *balanceModel) compareBalances(closing *balanceListing) error {
	var mismatches failureCount
	for index, chain := range m.chains {
		minimum, balance := m.expected[index].minimum.Load(), closing.balances[index]
		if !closing.isListed[index] {
			mismatches.addFailure(fmt.Errorf("chain %d is no longer listed", chain))
		} else if balance-minimum > m.expected[index].uncertainty.Load() {
			mismatches.addFailure(fmt.Errorf("chain %d has balance %d, expected %d", chain, balance, minimum))
		}
	}
	if closing.otherChecksum.Load() != m.otherChecksum {
		mismatches.addFailure(errors.New("the balance of a chain that the load does not use has changed"))
	}
	return mismatches.buildError("balances differ from the results of the payments")
}

// listBalances reads the balance of every chain, at or after the batches of heads. The validators in listers, each
// given by its nodes, divide those of a large network among them.
func listBalances(
	ctx context.Context, network *client.Client, heads []PartitionSample, accounts []loadgen.Account, listers [][]netdir.Node,
) (*balanceListing, error) {
	chains := make([]client.ChainID, len(accounts))
	for index := range accounts {
		chains[index] = accounts[index].ID
	}
	listing := newBalanceListing(chains)
	group, ctx := errgroup.WithContext(ctx)
	for partition, head := range heads {
		id := client.PartitionID(partition)
		if len(accounts) <= maxAgreedChains {
			group.Go(func() error { return listing.listAgreed(ctx, network, id, head.BatchHeight) })
			continue
		}
		for index := range concurrentRanges {
			const width = math.MaxUint64/concurrentRanges + 1
			start, nodes := client.ChainID(index)*width, listers[index%len(listers)]
			for _, node := range nodes {
				if slices.Contains(node.Partitions, id) {
					group.Go(func() error {
						return listing.listRange(ctx, network.ConnectNode(netclient.ConvertNode(node)), id, start, start+width-1, head.BatchHeight)
					})
				}
			}
		}
	}
	if err := group.Wait(); err != nil {
		return nil, fmt.Errorf("list balances: %w", err)
	}
	return listing, nil
}
