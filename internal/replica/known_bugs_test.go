package replica

// The tests of this file are expected to fail: each passes while its bug shows, and names its journal entry.

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/eventloop"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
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

// See journal/bugs/quorum-starts-with-clocks-ahead.md.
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

// See journal/bugs/committee-change-hides-batches-below-a-gap.md.
func TestKnownBugRestoreAcrossACommitteeChangeWithholdsTheLastBatch(t *testing.T) {
	holder, _, last := restoreAcrossReplacement(t, 0)

	_, err := holder.ReadBatch(last)

	require.ErrorContains(t, err, "is unverified", "the bug is fixed: require the batch, which no other node has")
}

// See journal/bugs/archive-follows-rolled-back-committee.md.
func TestKnownBugArchiveMisledWithABackdatedPaymentStaysStopped(t *testing.T) {
	c := launchCluster(t, func(config *Config) { config.Archive = config.Signer.PublicKey() == observerSigner.PublicKey() })
	members := c.nodes
	archive := c.addObserver()
	var images []func()
	for _, n := range members {
		images = append(images, n.captureImage())
	}
	// The forger executes a payment on copies of the members' keys and disks, so its certificates are from before the retirement.
	forged := members[0].submitOperation(c.newTransfer(2, 3, 0))
	require.NoError(t, forged.Err)
	c.waitUntil("archived payment", func() bool { return archive.Status().IntactRanges.Contains(forged.Outcome.BatchHeight) })
	archive.loop.Stop()
	c.nodes = members
	for _, n := range members {
		n.loop.Stop()
	}
	c.RunFor(time.Second)
	for index, n := range members {
		images[index]()
		n.restartProcess()
	}
	c.waitUntilReady()
	members[0].startNextEpoch()

	c.nodes = append(c.nodes, archive)
	archive.restartProcess()
	c.RunFor(virtualTimeout)

	require.Nil(t, archive.Status().ForkHeight, "the bug is fixed: require that the archive returns to the real history")
	require.ErrorContains(t, archive.checkFork(), "if retired keys have backdated that batch, replace the disk")
	require.False(t, archive.Status().Serving)
}
