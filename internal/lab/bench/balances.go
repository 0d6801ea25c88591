package bench

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/lab/loadhistory"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// balanceModel derives every chain's balance from its opening balance and the results
// that the generator received. Its keys never change, so it needs no lock.
type balanceModel map[client.ChainID]*expectedBalance

// expectedBalance is the range from minimum to minimum + uncertainty, modulo 2^64.
// Only a payment without a final result adds uncertainty.
type expectedBalance struct{ minimum, uncertainty atomic.Uint64 }

func newBalanceModel(opening map[client.ChainID]uint64) balanceModel {
	model := make(balanceModel, len(opening))
	for chain, balance := range opening {
		model[chain] = new(expectedBalance)
		model[chain].minimum.Store(balance)
	}
	return model
}

func (m balanceModel) applyResult(attempt *loadhistory.Payment) {
	sender, recipient, amount := m[attempt.Sender], m[attempt.Recipient], uint64(attempt.Amount)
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

// compareBalances returns an error unless closing has the expected balance for every chain of the model.
func (m balanceModel) compareBalances(closing map[client.ChainID]uint64) error {
	var mismatches failureCount
	for _, chain := range slices.Sorted(maps.Keys(m)) {
		minimum := m[chain].minimum.Load()
		if balance, found := closing[chain]; !found {
			mismatches.addFailure(fmt.Errorf("chain %d is no longer listed", chain))
		} else if balance-minimum > m[chain].uncertainty.Load() {
			mismatches.addFailure(fmt.Errorf("chain %d has balance %d, expected %d", chain, balance, minimum))
		}
	}
	return mismatches.buildError("balances differ from the results of the payments")
}

// listBalances returns the balance of every chain, at or after the batches of heads.
func listBalances(ctx context.Context, network *client.Client, heads []PartitionSample) (map[client.ChainID]uint64, error) {
	var mutex sync.Mutex
	balances := map[client.ChainID]uint64{}
	group, ctx := errgroup.WithContext(ctx)
	for partition, head := range heads {
		options := client.ReadOptions{MinBatchHeight: client.BatchHeight(head.BatchHeight)}
		group.Go(func() error {
			return network.ListChains(ctx, client.PartitionID(partition), options, func(page *cairnv1.ListChainsResponse) error {
				mutex.Lock()
				defer mutex.Unlock()
				for _, chain := range page.Chains {
					balances[client.ChainID(chain.Id)] = chain.Balance
				}
				return nil
			})
		})
	}
	if err := group.Wait(); err != nil {
		return nil, fmt.Errorf("list balances: %w", err)
	}
	return balances, nil
}
