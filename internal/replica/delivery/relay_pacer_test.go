package delivery_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

func (p *partition) submitRelayedTransfer(payer, relay, recipient protocol.ChainID, legCount int) {
	p.submitTransfer(payer)
	p.requests[payer][0].Operation.Legs = slices.Repeat([]protocol.Leg{{Recipient: recipient, Amount: 1, HasVia: true, Via: relay}}, legCount)
}

func (c *cluster) createRelayWithStoppedSubscribers(relay protocol.ChainID) []protocol.ChainID {
	return c.createRelayWithSubscriberCount(relay, protocol.MaxSubscribers)
}

// createRelayWithSubscriberCount also stops the subscribers.
func (c *cluster) createRelayWithSubscriberCount(relay protocol.ChainID, subscriberCount int) []protocol.ChainID {
	c.destination.recordCheckpoint(chain.NewGenesis(chain.Account{ID: relay, Owner: protocol.PublicKey{1}, Kind: protocol.ChainRelay, Balance: initialBalance}, merkle.Ref{}, nil))
	c.destination.requests[relay] = []chain.Request{{Key: protocol.PublicKey{1}, Operation: &protocol.Operation{
		Chain: relay, ID: protocol.ComposeOperationID(protocol.NewTimestamp(c.Now()), [16]byte{}),
		Kind: protocol.OperationSetSubscriptionPolicy, Policy: protocol.SubscriptionsOpen,
	}}}
	c.RunFor(5 * batchInterval)
	subscribers := c.source.addChains(subscriberCount)
	for _, subscriber := range subscribers {
		c.source.submitTransfer(subscriber)
		subscription := c.source.requests[subscriber][0].Operation
		subscription.Kind, subscription.Target = protocol.OperationSubscribe, relay
	}
	c.RunFor(withoutRetry)
	require.Len(c.t, c.destination.chains[relay].State().Subscribers, subscriberCount)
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

// isPayrollCreditedPastStoppedSubscribers sends 2,000 legs through a relay whose subscribers are all stopped.
func isPayrollCreditedPastStoppedSubscribers(t *testing.T, maxStalledEvents uint64) bool {
	const legCount, outboxLimit = 2000, 1 << 16
	t.Parallel()
	c := newClusterWithDistinctLeaders(t)
	c.destination.options.MaxStalledEvents = maxStalledEvents
	c.destination.restartServices()
	payer, recipient, relay := c.source.addChains(1)[0], c.destination.addChains(1)[0], c.destination.addChains(1)[0]
	c.createRelayWithStoppedSubscribers(relay)

	c.source.submitRelayedTransfer(payer, relay, recipient, legCount)
	c.RunFor(3 * time.Second)
	require.Less(t, c.destination.chains[relay].OutboxCount(), uint64(outboxLimit), "the channels have not stalled yet")
	c.RunFor(12 * time.Second)

	require.Less(t, c.destination.chains[relay].OutboxCount(), outboxLimit+maxStalledEvents)
	require.Zero(t, c.source.countSuspecting()+c.destination.countSuspecting())
	return c.destination.chains[recipient].State().Balance == initialBalance+legCount
}

func TestStoppedSubscribersDoNotSlowASentPayrollWithinTheMemoryLimit(t *testing.T) {
	require.True(t, isPayrollCreditedPastStoppedSubscribers(t, 2000*protocol.MaxSubscribers))
}

func TestKnownBugStoppedSubscribersSlowASentPayrollBeyondTheMemoryLimit(t *testing.T) {
	require.False(t, isPayrollCreditedPastStoppedSubscribers(t, 20_000), "the bug is fixed: require the credit")
}

func (c *cluster) createRelay() protocol.ChainID {
	relay := c.destination.addChains(1)[0]
	c.destination.recordCheckpoint(chain.NewGenesis(chain.Account{ID: relay, Owner: protocol.PublicKey{1}, Kind: protocol.ChainRelay, Balance: initialBalance}, merkle.Ref{}, nil))
	return relay
}

// Transfers that were admitted together wait in the mempool, and each executes when its payer's outbox allows it.
func TestRelayOpensOnlyOneTransfersChannelsForAPayerWithoutAnAck(t *testing.T) {
	const transferCount = 3
	c := newClusterWithDistinctLeaders(t)
	payers, relay := c.source.addChains(2), c.createRelay()
	// No refund arrives from a stopped chain, as from a partition without a quorum.
	addStoppedChain := func() protocol.ChainID {
		for c.source.lastChain++; c.committee.Network.PartitionOf(c.source.lastChain) != c.source.id; {
			c.source.lastChain++
		}
		c.source.stoppedChains[c.source.lastChain] = true
		return c.source.lastChain
	}
	for index := range transferCount {
		c.source.submitRelayedTransfer(payers[0], relay, 0, protocol.MaxLegs)
		legs := c.source.requests[payers[0]][0].Operation.Legs
		for legIndex := range legs {
			legs[legIndex].Recipient = addStoppedChain()
		}
		c.RunFor(withRetries)
		if index == 0 {
			recipient := c.destination.addChains(1)[0]
			c.source.submitRelayedTransfer(payers[0], relay, recipient, 1)
			c.RunFor(withoutRetry)
			require.EqualValues(t, initialBalance+1, c.destination.chains[recipient].State().Balance, "a payment to another partition passes")
			c.destination.restartServices()
		}
	}

	require.EqualValues(t, protocol.MaxLegs, c.destination.chains[relay].OutboxCount())
	require.EqualValues(t, initialBalance-1-2*protocol.MaxLegs, c.source.chains[payers[0]].State().Balance, "the third transfer is deferred")
	require.Zero(t, c.source.countSuspecting()+c.destination.countSuspecting())
	c.source.submitRelayedTransfer(payers[1], relay, addStoppedChain(), 1)
	c.RunFor(withoutRetry)
	require.Zero(t, c.source.chains[payers[1]].OutboxCount(), "another payer passes")

	for id := range c.source.stoppedChains {
		c.source.chains[id] = chain.NewPlaceholder(id, nil)
	}
	clear(c.source.stoppedChains)
	require.True(t, c.RunUntil(4*withRetries, func() bool { return c.source.chains[payers[0]].State().Balance == initialBalance-1 }), "every leg is refunded")
}

func TestPayrollToAHaltedPartitionDoesNotSlowOneToARunningPartition(t *testing.T) {
	const legCount = 2000
	c := newClusterWithDistinctLeaders(t)
	payer, relay := c.destination.addChains(1)[0], c.createRelay()
	submitPayroll := func(recipients []protocol.ChainID) {
		c.destination.submitRelayedTransfer(payer, relay, 0, len(recipients))
		for index, recipient := range recipients {
			c.destination.requests[payer][0].Operation.Legs[index].Recipient = recipient
		}
	}
	var haltedRecipients []protocol.ChainID
	for id := protocol.ChainID(1 << 20); len(haltedRecipients) < protocol.MaxLegs; id++ {
		if c.committee.Network.PartitionOf(id) == c.source.id {
			haltedRecipients = append(haltedRecipients, id)
		}
	}
	recipients := c.destination.addChains(legCount)
	c.source.isIsolated = true
	submitPayroll(haltedRecipients)
	c.RunFor(5 * time.Second)
	require.EqualValues(t, protocol.MaxLegs, c.destination.chains[relay].OutboxCount())

	submitPayroll(recipients)
	c.RunFor(withRetries)
	require.EqualValues(t, initialBalance+1, c.destination.chains[recipients[legCount-1]].State().Balance)

	submitPayroll([]protocol.ChainID{c.source.addChains(1)[0]})
	c.RunFor(withRetries)
	require.EqualValues(t, protocol.MaxLegs, c.destination.chains[relay].OutboxCount(), "the halted partition gets no further channel")
}

// sendPayrollPastStoppedSubscribers returns a relay that has forwarded legCount credits while every node sampled its channels.
func (c *cluster) sendPayrollPastStoppedSubscribers(legCount int) protocol.ChainID {
	payer, recipient, relay := c.source.addChains(1)[0], c.destination.addChains(1)[0], c.destination.addChains(1)[0]
	c.createRelayWithStoppedSubscribers(relay)
	c.source.submitRelayedTransfer(payer, relay, recipient, legCount)
	require.True(c.t, c.RunUntil(15*time.Second, func() bool {
		for _, service := range c.destination.services {
			service.SampleStalledEvents()
		}
		return c.destination.chains[recipient].State().Balance == initialBalance+protocol.Amount(legCount)
	}))
	return relay
}

func TestEveryNodeExemptsTheStalledEventsThatTheLeaderLetPass(t *testing.T) {
	c := newClusterWithDistinctLeaders(t)
	c.destination.options.MaxStalledEvents = 60_000
	c.destination.restartServices()
	relay := c.sendPayrollPastStoppedSubscribers(1200)
	c.RunFor(withoutRetry)

	outboxCount, limit := c.destination.chains[relay].OutboxCount(), engine.ComputeOutboxLimit(protocol.MaxLegs)
	require.Greater(t, outboxCount, limit)
	for _, service := range c.destination.services {
		stalledCount := service.SampleStalledEvents()[relay]
		require.Less(t, outboxCount-stalledCount, limit)
		require.LessOrEqual(t, stalledCount, c.destination.options.MaxStalledEvents)
		require.Equal(t, stalledCount, service.CountExemptEvents(relay))
	}
}

// No batch has enough of the relay's messages for one destination to count toward its sender's share.
func TestStalledEventsOfASlowStreamOfPaymentsAreExempt(t *testing.T) {
	const legCount = 8
	t.Parallel()
	c := newClusterWithDistinctLeaders(t)
	c.destination.options.MaxStalledEvents = 1 << 20
	c.destination.restartServices()
	chains := c.destination.addChains(3)
	payer, recipient, relay := chains[0], chains[1], chains[2]
	c.createRelayWithSubscriberCount(relay, 1)
	congestionLimit := engine.ComputeRelayCongestionLimit(protocol.MaxLegs)
	for c.destination.chains[relay].OutboxCount() < congestionLimit+100 {
		c.destination.submitRelayedTransfer(payer, relay, recipient, legCount)
		c.RunFor(batchInterval)
	}

	require.True(t, c.RunUntil(withRetries, func() bool {
		exemptCount := 0
		for _, service := range c.destination.services {
			if service.SampleStalledEvents()[relay] >= congestionLimit {
				exemptCount++
			}
		}
		return exemptCount == len(c.destination.services)
	}))
}

// The order of a sender holds for each channel. A relayed payment is one message to the relay and another from it.
// Each route keeps its order. See journal/bugs/relayed-payment-overtaken.md.
func TestStoppedRelayDelaysOnlyItsOwnRouteAndEachRouteKeepsItsOrder(t *testing.T) {
	c := newClusterWithDistinctLeaders(t)
	payer, recipient, relay := c.source.addChains(1)[0], c.destination.addChains(1)[0], c.createRelay()
	c.destination.stoppedChains[relay] = true
	for amount := protocol.Amount(1); amount <= 6; amount++ {
		c.source.submitTransfer(payer, recipient)
		leg := &c.source.requests[payer][0].Operation.Legs[0]
		if leg.Amount = amount; amount%2 == 1 {
			leg.HasVia, leg.Via = true, relay
		}
		c.RunFor(withoutRetry)
	}
	clear(c.destination.stoppedChains)
	c.requireDelivered(21, withRetries)

	var amounts []protocol.Amount
	for _, height := range slices.Sorted(maps.Keys(c.destination.log)) {
		for _, block := range c.destination.log[height].Body.Blocks {
			for _, message := range block.Consumed {
				if block.Chain == recipient {
					amounts = append(amounts, message.Amount)
				}
			}
		}
	}
	require.Equal(t, []protocol.Amount{2, 4, 6, 1, 3, 5}, amounts)
}
