package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// launchFixedScenario returns a ready network of four validators and two partitions, without random faults.
func launchFixedScenario(t *testing.T, seed uint64, configure func(*scenario)) *simulation {
	chosen := drawScenario(seed, getVersion())
	chosen.validatorCount, chosen.partitionCount, chosen.distantCount, chosen.hasArchive = 4, 2, 0, false
	chosen.maxNetworkDelay, chosen.maxDiskDelay = 2*time.Millisecond, 2*time.Millisecond
	configure(&chosen)
	s := newSimulation(seed, chosen, nil)
	require.NoError(t, s.createNetwork())
	s.waitUntil("launch", s.areNodesReady)
	return s
}

func (s *simulation) runFor(duration time.Duration) {
	end := s.getElapsed() + duration
	s.waitUntil("end of a period", func() bool { return s.getElapsed() >= end })
}

func (s *simulation) holdDelivery(isHeld bool) {
	for _, n := range s.nodes {
		n.faults.Set(fault.Settings{HoldDelivery: isHeld})
	}
}

func (s *simulation) findLeader(id protocol.ChainID) *node {
	return s.nodesByKey[s.nodes[0].process.replicas[s.network.PartitionOf(id)].Status().Consensus.Leader]
}

// findRemoteRecipient returns the first chain from 3 that is not in the partition of payer.
func (s *simulation) findRemoteRecipient(payer protocol.ChainID) protocol.ChainID {
	recipient := protocol.ChainID(3)
	for s.network.PartitionOf(recipient) == s.network.PartitionOf(payer) {
		recipient++
	}
	return recipient
}

func (s *simulation) signPayment(sender, recipient protocol.ChainID) *protocol.Operation {
	legs := []protocol.Leg{{Recipient: recipient, Amount: 1}}
	return s.signOperation(protocol.Operation{Chain: sender, Kind: protocol.OperationTransfer, Legs: legs})
}

// payUntilHealed submits payments to n at random gaps of up to maxGap, each once.
func (s *simulation) payUntilHealed(n *node, sender, recipient protocol.ChainID, maxGap time.Duration) {
	s.repeatUntilHealed(maxGap, func() { s.submitToNode(n, s.signPayment(sender, recipient), func(error) {}) })
}

// measureSettlement returns the virtual time until a payment from sender is credited and acknowledged, or more than timeout.
func (s *simulation) measureSettlement(sender, recipient protocol.ChainID, timeout time.Duration) time.Duration {
	start, isSent, isSettled := s.getElapsed(), false, false
	payment := s.signPayment(sender, recipient)
	n := s.drawNode((*node).isHonestAndRunning)
	s.submitToNode(n, payment, func(err error) { isSent = err == nil })
	s.waitUntil("settlement", func() bool {
		if isSent {
			s.readChain(n, sender, func(read chainRead) { isSettled = read.outboxCount == 0 })
		}
		return isSettled || s.getElapsed()-start > timeout
	})
	return s.getElapsed() - start
}

// memberRole is what the Byzantine member is when an attack starts.
type memberRole int

const (
	roleVoter memberRole = iota
	rolePayerLeader
	roleRecipientLeader
)

func (s *simulation) findMember(role memberRole, payer, recipient protocol.ChainID) *node {
	switch role {
	case rolePayerLeader:
		return s.findLeader(payer)
	case roleRecipientLeader:
		return s.findLeader(recipient)
	default:
		return s.drawNode(func(n *node) bool { return n != s.findLeader(payer) && n != s.findLeader(recipient) })
	}
}

// A term lasts an hour, so only a suspicion replaces the leader.
func TestPaymentsSettleWithinABoundDuringAnAttackOnDelivery(t *testing.T) {
	t.Parallel()
	const payer, payrollSender, attackDuration = 1, 2, 20 * time.Second
	for name, test := range map[string]struct {
		template      deliveryAdversary
		role          memberRole
		bound         time.Duration
		expectedEvent string
	}{
		"replay":              {deliveryAdversary{replays: true}, roleVoter, time.Second, eventReplayedDelivery},
		"flood of payments":   {deliveryAdversary{floodCount: 40, floodLegCount: 1}, roleVoter, 2 * time.Second, eventFloodedOperation},
		"flood of payrolls":   {deliveryAdversary{floodCount: 2, floodLegCount: 300}, roleVoter, 2 * time.Second, eventFloodedOperation},
		"withheld messages":   {deliveryAdversary{withholds: true}, roleRecipientLeader, 10 * time.Second, eventWithheldDelivery},
		"withheld acks":       {deliveryAdversary{withholds: true}, rolePayerLeader, 10 * time.Second, eventWithheldDelivery},
		"all attacks at once": {deliveryAdversary{replays: true, withholds: true, floodCount: 10, floodLegCount: 10}, roleRecipientLeader, 10 * time.Second, eventReplayedDelivery},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := *firstSeed; seed < *firstSeed+max(*seedCount/12, 1); seed++ {
				s := launchFixedScenario(t, seed, func(chosen *scenario) {
					chosen.leaderTerm, chosen.options.MaxBatchMessages, chosen.options.MaxBatchOperations = time.Hour, 64, 32
				})
				recipient := s.findRemoteRecipient(payer)
				require.Less(t, recipient, protocol.ChainID(firstFloodChain))
				a, member := test.template, s.findMember(test.role, payer, recipient)
				member.adversary, a.members, a.interval = &adversary{simulation: s, node: member}, []*node{member}, 40*time.Millisecond
				s.startDeliveryAdversary(&a)
				if a.replays {
					s.deliverOldPayroll(payrollSender)
				}

				var slowest time.Duration
				for end := s.getElapsed() + attackDuration; s.getElapsed() < end && s.checker.violation == nil; {
					slowest = max(slowest, s.measureSettlement(payer, recipient, test.bound))
					require.LessOrEqual(t, slowest, test.bound, "seed %d%s", seed, s.describeNodes())
				}
				t.Logf("seed %d: the slowest payment took %s", seed, slowest)
				require.Positive(t, s.counters[test.expectedEvent], "seed %d", seed)
				s.healNetwork()
				s.requireRecovery()
				require.NoError(t, s.checker.violation, "seed %d", seed)
			}
		})
	}
}

// Voters cannot tell a leader that takes one old message per second from one that drains a backlog. This
// one also dates its batches as early as they accept, so that its term lasts longer than its slot.
func TestBacklogOfAThrottlingLeaderEndsWithItsTerm(t *testing.T) {
	t.Parallel()
	const payer, normalBacklog, leaderTerm, drainTime = 1, 10, 10 * time.Second, time.Second
	for seed := *firstSeed; seed < *firstSeed+max(*seedCount/12, 1); seed++ {
		s := launchFixedScenario(t, seed, func(chosen *scenario) {
			chosen.leaderTerm, chosen.options.MaxBatchMessages = leaderTerm, 64
			chosen.parameters = new(protocol.DefaultParameters())
			chosen.parameters.PartitionCount = chosen.partitionCount
		})
		recipient := s.findRemoteRecipient(payer)
		member := s.drawNode(func(n *node) bool { return n != s.findLeader(payer) && n != s.findLeader(recipient) })
		member.adversary = &adversary{simulation: s, node: member}
		member.setClockSkew(-s.network.MaxClockSkew)
		s.startDeliveryAdversary(&deliveryAdversary{members: []*node{member}, throttles: true, interval: time.Second})
		observer := s.drawNode((*node).isHonestAndRunning)
		s.payUntilHealed(observer, payer, recipient, 200*time.Millisecond)

		var longest time.Duration
		normalTime, end := s.getElapsed(), s.getElapsed()+time.Duration(2*len(s.nodes))*leaderTerm
		s.waitUntil("end of the attack", func() bool {
			if observer.process.replicas[s.network.PartitionOf(payer)].Status().Ledger.OutboxMessages <= normalBacklog {
				normalTime = s.getElapsed()
			}
			longest = max(longest, s.getElapsed()-normalTime)
			return s.getElapsed() >= end
		})

		t.Logf("seed %d: the longest backlog lasted %s", seed, longest)
		require.LessOrEqual(t, longest, leaderTerm+s.network.MaxClockSkew+drainTime, "seed %d: the backlog outlasts the term", seed)
		require.Greater(t, longest, leaderTerm/4, "seed %d: the attack has no effect", seed)
		s.healNetwork()
		s.waitForEmptyOutboxes()
		require.NoError(t, s.checker.violation, "seed %d", seed)
	}
}

// deliverOldPayroll gives an adversary large proofs of overdue messages to capture.
func (s *simulation) deliverOldPayroll(sender protocol.ChainID) {
	for range 3 {
		s.holdDelivery(true)
		payroll := protocol.Operation{Chain: sender, Kind: protocol.OperationTransfer}
		for index := range protocol.ChainID(300) {
			payroll.Legs = append(payroll.Legs, protocol.Leg{Recipient: 100 + index, Amount: 1})
		}
		s.submitOperation(s.signOperation(payroll), func() {})
		s.runFor(time.Second)
		s.holdDelivery(false)
		s.runFor(5 * time.Second)
	}
}
