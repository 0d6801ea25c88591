package replica

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	"github.com/corvane-pay/cairn/internal/replica/catchup"
	"github.com/corvane-pay/cairn/internal/replica/consensus"
	"github.com/corvane-pay/cairn/internal/storage"
)

// receiveForgedBatch answers a fetch of n with an empty batch that the committee of epoch 0 has certified.
func (n *testNode) receiveForgedBatch(header protocol.Header) {
	c := n.cluster
	certificate, body := c.committee.CertifyEmptyBatch(header)
	response := &catchup.Response{From: header.Height, Batches: []catchup.Batch{{Certificate: codec.Encode(certificate), Body: body}}}
	n.fetcher.StartRequest(header.Height, true, c.Now())
	n.HandleMessage(n.fetcher.Source(), peer.LaneBatches, encodeMessage(kindBatchResponse, response))
	c.RunFor(10 * time.Millisecond)
}

func TestMisledNodeReturnsToTheHistoryOfTheCurrentCommittee(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		isArchive, isPruned, hasStore bool
		forgedCount                   int
	}{
		"validator with a short fork":           {forgedCount: 1},
		"validator with a long fork":            {forgedCount: 300},
		"validator whose peers have pruned":     {forgedCount: 300, isPruned: true},
		"archive with a short fork":             {forgedCount: 1, isArchive: true},
		"archive with a long fork":              {forgedCount: 300, isArchive: true},
		"archive with a store and a short fork": {forgedCount: 1, isArchive: true, hasStore: true},
		"archive with a store and a long fork":  {forgedCount: 300, isArchive: true, hasStore: true},
	} {
		t.Run(name, func(t *testing.T) {
			signer := protocoltest.NewSigner("misled")
			var forkHeight *protocol.BatchHeight
			var archives []protocol.PublicKey
			c := launchCluster(t, func(config *Config) {
				isMisled := config.Signer.PublicKey() == signer.PublicKey()
				config.Archive, config.PruneWithoutArchive = isMisled && test.isArchive, !isMisled && test.isPruned
				if test.hasStore {
					config.ArchiveQuorum, config.ListArchives = 1, func() []protocol.PublicKey { return archives }
					if isMisled {
						config.History = halfAvailableHistory{}
					}
				}
				if forkHeight != nil {
					require.NoError(t, RemoveForkedBatches(config, *forkHeight))
				}
			})
			members, misled := c.nodes, &testNode{cluster: c, signer: signer, files: vfs.NewMem(), engine: storage.NewMemoryEngine(nil)}
			c.nodes = append(c.nodes, misled)
			misled.restartProcess()
			c.waitUntilReady()
			for _, n := range members {
				n.loop.Stop()
			}
			c.RunFor(time.Second)
			sharedHeight := misled.follower.applied.Header.Height
			for range test.forgedCount {
				header := misled.follower.applied.Header
				header.Height, header.ReplayFrom, header.Parent = header.Height+1, header.Height+2, header.ComputeHash()
				misled.receiveForgedBatch(header)
				require.NoError(t, misled.failure)
			}
			require.EqualValues(t, test.forgedCount, misled.follower.applied.Header.Height-sharedHeight)
			misled.loop.Stop()
			c.nodes = members
			for _, n := range members {
				n.restartProcess()
			}
			c.waitUntilReady()
			members[0].startNextEpoch()
			for _, n := range members {
				for test.isPruned && n.Status().FirstLogHeight <= sharedHeight+1 {
					c.RunFor(time.Second)
				}
			}

			c.nodes = append(c.nodes, misled)
			misled.restartProcess()
			if test.hasStore {
				archives = []protocol.PublicKey{signer.PublicKey()}
				misled.requireForkReportedAndNoCopy(sharedHeight)
				misled.restartProcess()
				misled.requireForkReportedAndNoCopy(sharedHeight)
			}
			c.waitUntil("fork height", func() bool { return misled.Status().ForkHeight != nil })
			require.False(t, misled.Status().Serving)
			require.Empty(t, misled.Status().IntactRanges)
			forkHeight = misled.Status().ForkHeight
			misled.restartProcess()
			c.waitUntilReady()

			batch, err := misled.readDecodedBatch(sharedHeight + 1)
			if test.isPruned {
				require.ErrorIs(t, err, storage.ErrPruned)
				return
			}
			require.Equal(t, sharedHeight, *forkHeight)
			if test.isArchive || err == nil {
				expected, err := members[0].ReadBatch(sharedHeight + 1)
				require.NoError(t, err)
				require.Equal(t, expected.Certificate.Header, batch.Certificate.Header)
			}
		})
	}
}

// requireForkReportedAndNoCopy requires that the archive n requests a rollback to sharedHeight, and until then lets no validator prune.
func (n *testNode) requireForkReportedAndNoCopy(sharedHeight protocol.BatchHeight) {
	c := n.cluster
	expected := fmt.Sprintf("the batches of partition 0 after %d", sharedHeight)
	c.waitUntil("fork report", func() bool { return strings.Contains(fmt.Sprint(n.Status().Err), expected) })
	for range 20 {
		c.RunFor(n.options.MaintenanceInterval)
		status := n.Status()
		require.ErrorContains(c.t, status.Err, expected)
		require.Equal(c.t, &sharedHeight, status.ForkHeight)
		require.False(c.t, status.Serving)
		require.Empty(c.t, status.IntactRanges)
		for _, other := range c.nodes {
			require.Zero(c.t, other.Status().ArchivedHeight)
		}
	}
}

func TestRetiredCommitteeCannotSupplyBatchesBelowThePivot(t *testing.T) {
	c := launchCluster(t, nil)
	joiner := c.nodes[3]
	c.nodes[0].startNextEpoch()
	c.RunFor(5 * time.Second)
	for c.nodes[0].getLatestPivot().ReplayFrom >= c.nodes[0].getLatestPivot().Height {
		require.NoError(t, c.nodes[0].submitOperation(c.newTransfer(0, 1, 0)).Err)
	}
	for _, n := range c.nodes {
		n.dropsBatches = true
	}
	joiner.eraseLogAndStore()
	joiner.restartProcess()
	c.waitUntil("pivot", func() bool { return joiner.startup.pivot != nil })
	next := joiner.log.NextHeight()
	require.Less(t, next, joiner.startup.pivot.Header.Height)

	joiner.receiveForgedBatch(protocol.Header{Height: next, ReplayFrom: 1})

	require.Equal(t, next, joiner.log.NextHeight())
	for _, n := range c.nodes {
		n.dropsBatches = false
	}
	c.waitUntilReady()
}

func TestArchiveThatFollowsAForgedCommitteeCountsAsNoCopy(t *testing.T) {
	signer := protocoltest.NewSigner("archive")
	var archives []protocol.PublicKey
	c := launchCluster(t, func(config *Config) {
		config.Archive = config.Signer.PublicKey() == signer.PublicKey()
		config.ArchiveQuorum, config.ListArchives = 1, func() []protocol.PublicKey { return archives }
	})
	archive := &testNode{cluster: c, signer: signer, files: vfs.NewMem(), engine: storage.NewMemoryEngine(nil)}
	c.nodes, archives = append(c.nodes, archive), append(archives, signer.PublicKey())
	archive.restartProcess()
	c.nodes[0].startNextEpoch()
	c.RunFor(5 * time.Second)
	require.Positive(t, c.nodes[0].Status().ArchivedHeight)

	forged := *archive.config.Verifier.LatestEpoch()
	forged.LeaderTerm++
	*archive.config.Verifier.LatestEpoch() = forged
	c.RunFor(2 * time.Second)

	require.Zero(t, c.nodes[0].Status().ArchivedHeight)
}

func TestArchiveKeepsConfirmedBatchesAfterARollbackOfTheValidators(t *testing.T) {
	t.Parallel()
	for name, changesCommittee := range map[string]bool{"committee change": true, "same committee": false} {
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

			require.Nil(t, archive.Status().ForkHeight)
			require.False(t, archive.Status().Serving)
			require.ErrorIs(t, archive.Status().Err, consensus.ErrConflictingCertificates)
			if changesCommittee {
				require.ErrorContains(t, archive.checkFork(), "backdated that batch, replace the disk")
				archive.config.History = halfAvailableHistory{}
				require.ErrorContains(t, archive.checkFork(), "out of partition-0/ of each history store")
			}
		})
	}
}

func TestPaymentFromAfterItsCommitteeRetiredIsNotKept(t *testing.T) {
	t.Parallel()
	for name, hasLaterChange := range map[string]bool{"latest change": false, "earlier change": true} {
		t.Run(name, func(t *testing.T) {
			c := launchCluster(t, func(config *Config) { config.Archive = config.Signer.PublicKey() == observerSigner.PublicKey() })
			members := c.nodes
			archive := c.addObserver()
			archive.loop.Stop()
			c.nodes = members
			members[0].startNextEpoch()
			if hasLaterChange {
				members[0].startNextEpoch()
			}
			c.RunFor(time.Second)
			shared := archive.log.Tip().Header
			header := shared
			header.Height, header.ReplayFrom, header.Parent, header.Timestamp = shared.Height+1, shared.Height+1, shared.ComputeHash(), protocol.NewTimestamp(c.Now())
			payment := members[0].submitOperation(c.newTransfer(2, 3, 0))
			paid, err := members[0].readDecodedBatch(payment.Outcome.BatchHeight)
			require.NoError(t, err)
			forged := c.committee.CertifyBatch(header, &protocol.Body{Blocks: paid.Body.Blocks})
			hash := forged.Certificate.Header.ComputeHash()
			require.NoError(t, archive.config.Log.Append([]storage.Entry{
				{Kind: storage.EntryBody, Height: header.Height, HeaderHash: hash, Data: forged.Summary.Encoded},
				{Kind: storage.EntryCertificate, Height: header.Height, HeaderHash: hash, Data: codec.Encode(forged.Certificate)},
			}))
			if hasLaterChange {
				members[0].startNextEpoch()
			}

			archive.config.Verifier = members[0].config.Verifier
			confirmedHeight, err := archive.findConfirmedBatch(header.Height, header.Height, &members[0].follower.applied.Header)

			require.NoError(t, err)
			require.Zero(t, confirmedHeight)
		})
	}
}

func TestBackdatedForkBelowTheGapOfARestoreIsNotServed(t *testing.T) {
	c := launchCluster(t, func(config *Config) {
		config.PruneWithoutArchive = config.Signer.PublicKey() != observerSigner.PublicKey()
	})
	misled := c.addObserver()
	forged := c.misleadObserver(misled)
	for _, n := range c.nodes {
		c.waitUntil("pruned log", func() bool { return n.Status().FirstLogHeight > forged.Height+1 })
	}

	c.nodes = append(c.nodes, misled)
	for range 2 { // The second process has not scrubbed its log when it starts to serve.
		misled.restartProcess()
		c.waitUntil("restored node", func() bool { return misled.Status().Serving && misled.follower.applied.Header.Epoch == 1 })

		_, err := misled.ReadBatch(forged.Height)
		require.ErrorIs(t, err, storage.ErrCorrupt)
		_, err = misled.readChainBlocks(forged.Height, 1)
		require.ErrorIs(t, err, storage.ErrCorrupt)
		_, err = misled.ReadBatch(misled.follower.applied.Header.Height)
		require.NoError(t, err)
		require.Len(t, misled.readRange(protocol.BatchRange{First: 1, Last: forged.Height - 1}), int(forged.Height-1), "peers authenticate a last copy by its hash")
	}
}

// addNodeWithForgedCommittee adds an observer that has followed retired keys into a forged epoch 1 while it was cut off from the members.
// Its nodes file lists the members, and the forged committee too if listsForgedCommittee is set.
func (c *testCluster) addNodeWithForgedCommittee(listsForgedCommittee bool) *testNode {
	forged, change := c.committee.ProposeSuccessor()
	listed := slices.Clone(c.committee.Members)
	if listsForgedCommittee {
		listed = append(listed, forged.Members...)
	}
	misled := c.addObserver()
	misled.config.ListValidators = func() (keys []protocol.PublicKey) {
		for _, signer := range listed {
			keys = append(keys, signer.PublicKey())
		}
		return keys
	}
	c.nodes = c.nodes[:len(c.nodes)-1]
	c.RunFor(time.Second)
	require.NoError(c.t, misled.config.Verifier.AddEpochChange(c.committee.CertifyChange(change, protocol.ResultApplied)))
	c.nodes[0].startNextEpoch()
	c.RunFor(5 * time.Second)
	require.True(c.t, misled.Status().Serving, "it has not reached the members yet")
	c.nodes = append(c.nodes, misled)
	c.RunFor(10 * time.Second)
	return misled
}

func TestNodeWithAForgedCommitteeStopsServingOnceItReachesTheConfiguredOne(t *testing.T) {
	requireForgeryReported(t, launchCluster(t, nil).addNodeWithForgedCommittee(false))
}

func TestNodeWithAForgedCommitteeStopsServingAlthoughItsNodesFileListsThatToo(t *testing.T) {
	c := launchCluster(t, nil)
	misled := c.addNodeWithForgedCommittee(true)

	c.waitUntil("refusal", func() bool { return !misled.Status().Serving })

	requireForgeryReported(t, misled)
}

func requireForgeryReported(t *testing.T, misled *testNode) {
	require.False(t, misled.Status().Serving)
	require.ErrorContains(t, misled.Status().Err, "another committee for epoch 1")
	require.Empty(t, misled.Status().IntactRanges)
	require.Nil(t, misled.Status().ForkHeight)
}

func TestForgedCommitteeOfAThirdOfTheConfiguredValidatorsStopsNoOtherNode(t *testing.T) {
	c := launchCluster(t, nil)
	members := c.nodes
	forger := c.addNodeWithForgedCommittee(true)
	configured := []protocol.PublicKey{members[0].self, members[1].self, forger.self}
	members[0].config.ListValidators = func() []protocol.PublicKey { return configured }
	members[1].loop.Stop()

	c.waitUntil("comparison", func() bool { return members[0].committeeCheck.comparisons[forger.self] == comparisonDifferent })
	c.RunFor(10 * time.Second)

	require.NoError(t, members[0].Status().Err)
	require.True(t, members[0].Status().Serving)
}

func TestLaterCommitteeChangeDoesNotHideTheBatchesBelowAGap(t *testing.T) {
	c := launchCluster(t, func(config *Config) {
		config.PruneWithoutArchive = config.Signer.PublicKey() != observerSigner.PublicKey()
	})
	members := c.nodes
	holder := c.addObserver()
	payment := members[0].submitOperation(c.newTransfer(2, 3, 0))
	require.NoError(t, payment.Err)
	c.waitUntil("logged payment", func() bool { return holder.Status().IntactRanges.Contains(payment.Outcome.BatchHeight) })
	holder.loop.Stop()
	last := holder.log.NextHeight()
	for _, n := range members {
		c.waitUntil("pruned log", func() bool { return n.Status().FirstLogHeight > last+1 })
	}
	holder.restartProcess()
	c.waitUntilReady()
	require.False(t, holder.Status().IntactRanges.Contains(last+1), "the restore leaves a gap")

	members[0].startNextEpoch()

	for range 2 {
		c.waitUntil("next epoch", func() bool { return holder.Status().Serving && holder.follower.applied.Header.Epoch == 1 })
		_, err := holder.ReadBatch(payment.Outcome.BatchHeight)
		require.NoError(t, err)
		holder.restartProcess()
	}
}

// No rule can prevent this. See journal/recovery-limits.md.
func TestLimitArchiveServesABackdatedForkBelowBatchesThatNobodyHas(t *testing.T) {
	c := launchCluster(t, func(config *Config) {
		config.Archive = config.Signer.PublicKey() == observerSigner.PublicKey()
		config.PruneWithoutArchive = !config.Archive
	})
	archive := c.addObserver()
	forged := c.misleadObserver(archive)
	for _, n := range c.nodes {
		c.waitUntil("pruned log", func() bool { return n.Status().FirstLogHeight > forged.Height+1 })
	}

	c.nodes = append(c.nodes, archive)
	archive.restartProcess()
	isServed := c.RunUntil(virtualTimeout, func() bool {
		batch, err := archive.ReadBatch(forged.Height)
		return err == nil && batch.Certificate.Header == forged && archive.Status().Serving && archive.follower.applied.Header.Epoch == 1
	})

	require.True(t, isServed)
}
