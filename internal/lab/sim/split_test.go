package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/consensus"
)

// runForgeryScenario makes Byzantine leaders forge one owner signature in each batch.
func runForgeryScenario(t *testing.T, seed uint64, validatorCount int, configure func(*scenario)) Report {
	chosen := drawScenario(seed, getVersion())
	chosen.validatorCount, chosen.partitionCount, chosen.byzantineCount = validatorCount, 1, (validatorCount-1)/3
	chosen.faults, chosen.onlyForgesSignatures, chosen.loadDuration = nil, true, 8*time.Second
	chosen.leaderTerm = 500 * time.Millisecond
	configure(&chosen)
	report, err := newSimulation(seed, chosen, nil).runScenario()
	require.NoError(t, err, "%d validators, seed %d", validatorCount, seed)
	return report
}

// The Byzantine members are in the half that checks the forged signature, so they
// make a quorum with the half that skips it.
func TestForgedOwnerSignatureIsNeverCertified(t *testing.T) {
	t.Parallel()
	// Of 5 members, half 1 and one Byzantine member of half 0 are no quorum.
	for validatorCount, halves := range map[int][]protocol.Half{4: {0, 1}, 5: {1}, 7: {0, 1}} {
		for seed := range uint64(2) {
			half := halves[int(seed)%len(halves)]
			report := runForgeryScenario(t, seed, validatorCount, func(chosen *scenario) { chosen.byzantineHalf = &half })
			require.Positive(t, report.Counters[eventLockWithoutHalf], "%d validators, seed %d, half %d", validatorCount, seed, half)
		}
	}
}

func TestForgedOwnerSignatureInARandomHalfIsNeverCertified(t *testing.T) {
	t.Parallel()
	for _, validatorCount := range []int{4, 5, 7} {
		for seed := range uint64(2) {
			runForgeryScenario(t, seed, validatorCount, func(*scenario) {})
		}
	}
}

// The Byzantine members and those that are exempt from the check are one vote short of a quorum.
func TestExemptMembersCannotCertifyForgedOwnerSignature(t *testing.T) {
	t.Parallel()
	for _, validatorCount := range []int{4, 5, 7} {
		runForgeryScenario(t, 0, validatorCount, func(chosen *scenario) {
			chosen.forgesWithoutSplit, chosen.options.Proposals.SplitMinOperations = true, 1
		})
	}
}

// The attack starts when the only correct member of the Byzantine members' half leads. Its prepare vote would complete a lock.
func TestFalseVouchersFailOneRoundAndCertifyNothing(t *testing.T) {
	t.Parallel()
	if getVersion() < protocol.Version4 {
		t.Skip("vouchers need protocol version 4")
	}
	failedRoundCount := 0
	for seed := range uint64(4) {
		chosen, half := drawScenario(seed, getVersion()), protocol.Half(1)
		chosen.validatorCount, chosen.partitionCount, chosen.byzantineCount, chosen.byzantineHalf = 7, 1, 2, &half
		chosen.faults, chosen.falseVoucherTime, chosen.loadDuration, chosen.leaderTerm = nil, time.Hour, 20*time.Second, 2*time.Second
		chosen.maxNetworkDelay, chosen.maxDiskDelay, chosen.options.Proposals.SplitMinOperations = time.Millisecond, time.Millisecond, 1
		s := newSimulation(seed, chosen, nil)
		isTarget := func(n *node) bool {
			return n.isHonest() && protocol.GetMemberHalf(protocol.MemberIndex(n.index)) == half
		}
		var target *node
		var before consensus.Counters
		var awaitTarget func()
		awaitTarget = func() {
			target = s.listNodes(isTarget)[0]
			if before = target.process.getReplica(0).Status().Consensus.Counters; before.SplitProposals > 0 {
				s.scenario.falseVoucherTime = s.getElapsed()
			} else {
				s.scheduler.Schedule(10*time.Millisecond, awaitTarget)
			}
		}
		s.scheduler.Schedule(3*time.Second, awaitTarget)

		_, err := s.runScenario()

		require.NoError(t, err, "seed %d", seed)
		roundChangeCount := int(target.process.getReplica(0).Status().Consensus.Counters.RoundChanges - before.RoundChanges)
		require.LessOrEqual(t, roundChangeCount, 1, "seed %d", seed)
		failedRoundCount += roundChangeCount
	}
	require.Positive(t, failedRoundCount)
}
