package demo

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/lab/localnet"
	"github.com/corvane-pay/cairn/internal/ops/netclient"
	"github.com/corvane-pay/cairn/internal/protocol"
)

const maxAmount = 10_000

func (s *scenario) drawTransfer(sender, recipient protocol.ChainID) *client.Operation {
	return client.NewTransfer(sender, client.Leg{Recipient: recipient, Amount: protocol.Amount(1 + s.random.IntN(maxAmount))})
}

// submitPayments signs and submits operations concurrently, and returns the latest batch that executed one.
func (s *scenario) submitPayments(
	ctx context.Context, operations []*client.Operation, wait client.Wait, expected client.Status,
) (lastBatch protocol.BatchHeight, err error) {
	results, failures := make([]client.Result, len(operations)), make([]error, len(operations))
	var pending sync.WaitGroup
	for index, operation := range operations {
		key, err := netclient.FindOwnerKey(ctx, s.client, s.keyring, operation.Chain)
		if err != nil {
			return 0, err
		}
		s.client.SignOperation(operation, key.NewSigner())
		pending.Add(1)
		s.client.SubmitAsync(ctx, operation, client.SubmitOptions{Wait: wait}, func(result client.Result, err error) {
			results[index], failures[index] = result, err
			pending.Done()
		})
	}
	pending.Wait()
	for index, result := range results {
		if failures[index] != nil {
			return 0, fmt.Errorf("payment %s: %w", operations[index].ID, failures[index])
		}
		if result.Status != expected {
			return 0, fmt.Errorf("payment %s is %s, expected %s", operations[index].ID, result.Status, expected)
		}
		lastBatch = max(lastBatch, result.BatchHeight)
	}
	return lastBatch, nil
}

func (s *scenario) settlePayments(ctx context.Context) error {
	s.printStep("Settling %d payments between random chains", warmUpPaymentCount)
	operations := make([]*client.Operation, warmUpPaymentCount)
	for index := range operations {
		sender := s.random.IntN(chainCount)
		operations[index] = s.drawTransfer(protocol.ChainID(sender), protocol.ChainID((sender+1+s.random.IntN(chainCount-1))%chainCount))
	}
	start := time.Now()
	if _, err := s.submitPayments(ctx, operations, client.WaitCredited, client.StatusCredited); err != nil {
		return err
	}
	s.result.PaymentsPerSecond = warmUpPaymentCount / time.Since(start).Seconds()
	return localnet.WaitUntilDrained(ctx, s.network.ListNodes())
}

func (s *scenario) setDeliveryHeld(ctx context.Context, isHeld bool) error {
	return s.network.UpdateFaults(ctx, s.network.ListNodes(), func(settings *fault.Settings) { settings.HoldDelivery = isHeld })
}

func (s *scenario) holdMerchantPayments(ctx context.Context) (err error) {
	s.printStep("Blocking delivery; a merchant sends %d payments to %d chains", HeldPaymentCount, RecipientCount)
	if err := s.setDeliveryHeld(ctx, true); err != nil {
		return err
	}
	operations := make([]*client.Operation, HeldPaymentCount)
	s.heldPayments = map[protocol.OperationID]client.Leg{}
	for index := range operations {
		operations[index] = s.drawTransfer(merchant, protocol.ChainID(1+index%RecipientCount))
		s.heldPayments[operations[index].ID] = operations[index].Legs[0]
	}
	s.lastSendingBatch, err = s.submitPayments(ctx, operations, client.WaitSent, client.StatusSent)
	return err
}

// deliverHeldPayments checks in the certified batches that each held payment arrives once and in order.
func (s *scenario) deliverHeldPayments(ctx context.Context) (err error) {
	s.printStep("Unblocking delivery, with no further traffic")
	cursors := make([]protocol.BatchHeight, s.client.Network().PartitionCount)
	for partition := range cursors {
		if cursors[partition], err = s.client.GetBatchHeight(ctx, protocol.PartitionID(partition), client.ReadOptions{}); err != nil {
			return err
		}
	}
	start := time.Now()
	if err := s.setDeliveryHeld(ctx, false); err != nil {
		return err
	}
	if err := localnet.WaitUntilDrained(ctx, s.network.ListNodes()); err != nil {
		return err
	}
	s.result.DeliverySeconds = time.Since(start).Seconds()
	lastSequences := map[protocol.ChainID]protocol.Sequence{}
	for partition, cursor := range cursors {
		err := s.client.StreamBatches(ctx, protocol.PartitionID(partition), client.StreamOptions{After: cursor},
			func(batch *client.CertifiedBatch) error { return s.countCredits(batch, lastSequences) })
		if err != nil {
			return err
		}
	}
	if len(s.heldPayments) > 0 {
		return fmt.Errorf("%d of %d payments were never credited", len(s.heldPayments), HeldPaymentCount)
	}
	return nil
}

func (s *scenario) countCredits(batch *client.CertifiedBatch, lastSequences map[protocol.ChainID]protocol.Sequence) error {
	for _, block := range batch.Body.Blocks {
		for _, credit := range block.Consumed {
			leg, isHeld := s.heldPayments[credit.OperationID]
			if !isHeld || leg.Recipient != block.Chain || leg.Amount != credit.Amount {
				return fmt.Errorf("chain %d consumed an unknown or repeated payment %s", block.Chain, credit.OperationID)
			}
			// A stream also has the messages for other chains, so only a channel's sequences are consecutive.
			last, isChannel := lastSequences[block.Chain], !batch.Certificate.Header.HasVersion(protocol.Version4)
			if credit.Sequence <= last || isChannel && last != 0 && credit.Sequence != last+1 {
				return fmt.Errorf("chain %d consumed sequence %d after %d", block.Chain, credit.Sequence, last)
			}
			delete(s.heldPayments, credit.OperationID)
			lastSequences[block.Chain] = credit.Sequence
			s.result.DeliveredPayments++
		}
	}
	return nil
}
