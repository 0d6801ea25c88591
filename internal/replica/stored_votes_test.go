package replica

import (
	"fmt"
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

func TestVersion4JoinerServesNoTailBatchBeforeItHasVerifiedItsVotes(t *testing.T) {
	isRejoining := false
	c := launchCluster(t, func(config *Config) { config.IsRejoining = func() bool { return isRejoining } })
	joiner, sources := c.nodes[0], c.nodes[1:]
	var pivot *protocol.Header
	for pivot == nil || pivot.ReplayFrom+3 > pivot.Height {
		for range 5 {
			require.NoError(t, sources[0].submitOperation(c.newTransfer(0, 1, 0)).Err)
		}
		pivot = &sources[0].getLatestSavepoint().Header
	}
	validHeight, forgedHeight := pivot.ReplayFrom, pivot.ReplayFrom+1
	certificate, body, err := sources[0].config.Log.ReadBatch(forgedHeight)
	require.NoError(t, err)
	for _, source := range sources {
		source.storeForgedVotes(forgedHeight)
	}

	isRejoining = true
	restartWithEmptyDisks([]*testNode{joiner})
	c.waitUntil("ready joiner", func() bool { return joiner.Status().Phase == PhaseReady })
	require.Equal(t, pivot.Height, joiner.startup.pivot.Header.Height)
	c.RunFor(time.Second)

	require.False(t, joiner.Status().IntactRanges.Contains(validHeight), "the check waits for the end of the rejoin")
	_, err = joiner.ReadBatch(validHeight)
	require.NoError(t, err)
	_, err = joiner.ReadBatch(forgedHeight)
	require.ErrorIs(t, err, storage.ErrCorrupt)
	require.ErrorIs(t, joiner.VisitBatch(forgedHeight, func(*protocol.Certificate, []byte) error { return nil }), storage.ErrCorrupt)
	served, err := joiner.catchUp.config.ReadBatches(validHeight, 3, 1<<20)
	require.NoError(t, err)
	require.Len(t, served, 1)
	require.Empty(t, joiner.readRange(protocol.BatchRange{First: validHeight, Last: forgedHeight}))

	c.waitUntil("missing batch", func() bool { return joiner.Status().MissingRanges.Contains(forgedHeight) })
	require.True(t, joiner.Status().IntactRanges.Contains(validHeight))
	header, err := sources[0].config.Log.ReadHeader(forgedHeight)
	require.NoError(t, err)
	require.NoError(t, sources[0].config.Log.Refill([]storage.Entry{
		{Kind: storage.EntryBody, Height: forgedHeight, HeaderHash: header.ComputeHash(), Data: body},
		{Kind: storage.EntryCertificate, Height: forgedHeight, HeaderHash: header.ComputeHash(), Data: certificate},
	}))
	c.waitUntil("refilled batch", func() bool { return joiner.Status().IntactRanges.Contains(forgedHeight) })
	_, err = joiner.ReadBatch(forgedHeight)
	require.NoError(t, err)
}

func TestVersion4RestartAdoptsNoCertificateWithForgedVotes(t *testing.T) {
	t.Parallel()
	for _, distance := range []protocol.BatchHeight{0, 1} {
		t.Run(fmt.Sprintf("distanceFromTip=%d", distance), func(t *testing.T) {
			c := launchCluster(t, func(config *Config) { config.IsRejoining = func() bool { return true } })
			n := c.nodes[0]
			n.waitForSavepoint()
			for range 2 {
				require.NoError(t, n.submitOperation(c.newTransfer(0, 1, 0)).Err)
			}
			n.loop.Stop()
			forgedHeight := n.getLastLogHeight() - distance
			require.Greater(t, forgedHeight, n.getLatestSavepoint().Header.Height)
			n.storeForgedVotes(forgedHeight)

			n.restartProcess()

			c.waitUntil("ready node", func() bool {
				for _, certificate := range []*protocol.Certificate{n.follower.applied, n.follower.machineTip, n.log.Tip()} {
					if certificate != nil && certificate.Header.Height == forgedHeight {
						require.NoError(t, c.nodes[1].config.Verifier.VerifyOldCertificate(certificate))
					}
				}
				return n.Status().Phase == PhaseReady
			})
		})
	}
}

func TestRejoinPostponesTheCheckOfStoredVotesForALimitedTime(t *testing.T) {
	c := launchCluster(t, func(config *Config) { config.IsRejoining = func() bool { return true } })
	n := c.nodes[0]
	require.NoError(t, n.submitOperation(c.newTransfer(0, 1, 0)).Err)
	n.restartProcess()
	isCopy := func() bool { return n.Status().IntactRanges.Contains(1) }
	require.False(t, c.RunUntil(maxVoteCheckDelay-time.Second, isCopy))
	c.waitUntil("checked batch", isCopy)
}

func TestRefillOfForgedVotesRestoresTheEndorsementOfEarlierBatches(t *testing.T) {
	c := launchCluster(t, nil)
	n := c.nodes[0]
	for range 5 {
		require.NoError(t, n.submitOperation(c.newTransfer(0, 1, 0)).Err)
	}
	const forgedHeight = 2
	header, err := n.config.Log.ReadHeader(forgedHeight)
	require.NoError(t, err)
	n.loop.Stop()
	n.storeForgedVotes(forgedHeight)
	n.restartProcess()
	require.Zero(t, n.findEndorsedHeight(header))

	c.waitUntil("refilled batch", func() bool { return n.Status().IntactRanges.Contains(forgedHeight) })
	require.EqualValues(t, forgedHeight-1, n.findEndorsedHeight(header))
}
