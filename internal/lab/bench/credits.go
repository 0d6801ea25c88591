package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/async"
	"github.com/corvane-pay/cairn/internal/ops/loadhistory"
	"github.com/corvane-pay/cairn/internal/ops/netclient"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

const (
	// creditSampleRate is the number of credits per second whose receipts are verified.
	creditSampleRate = 10
	// maxPendingReceipts bounds the lookups in progress. Above it, no credit is sampled.
	maxPendingReceipts = 16
	// receiptTimeout bounds the attempts to get the receipt of one credit.
	receiptTimeout = 10 * time.Second
	// minReceiptsPerFailedLookup bounds the share of samples for which no node returns a receipt.
	minReceiptsPerFailedLookup = 5
)

var errNotCredited = errors.New("no certified block has credited it")

// creditSampler compares some of the reported credits with their certified blocks.
type creditSampler struct {
	// fetchPayment returns what a verified receipt proves about a payment.
	fetchPayment func(context.Context, *loadhistory.Payment) (*cairnv1.Payment, error)
	// getClockLead returns how far any node's clock can be ahead of the generator's.
	getClockLead func() time.Duration

	lookups           errgroup.Group
	verifiedCount     atomic.Int64
	wrong, unverified failureCount
}

// sampleCredit starts to verify attempt. It does not block.
func (c *creditSampler) sampleCredit(ctx context.Context, attempt *loadhistory.Payment) {
	c.lookups.TryGo(func() error {
		clockLead := c.getClockLead()
		proven, err := c.waitForReceipt(ctx, attempt)
		failures := &c.wrong
		switch {
		case ctx.Err() != nil:
			return nil //nolint:nilerr // An interrupted lookup is no evidence.
		case err == nil:
			err = compareCredit(attempt, proven, clockLead)
		case !errors.Is(err, errNotCredited):
			failures = &c.unverified
		}
		if err != nil {
			failures.addFailure(fmt.Errorf("payment %s of chain %d: %w", attempt.ID, attempt.Sender, err))
		} else {
			c.verifiedCount.Add(1)
		}
		return nil
	})
}

// waitForReceipt retries, because the node that it asks may be behind the one that reported the credit.
func (c *creditSampler) waitForReceipt(ctx context.Context, attempt *loadhistory.Payment) (_ *cairnv1.Payment, reason error) {
	ctx, cancel := context.WithTimeout(ctx, receiptTimeout)
	defer cancel()
	for delay := pollInterval; ; delay *= 2 {
		proven, err := c.fetchPayment(ctx, attempt)
		switch {
		case err == nil && proven.Status != cairnv1.Status_STATUS_SENT:
			return proven, nil
		case err == nil || errors.Is(err, client.ErrNotFound) || errors.Is(err, client.ErrExpired):
			reason = errNotCredited
		case reason == nil || ctx.Err() == nil:
			reason = err
		}
		if async.Sleep(ctx, delay) != nil {
			return nil, reason
		}
	}
}

// compareCredit checks the fields, the heights and the time of a reported credit against proven.
func compareCredit(attempt *loadhistory.Payment, proven *cairnv1.Payment, clockLead time.Duration) error {
	if proven.Sender != uint64(attempt.Sender) || proven.Id != attempt.ID.String() {
		return fmt.Errorf("the receipt is for payment %s of chain %d", proven.Id, proven.Sender)
	}
	if proven.Status != cairnv1.Status_STATUS_CREDITED || len(proven.Legs) != 1 || len(proven.Legs[0].Steps) == 0 {
		return fmt.Errorf("the receipt has status %s and %d legs, expected one credited leg", proven.Status, len(proven.Legs))
	}
	leg := proven.Legs[0]
	credit := leg.Steps[len(leg.Steps)-1]
	// A batch's timestamp is its proposer's clock before the votes.
	lead := time.UnixMilli(credit.TimestampMs).Sub(time.UnixMicro(attempt.CompletedAt)) - clockLead
	switch {
	case leg.Recipient != uint64(attempt.Recipient) || leg.Amount != uint64(attempt.Amount):
		return fmt.Errorf("the receipt pays %d to chain %d, expected %d to chain %d", leg.Amount, leg.Recipient, attempt.Amount, attempt.Recipient)
	case proven.BatchHeight != uint64(attempt.BatchHeight):
		return fmt.Errorf("it was reported as sent in batch %d, but batch %d sent it", attempt.BatchHeight, proven.BatchHeight)
	case lead > 0:
		return fmt.Errorf("it was reported as credited at least %s before batch %d was proposed", lead, credit.BatchHeight)
	case uint64(attempt.CreditBatchHeight) < credit.BatchHeight:
		return fmt.Errorf("it was reported as credited by batch %d, but batch %d credited it", attempt.CreditBatchHeight, credit.BatchHeight)
	}
	return nil
}

// checkSamples waits for the lookups. It returns an error if a credit was wrong, or too few were verified.
func (c *creditSampler) checkSamples() error {
	_ = c.lookups.Wait() // No lookup returns an error.
	switch verifiedCount := c.verifiedCount.Load(); {
	case c.wrong.getCount() > 0:
		return c.wrong.buildError("sampled credits differ from their certificates")
	case c.unverified.getCount()*minReceiptsPerFailedLookup > verifiedCount:
		return c.unverified.buildError(fmt.Sprintf("sampled credits have no receipt, and %d have one", verifiedCount))
	case verifiedCount == 0:
		return errors.New("no credit was verified against its certificate")
	}
	return nil
}

// fetchProvenPayment asks a random running host of the sender, so that no node bears the cost of all samples.
func (s *Session) fetchProvenPayment(ctx context.Context, attempt *loadhistory.Payment) (*cairnv1.Payment, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	partition := s.directory.Genesis.PartitionOf(attempt.Sender)
	hosts := slices.DeleteFunc(s.monitor.listExpectedNodes(), func(node netdir.Node) bool { return !slices.Contains(node.Partitions, partition) })
	request := &cairnv1.GetPaymentRequest{Sender: new(uint64(attempt.Sender)), Id: attempt.ID.String(), IncludeReceipt: true}
	response, err := s.client.ConnectNode(netclient.ConvertNode(hosts[rand.IntN(len(hosts))])).GetPayment(ctx, request)
	if err != nil {
		return nil, cairnv1.ConvertError(err)
	}
	return client.VerifyReceipt(s.directory.Genesis, s.directory.TrustedEpoch, response.Receipt)
}
