package scenarios

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/lab/localnet"
	"github.com/corvane-pay/cairn/internal/ops/audit"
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

// F1, while one of the recipients has no quorum.
func TestRestoredSenderDeliversAroundAStoppedRecipient(t *testing.T) {
	const paymentCount = 200
	s := startScenario(t, newSpec())
	s.stopLoad()
	sender, recipients := s.listQuietChains(0)[0], s.listQuietChains(1)[:2]
	var legs []client.Leg
	for _, recipient := range slices.Repeat(recipients, paymentCount) {
		legs = append(legs, client.Leg{Recipient: recipient, Amount: 1})
	}
	validators, stoppingNodes := s.ListValidatorNodes(), s.ListValidatorNodes(2, 3) // f+1
	held := fault.Settings{HoldDelivery: true}
	s.setFaults(validators, held)
	s.submitOperation(client.NewTransfer(sender, legs...), client.WaitSent)
	s.waitUntilPruned(validators)
	s.restoreEveryValidator()

	held.FailWrites = fault.Rule{Probability: 1, Chain: &recipients[0]}
	s.setFaults(stoppingNodes, held)
	s.submitOperation(client.NewSetRecord(recipients[0], []byte("key"), []byte("value")), client.WaitSent)
	for _, node := range stoppingNodes {
		s.waitForUnavailableChain(node, recipients[0], "stopped")
	}
	s.setFaults(validators, fault.Settings{})
	s.waitUntil("only the stopped recipient's payments are undelivered", func(c *assert.CollectT) {
		partitions := s.getStatus(c, validators[0]).Partitions
		assert.EqualValues(c, paymentCount, partitions[0].GetLedger().GetOutboxMessages()+partitions[1].GetLedger().GetParkedMessages())
	})
	s.requireBalanceChange(recipients[1], paymentCount)
	for _, isStateOnly := range []bool{false, true} {
		require.Len(t, s.RequireCleanAudit(audit.Options{StateOnly: isStateOnly}).Ledger.InFlight, paymentCount)
	}

	s.restartNodes(stoppingNodes)
	s.finishWithAudit()
	s.requireBalanceChange(recipients[0], paymentCount)
}
