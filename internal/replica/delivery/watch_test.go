package delivery_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/delivery"
)

func (p *partition) countSuspecting() (count int) {
	for _, service := range p.services {
		if service != nil && service.Status().Suspicions > 0 {
			count++
		}
	}
	return count
}

func TestVotersSuspectOnlyTheLeaderThatWithholds(t *testing.T) {
	for name, withholdsAcks := range map[string]bool{"message": false, "ack": true} {
		t.Run(name, func(t *testing.T) {
			c := newClusterWithDistinctLeaders(t)
			victim, faulty, correct := c.source.addChains(1)[0], c.destination, c.source
			if withholdsAcks {
				faulty, correct = correct, faulty
			}
			faulty.alterSelection = func(selection *delivery.Selection) {
				selection.Messages = slices.DeleteFunc(selection.Messages, func(message protocol.Message) bool { return message.Sender == victim })
				selection.Acks = slices.DeleteFunc(selection.Acks, func(ack protocol.Ack) bool { return ack.Sender == victim })
			}
			c.source.submitTransfer(victim, c.destination.addChains(1)...)
			c.certifyPayments(int(2*withRetries/batchInterval), c.source.addChains(1), c.destination.addChains(1)[0])
			require.Equal(t, memberCount, faulty.countSuspecting())
			require.Zero(t, correct.countSuspecting())

			faulty.alterSelection = nil
			faulty.setLeader(2)
			c.RunFor(withoutRetry + time.Second)
			require.Zero(t, c.source.countUndelivered())
		})
	}
}

func TestCorrectLeaderIsNotSuspected(t *testing.T) {
	for name, injectFault := range map[string]func(c *cluster, recipient protocol.ChainID){
		"stopped recipient": func(c *cluster, recipient protocol.ChainID) { c.destination.stoppedChains[recipient] = true },
		"slow destination": func(c *cluster, _ protocol.ChainID) {
			c.destination.maxItems, c.destination.interval = 1, 10*batchInterval
		},
		"halted destination": func(c *cluster, _ protocol.ChainID) { c.destination.interval = 2 * withRetries },
		"provider is down":   func(c *cluster, _ protocol.ChainID) { c.source.killService(1) },
		"provider cannot read the outbox": func(c *cluster, _ protocol.ChainID) {
			c.destination.isIsolated = true
			c.Schedule(time.Second, func() {
				c.source.startService(1, nil)
				c.destination.isIsolated = false
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			const batchCount = 100
			c := newClusterWithDistinctLeaders(t)
			payers, recipient := c.source.addChains(1), c.destination.addChains(1)[0]
			injectFault(c, recipient)
			c.certifyPayments(batchCount, payers, recipient)
			c.RunFor(5 * withRetries)
			require.Zero(t, c.source.countSuspecting()+c.destination.countSuspecting())
			clear(c.destination.stoppedChains)
			c.requireDelivered(batchCount, withRetries)
		})
	}
}

// The member answers as a substitute, but sends only deliveries that were consumed long ago.
func TestSubstituteThatReplaysTakesOnlyItsTurns(t *testing.T) {
	c := newClusterWithDistinctLeaders(t)
	c.source.submitTransfer(c.source.addChains(1)[0], c.destination.addChains(1000)...)
	c.requireDelivered(1000, withoutRetry)
	replayed, leader := c.destination.listDeliveries(), c.destination.services[1]
	c.destination.maxItems = 64
	c.RunFor(withRetries)
	var replayDeliveries func()
	replayDeliveries = func() {
		renumber := leader.OpenSubstitute(c.source.id, c.keys[3])
		for _, payload := range slices.Repeat(replayed, 5) {
			require.NoError(t, leader.HandleMessage(c.keys[3], renumber(payload)))
		}
		c.Schedule(batchInterval, replayDeliveries)
	}
	replayDeliveries()
	for range 5 {
		require.Less(t, c.measurePayment(), withoutRetry)
	}
	require.NotEmpty(t, c.destination.log[c.destination.tip.Header.Height-1].Body.EmittedAcks, "the replay has an effect")
}

func TestBacklogOfStoppedChainsDoesNotHideAWithheldMessage(t *testing.T) {
	c := newClusterWithDistinctLeaders(t)
	victim, payer, stopped := c.source.addChains(1)[0], c.source.addChains(1)[0], c.destination.addChains(20)
	for _, id := range stopped {
		c.destination.stoppedChains[id] = true
	}
	for range 200 {
		c.source.submitTransfer(payer, stopped...)
		c.RunFor(batchInterval)
	}
	c.RunFor(withRetries)
	require.Zero(t, c.destination.countSuspecting())
	c.destination.alterSelection = func(selection *delivery.Selection) {
		selection.Messages = slices.DeleteFunc(selection.Messages, func(message protocol.Message) bool { return message.Sender == victim })
	}
	c.source.submitTransfer(victim, c.destination.addChains(1)...)
	c.certifyPayments(int(2*withRetries/batchInterval), c.source.addChains(1), c.destination.addChains(1)[0])
	require.Equal(t, memberCount, c.destination.countSuspecting())
}

func TestLeaderThatTricklesMessagesIsSuspected(t *testing.T) {
	const legCount = 2000
	c := newClusterWithDistinctLeaders(t)
	c.destination.alterSelection = func(selection *delivery.Selection) {
		selection.Messages = selection.Messages[:min(len(selection.Messages), 1)]
	}
	c.source.submitTransfer(c.source.addChains(1)[0], slices.Repeat(c.destination.addChains(1), legCount)...)
	c.RunFor(6500 * time.Millisecond)
	require.Equal(t, memberCount, c.destination.countSuspecting())
	require.Zero(t, c.source.countSuspecting())
}

func TestLeaderThatDrainsALongBacklogInSlowBatchesIsNotSuspected(t *testing.T) {
	c := newClusterWithDistinctLeaders(t)
	c.destination.maxItems, c.destination.interval = 256, time.Second
	c.source.submitTransfer(c.source.addChains(1)[0], slices.Repeat(c.destination.addChains(1), 5000)...)
	c.requireDelivered(5000, time.Minute)
	require.Zero(t, c.source.countSuspecting()+c.destination.countSuspecting())
}

// This test is expected to fail: it passes while the bug shows. See journal/bugs/trickling-leader-is-not-deposed.md.
func TestKnownBugLeaderThatPadsItsBatchesCanTrickleOnePartitionsMessages(t *testing.T) {
	const legCount = 2000
	c := newClusterWithDistinctLeaders(t)
	victim, own := c.source.addChains(1)[0], c.destination.addChains(1)[0]
	c.destination.alterSelection = func(selection *delivery.Selection) {
		victimCount := 0
		selection.Messages = slices.DeleteFunc(selection.Messages, func(message protocol.Message) bool {
			if message.Sender == victim {
				victimCount++
			}
			return message.Sender == victim && victimCount > 1
		})
	}
	c.source.submitTransfer(victim, slices.Repeat(c.destination.addChains(1), legCount)...)
	for range 10 {
		c.destination.submitTransfer(own, slices.Repeat([]protocol.ChainID{own}, 256)...)
		c.RunFor(time.Second)
	}
	require.Greater(t, c.source.countUndelivered(), uint64(legCount/2))
	require.LessOrEqual(t, c.destination.countSuspecting(), 1, "the bug is fixed: require the suspicion instead")
}
