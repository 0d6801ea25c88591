package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
)

func TestAdmissionCheckCoversOnlyItsOwnKeyAndSignature(t *testing.T) {
	c := launchCluster(t, nil)
	n, transfer := c.isolateNode(), c.newTransfer(0, 1, 0)
	n.startOperations(transfer)
	c.waitUntil("admission", func() bool { return n.mempool.CountVerified() == 1 })
	digest, forged := transfer.ComputeDigest(n.network.ID), *transfer
	forged.Signature[0]++

	require.True(t, n.mempool.IsSignatureVerified(protocol.SignatureCheck{Signature: transfer.Signature, Digest: digest, Key: ownerSigner.PublicKey()}))
	require.False(t, n.mempool.IsSignatureVerified(protocol.SignatureCheck{Signature: transfer.Signature, Digest: digest, Key: protocoltest.NewSigner("next owner").PublicKey()}))
	require.False(t, n.mempool.IsSignatureVerified(protocol.SignatureCheck{Signature: forged.Signature, Digest: digest, Key: ownerSigner.PublicKey()}))
}

func TestVoterWithoutTheSourceVotesCompletesNoQuorum(t *testing.T) {
	skipUnlessVersion(t, protocol.Version3) // In version 4 a partition's own stream needs no votes.
	c := launchCluster(t, nil, withLeaderTerm(time.Hour))
	for _, n := range c.nodes {
		n.faults.Set(fault.Settings{HoldDelivery: true})
	}
	require.NoError(t, c.nodes[0].submitOperation(c.newTransfer(0, 1, 0)).Err)
	c.RunFor(1500 * time.Millisecond)
	leader, voter := c.findLeaderAndVoter()
	voter.restartProcess() // Its new verifier does not know that the source batch is certified.
	c.waitUntilReady()
	voter.dropsDeliveries = true
	c.nodes[slices.IndexFunc(c.nodes, func(n *testNode) bool { return n != leader && n != voter })].loop.Pause()
	leader.faults.Set(fault.Settings{})

	c.waitUntil("proposal that awaits its sources", func() bool {
		return slices.ContainsFunc(voter.candidates.pending, func(pending *candidate) bool { return pending.awaitsSources })
	})
	height := voter.ledger.NextHeight()
	c.waitUntil("certified batch", func() bool { return voter.ledger.NextHeight() > height })
	require.Positive(t, voter.follower.applied.Round, "the batch of round 0 had an unproven message")
}
