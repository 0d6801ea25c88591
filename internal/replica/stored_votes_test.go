package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/storage"
)

// storeForgedVotes replaces the batch at height with a copy whose first signature is zero, as an earlier release could store it.
func (n *testNode) storeForgedVotes(height protocol.BatchHeight) {
	t := n.cluster.t
	encoded, body, err := n.config.Log.ReadBatch(height)
	require.NoError(t, err)
	certificate, err := codec.Decode[protocol.Certificate](encoded)
	require.NoError(t, err)
	certificate.Votes[0].Signature = protocol.Signature{}
	hash := certificate.Header.ComputeHash()
	require.NoError(t, n.config.Log.Refill([]storage.Entry{
		{Kind: storage.EntryBody, Height: height, HeaderHash: hash, Data: body},
		{Kind: storage.EntryCertificate, Height: height, HeaderHash: hash, Data: codec.Encode(certificate)},
	}))
}

func TestStoredBatchWithForgedVotesIsNoCopyUntilItIsRefilled(t *testing.T) {
	const lostHeight, refilledHeight = 3, 6
	c, _ := launchWithHistory(t)
	forgedLogs := c.nodes[:3]
	for _, n := range c.nodes {
		n.loop.Stop()
		n.storeForgedVotes(lostHeight)
	}
	for _, n := range forgedLogs {
		n.storeForgedVotes(refilledHeight)
	}

	for _, n := range c.nodes {
		n.restartProcess()
	}
	hasCountedForgery := c.RunUntil(virtualTimeout, func() bool { return c.nodes[0].Status().IntactRanges.Contains(lostHeight) })

	require.False(t, hasCountedForgery)
	for _, n := range c.nodes {
		status, lost := n.Status(), protocol.NewBatchRanges(lostHeight, lostHeight)
		require.Equal(t, lost, status.MissingRanges)
		require.Equal(t, protocol.NewBatchRanges(1, status.LastLogHeight).Subtract(lost), status.IntactRanges)
		batch, err := n.ReadBatch(refilledHeight)
		require.NoError(t, err)
		require.NoError(t, n.config.Verifier.VerifyOldCertificate(batch.Certificate))
	}
	require.NoError(t, c.nodes[0].submitOperation(c.newTransfer(0, 1, 0)).Err)
}

func TestForgedVotesBeforeTheTrustRootAreNoCopyUntilTheyAreRefilled(t *testing.T) {
	c, _ := launchWithHistory(t)
	n, forgedHeights := c.nodes[0], []protocol.BatchHeight{3}
	n.startNextEpoch()
	forgedHeights = append(forgedHeights, n.follower.applied.Header.Height)
	n.startNextEpoch()
	c.RunFor(5 * time.Second)
	for _, forger := range c.nodes[:3] { // Only the last node has valid votes.
		for _, height := range forgedHeights {
			forger.storeForgedVotes(height)
		}
	}
	n.loop.Stop()
	root := n.config.Verifier.LatestEpoch()
	n.engine = storage.NewMemoryEngine(n.faults) // It must fetch the record of epoch 1.

	n.restartWithTrustRoot(root)

	c.waitUntil("intact log", func() bool {
		intact := n.Status().IntactRanges
		for _, height := range forgedHeights {
			if intact.Contains(height) {
				batch, err := n.readBatch(height)
				require.NoError(t, err)
				require.NoError(t, c.nodes[3].config.Verifier.VerifyOldCertificate(batch.Certificate))
			}
		}
		return intact.FindFirstAbsent(1) > forgedHeights[1]
	})
}
