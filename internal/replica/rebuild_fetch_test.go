package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// Messages are only delayed or lost. None is altered.
func TestVersion4HeaderOfAFetchedBatchDoesNotCrashItsVoter(t *testing.T) {
	const wireCommit, wireHeader = 4, 20
	leader, voter := launchDraftingCluster(t, nil)
	c, passedKind := leader.cluster, byte(wireCommit)
	var header, request []byte
	var source *testNode
	for _, n := range c.nodes {
		n.dropsBatches = false
		n.interceptSend = func(to protocol.PublicKey, lane peer.Lane, payload []byte) []byte {
			switch {
			case n == voter && request == nil && lane == peer.LaneReplica && messageKind(payload[0]) == kindBatchRequest:
				request = payload
				for _, other := range c.nodes {
					if other.self == to {
						source = other
					}
				}
			case to != voter.self || lane != peer.LaneConsensus || passedKind == 0 || payload[1] == passedKind:
				return payload
			case payload[1] == wireHeader && header == nil:
				header = payload
			}
			return nil
		}
	}
	// The voter misses a batch. Its first request is delayed, and a later one succeeds.
	require.NoError(t, leader.submitOperation(c.newTransfer(0, 1, 0)).Err)
	c.waitUntil("request", func() bool { return request != nil })
	passedKind = 0
	c.RunFor(3 * time.Second)
	require.Equal(t, leader.ledger.NextHeight(), voter.ledger.NextHeight())

	// It builds the next batch from its draft, and the delayed request fetches that batch before the header arrives.
	height := voter.ledger.NextHeight()
	passedKind, header = wireDraft, nil
	leader.startOperations(c.newTransfer(0, 1, 0))
	c.waitUntil("certificate", func() bool { return source.ledger.NextHeight() > height })
	source.HandleMessage(voter.self, peer.LaneReplica, request)
	c.waitUntil("fetched batch", func() bool { return voter.log.NextHeight() > height })
	voter.HandleMessage(leader.self, peer.LaneConsensus, header)

	c.waitUntil("applied batch", func() bool { return voter.ledger.NextHeight() > height })
}
