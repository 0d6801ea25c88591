package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// launchSheddingCluster returns a leader, and voterCount voters of 13 members whose busy hosts lead another partition. The groups of the first are recorded.
func launchSheddingCluster(t *testing.T, voterCount int, configure func(*Config)) (leader, voter *testNode, recorder *groupRecorder) {
	c := launchCommittee(t, 13, func(config *Config) {
		config.Options.Proposals.DraftMinItems, config.Options.ShedBelowSpareCores = 1, 1
		configure(config)
	}, withLeaderTerm(time.Hour))
	leader, voter = c.findLeaderAndVoter()
	require.NoError(t, leader.submitOperation(c.newTransfer(0, 1, 0)).Err)
	c.RunFor(2 * time.Second)
	for index := range c.nodes {
		n := c.nodes[index]
		n.loop.MaxOffloadDelay = 0
		if n == leader || n != voter && voterCount == 1 {
			continue
		}
		self, _ := c.committee.Record.FindMember(n.self)
		n.config.GetSpareCores = func() float64 { return 0.5 }
		n.config.ListHostedTips = func() []*protocol.Header {
			return []*protocol.Header{{Partition: 1, Leadership: protocol.Leadership{Leader: self}}}
		}
	}
	recorder = &groupRecorder{Scheme: protocol.Ed25519}
	var err error
	voter.signatures.verifier, err = protocol.NewVerifier(c.committee.Genesis, recorder, nil)
	require.NoError(t, err)
	return leader, voter, recorder
}

func TestVersion4BusyLeaderOfAnotherPartitionSkipsTheSignaturesOfLockedBatches(t *testing.T) {
	leader, voter, recorder := launchSheddingCluster(t, 1, func(*Config) {})

	payContinuously(leader, voter, 5)

	require.Empty(t, recorder.groups)
	require.True(t, voter.shedder.lateLockTime.IsZero())
}

func TestVersion4SheddingVotersCheckSignaturesOnceTheLockIsLate(t *testing.T) {
	leader, voter, recorder := launchSheddingCluster(t, 12, func(*Config) {})
	timeoutCount := voter.machine.Status().Counters.Timeouts

	payContinuously(leader, voter, 5)

	require.NotEmpty(t, recorder.groups)
	require.False(t, voter.shedder.shouldShed(&voter.follower.applied.Header))
	require.Equal(t, timeoutCount, voter.machine.Status().Counters.Timeouts)
}

func TestVersion4VoterShedsNothingIfTheLeadersOfColocatedPartitionsAreNeeded(t *testing.T) {
	_, voter, _ := launchSheddingCluster(t, 1, func(config *Config) { config.HostedPartitionCount = 1 })
	parent := &voter.follower.applied.Header
	require.True(t, voter.shedder.shouldShed(parent))

	tips := voter.config.ListHostedTips()
	for range 6 {
		tips = append(tips, &protocol.Header{Partition: tips[len(tips)-1].Partition + 1})
	}
	voter.config.ListHostedTips = func() []*protocol.Header { return tips }

	require.False(t, voter.shedder.shouldShed(parent))
}

func TestVersion4SheddingVotersCertifyNoForgedSignature(t *testing.T) {
	var forger protocol.PublicKey
	leader, _, _ := launchSheddingCluster(t, 12, func(config *Config) {
		config.AdmitsForgeries = func() bool { return config.Signer.PublicKey() == forger }
	})
	forger = leader.self
	forged := leader.cluster.newTransfer(0, 1, 0)
	forged.Signature[0]++

	require.Error(t, leader.submitOperation(forged).Err)
}

func TestVersion4BusyVoterShedsOnlyWhileItsChecksEndAfterTheLock(t *testing.T) {
	leader, voter, _ := launchSheddingCluster(t, 1, func(*Config) {})
	voter.config.ListHostedTips = func() []*protocol.Header { return nil }
	payContinuously(leader, voter, 5)
	parent := voter.follower.applied.Header
	require.False(t, voter.shedder.shouldShed(&parent))

	var shedCounts [2]int
	for offset := range protocol.BatchHeight(2 * probePeriodBatches) {
		parent.Height = voter.shedder.promptHeight + offset
		if voter.shedder.shouldShed(&parent) {
			require.GreaterOrEqual(t, offset%probePeriodBatches, protocol.BatchHeight(probeBatches))
			shedCounts[offset/probePeriodBatches]++
		}
	}
	require.Equal(t, [2]int{probePeriodBatches - probeBatches, probePeriodBatches - probeBatches}, shedCounts)

	voter.config.GetSpareCores = func() float64 { return 2 }
	require.False(t, voter.shedder.shouldShed(&parent))
}
