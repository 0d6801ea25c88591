package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
)

const (
	relayChain protocol.ChainID = 0
	// smallBatchMessages makes a few payrolls a backlog of many batches.
	smallBatchMessages = 64
)

// launchWithSubscribedRelay returns a network in which only the watch of streams and inboxes replaces a leader.
// The relay has a subscriber in each partition.
func launchWithSubscribedRelay(t *testing.T, seed uint64) *simulation {
	s := launchVersion4(t, seed, func(chosen *scenario) {
		chosen.leaderTerm, chosen.options.MaxBatchMessages, chosen.options.MaxBatchOperations = time.Hour, smallBatchMessages, 32
		chosen.options.CensorshipTimeout = time.Hour
	})
	for _, operation := range []protocol.Operation{
		{Chain: relayChain, Kind: protocol.OperationSetSubscriptionPolicy, Policy: protocol.SubscriptionsOpen},
		{Chain: s.findOpenChain(0, 1), Kind: protocol.OperationSubscribe, Target: relayChain},
		{Chain: s.findOpenChain(1, 1), Kind: protocol.OperationSubscribe, Target: relayChain},
	} {
		isCertified := false
		s.submitOperation(s.signOperation(operation), func() { isCertified = true })
		s.waitUntil("subscription", func() bool { return isCertified })
	}
	s.runFor(3 * s.network.CheckpointInterval)
	return s
}

// findOpenChain returns the first open chain of partition id from first on.
func (s *simulation) findOpenChain(id protocol.PartitionID, first protocol.ChainID) protocol.ChainID {
	for s.network.PartitionOf(first) != id {
		first++
	}
	return first
}

func (s *simulation) submitPayroll(sender protocol.ChainID, leg protocol.Leg, legCount int) {
	legs := slices.Repeat([]protocol.Leg{leg}, legCount)
	s.submitOperation(s.signOperation(protocol.Operation{Chain: sender, Kind: protocol.OperationTransfer, Legs: legs}), func() {})
}

// The flood keeps the leader's batches full and a stream's backlog above its room. Neither excuses it.
func TestLeaderThatStarvesAChainBesideAFloodIsDeposed(t *testing.T) {
	t.Parallel()
	const bound = 7 * time.Second
	for name, isRelay := range map[string]bool{"account": false, "relay with subscribers": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := *firstSeed; seed < *firstSeed+max(*seedCount/12, 1); seed++ {
				s := launchWithSubscribedRelay(t, seed)
				id, starved := s.network.PartitionOf(relayChain), relayChain
				flooder := s.findOpenChain(id, 1)
				if !isRelay {
					starved = s.findOpenChain(id, flooder+1)
				}
				faulty, observer := s.findLeader(starved), s.drawNode(func(n *node) bool { return n != s.findLeader(starved) })
				faulty.adversary = &adversary{simulation: s, node: faulty, parksMessages: true, starvedChain: &starved}
				s.repeatUntilHealed(20*time.Millisecond, func() { s.submitPayroll(flooder, protocol.Leg{Recipient: flooder, Amount: 1}, 5*smallBatchMessages) })
				s.runFor(time.Second)

				getStatus := observer.process.getReplica(id).Status
				s.submitOperation(s.signPayment(s.findRemoteRecipient(starved), starved), func() {})
				s.waitUntil("parked payment", func() bool { return s.counters[eventParkedMessages] > 0 })
				start := s.getElapsed()
				s.waitUntil("next leader", func() bool {
					return s.nodesByKey[getStatus().Consensus.Leader] != faulty || s.getElapsed()-start > bound
				})
				t.Logf("seed %d: the leader was deposed after %s", seed, s.getElapsed()-start)
				require.LessOrEqual(t, s.getElapsed()-start, bound, "seed %d", seed)
				require.Positive(t, getStatus().Delivery.Suspicions, "seed %d", seed)
				s.healNetwork()
				s.requireRecovery()
				require.NoError(t, s.checker.violation, "seed %d", seed)
			}
		})
	}
}

// Payrolls through the relay, and others that take its room, keep messages parked and every stream behind.
func TestOverloadCausesNoSuspicionOfACorrectLeader(t *testing.T) {
	t.Parallel()
	const duration = 12 * time.Second
	for seed := *firstSeed; seed < *firstSeed+max(*seedCount/12, 1); seed++ {
		s := launchWithSubscribedRelay(t, seed)
		for payer := protocol.ChainID(1); payer < openChainCount; payer++ {
			s.repeatUntilHealed(200*time.Millisecond, func() {
				s.submitPayroll(payer, protocol.Leg{Recipient: payer, Amount: 1, HasVia: payer%2 == 0}, 2*smallBatchMessages)
			})
		}
		var parkedTime time.Duration
		for range duration / time.Second {
			parkedCount := s.counters[eventCertifiedParking]
			s.runFor(time.Second)
			if s.checker.countUnconsumed() > 0 && s.counters[eventCertifiedParking] > parkedCount {
				parkedTime += time.Second
			}
		}
		require.Greater(t, parkedTime, duration/2, "seed %d: the relay has no lasting backlog", seed)
		for _, n := range s.nodes {
			for partition := range protocol.PartitionID(s.network.PartitionCount) {
				require.Zero(t, n.process.getReplica(partition).Status().Delivery.Suspicions, "seed %d", seed)
			}
		}
		s.healNetwork()
		s.requireRecovery()
		require.NoError(t, s.checker.violation, "seed %d", seed)
	}
}
