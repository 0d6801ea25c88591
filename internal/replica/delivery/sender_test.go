package delivery_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
)

func newClusterWithDistinctLeaders(t *testing.T) *cluster {
	c := newCluster(t)
	c.destination.setLeader(1)
	c.RunFor(batchInterval)
	return c
}

func TestDeliveryStaysWithinTheValidatorOfTheDestinationLeader(t *testing.T) {
	c := newClusterWithDistinctLeaders(t)
	c.submitPayment()
	c.requireDelivered(1, withoutRetry)
	require.Zero(t, c.crossValidatorCount)
}

func TestAnotherMemberSubstitutesOnlyWhileTheOwnProviderIsDown(t *testing.T) {
	c := newClusterWithDistinctLeaders(t)
	c.source.killService(1)
	c.submitPayment()
	c.requireDelivered(1, withoutRetry)
	for creditCount := 2; creditCount < 9; creditCount++ {
		c.RunFor(time.Second)
		c.submitPayment()
		c.requireDelivered(creditCount, withoutRetry)
	}
	require.EqualValues(t, 1, c.destination.services[1].Status().Substitutions)

	c.source.restartServices()
	c.RunFor(withRetries)
	c.crossValidatorCount = 0
	c.submitPayment()
	c.requireDelivered(9, withoutRetry)
	require.Zero(t, c.crossValidatorCount)
}

func TestTermStartsWithASubstituteForAProviderThatIsDown(t *testing.T) {
	c := newCluster(t)
	c.source.killService(1)
	c.RunFor(withoutRetry)
	c.destination.setLeader(1)
	c.submitPayment()
	c.requireDelivered(1, withoutRetry)
}

func TestSilentProviderIsReplacedWithinARetryInterval(t *testing.T) {
	c := newClusterWithDistinctLeaders(t)
	c.source.silenceService(1)
	c.submitPayment()
	c.requireDelivered(1, failureDetection+withoutRetry)
}

func TestSubstituteDrainsABacklogOverALinkThatReordersAndLoses(t *testing.T) {
	const batchCount = 300
	c := newClusterWithDistinctLeaders(t)
	c.source.killService(1)
	c.maxJitter, c.destination.isIsolated = 60*time.Millisecond, true
	c.dropsPayload = func(from, to protocol.PublicKey, _ protocol.PartitionID, _ []byte) bool {
		return from != to && c.random.IntN(100) == 0
	}
	c.certifyPayments(batchCount, c.source.addChains(1), c.destination.addChains(1)[0])
	c.destination.isIsolated = false
	c.requireDelivered(batchCount, withRetries)
}

func TestRestartedProviderCostsNoRetryInterval(t *testing.T) {
	c := newClusterWithDistinctLeaders(t)
	c.source.restartServices()
	c.RunFor(batchInterval)
	c.destination.services[0].SetLeader(c.keys[1])
	c.submitPayment()
	c.requireDelivered(1, withoutRetry)
}

func TestLeaderThatLearnsOfItsTermLateCostsNoRetryInterval(t *testing.T) {
	c := newCluster(t)
	c.destination.leader = 1
	c.destination.services[0].SetLeader(c.keys[1])
	c.submitPayment()
	c.RunFor(2 * batchInterval)
	c.destination.services[1].SetLeader(c.keys[1])
	c.requireDelivered(1, withoutRetry)
	require.Zero(t, c.crossValidatorCount)
}

func TestLostSubscriptionDelaysOnlyTheFirstPayment(t *testing.T) {
	c := newClusterWithDistinctLeaders(t)
	c.source.isIsolated = true
	c.destination.setLeader(2)
	c.RunFor(batchInterval)
	c.source.isIsolated = false
	c.submitPayment()
	c.requireDelivered(1, withRetries)
	c.submitPayment()
	c.requireDelivered(2, withoutRetry)
}

func TestWaitingMessageFollowsTwoQuickLeaderChanges(t *testing.T) {
	c := newCluster(t)
	recipient := c.destination.addChains(1)[0]
	c.destination.stoppedChains[recipient] = true
	c.source.submitTransfer(c.source.addChains(1)[0], recipient)
	c.RunFor(withoutRetry)
	clear(c.destination.stoppedChains)
	c.destination.leader = 2
	c.destination.services[0].SetLeader(c.keys[1])
	for _, service := range c.destination.services[1:] {
		service.SetLeader(c.keys[2])
	}
	c.RunFor(withoutRetry)
	require.Equal(t, 1, c.destination.countCredits())
}
