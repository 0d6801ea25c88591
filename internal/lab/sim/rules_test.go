package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
	"github.com/corvane-pay/cairn/internal/replica"
)

func enableAccountRules(chosen *scenario) {
	chosen.protocolVersion, chosen.usesAccountRules = protocol.Version4, true
}

func TestSeedsWithAccountRules(t *testing.T) {
	runScenarioVariants(t, formatResultEvent(protocol.OperationCaptureHold, protocol.ResultApplied), func(chosen *scenario) {
		enableAccountRules(chosen)
		for _, kind := range faultKinds {
			if slices.Contains([]string{"wipe", "chain write fault"}, kind.name) {
				chosen.faults = append(chosen.faults, kind)
			}
		}
	})
}

func TestSeedsWithAccountRulesAndAByzantineLeader(t *testing.T) {
	runScenarioVariants(t, eventForgedStreamBatch, func(chosen *scenario) {
		enableAccountRules(chosen)
		chosen.byzantineCount, chosen.forgesBatches = (chosen.validatorCount-1)/3, true
		chosen.leaderTerm = time.Second
	})
}

func TestLeaderCannotForgeAControlOrAResolution(t *testing.T) {
	t.Parallel()
	for _, forgery := range ruleForgeries {
		t.Run(forgery.name, func(t *testing.T) {
			t.Parallel()
			s := launchVersion4(t, *firstSeed, func(chosen *scenario) {
				enableAccountRules(chosen)
				chosen.partitionCount, chosen.leaderTerm = 1, time.Hour
			})
			leader := s.findLeader(0)
			leader.adversary = &adversary{simulation: s, node: leader, forgesBatches: true, forgery: &forgery, sides: allSides}
			s.startRulesWorkload()
			s.waitUntil("forged batch", func() bool { return s.counters[eventForgedStreamBatch] > 0 })
			s.runFor(2 * time.Second)
			s.healNetwork()
			s.requireRecovery()
			require.NoError(t, s.checker.violation)
		})
	}
}

// The Byzantine members are in the half that checks every signature, so they make a quorum with the other half.
func TestSplitChecksCoverTheSignaturesOfAccountRules(t *testing.T) {
	t.Parallel()
	for half := range protocol.Half(protocol.HalfCount) {
		report := runForgeryScenario(t, uint64(half), 4, func(chosen *scenario) {
			enableAccountRules(chosen)
			chosen.byzantineHalf = &half
		})
		require.Positive(t, report.Counters[eventLockWithoutHalf], "half %d", half)
	}
}

// executeOn submits operation with the signature of key to n, and returns the answer.
func (s *simulation) executeOn(n *node, key signer, operation protocol.Operation) (signed *protocol.Operation, result replica.Result) {
	operation.ID = s.drawOperationID()
	signed, isAnswered := s.signWith(key, operation), false
	n.process.getReplica(s.network.PartitionOf(signed.Chain)).Submit([]*protocol.Operation{signed}, func(_ int, answer replica.Result) {
		s.checker.observeResult(n, signed, answer)
		result, isAnswered = answer, true
	})
	s.waitUntil("answer", func() bool { return isAnswered })
	return signed, result
}

func newSimulatedPayment(payer, recipient protocol.ChainID, amount protocol.Amount) protocol.Operation {
	return protocol.Operation{Chain: payer, Kind: protocol.OperationTransfer, Legs: []protocol.Leg{{Recipient: recipient, Amount: amount}}}
}

func newSimulatedHold(payer, recipient protocol.ChainID, amount protocol.Amount, deadline time.Time) protocol.Operation {
	hold := newSimulatedPayment(payer, recipient, amount)
	hold.Kind, hold.Owner = protocol.OperationCreateHold, resolverSigner.PublicKey()
	hold.Hold = &protocol.HoldTerms{Deadline: protocol.NewTimestamp(deadline)}
	return hold
}

// At the end, no validator has a disk that has seen the operations which set the rules.
func TestEveryRuleHoldsAcrossAWipeOfEachValidatorInTurn(t *testing.T) {
	t.Parallel()
	const frozen, recovered, closed, holding, keyed, merchant = 1, 2, 4, 5, 6, 7
	s := launchVersion4(t, *firstSeed, enableAccountRules)
	requireResult := func(n *node, expected protocol.Result, key signer, operation protocol.Operation) (*protocol.Operation, engine.Outcome) {
		signed, result := s.executeOn(n, key, operation)
		require.NoError(t, errors.Join(s.checker.violation, result.Err), "%s on %s", operation.Kind, n.Name)
		require.Equal(t, expected, result.Outcome.Result, "%s on %s", operation.Kind, n.Name)
		return signed, result.Outcome
	}
	order := newSimulatedPayment(keyed, merchant, 1)
	order.Idempotency = &protocol.Idempotency{Key: []byte("order-1"), Lifetime: time.Hour}
	first := s.nodes[0]
	firstOrder, _ := requireResult(first, protocol.ResultApplied, ownerSigner, order)
	hold, _ := requireResult(first, protocol.ResultApplied, ownerSigner, newSimulatedHold(holding, merchant, initialBalance, s.scheduler.Now().Add(time.Hour)))
	for _, control := range []protocol.Operation{
		{Chain: frozen, Kind: protocol.OperationFreeze},
		{Chain: closed, Kind: protocol.OperationCloseChain, Target: merchant},
		{Chain: recovered, Kind: protocol.OperationRecoverOwner, Owner: recoveredSigner.PublicKey()},
	} {
		requireResult(first, protocol.ResultApplied, controllerSigner, control)
	}
	s.runFor(2 * s.network.OutcomeRetention)

	for _, n := range s.nodes {
		s.wipeNode(n)
		s.startNode(n)
		s.waitUntil("rejoin", s.areNodesReady)
		s.runFor(s.network.CheckpointInterval)
		require.Positive(t, n.process.getReplica(0).Status().Restore.DownloadedBytes)

		_, result := s.executeOn(n, ownerSigner, newSimulatedPayment(recovered, closed, 1))
		require.ErrorIs(t, result.Err, replica.ErrInvalidSignature)
		requireResult(n, protocol.ResultApplied, recoveredSigner, newSimulatedPayment(recovered, closed, 1))
		requireResult(n, protocol.ResultChainFrozen, ownerSigner, newSimulatedPayment(frozen, merchant, 1))
		requireResult(n, protocol.ResultChainClosed, ownerSigner, newSimulatedPayment(closed, merchant, 1))
		requireResult(n, protocol.ResultInsufficientFunds, ownerSigner, newSimulatedPayment(holding, merchant, 1))
		_, outcome := requireResult(n, protocol.ResultRepeated, ownerSigner, order)
		require.Equal(t, firstOrder.ID, outcome.FirstID)
	}
	capture := protocol.Operation{Chain: holding, Kind: protocol.OperationCaptureHold, Hold: &protocol.HoldTerms{ID: hold.ID}}
	requireResult(first, protocol.ResultApplied, resolverSigner, capture)
	s.healNetwork()
	s.requireRecovery()
	require.NoError(t, s.checker.violation)
}

// The keys span many pages, and the holds of one chain are as large as any quota permits.
func TestLargeStateOfTheRulesSurvivesAWipeAndDamagedPages(t *testing.T) {
	t.Parallel()
	const payer, keyCount = congestingChain, 700
	s := launchVersion4(t, *firstSeed, func(chosen *scenario) {
		enableAccountRules(chosen)
		chosen.canCongest = true
		chosen.partitionCount, chosen.options.MaxBatchMessages = 1, replica.DefaultOptions().MaxBatchMessages
	})
	s.executeOn(s.nodes[0], registrarSigner, protocol.Operation{
		Chain: payer, Kind: protocol.OperationSetQuota, Quota: &protocol.Quota{HoldBytes: protocol.MaxHoldBytes},
	})
	hold := newSimulatedHold(payer, payer+1, 1, s.scheduler.Now().Add(time.Hour))
	hold.Legs[0].Reference = make([]byte, protocol.MaxReferenceBytes)
	hold.Legs = slices.Repeat(hold.Legs, protocol.MaxHoldLegs)
	operations := slices.Repeat([]protocol.Operation{hold}, int(protocol.MaxHoldBytes/v4.CountHoldBytes(hold.Legs)))
	for number := range keyCount {
		order := newSimulatedPayment(payer+1, payer+1, 1)
		order.Idempotency = &protocol.Idempotency{Key: fmt.Append(nil, number), Lifetime: time.Hour}
		operations = append(operations, order)
	}
	certifiedCount := 0
	for _, operation := range operations {
		operation.ID = s.drawOperationID()
		s.submitOperation(s.signWith(ownerSigner, operation), func() { certifiedCount++ })
	}
	s.waitUntil("certificates", func() bool { return certifiedCount == len(operations) })
	s.runFor(2 * s.network.OutcomeRetention)

	requireIntactState := func(n *node) {
		s.startNode(n)
		s.waitUntil("start", s.areNodesReady)
		s.runFor(s.network.CheckpointInterval)
		require.EqualValues(t, keyCount, n.process.getReplica(0).Status().Ledger.IdempotencyKeys)
		_, repeat := s.executeOn(n, ownerSigner, operations[len(operations)-keyCount])
		_, excess := s.executeOn(n, ownerSigner, hold)
		require.NoError(t, errors.Join(s.checker.violation, repeat.Err, excess.Err))
		require.Equal(t, protocol.ResultRepeated, repeat.Outcome.Result)
		require.Equal(t, protocol.ResultQuotaExceeded, excess.Outcome.Result)
	}
	s.wipeNode(s.nodes[0])
	requireIntactState(s.nodes[0])
	s.crashNode(s.nodes[1])
	requireIntactState(s.nodes[1])
	require.Zero(t, s.nodes[1].process.getReplica(0).Status().Restore.DownloadedBytes)

	damaged := s.nodes[2]
	keys, err := damaged.process.stores[0].ListKeys()
	require.NoError(t, err)
	for _, key := range keys {
		s.corruptItem(damaged, damaged.process.stores[0], key)
	}
	s.crashNode(damaged)
	requireIntactState(damaged)
	s.healNetwork()
	s.requireRecovery()
	require.NoError(t, s.checker.violation)
}

// holdRace is a hold whose capture and void go to different nodes at about its deadline.
type holdRace struct {
	answerCount int
	winners     []protocol.OperationKind
}

func (s *simulation) startRace(t *testing.T, race *holdRace, payer protocol.ChainID) {
	const minLifetime, maxLead = 400 * time.Millisecond, 400 * time.Millisecond
	deadline := s.scheduler.Now().Add(minLifetime + maxLead)
	hold := newSimulatedHold(payer, (payer+1)%openChainCount, 1, deadline)
	hold.ID = s.drawOperationID()
	s.submitOperation(s.signWith(ownerSigner, hold), func() {})
	hosts, start := s.random.Perm(len(s.nodes)), minLifetime+s.drawDuration(maxLead)
	for index, kind := range []protocol.OperationKind{protocol.OperationCaptureHold, protocol.OperationVoidHold} {
		s.scheduler.Schedule(start+s.drawDuration(20*time.Millisecond), func() {
			resolution := protocol.Operation{Chain: payer, ID: s.drawOperationID(), Kind: kind, Hold: &protocol.HoldTerms{ID: hold.ID}}
			s.submitToNode(s.nodes[hosts[index]], s.signWith(resolverSigner, resolution), func(err error) {
				if race.answerCount++; err == nil {
					race.winners = append(race.winners, kind)
				} else {
					require.ErrorIs(t, err, engine.ErrHoldNotOpen)
				}
			})
		})
	}
}

func TestEachOf5000RacesOfCaptureVoidAndExpiryHasOneWinner(t *testing.T) {
	t.Parallel()
	const raceCount, waveRaceCount = 5000, 40
	s := launchVersion4(t, *firstSeed, enableAccountRules)
	races := make([]holdRace, raceCount)
	for index := range races {
		s.startRace(t, &races[index], protocol.ChainID(index%openChainCount))
		if index%waveRaceCount == 0 {
			s.runFor(pollInterval)
		}
	}
	s.waitUntil("answers", func() bool {
		return !slices.ContainsFunc(races, func(race holdRace) bool { return race.answerCount < 2 })
	})
	s.healNetwork()
	s.requireRecovery()
	require.NoError(t, s.checker.violation)

	expiryCount, winCounts := 0, map[protocol.OperationKind]int{}
	for _, race := range races {
		require.LessOrEqual(t, len(race.winners), 1)
		if len(race.winners) == 0 {
			expiryCount++
		} else {
			winCounts[race.winners[0]]++
		}
	}
	t.Logf("winners: %v, and %d expiries", winCounts, expiryCount)
	require.Equal(t, raceCount, s.counters[formatResultEvent(protocol.OperationCreateHold, protocol.ResultApplied)])
	require.Greater(t, min(expiryCount, winCounts[protocol.OperationCaptureHold], winCounts[protocol.OperationVoidHold]), raceCount/50)
	for kind, count := range winCounts {
		require.Equal(t, count, s.counters[formatResultEvent(kind, protocol.ResultApplied)], kind)
	}
}
