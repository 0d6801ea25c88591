package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/protocol"
)

const (
	// progressBound is the virtual time within which every chain must pay and be credited. A term lasts 3 s.
	progressBound = 12 * time.Second
	// attackDuration covers more than two leader cycles of ten members.
	attackDuration = 45 * time.Second
)

// runUnderAttack makes f members behave like template, and requires payments within progressBound for as long as they do.
func runUnderAttack(seed uint64, validatorCount int, template adversary) (s *simulation, slowest time.Duration, err error) {
	chosen := drawScenario(seed, getVersion())
	chosen.validatorCount, chosen.partitionCount, chosen.leaderTerm = validatorCount, 1, 3*time.Second
	chosen.maxNetworkDelay, chosen.maxDiskDelay = 10*time.Millisecond, 5*time.Millisecond
	chosen.options.Proposals.VoteTreeMinMembers = int(1 - seed%2)
	s = newSimulation(seed, chosen, nil)
	if err := s.createNetwork(); err != nil {
		return s, 0, err
	}
	s.waitUntil("launch", s.areNodesReady)
	for _, index := range s.random.Perm(validatorCount)[:s.genesis.Committee.FaultLimit()] {
		a := template
		a.simulation, a.node, a.sides = s, s.nodes[index], s.random.Uint64()
		a.node.adversary = &a
	}
	for end := s.getElapsed() + attackDuration; s.checker.violation == nil && s.getElapsed() < end; {
		start, isDone := s.getElapsed(), false
		s.scheduler.Schedule(progressBound, func() {
			if !isDone {
				s.checker.reportViolation("progress: payments are not credited within %s%s", progressBound, s.describeNodes())
			}
		})
		s.requirePayments()
		s.waitForEmptyOutboxes()
		isDone, slowest = true, max(slowest, s.getElapsed()-start)
	}
	s.requireRecovery()
	return s, slowest, s.checker.violation
}

func TestPaymentsSettleWithinABoundDuringAnAttack(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		template      adversary
		expectedEvent string
	}{
		"collusion":                    {adversary{censors: true, colludes: true}, eventColluderNamed},
		"collusion with false cycles":  {adversary{censors: true, colludes: true, restartsCycles: true}, eventColluderNamed},
		"collusion and withheld votes": {adversary{censors: true, colludes: true, withholdsVotes: true}, eventMessageWithheld},
		"withheld messages":            {adversary{withholdsVotes: true, withholdsProposals: true, withholdsCommits: true}, eventMessageWithheld},
		"malformed messages":           {adversary{sendsMalformed: true}, eventMalformedMessage},
	} {
		for _, validatorCount := range []int{7, 10} {
			t.Run(fmt.Sprintf("%s/%d", name, validatorCount), func(t *testing.T) {
				t.Parallel()
				for seed := *firstSeed; seed < *firstSeed+max(*seedCount/6, 1); seed++ {
					s, slowest, err := runUnderAttack(seed, validatorCount, test.template)
					require.NoError(t, err, "seed %d", seed)
					require.Positive(t, s.counters[test.expectedEvent], "seed %d", seed)
					t.Logf("seed %d: slowest payments took %s", seed, slowest)
				}
			})
		}
	}
}

// Every batch has a block of the failing chain, and needs the votes of all three correct members. In some
// of the trials, a failed save stops that chain between a member's prepare vote and its commit vote.
func TestOtherChainsSettleWhileAChainIsStoppedInABareQuorum(t *testing.T) {
	t.Parallel()
	const failingChain, payer, recipient, trialCount = 1, 2, 3, 10
	for seed := *firstSeed; seed < *firstSeed+max(*seedCount/6, 1); seed++ {
		s := launchFixedScenario(t, seed, func(chosen *scenario) {
			chosen.partitionCount, chosen.maxNetworkDelay, chosen.options.BatchInterval = 1, 20*time.Millisecond, 10*time.Millisecond
		})
		member, entry, voter := s.nodes[0], s.nodes[1], s.nodes[2]
		member.adversary = &adversary{simulation: s, node: member, withholdsVotes: true}
		s.payUntilHealed(entry, failingChain, recipient, 50*time.Millisecond)
		for range trialCount {
			s.runFor(s.drawDuration(s.network.CheckpointInterval))
			voter.process.hadStorageFault = true
			voter.faults.Set(fault.Settings{FailWrites: fault.Rule{Probability: 1, Chain: new(protocol.ChainID(failingChain))}})
			s.waitUntil("stopped chain", func() bool { return !voter.process.satisfies(hasNoStoppedChain) })

			duration := s.measureSettlement(payer, recipient, progressBound)

			require.LessOrEqual(t, duration, progressBound, "seed %d: another chain cannot pay%s", seed, s.describeNodes())
			s.restartStoppedNodes()
			s.waitUntil("restart", s.areNodesReady)
		}
		s.healNetwork()
		s.requireRecovery()
		require.NoError(t, s.checker.violation, "seed %d", seed)
	}
}
