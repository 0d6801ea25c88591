package replica

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/node/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// The second byte of these consensus messages.
const wireProposal, wireBodyResponse, wireReport = 1, 11, 12

// launchInputsCluster returns four validators that propose only inputs, under one leader.
func launchInputsCluster(t *testing.T) (c *testCluster, filter *messageFilter, leader *testNode, voters []*testNode) {
	filter = new(messageFilter)
	c = launchCluster(t, func(config *Config) {
		config.Sender = filteredSender{config.Sender, config.Signer.PublicKey(), filter}
		config.Options.Proposals.InputsOnly = true
	}, withLeaderTerm(time.Hour))
	c.RunFor(5 * time.Second)
	leader = c.nodes[slices.IndexFunc(c.nodes, func(n *testNode) bool { return n.machine.Leader() == n.self })]
	return c, filter, leader, slices.DeleteFunc(slices.Clone(c.nodes), func(n *testNode) bool { return n == leader })
}

func TestVoterWithAStoppedChainFetchesTheBodyOnce(t *testing.T) {
	c, filter, leader, voters := launchInputsCluster(t)
	responseCount, dropsReports := 0, true
	*filter = func(_, _ protocol.PublicKey, lane peer.Lane, payload []byte) []byte {
		if lane == peer.LaneConsensus && payload[1] == wireReport && dropsReports {
			return nil
		}
		if lane == peer.LaneConsensus && payload[1] == wireBodyResponse {
			responseCount++
		}
		return payload
	}
	c.stopChain(0, voters[0])
	require.NoError(t, leader.submitOperation(c.newTransfer(0, 1, 0)).Err)
	c.RunFor(20 * time.Millisecond)
	require.Equal(t, leader.ledger.NextHeight(), voters[0].ledger.NextHeight())
	require.EqualValues(t, 1, voters[0].machine.Status().Counters.RebuildFailures)
	require.Equal(t, 1, responseCount)

	dropsReports = false
	c.RunFor(2 * time.Second)
	responseCount = 0
	require.NoError(t, leader.submitOperation(c.newTransfer(0, 1, 0)).Err)
	c.RunFor(time.Second)
	require.Zero(t, responseCount, "a leader that knows of the stopped chain sends full bodies")
}

func TestWrongInputsDoNotStallThePartition(t *testing.T) {
	for name, servesBody := range map[string]bool{"body is served": true, "body is withheld": false} {
		t.Run(name, func(t *testing.T) {
			c, filter, leader, voters := launchInputsCluster(t)
			transfer := c.newTransfer(0, 1, 0)
			*filter = func(from, _ protocol.PublicKey, lane peer.Lane, payload []byte) []byte {
				switch {
				case from != leader.self || lane != peer.LaneConsensus:
				case payload[1] == wireProposal:
					return bytes.Replace(payload, transfer.Signature[:], make([]byte, len(transfer.Signature)), 1)
				case payload[1] == wireBodyResponse && !servesBody:
					return nil
				}
				return payload
			}
			start, before := c.Now(), voters[0].machine.Status().Counters
			require.NoError(t, voters[0].submitOperation(transfer).Err)
			after := voters[0].machine.Status().Counters
			require.EqualValues(t, 1, after.RebuildFailures)
			require.Equal(t, servesBody, after.RoundChanges == before.RoundChanges)
			require.Less(t, c.Now().Sub(start), 3*leader.options.Consensus.RoundTimeout/2)
		})
	}
}

func TestLaggingVoterFetchesOnlyBeyondMaxRebuildLag(t *testing.T) {
	for name, lag := range map[string]protocol.BatchHeight{"short lag": 3, "long lag": 2 * maxRebuildLag} {
		t.Run(name, func(t *testing.T) {
			c, filter, leader, voters := launchInputsCluster(t)
			lagging, fetchCount, isHolding := voters[0], 0, true
			var held [][]byte
			*filter = func(from, to protocol.PublicKey, lane peer.Lane, payload []byte) []byte {
				switch {
				case to != lagging.self:
				case lane == peer.LaneBatches:
					fetchCount++
				case lane == peer.LaneConsensus && isHolding:
					if from == leader.self {
						held = append(held, payload)
					}
					return nil
				}
				return payload
			}
			for leader.ledger.NextHeight() < lagging.ledger.NextHeight()+lag {
				require.NoError(t, leader.submitOperation(c.newTransfer(0, 1, 0)).Err)
			}
			isHolding = false
			for _, payload := range held {
				lagging.HandleMessage(leader.self, peer.LaneConsensus, payload)
			}
			c.waitUntil("current ledger", func() bool { return lagging.ledger.NextHeight() == leader.ledger.NextHeight() })
			require.Equal(t, lag > maxRebuildLag, fetchCount > 0)
			if lag < maxRebuildLag {
				require.GreaterOrEqual(t, lagging.traffic.LateRebuilds, uint64(lag-1))
			}
		})
	}
}
