package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
)

const wireProposal, wireDraft = 1, 19

// launchDraftingCluster returns a leader that drafts every batch. No node serves batches, so a voter's only source is that leader's messages.
func launchDraftingCluster(t *testing.T, configure func(*Config)) (leader, voter *testNode) {
	c := launchCluster(t, func(config *Config) {
		config.Options.Proposals.DraftMinItems, config.Options.Proposals.AheadMinOperations = 1, 10
		config.Options.BatchInterval = time.Millisecond
		if configure != nil {
			configure(config)
		}
	}, withLeaderTerm(time.Hour))
	leader, voter = c.findLeaderAndVoter()
	require.NoError(t, leader.submitOperation(c.newTransfer(0, 1, 0)).Err)
	c.RunFor(500 * time.Millisecond)
	for _, n := range c.nodes {
		n.dropsBatches = true
	}
	return leader, voter
}

// payContinuously submits 20 operations every millisecond, and waits until voter has applied them all.
func payContinuously(leader, voter *testNode, groupCount int) {
	c := leader.cluster
	var groups []map[int]Result
	for range groupCount {
		groups = append(groups, leader.startOperations(c.newTransfers(20)...))
		c.RunFor(time.Millisecond)
	}
	for _, results := range groups {
		c.waitUntil("results", func() bool { return len(results) == 20 })
	}
	height := leader.ledger.NextHeight()
	c.waitUntil("current voter", func() bool { return voter.ledger.NextHeight() >= height })
}

func TestVersion4VoterGetsOperationsAheadAndNoBody(t *testing.T) {
	leader, voter := launchDraftingCluster(t, nil)
	leader.cluster.oneWayDelay = 2 * time.Millisecond
	proposalBytes, aheadCount := 0, 0
	leader.interceptSend = func(to protocol.PublicKey, lane peer.Lane, payload []byte) []byte {
		switch {
		case to != voter.self || lane != peer.LaneConsensus:
		case payload[1] == wireProposal:
			proposalBytes += len(payload)
		case payload[1] == wireDraft && leader.machine.HasLock():
			aheadCount++
		}
		return payload
	}

	payContinuously(leader, voter, 40)

	require.Zero(t, proposalBytes)
	require.Positive(t, aheadCount)
	require.Positive(t, voter.machine.Status().Counters.RebuiltProposals)
}

func TestVersion4SlowVoterRebuildsBatchesAfterTheirCertificates(t *testing.T) {
	leader, voter := launchDraftingCluster(t, func(config *Config) { config.Options.Consensus.MarginWait = 0 })
	voter.loop.MaxOffloadDelay = 30 * time.Millisecond
	start, before := voter.ledger.NextHeight(), voter.machine.Status().Counters

	payContinuously(leader, voter, 40)

	after := voter.machine.Status().Counters
	require.Less(t, after.RebuiltProposals-before.RebuiltProposals, uint64(voter.ledger.NextHeight()-start)/2)
	require.Equal(t, before.TreeFallbacks+before.BodyRequests, after.TreeFallbacks+after.BodyRequests)
}

func TestVersion4FalseDraftCostsNoRound(t *testing.T) {
	leader, voter := launchDraftingCluster(t, nil)
	leader.interceptSend = func(_ protocol.PublicKey, lane peer.Lane, payload []byte) []byte {
		if lane == peer.LaneConsensus && payload[1] == wireDraft && len(payload) > 1000 {
			payload = append([]byte{}, payload...)
			payload[100]++ // It is in the signature of the first operation.
		}
		return payload
	}
	before := voter.machine.Status().Counters

	payContinuously(leader, voter, 1)

	after := voter.machine.Status().Counters
	require.Greater(t, after.FailedRebuilds, before.FailedRebuilds)
	require.Equal(t, before.Timeouts, after.Timeouts)
}

func TestVersion4DraftWithAForgedSignatureGetsNoCertificate(t *testing.T) {
	var forger protocol.PublicKey
	leader, voter := launchDraftingCluster(t, func(config *Config) {
		config.AdmitsForgeries = func() bool { return config.Signer.PublicKey() == forger }
	})
	c, before := leader.cluster, voter.machine.Status().Counters
	forger = leader.self
	forged := c.newTransfer(0, 1, 0)
	forged.Signature[0]++

	results := leader.startOperations(forged)

	c.waitUntil("expiry", func() bool { return len(results) == 1 })
	require.Error(t, results[0].Err)
	after := voter.machine.Status().Counters
	require.Greater(t, after.RebuiltProposals, before.RebuiltProposals)
	require.Greater(t, after.RoundChanges, before.RoundChanges)
}

func TestVersion4MemberWithAStoppedChainGetsBodiesWhileOthersGetDrafts(t *testing.T) {
	leader, voter := launchDraftingCluster(t, nil)
	c := leader.cluster
	c.stopChain(2, voter)
	c.RunFor(100 * time.Millisecond)
	before, draftedCount := voter.machine.Status().Counters, leader.machine.Status().Counters.DraftedProposals

	payContinuously(leader, voter, 5)

	require.Greater(t, leader.machine.Status().Counters.DraftedProposals, draftedCount)
	require.Equal(t, before.FailedRebuilds, voter.machine.Status().Counters.FailedRebuilds)
}
