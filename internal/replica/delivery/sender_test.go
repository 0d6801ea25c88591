package delivery_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func newClusterWithDistinctLeaders(t *testing.T) *cluster {
	c := newCluster(t)
	c.destination.setLeader(1, false)
	c.RunFor(batchInterval)
	return c
}

func TestDeliveryStaysWithinTheValidatorOfTheDestinationLeader(t *testing.T) {
	c := newClusterWithDistinctLeaders(t)
	c.submitPayment()
	c.requireDelivered(1, withoutRetry)
	require.Zero(t, c.crossValidatorCount)
}

func TestSourceLeaderReplacesAFirstSenderThatIsNotVoting(t *testing.T) {
	c := newClusterWithDistinctLeaders(t)
	c.source.killService(1)
	c.submitPayment()
	c.requireDelivered(1, withoutRetry)
	require.Equal(t, 1, c.crossValidatorCount)
}

func TestRestartedFirstSenderCostsNoRetryInterval(t *testing.T) {
	c := newClusterWithDistinctLeaders(t)
	c.source.restartServices()
	c.RunFor(batchInterval)
	c.destination.services[0].SetLeader(c.keys[1], false)
	c.submitPayment()
	c.requireDelivered(1, withoutRetry)
}

func TestLateLeaderNoticeCostsNoRetryInterval(t *testing.T) {
	c := newCluster(t)
	c.destination.leader = 1
	c.destination.services[0].SetLeader(c.keys[1], false)
	c.submitPayment()
	c.RunFor(2 * batchInterval)
	c.destination.services[1].SetLeader(c.keys[1], false)
	c.requireDelivered(1, withoutRetry)
	require.Zero(t, c.crossValidatorCount)
}

func TestLostLeaderNoticeDelaysOnlyTheFirstPayment(t *testing.T) {
	c := newClusterWithDistinctLeaders(t)
	c.source.isIsolated = true
	c.destination.setLeader(2, false)
	c.RunFor(batchInterval)
	c.source.isIsolated = false
	c.submitPayment()
	c.requireDelivered(1, withRetries)
	c.submitPayment()
	c.requireDelivered(2, withoutRetry)
}

func TestInboxFollowsTwoQuickLeaderChanges(t *testing.T) {
	c := newCluster(t)
	recipient := c.destination.addChains(1)[0]
	c.destination.stoppedChains[recipient] = true
	c.source.submitTransfer(c.source.addChains(1)[0], recipient)
	c.RunFor(withoutRetry)
	clear(c.destination.stoppedChains)
	c.source.isIsolated, c.destination.leader = true, 2
	c.destination.services[0].SetLeader(c.keys[1], false)
	for _, service := range c.destination.services[1:] {
		service.SetLeader(c.keys[2], false)
	}
	c.RunFor(withoutRetry)
	require.Equal(t, 1, c.destination.countCredits())
}
