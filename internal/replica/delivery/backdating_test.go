package delivery_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/delivery"
)

// The last member's vote is in no certificate, so it cannot tell backdating from its own lag.
func TestSignersSuspectABackdatingLeaderThatWithholdsOrTrickles(t *testing.T) {
	for _, fault := range []string{"message", "ack", "trickle"} {
		t.Run(fault, func(t *testing.T) {
			c := newClusterWithDistinctLeaders(t)
			faulty, correct := c.destination, c.source
			if fault == "ack" {
				faulty, correct = correct, faulty
			}
			faulty.backdating = 5 * time.Second
			c.RunFor(7 * time.Second)
			if fault == "trickle" {
				correct.backdating = faulty.backdating // A consumed message raises the timestamp to its own.
				c.RunFor(7 * time.Second)
			}
			faulty.alterSelection = func(selection *delivery.Selection) {
				if fault == "trickle" {
					selection.Messages = selection.Messages[:min(len(selection.Messages), 1)]
				} else {
					*selection = delivery.Selection{}
				}
			}
			c.source.submitTransfer(c.source.addChains(1)[0], slices.Repeat(c.destination.addChains(1), 2000)...)
			c.RunFor(9 * time.Second)
			require.Equal(t, memberCount-1, faulty.countSuspecting())
			require.Zero(t, correct.countSuspecting())
		})
	}
}

func TestCorrectLeaderAfterABackdatingOneIsNotSuspected(t *testing.T) {
	c := newClusterWithDistinctLeaders(t)
	c.destination.backdating = 5 * time.Second
	c.RunFor(7 * time.Second)
	victim := c.source.addChains(1)[0]
	c.destination.alterSelection = func(selection *delivery.Selection) { *selection = delivery.Selection{} }
	c.source.submitTransfer(victim, c.destination.addChains(1)...)
	c.RunFor(3500 * time.Millisecond)

	// The first batch of the next leader is 5 s later than its parent, and the message has not reached that leader.
	c.dropsPayload = func(_, to protocol.PublicKey, _ protocol.PartitionID, _ []byte) bool { return to == c.keys[2] }
	c.destination.alterSelection = nil
	c.destination.setLeader(2)
	c.RunFor(600 * time.Millisecond)
	c.destination.backdating = 0
	c.destination.certifyBatch(nil)
	c.RunFor(time.Second)
	c.dropsPayload = nil
	c.requireDelivered(1, withRetries)
	require.Zero(t, c.destination.countSuspecting())
}
