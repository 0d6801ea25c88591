package delivery_test

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/replica/delivery"
)

// Timeouts in virtual time. withoutRetry is well below the retry interval.
const (
	withoutRetry = 100 * time.Millisecond
	withRetries  = 5 * time.Second
	// failureDetection is how long a leader takes to replace a silent provider. It is about a round timeout.
	failureDetection = 600 * time.Millisecond
)

func (c *cluster) submitPayment() {
	c.source.submitTransfer(c.source.addChains(1)[0], c.destination.addChains(1)...)
}

func TestPaymentIsDeliveredAndAcknowledgedWithOnePayloadEachWay(t *testing.T) {
	c := newCluster(t)
	c.source.payloads, c.destination.payloads = nil, nil
	c.submitPayment()
	c.requireDelivered(1, withoutRetry)
	c.RunFor(withRetries)
	require.Len(t, c.destination.listDeliveries(), 1)
	require.Len(t, c.source.listDeliveries(), 1)
}

func TestPaymentArrivesAfterALongOutageWithNoFurtherTraffic(t *testing.T) {
	c := newCluster(t)
	c.destination.isIsolated = true
	c.submitPayment()
	c.RunFor(batchInterval)
	sentAt := c.source.tip.Header.Timestamp
	c.RunFor(3 * time.Minute)
	for _, service := range c.source.services {
		require.Equal(t, sentAt, service.Status().OldestUndelivered, "every member reports the stall")
	}
	c.destination.isIsolated = false
	c.requireDelivered(1, withRetries)
	c.RunFor(withRetries)
	require.Zero(t, c.source.services[0].Status().OldestUndelivered)
}

func TestRestoredSendersDeliverFromTheCheckpointAlone(t *testing.T) {
	c := newCluster(t)
	c.destination.isIsolated = true
	merchant := c.source.addChains(1)[0]
	c.source.submitTransfer(merchant, slices.Repeat(c.destination.addChains(900), 5)[:4000]...)
	for range 3 {
		c.source.isCheckpointDue = true
		c.RunFor(time.Second)
	}
	c.destination.isIsolated = false
	c.source.restartServices()
	c.requireDelivered(4000, withRetries)
	require.Zero(t, c.source.services[0].Status().BatchRetries)
}

func TestLongChannelIsDeliveredThroughBothKindsOfProof(t *testing.T) {
	c := newCluster(t)
	payer, recipient := c.source.addChains(1)[0], c.destination.addChains(1)
	c.destination.isIsolated, c.source.isCheckpointDue = true, true
	c.source.submitTransfer(payer, slices.Repeat(recipient, 9000)...)
	c.RunFor(time.Second)
	c.source.submitTransfer(payer, slices.Repeat(recipient, 3000)...)
	c.RunFor(2 * time.Second)
	c.destination.isIsolated = false
	c.requireDelivered(12_000, withRetries)
}

func TestUnreadableBatchIsProvenByTheNextCheckpoint(t *testing.T) {
	c := newCluster(t)
	c.destination.isIsolated = true
	c.submitPayment()
	c.RunFor(withoutRetry)
	clear(c.source.log)
	c.source.restartServices()
	c.destination.isIsolated = false
	c.RunFor(withRetries)
	require.Zero(t, c.destination.countCredits())
	c.source.isCheckpointDue = true
	c.requireDelivered(1, withRetries)
}

func TestLostAckIsEmittedAgain(t *testing.T) {
	for _, isCheckpointed := range []bool{false, true} {
		c := newCluster(t)
		c.source.isIsolated, c.source.isCheckpointDue = true, isCheckpointed
		c.submitPayment()
		c.RunFor(withRetries)
		require.Equal(t, 1, c.destination.countCredits())
		require.NotZero(t, c.source.countUndelivered())
		c.source.isIsolated = false
		c.requireDelivered(1, withRetries)
	}
}

func TestKilledDestinationLeaderCostsNoRetryInterval(t *testing.T) {
	c := newCluster(t)
	c.destination.killService(0)
	c.submitPayment()
	c.RunFor(withoutRetry)
	c.destination.setLeader(1)
	c.requireDelivered(1, withoutRetry)
}

func TestSourceLeaderKilledBeforeSendingCostsNoRetryInterval(t *testing.T) {
	c := newCluster(t)
	c.destination.isIsolated = true
	c.submitPayment()
	c.RunFor(withoutRetry)
	c.destination.isIsolated = false
	c.source.killService(0)
	c.source.setLeader(1)
	c.requireDelivered(1, withoutRetry)
}

func TestDeliveryThatReachesTheNextLeaderEarlyCostsNoRetryInterval(t *testing.T) {
	c := newCluster(t)
	c.destination.leader = 1
	for _, member := range []int{0, 2, 3} {
		c.destination.services[member].SetLeader(c.keys[1])
	}
	c.submitPayment()
	c.RunFor(2 * batchInterval)
	c.destination.services[1].SetLeader(c.keys[1])
	c.requireDelivered(1, withoutRetry)
}

func TestPaymentsFlowWhileTheSourceLeadersNodeForTheDestinationIsDown(t *testing.T) {
	c := newCluster(t)
	c.destination.killService(0)
	c.destination.setLeader(1)
	c.submitPayment()
	c.requireDelivered(1, withRetries)
	c.submitPayment()
	c.requireDelivered(2, withoutRetry)
	for creditCount := 3; creditCount < 9; creditCount++ {
		c.RunFor(time.Second)
		c.submitPayment()
		c.requireDelivered(creditCount, withoutRetry)
	}
}

func TestRetryTrafficDoesNotGrowWithTheBacklog(t *testing.T) {
	measureRetryBytes := func(t *testing.T, senderCount int, isPartitionDown bool) int {
		t.Helper()
		c := newCluster(t)
		merchant := c.destination.addChains(1)[0]
		c.destination.stoppedChains[merchant], c.destination.isIsolated, c.source.isCheckpointDue = true, isPartitionDown, true
		for range senderCount {
			if isPartitionDown {
				c.submitPayment()
			} else {
				c.source.submitTransfer(c.source.addChains(1)[0], merchant)
			}
		}
		c.RunFor(withRetries)
		c.destination.takeReceivedBytes()
		c.RunFor(8 * time.Second)
		retryBytes := c.destination.takeReceivedBytes()
		t.Logf("%d senders: %d bytes/s", senderCount, retryBytes/8)
		c.destination.stoppedChains[merchant], c.destination.isIsolated = false, false
		c.requireDelivered(senderCount, withRetries)
		return retryBytes
	}
	for name, isPartitionDown := range map[string]bool{"chain stopped": false, "partition down": true} {
		t.Run(name, func(t *testing.T) {
			require.Less(t, measureRetryBytes(t, 1000, isPartitionDown), 2*measureRetryBytes(t, 100, isPartitionDown))
		})
	}
}

func TestStoppedRecipientCausesNoWorkForOtherChains(t *testing.T) {
	c := newCluster(t)
	payer, recipients := c.source.addChains(1)[0], c.destination.addChains(50)
	c.destination.stoppedChains[recipients[0]] = true
	c.source.submitTransfer(payer, recipients...)
	c.RunFor(10 * time.Second)
	require.Equal(t, 49, c.destination.countCredits())
	ackCount := 0
	for _, batch := range c.destination.log {
		ackCount += len(batch.Body.EmittedAcks)
	}
	require.Equal(t, 49, ackCount)
	clear(c.destination.stoppedChains)
	c.requireDelivered(50, withRetries)
}

func TestRepeatedAckIsNotSelected(t *testing.T) {
	c := newCluster(t)
	c.submitPayment()
	c.requireDelivered(1, withoutRetry)
	leader := c.source.services[0]
	renumber := leader.OpenSubstitute(c.destination.id, c.keys[1])
	require.NoError(t, leader.HandleMessage(c.keys[1], renumber(c.source.listDeliveries()[0])))
	require.False(t, leader.HasWork())
	require.Empty(t, leader.Select(0, 100, func(protocol.ChainID) bool { return false }).Acks)
}

func TestPaymentOutlivesTheCommitteeThatCertifiedIt(t *testing.T) {
	c := newCluster(t)
	c.destination.isIsolated = true
	c.submitPayment()
	c.RunFor(time.Second)
	next, change := c.committee.ProposeSuccessor()
	proof := c.committee.CertifyChange(change, protocol.ResultApplied)
	require.NoError(t, c.verifier.AddEpochChange(proof))
	c.source.certifyBatch(proof)
	c.destination.certifyBatch(proof)
	c.committee = next
	for index, member := range next.Record.Members {
		c.keys[index] = member.Key
	}
	c.source.restartServices()
	c.destination.restartServices()
	c.RunFor(next.Network.EpochGrace + time.Second)

	c.destination.isIsolated = false
	renumber := c.destination.services[0].OpenSubstitute(c.source.id, c.keys[1])
	require.NoError(t, c.destination.services[0].HandleMessage(c.keys[1], renumber(c.destination.listDeliveries()[0])))
	require.True(t, c.destination.services[0].HasMessages())
	c.destination.certifyBatch(nil)
	c.RunFor(withRetries)
	require.Zero(t, c.destination.countCredits(), "proofs of the retired committee have expired")
	c.source.isCheckpointDue = true
	c.requireDelivered(1, withRetries)
}

func TestEveryPaymentArrivesOnceUnderRandomFaults(t *testing.T) {
	// The seeds above 11 once exceeded the timeout.
	for _, seed := range []int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 258, 1050, 3236, 4482, 7884, 9559} {
		t.Run(strconv.Itoa(seed), func(t *testing.T) {
			c := newCluster(t)
			c.requireDelivered(c.submitPaymentsUnderRandomFaults(seed), withRetries)
		})
	}
}

// submitPaymentsUnderRandomFaults returns the number of payments, after it has ended all faults.
func (c *cluster) submitPaymentsUnderRandomFaults(seed int) int {
	const paymentCount = 60
	random := rand.New(rand.NewPCG(uint64(seed), 0))
	payers, recipients := c.source.addChains(3), c.destination.addChains(3)
	for range paymentCount {
		c.source.submitTransfer(payers[random.IntN(3)], recipients[random.IntN(3)])
		switch p := []*partition{c.source, c.destination}[random.IntN(2)]; random.IntN(6) {
		case 0:
			p.isIsolated = !p.isIsolated
		case 1:
			p.isCheckpointDue = true
		case 2:
			p.setLeader(random.IntN(memberCount))
			random.IntN(2) // Keeps the faults that each seed draws.
		case 3:
			p.restartServices()
		case 4:
			c.destination.stoppedChains[recipients[random.IntN(3)]] = random.IntN(2) == 0
		}
		c.RunFor(time.Duration(1+random.IntN(400)) * time.Millisecond)
	}
	c.source.isIsolated, c.destination.isIsolated = false, false
	clear(c.destination.stoppedChains)
	return paymentCount
}

func TestBacklogOfSmallDeliveriesIsSpreadOverProposals(t *testing.T) {
	const deliveryCount = 300
	c := newCluster(t)
	c.destination.isIsolated, c.destination.payloads = true, nil
	for range deliveryCount {
		c.submitPayment()
		c.source.certifyBatch(nil)
	}
	c.RunFor(batchInterval)
	c.destination.isIsolated = false
	for _, payload := range c.destination.payloads {
		require.NoError(t, c.destination.services[0].HandleMessage(c.keys[0], payload))
	}
	c.requireDelivered(deliveryCount, 10*batchInterval)
	for _, evidence := range c.destination.evidence {
		proofCount := len(codec.ReadList[delivery.Delivery](codec.NewReader(evidence), protocol.MaxEvidenceDeliveries))
		require.LessOrEqual(t, proofCount, 128)
	}
}
