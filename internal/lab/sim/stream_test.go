package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// allSides puts every node and chain on an adversary's second side, and lets it forge every batch.
const allSides = 1<<64 - 1

func launchVersion4(t *testing.T, seed uint64, configure func(*scenario)) *simulation {
	return launchFixedScenario(t, seed, func(chosen *scenario) {
		chosen.protocolVersion = protocol.Version4
		configure(chosen)
	})
}

// These faults leave messages only in unfinished records and inboxes, and take those from joiners.
func TestSeedsWithStreamFaults(t *testing.T) {
	runScenarioVariants(t, "rebuilt outbox message", func(chosen *scenario) {
		chosen.protocolVersion, chosen.partitionCount = protocol.Version4, 2+chosen.validatorCount%2
		chosen.maxFaultGap = min(chosen.maxFaultGap, time.Second)
		for _, kind := range faultKinds {
			if slices.Contains([]string{"wipe", "mass wipe", "held delivery", "corrupt snapshots", "chain write fault", "store corruption"}, kind.name) {
				chosen.faults = append(chosen.faults, kind)
			}
		}
	})
}

func TestSeedsWithAByzantineLeaderOfVersion4(t *testing.T) {
	runScenarioVariants(t, eventForgedStreamBatch, func(chosen *scenario) {
		chosen.protocolVersion, chosen.leaderTerm = protocol.Version4, time.Second
		chosen.byzantineCount, chosen.forgesBatches = (chosen.validatorCount-1)/3, true
	})
}

func TestSeedsOfVersion4WithValidatorsOfSeveralNodes(t *testing.T) {
	runScenarioVariants(t, "substitute provider", func(chosen *scenario) {
		chosen.protocolVersion, chosen.partitionCount = protocol.Version4, 2+chosen.validatorCount%2
		chosen.splitsValidators, chosen.byzantineCount = true, 0
		chosen.faults = slices.DeleteFunc(chosen.faults, func(kind faultKind) bool { return kind.name == "committee change" })
	})
}

// stopChain fails a save of chain id on nodes.
func (s *simulation) stopChain(id protocol.ChainID, nodes []*node) {
	for _, n := range nodes {
		n.faults.Set(fault.Settings{FailWrites: fault.Rule{Probability: 1, Chain: &id}})
	}
	s.submitOperation(s.signOperation(protocol.Operation{Chain: id, Kind: protocol.OperationPublish}), func() {})
	s.runFor(2 * s.network.CheckpointInterval)
}

// measureCredit returns the virtual time until a payment from sender is consumed and acknowledged, or more than timeout.
// Nothing else may pay recipient meanwhile.
func (s *simulation) measureCredit(sender, recipient protocol.ChainID, timeout time.Duration) time.Duration {
	start, n := s.getElapsed(), s.drawNode((*node).isHonestAndRunning)
	var balances []protocol.Amount
	readBalance := func() { s.readChain(n, recipient, func(read chainRead) { balances = append(balances, read.balance) }) }
	s.waitUntil("balance", func() bool {
		readBalance()
		return len(balances) > 0
	})
	s.measureSettlement(sender, recipient, timeout)
	s.waitUntil("credit", func() bool {
		readBalance()
		return slices.Max(balances) > balances[0] || s.getElapsed()-start > timeout
	})
	return s.getElapsed() - start
}

// A term lasts an hour, so only a suspicion replaces the leader.
func TestPaymentsSettleWithinABoundDuringAnAttackOnStreams(t *testing.T) {
	t.Parallel()
	const payer, attackDuration = 1, 12 * time.Second
	for name, test := range map[string]struct {
		leader        adversary
		delivery      deliveryAdversary
		role          memberRole
		bound         time.Duration
		expectedEvent string
	}{
		"replay":            {adversary{}, deliveryAdversary{replays: true}, roleVoter, time.Second, eventReplayedDelivery},
		"flood of payrolls": {adversary{}, deliveryAdversary{floodCount: 2, floodLegCount: 300}, roleVoter, 2 * time.Second, eventFloodedOperation},
		"withheld ranges":   {adversary{}, deliveryAdversary{withholds: true}, roleRecipientLeader, 10 * time.Second, eventWithheldDelivery},
		"withheld acks":     {adversary{}, deliveryAdversary{withholds: true}, rolePayerLeader, 10 * time.Second, eventWithheldDelivery},
		"parking":           {adversary{parksMessages: true, sides: allSides}, deliveryAdversary{}, roleRecipientLeader, 10 * time.Second, eventParkedMessages},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := *firstSeed; seed < *firstSeed+max(*seedCount/12, 1); seed++ {
				s := launchVersion4(t, seed, func(chosen *scenario) {
					chosen.leaderTerm, chosen.options.MaxBatchMessages, chosen.options.MaxBatchOperations = time.Hour, 64, 32
				})
				recipient := s.findRemoteRecipient(payer)
				leader, delivery, member := test.leader, test.delivery, s.findMember(test.role, payer, recipient)
				leader.simulation, leader.node = s, member
				member.adversary = &leader
				delivery.members, delivery.interval = []*node{member}, 40*time.Millisecond
				s.startDeliveryAdversary(&delivery)

				var slowest time.Duration
				for end := s.getElapsed() + attackDuration; s.getElapsed() < end && s.checker.violation == nil; {
					slowest = max(slowest, s.measureCredit(payer, recipient, test.bound))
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

// runUnderLeader makes a leader behave like template under load, and audits the history.
func runUnderLeader(t *testing.T, template adversary, expectedEvent string) {
	t.Parallel()
	const payer = 1
	for seed := *firstSeed; seed < *firstSeed+max(*seedCount/12, 1); seed++ {
		s := launchVersion4(t, seed, func(chosen *scenario) { chosen.leaderTerm = time.Hour })
		a := template
		a.simulation, a.node = s, s.findLeader(payer)
		a.node.adversary = &a
		recipient := s.findRemoteRecipient(payer)
		for _, pair := range [][2]protocol.ChainID{{payer, recipient}, {recipient, payer}} {
			s.payUntilHealed(s.drawNode((*node).isHonest), pair[0], pair[1], 100*time.Millisecond)
		}
		s.runFor(3 * time.Second)
		s.healNetwork()
		s.requireRecovery()
		require.NoError(t, s.checker.violation, "seed %d", seed)
		require.Positive(t, s.counters[expectedEvent], "seed %d", seed)
	}
}

func TestForgedBatchOfVersion4IsNeverCertified(t *testing.T) {
	t.Parallel()
	for _, forgery := range streamForgeries {
		for name, isDraft := range map[string]bool{forgery.name: false, forgery.name + " in a draft": true} {
			t.Run(name, func(t *testing.T) {
				sendsDraftAt := func(protocol.BatchHeight) bool { return isDraft }
				runUnderLeader(t, adversary{forgesBatches: true, forgery: &forgery, sides: allSides, sendsDraftAt: sendsDraftAt}, eventForgedStreamBatch)
			})
		}
	}
}

func TestParkedMessagesKeepTheirOrder(t *testing.T) {
	runUnderLeader(t, adversary{parksMessages: true, sides: allSides}, eventCertifiedParking)
}

// The inbox belongs to no chain, so no repair of one can replace a page of it.
func TestNodeWithADamagedInboxRestoresWithoutARestart(t *testing.T) {
	t.Parallel()
	const payer = 1
	for seed := *firstSeed; seed < *firstSeed+max(*seedCount/6, 1); seed++ {
		s := launchVersion4(t, seed, func(chosen *scenario) { chosen.options.MaxBatchMessages = 1000 })
		recipient, damaged := s.findRemoteRecipient(payer), s.nodes[0]
		s.stopChain(recipient, s.nodes[1:3])
		legs := slices.Repeat([]protocol.Leg{{Recipient: recipient, Amount: 1}}, 500)
		s.submitOperation(s.signOperation(protocol.Operation{Chain: payer, Kind: protocol.OperationTransfer, Legs: legs}), func() {})
		s.runFor(2 * time.Second)
		store := damaged.process.stores[s.network.PartitionOf(recipient)]
		keys, err := store.ListKeys()
		require.NoError(t, err)
		for _, key := range keys {
			s.corruptItem(damaged, store, key)
		}
		process := damaged.process
		s.healNetwork()
		s.requireRecovery()
		require.NoError(t, s.checker.violation, "seed %d", seed)
		require.Same(t, process, damaged.process, "seed %d", seed)
		require.Positive(t, process.getReplica(s.network.PartitionOf(recipient)).Status().Restore.DownloadedBytes, "seed %d", seed)
	}
}

func TestForgingSubstituteIsReplaced(t *testing.T) {
	t.Parallel()
	const payer, trialCount = 1, 12
	s := launchVersion4(t, *firstSeed, func(chosen *scenario) { chosen.leaderTerm = time.Hour })
	recipient := s.findRemoteRecipient(payer)
	member := s.findMember(roleVoter, payer, recipient)
	member.adversary = &adversary{simulation: s, node: member}
	s.startDeliveryAdversary(&deliveryAdversary{members: []*node{member}, forges: true, interval: time.Second})
	forgePayloads, isProviderSilent := s.interceptSend, false
	s.interceptSend = func(message envelope) bool {
		isOwnDelivery := message.from == message.to && message.lane == peer.LaneDelivery && message.payload[0] == wireStreamDelivery
		return isProviderSilent && isOwnDelivery || forgePayloads(message)
	}
	for range trialCount {
		isProviderSilent = true
		require.LessOrEqual(t, s.measureCredit(payer, recipient, progressBound), progressBound, s.describeNodes())
		isProviderSilent = false
		s.runFor(time.Second)
	}
	require.Positive(t, s.counters[eventForgedDelivery])
	s.healNetwork()
	s.requireRecovery()
	require.NoError(t, s.checker.violation)
}

func TestCongestedChainRefusesOperationsAndDelaysNoOtherChain(t *testing.T) {
	t.Parallel()
	const payer, stopped, legCount = 1, 2, v4.CongestionThreshold / 4
	s := launchVersion4(t, *firstSeed, func(chosen *scenario) {
		chosen.canCongest, chosen.options.MaxBatchMessages = true, v4.CongestionThreshold
	})
	s.stopChain(stopped, s.nodes)

	legs := slices.Repeat([]protocol.Leg{{Recipient: stopped, Amount: 1}}, legCount)
	for range 8 {
		s.submitOperation(s.signOperation(protocol.Operation{Chain: congestingChain, Kind: protocol.OperationTransfer, Legs: legs}), func() {})
		require.LessOrEqual(t, s.measureCredit(payer, s.findRemoteRecipient(payer), time.Second), time.Second, s.describeNodes())
	}
	s.runFor(s.network.OperationTTL)
	require.GreaterOrEqual(t, s.checker.countUnconsumed(), v4.CongestionThreshold)
	require.LessOrEqual(t, s.checker.countUnconsumed(), v4.CongestionThreshold+legCount)
	require.Positive(t, s.counters[eventCongested])
	s.healNetwork()
	s.requireRecovery()
	require.NoError(t, s.checker.violation)
}

// The payments are only in the merchant's unfinished record, which no source can serve.
func TestJoinerReportsAndFetchesTheMessagesOfARefusedChain(t *testing.T) {
	t.Parallel()
	const merchant = 1
	s := launchVersion4(t, *firstSeed, func(*scenario) {})
	settings := fault.Settings{HoldDelivery: true, CorruptSnapshots: fault.Rule{Probability: 1, Chain: new(protocol.ChainID(merchant))}}
	for _, n := range s.nodes {
		n.faults.Set(settings)
	}
	legs := slices.Repeat([]protocol.Leg{{Recipient: s.findRemoteRecipient(merchant), Amount: 1}}, 300)
	s.submitOperation(s.signOperation(protocol.Operation{Chain: merchant, Kind: protocol.OperationTransfer, Legs: legs}), func() {})
	s.runFor(4 * s.network.CheckpointInterval)
	joiner := s.nodes[0]
	s.wipeNode(joiner)
	s.startNode(joiner)
	countGapMessages := func() uint64 {
		return joiner.process.getReplica(s.network.PartitionOf(merchant)).Status().Delivery.GapMessages
	}
	s.waitUntil("gap", func() bool { return countGapMessages() == uint64(len(legs)) })

	settings.HoldDelivery = false
	for _, n := range s.nodes {
		n.faults.Set(settings)
	}
	s.waitUntil("delivery", func() bool { return countGapMessages() == 0 && s.checker.countUnconsumed() == 0 })
	s.healNetwork()
	s.requireRecovery()
	require.NoError(t, s.checker.violation)
}

func TestStreamAuditReportsEachViolation(t *testing.T) {
	s := runWithoutFaults(t, protocol.Version4)
	auditAltered := func(alterBody func(*v4.Body) bool) error {
		h, isAltered := s.checker.newHistory(), false
		for height := range s.checker.tips[0] {
			p := s.checker.proposals[s.checker.certified[batchKey{0, height + 1}]]
			batch, err := p.decodeStreamBatch(s.network)
			require.NoError(t, err)
			isAltered = isAltered || len(batch.Blocks) > 0 && alterBody(&batch.Body)
			if err := h.streams.addBatch(h, &p.header, &batch.Body); err != nil {
				return err
			}
		}
		return errors.Join(h.streams.checkInputs(), h.checkChannels())
	}
	alterConsumed := func(alterMessage func(*v4.Consumed)) func(*v4.Body) bool {
		return func(body *v4.Body) bool {
			if consumed := body.Blocks[0].Consumed; len(consumed) > 0 {
				alterMessage(&consumed[0])
				return true
			}
			return false
		}
	}
	alterAck := func(alterFields func(*v4.Ack)) func(*v4.Body) bool {
		return func(body *v4.Body) bool {
			if len(body.Acks) > 0 {
				alterFields(&body.Acks[0])
			}
			return len(body.Acks) > 0
		}
	}
	require.NoError(t, auditAltered(func(*v4.Body) bool { return true }))
	for expected, alterBody := range map[string]func(*v4.Body) bool{
		"was not sent before it": alterConsumed(func(consumed *v4.Consumed) { consumed.Amount++ }),
		"arrives at position":    alterConsumed(func(consumed *v4.Consumed) { consumed.Sequence += 1000 }),
		"has length":             alterAck(func(ack *v4.Ack) { ack.Length += 1000 }),
		"no earlier batch":       alterAck(func(ack *v4.Ack) { ack.Congestion.Recipients = []protocol.ChainID{1000} }),
		// It alters every ack, because the next one can end the congestion before any operation.
		"to a congested chain": func(body *v4.Body) bool {
			for index := range body.Acks {
				body.Acks[index].Congestion.Recipients = []protocol.ChainID{0, 1, 2, 3, 4, 5, 6, 7}
			}
			return false
		},
		"P4": func(body *v4.Body) bool {
			body.Blocks[0].Checkpoint, body.Blocks[0].Unfinished.Count = v4.CheckpointWithRecord, 1000
			return true
		},
	} {
		require.ErrorContains(t, auditAltered(alterBody), expected)
	}
}
