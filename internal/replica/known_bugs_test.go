package replica

// The tests of this file are expected to fail: each passes while its bug shows, and names its journal entry.

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/node/eventloop"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	"github.com/corvane-pay/cairn/internal/replica/consensus"
	"github.com/corvane-pay/cairn/internal/storage"
)

var observerSigner = protocoltest.NewSigner("observer")

// addObserver adds a ready node with observerSigner's key, which is no member.
func (c *testCluster) addObserver() *testNode {
	observer := &testNode{cluster: c, signer: observerSigner, files: vfs.NewMem(), engine: storage.NewMemoryEngine(nil)}
	c.nodes = append(c.nodes, observer)
	observer.restartProcess()
	c.waitUntilReady()
	return observer
}

// misleadObserver gives observer one forged batch with its parent's timestamp, and stops
// it. The members then continue without that batch, and start the next epoch.
func (c *testCluster) misleadObserver(observer *testNode) (forged protocol.Header) {
	c.nodes = c.nodes[:len(c.nodes)-1]
	for _, n := range c.nodes {
		n.loop.Stop()
	}
	c.RunFor(time.Second)
	header := observer.follower.applied.Header
	header.Height, header.ReplayFrom, header.Parent = header.Height+1, header.Height+2, header.ComputeHash()
	observer.receiveForgedBatch(header)
	forged = observer.follower.applied.Header
	require.Equal(c.t, header.Height, forged.Height)
	observer.loop.Stop()
	for _, n := range c.nodes {
		n.restartProcess()
	}
	c.waitUntilReady()
	c.nodes[0].startNextEpoch()
	return forged
}

// See journal/bug-misled-archive-with-store-does-not-roll-back.md.
func TestKnownBugMisledArchiveWithAStoreDoesNotRollBack(t *testing.T) {
	c := launchCluster(t, func(config *Config) {
		if config.Archive = config.Signer.PublicKey() == observerSigner.PublicKey(); config.Archive {
			config.History = halfAvailableHistory{}
		}
	})
	archive := c.addObserver()
	c.misleadObserver(archive)

	c.nodes = append(c.nodes, archive)
	archive.restartProcess()
	hasRecovered := c.RunUntil(virtualTimeout, func() bool { return archive.Status().ForkHeight != nil || archive.Status().Serving })

	require.False(t, hasRecovered, "the bug is fixed: require that the archive returns to the current history")
	require.ErrorContains(t, archive.Status().Err, "may have uploaded")
}

// See journal/bug-backdated-fork-survives-below-a-gap.md.
func TestKnownBugBackdatedForkSurvivesBelowTheGapOfARestore(t *testing.T) {
	c := launchCluster(t, func(config *Config) { config.PruneWithoutArchive = true })
	misled := c.addObserver()
	forged := c.misleadObserver(misled)
	for _, n := range c.nodes {
		c.waitUntil("pruned log", func() bool { return n.Status().FirstLogHeight > forged.Height+1 })
	}

	c.nodes = append(c.nodes, misled)
	misled.restartProcess()
	isServed := c.RunUntil(virtualTimeout, func() bool {
		batch, err := misled.ReadBatch(forged.Height)
		return err == nil && batch.Certificate.Header == forged && misled.Status().Serving && misled.follower.applied.Header.Epoch == 1
	})

	require.True(t, isServed, "the bug is fixed: require that the restored node never serves the forged batch")
	c.waitUntil("pruned fork", func() bool { return misled.Status().FirstLogHeight > forged.Height })
}

// See journal/bug-forged-votes-count-as-copy.md.
func TestKnownBugForgedVotesBeforeTheTrustRootCountAsACopy(t *testing.T) {
	const forgedHeight = 3
	c, _ := launchWithHistory(t)
	n := c.nodes[0]
	n.startNextEpoch()
	c.RunFor(5 * time.Second)
	n.loop.Stop()
	n.storeForgedVotes(forgedHeight)

	n.restartWithTrustRoot(n.config.Verifier.LatestEpoch())
	c.RunFor(virtualTimeout)

	batch, err := n.ReadBatch(forgedHeight)
	isForged := err == nil && c.nodes[1].config.Verifier.VerifyOldCertificate(batch.Certificate) != nil
	require.True(t, isForged && n.Status().IntactRanges.Contains(forgedHeight), "the bug is fixed: require that the batch is refilled or no copy")
}

// See journal/bug-archive-follows-rolled-back-committee.md.
func TestKnownBugArchiveSetsRealBatchesAsideAfterARollbackAndACommitteeChange(t *testing.T) {
	for name, changesCommittee := range map[string]bool{"committee change": true, "control": false} {
		t.Run(name, func(t *testing.T) {
			c := launchCluster(t, func(config *Config) { config.Archive = config.Signer.PublicKey() == observerSigner.PublicKey() })
			members := c.nodes
			archive := c.addObserver()
			payment := members[0].submitOperation(c.newTransfer(2, 3, 0))
			require.NoError(t, payment.Err)
			c.waitUntil("archived payment", func() bool { return archive.Status().IntactRanges.Contains(payment.Outcome.BatchHeight) })
			archive.loop.Stop()
			c.nodes = members
			for _, n := range members { // Every machine returns to its image from before the launch.
				n.loop.Stop()
				n.eraseLogAndStore()
				n.progress = consensus.Progress{}
			}
			c.RunFor(time.Second)
			for _, n := range members {
				n.restartProcess()
			}
			c.waitUntilReady()
			for range archive.Status().LastLogHeight + 2 {
				require.NoError(t, members[0].submitOperation(c.newTransfer(0, 1, 0)).Err)
			}
			if changesCommittee {
				members[0].startNextEpoch()
			}

			c.nodes = append(c.nodes, archive)
			archive.restartProcess()
			c.RunFor(virtualTimeout)

			forkHeight := archive.Status().ForkHeight
			require.Equal(t, changesCommittee, forkHeight != nil && *forkHeight < payment.Outcome.BatchHeight,
				"the bug is fixed: require that the archive keeps the payment")
			if !changesCommittee {
				require.ErrorIs(t, archive.Status().Err, consensus.ErrConflictingCertificates)
			}
		})
	}
}

// See journal/bug-rejected-operation-can-be-resubmitted.md.
func TestKnownBugValidatorCanSubmitARejectedOperationUntilItExpires(t *testing.T) {
	c, nextOwner := launchCluster(t, nil), protocoltest.NewSigner("next owner")
	transfer := c.newTransfer(1, 2, 0)
	transfer.Signature = nextOwner.Sign(transfer.ComputeDigest(c.committee.Network.ID))
	for _, n := range c.nodes {
		require.ErrorIs(t, n.submitOperation(transfer).Err, ErrInvalidSignature)
	}
	require.NoError(t, c.nodes[0].submitOperation(c.signOperation(protocol.Operation{
		ID: c.newTransfer(1, 2, 0).ID, Chain: 1, Kind: protocol.OperationChangeOwner, Owner: nextOwner.PublicKey(),
	})).Err)

	result := c.nodes[0].submitOperation(transfer) // The validator has kept a copy.

	require.Equal(t, protocol.ResultApplied, result.Outcome.Result, "the bug is fixed: require that the rejection is final (%v)", result.Err)
}

// See journal/bug-quorum-starts-with-clocks-ahead.md.
func TestKnownBugQuorumThatStartsWithClocksAheadStopsPayments(t *testing.T) {
	var clockSkew time.Duration
	c := launchCluster(t, func(config *Config) { config.Loop.(*eventloop.VirtualLoop).ClockSkew = clockSkew })
	require.NoError(t, c.nodes[0].submitOperation(c.newTransfer(1, 2, 0)).Err)
	for _, clockSkew = range []time.Duration{time.Hour, 0} {
		for _, n := range c.nodes {
			n.restartProcess()
		}
		c.RunFor(virtualTimeout)
	}

	result := c.nodes[0].submitOperation(c.newTransfer(1, 2, 0))

	require.ErrorIs(t, result.Err, ErrExpired, "the bug is fixed: require a payment once the clocks are correct")
}
