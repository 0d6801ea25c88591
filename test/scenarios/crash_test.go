package scenarios

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/lab/localnet"
)

func TestKillingTheLeaderLosesNoConfirmedPayment(t *testing.T) {
	const killCount = 4
	s := startScenario(t, newSpec())
	for kill := range killCount {
		s.requireSettlementWithout(s.findLeader(kill % s.Spec.CountPartitions()))
	}
	s.finishWithAudit()
}

func (s *scenario) findLeader(partition int) (leader []localnet.Node) {
	s.waitUntil("the partition has a leader", func(c *assert.CollectT) {
		key := s.getStatus(c, s.ListValidatorNodes()[0]).Partitions[partition].GetConsensus().GetLeader()
		leader = slices.DeleteFunc(s.ListValidatorNodes(), func(node localnet.Node) bool { return node.Key.String() != key })
		require.NotEmpty(c, leader)
	})
	return leader
}

func TestKillingAllNodesAtOnceLosesNoConfirmedPayment(t *testing.T) {
	const killCount = 3
	s := startScenario(t, newSpec())
	for range killCount {
		s.restartNodes(s.ListNodes())
		s.WaitUntilReady(s.ListNodes())
		s.waitForSettlement()
	}
	s.finishWithAudit()
}

func TestRetryNeverPaysTwiceAfterEveryValidatorIsRestored(t *testing.T) {
	const amount = 250
	spec := newSpec()
	// Without an archive, only the restored state can recognize the retry.
	spec.Archives, spec.Config.History.PruneWithoutArchive = 0, true
	s := startScenario(t, spec)
	sender, recipient := s.listQuietChains(0)[0], s.listQuietChains(1)[0]
	payment := client.NewTransfer(sender, client.Leg{Recipient: recipient, Amount: amount})
	first := s.submitOperation(payment, client.WaitCredited)
	s.waitUntilPruned(s.ListValidatorNodes())

	s.restoreEveryValidator()

	retry := s.submitOperation(payment, client.WaitSent)
	require.Equal(t, first.BlockHeight, retry.BlockHeight)
	altered := client.NewTransfer(sender, client.Leg{Recipient: recipient, Amount: amount + 1})
	altered.ID = payment.ID
	_, err := s.client.Submit(s.NewContext(), s.SignAsOwner(altered), client.SubmitOptions{})
	require.ErrorIs(t, err, client.ErrConflict)

	// The recipient would ignore this payment if the restored sender reused a sequence number.
	s.submitOperation(client.NewTransfer(sender, client.Leg{Recipient: recipient, Amount: 1}), client.WaitCredited)
	s.finishWithAudit()
	s.requireBalanceChange(sender, -amount-1)
	s.requireBalanceChange(recipient, amount+1)
}
