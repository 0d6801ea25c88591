package loadgen

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// maxPendingLegs bounds the payments that the pending transfers of OpenChannels stand for.
const maxPendingLegs = 50_000

// OpenChannels opens as many channels as workload would, with the same distribution,
// and returns the number of legs that it paid. Each sender pays 1 to each of its
// recipients in one transfer, which takes far less time than the workload itself.
func (t *Target) OpenChannels(ctx context.Context, workload *Synthetic) (int64, error) {
	paymentCount, senderCount := workload.CountPayments(), len(workload.senders)
	var legCount atomic.Int64
	transfers, transferContext := errgroup.WithContext(ctx)
	transfers.SetLimit(maxPendingLegs/(paymentCount/senderCount+1) + 1)
	for index := 0; index < senderCount && transferContext.Err() == nil; index++ {
		transfers.Go(func() error {
			legs := workload.listDistinctLegs(index*paymentCount/senderCount, (index+1)*paymentCount/senderCount)
			legCount.Add(int64(len(legs)))
			for chunk := range slices.Chunk(legs, protocol.MaxLegs) {
				if err := t.payLegs(transferContext, workload.senders[index], chunk); err != nil {
					return fmt.Errorf("open the channels of chain %d: %w", workload.senders[index], err)
				}
			}
			return nil
		})
	}
	if err := transfers.Wait(); err != nil {
		return 0, err
	}
	return legCount.Load(), ctx.Err()
}

// listDistinctLegs returns a leg of amount 1 for each route of the payments from index start to just before end.
func (s *Synthetic) listDistinctLegs(start, end int) (legs []client.Leg) {
	isListed := map[[2]client.ChainID]bool{}
	for index := start; index < end; index++ {
		leg := s.GeneratePayment(index).Leg
		leg.Amount = 1
		if route := [2]client.ChainID{leg.FirstHop(), leg.Recipient}; !isListed[route] {
			isListed[route] = true
			legs = append(legs, leg)
		}
	}
	return legs
}

func (t *Target) payLegs(ctx context.Context, sender client.ChainID, legs []client.Leg) error {
	ctx, cancel := context.WithTimeout(ctx, DefaultTimeout)
	defer cancel()
	signer, err := t.findSigner(sender)
	if err != nil {
		return err
	}
	network, operation := t.selectClient(sender), client.NewTransfer(sender, legs...)
	network.SignOperation(operation, signer)
	result, err := network.Submit(ctx, operation, client.SubmitOptions{Wait: client.WaitCredited, SkipRecipientCheck: true})
	if err == nil && result.Status != client.StatusCredited {
		return fmt.Errorf("transfer %s is %s, expected credited", operation.ID, result.Status)
	}
	return err
}
