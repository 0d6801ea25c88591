package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica"
)

// runScenarioVariants runs the drawn scenarios of half of the seed range after configure, and requires event in some run.
func runScenarioVariants(t *testing.T, event string, configure func(*scenario)) {
	t.Parallel()
	eventCount := 0
	for seed := *firstSeed; seed < *firstSeed+max(*seedCount/2, 1); seed++ {
		chosen := drawScenario(seed, getVersion())
		configure(&chosen)
		report, err := newSimulation(seed, chosen, nil).runScenario()
		if err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
		eventCount += report.Counters[event]
	}
	require.Positive(t, eventCount)
}

func TestSeedsWithLostProgressRecords(t *testing.T) {
	runScenarioVariants(t, eventProgressLost, func(chosen *scenario) {
		chosen.losesProgressRecords = true
		for _, kind := range faultKinds {
			if slices.Contains([]string{"wipe", "mass wipe", "backup"}, kind.name) {
				chosen.faults = append(chosen.faults, kind)
			}
		}
	})
}

func TestSeedsWithAMemberThatMisleadsItsPeers(t *testing.T) {
	runScenarioVariants(t, eventOperationMisrouted, func(chosen *scenario) {
		chosen.misleadsPeers, chosen.byzantineCount, chosen.partitionCount = true, 1, 2
	})
}

func TestMisroutedOpeningsDoNotHaltAPartition(t *testing.T) {
	t.Parallel()
	s := launchFixedScenario(t, 1, func(*scenario) {})
	s.nodes[0].adversary = &adversary{simulation: s, node: s.nodes[0], misroutesOperations: true}
	for id := range protocol.ChainID(chainCount) {
		opening := protocol.Operation{Chain: id, Kind: protocol.OperationOpenChain, Owner: ownerSigner.PublicKey(), ChainKind: protocol.ChainAccount}
		s.operations = append(s.operations, s.signOperation(opening))
	}
	for range 10 {
		s.runFor(time.Second)
		for _, n := range s.listNodes((*node).isHonest) {
			require.True(t, n.process.satisfies(func(status *replica.Status) bool { return status.Consensus.Position.Round == 0 }), s.describeNodes())
		}
	}
	require.Positive(t, s.counters[eventOperationMisrouted])
	require.NoError(t, s.checker.violation)
}

func TestFalsePruningClaimClosesNoLedger(t *testing.T) {
	t.Parallel()
	s := launchFixedScenario(t, 1, func(chosen *scenario) { chosen.partitionCount, chosen.leaderTerm = 1, 3*time.Second })
	faulty := s.findLeader(0)
	faulty.adversary = &adversary{simulation: s, node: faulty, claimsPruned: true}
	for end := s.getElapsed() + 20*time.Second; s.getElapsed() < end && s.checker.violation == nil; {
		s.runFor(50 * time.Millisecond)
		for _, n := range s.listNodes((*node).isHonest) {
			require.True(t, n.process.satisfies(func(status *replica.Status) bool { return status.Phase != replica.PhaseRestoring }), n.Name)
		}
	}
	require.Positive(t, s.counters[eventFalsePruningClaim])
	s.requirePayments()
	require.NoError(t, s.checker.violation)
}
