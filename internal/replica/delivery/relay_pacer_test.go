package delivery_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

func (p *partition) submitRelayedTransfer(payer, relay, recipient protocol.ChainID, legCount int) {
	p.submitTransfer(payer)
	p.requests[payer][0].Operation.Legs = slices.Repeat([]protocol.Leg{{Recipient: recipient, Amount: 1, HasVia: true, Via: relay}}, legCount)
}

func (c *cluster) createRelayWithStoppedSubscribers(relay protocol.ChainID) []protocol.ChainID {
	c.destination.recordCheckpoint(chain.NewGenesis(chain.Account{ID: relay, Owner: protocol.PublicKey{1}, Kind: protocol.ChainRelay, Balance: initialBalance}, merkle.Ref{}, nil))
	c.destination.requests[relay] = []chain.Request{{Key: protocol.PublicKey{1}, Operation: &protocol.Operation{
		Chain: relay, ID: protocol.ComposeOperationID(protocol.NewTimestamp(c.Now()), [16]byte{}),
		Kind: protocol.OperationSetSubscriptionPolicy, Policy: protocol.SubscriptionsOpen,
	}}}
	c.RunFor(5 * batchInterval)
	subscribers := c.source.addChains(protocol.MaxSubscribers)
	for _, subscriber := range subscribers {
		c.source.submitTransfer(subscriber)
		subscription := c.source.requests[subscriber][0].Operation
		subscription.Kind, subscription.Target = protocol.OperationSubscribe, relay
	}
	c.RunFor(withoutRetry)
	require.Len(c.t, c.destination.chains[relay].State().Subscribers, protocol.MaxSubscribers)
	for _, subscriber := range subscribers {
		c.source.stoppedChains[subscriber] = true
	}
	return subscribers
}

func TestPayrollWaitsInItsPayersOutboxWhileTheRelayIsCongested(t *testing.T) {
	const legCount, outboxLimit = 1200, 1 << 16
	c := newClusterWithDistinctLeaders(t)
	payers, recipients, relay := c.source.addChains(2), c.destination.addChains(2), c.destination.addChains(1)[0]
	c.createRelayWithStoppedSubscribers(relay)

	c.source.submitRelayedTransfer(payers[0], relay, recipients[0], legCount)
	c.RunFor(8 * time.Second)
	require.Less(t, c.destination.chains[relay].OutboxCount(), uint64(outboxLimit))
	require.NotZero(t, c.source.chains[payers[0]].OutboxCount())
	c.source.submitRelayedTransfer(payers[1], relay, recipients[1], 1)
	c.RunFor(withoutRetry)
	require.EqualValues(t, initialBalance+1, c.destination.chains[recipients[1]].State().Balance, "another payer passes the payroll")
	require.Zero(t, c.source.countSuspecting()+c.destination.countSuspecting())

	clear(c.source.stoppedChains)
	c.requireDelivered(legCount+1, 2*withRetries)
}

func TestEventsForRemovedSubscribersDoNotCongestARelay(t *testing.T) {
	const legCount = 2000
	c := newClusterWithDistinctLeaders(t)
	payer, recipient, relay := c.source.addChains(1)[0], c.destination.addChains(1)[0], c.destination.addChains(1)[0]
	subscribers := c.createRelayWithStoppedSubscribers(relay)
	c.source.submitRelayedTransfer(payer, relay, recipient, legCount)
	c.RunFor(4 * time.Second)
	require.NotZero(t, c.source.chains[payer].OutboxCount())

	for index, subscriber := range subscribers {
		c.destination.requests[relay] = append(c.destination.requests[relay], chain.Request{Key: protocol.PublicKey{1}, Operation: &protocol.Operation{
			Chain: relay, ID: protocol.ComposeOperationID(protocol.NewTimestamp(c.Now()), [16]byte{15: byte(index)}),
			Kind: protocol.OperationRemoveSubscriber, Target: subscriber,
		}})
	}
	c.RunFor(8 * time.Second)
	require.Empty(t, c.destination.chains[relay].State().Subscribers)
	require.EqualValues(t, initialBalance+legCount, c.destination.chains[recipient].State().Balance)
}

func TestCreditsForACongestedRelayAreNotTheQueueOfItsPartition(t *testing.T) {
	c := newClusterWithDistinctLeaders(t)
	payers, recipient, relay := c.source.addChains(8), c.destination.addChains(1)[0], c.destination.addChains(1)[0]
	c.createRelayWithStoppedSubscribers(relay)
	for _, payer := range payers {
		c.source.submitRelayedTransfer(payer, relay, recipient, 250)
		c.RunFor(batchInterval)
	}
	c.RunFor(4 * time.Second)
	for _, service := range c.source.services {
		service.TakeProgress(c.destination.id)
	}
	c.RunFor(4 * time.Second)
	require.NotZero(t, c.source.chains[payers[7]].OutboxCount())
	for _, service := range c.source.services {
		progress := service.TakeProgress(c.destination.id)
		require.NotZero(t, progress.AckedCount)
		require.Less(t, progress.Delay, time.Second)
		require.Zero(t, progress.QueuedCount)
	}
}
