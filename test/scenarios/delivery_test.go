package scenarios

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/lab/localnet"
)

// P1 and P4.
func TestPaymentArrivesAfterRecipientPartitionMissesThreeCheckpoints(t *testing.T) {
	const checkpointCount, amount = 3, 250
	spec := newSpec()
	spec.NodesPerValidator = 2
	s := startScenario(t, spec)
	s.stopLoad()
	sender, recipient := s.listQuietChains(0)[0], s.listQuietChains(1)[0]
	recipientNodes := slices.DeleteFunc(s.ListValidatorNodes(), func(node localnet.Node) bool { return !slices.Contains(node.Partitions, 1) })
	s.applyAction(s.Kill, recipientNodes)

	s.submitOperation(client.NewTransfer(sender, client.Leg{Recipient: recipient, Amount: amount}), client.WaitSent)
	for index := range byte(checkpointCount) {
		s.submitOperation(client.NewSetRecord(sender, []byte("key"), []byte{index}), client.WaitSent)
		s.waitUntilPruned(excludeNodes(s.ListValidatorNodes(), recipientNodes))
	}

	s.applyAction(s.Start, recipientNodes)
	s.finishWithAudit()
	s.requireBalanceChange(recipient, amount)
}

func TestCancellationAroundTheCommitLeavesMemoryAndDiskEqual(t *testing.T) {
	const paymentCount = 200
	s := startScenario(t, newSpec())
	sender, leg := s.listQuietChains(0)[0], client.Leg{Recipient: s.listQuietChains(1)[0], Amount: 1}
	start := time.Now()
	s.submitOperation(client.NewTransfer(sender, leg), client.WaitCredited)
	latency := time.Since(start)

	// The cancellations are spread over twice the time that one payment took.
	payments := make([]*client.Operation, paymentCount)
	var submitters sync.WaitGroup
	for index := range payments {
		payments[index] = s.SignAsOwner(client.NewTransfer(sender, leg))
		submitters.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), 2*latency*time.Duration(index)/paymentCount)
			defer cancel()
			// A unary call carries the cancellation to the node. Any result is valid.
			_, _ = s.submitToNode(ctx, s.ListValidatorNodes(index % s.Spec.Validators)[0], payments[index])
		})
	}
	submitters.Wait()
	retryContext := s.NewContext()
	for _, payment := range payments {
		submitters.Go(func() {
			_, err := s.client.Submit(retryContext, payment, client.SubmitOptions{Wait: client.WaitCredited})
			assert.NoError(t, err)
		})
	}
	submitters.Wait()
	s.requireBalanceChange(sender, -paymentCount-1)

	s.restartNodes(s.ListNodes())
	s.finishWithAudit()
	s.requireBalanceChange(sender, -paymentCount-1)
	s.requireBalanceChange(leg.Recipient, paymentCount+1)
}
