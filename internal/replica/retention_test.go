package replica

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	nodeconfig "github.com/corvane-pay/cairn/internal/ops/config"
	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	"github.com/corvane-pay/cairn/internal/storage"
)

func (n *testNode) reportArchivedHeight(archive protocol.PublicKey, height protocol.BatchHeight) {
	n.HandleMessage(archive, peer.LaneReplica, encodeMessage(kindArchived, &archivedNotice{protocol.NewBatchRanges(1, height)}))
	n.cluster.RunFor(3 * n.options.MaintenanceInterval)
}

func TestLogIsPrunedOnlyBelowArchiveQuorumAndSavepoints(t *testing.T) {
	var archives []protocol.PublicKey
	c := launchCluster(t, func(config *Config) {
		config.ArchiveQuorum, config.ListArchives = 2, func() []protocol.PublicKey { return archives }
	})
	archives = []protocol.PublicKey{{1}, {2}, {1}} // A repeated key is one archive.
	c.RunFor(time.Minute)
	n := c.nodes[0]
	n.reportArchivedHeight(archives[0], 1000)
	n.reportArchivedHeight(c.nodes[1].self, 1000)
	require.EqualValues(t, 1, n.Status().FirstLogHeight)
	n.reportArchivedHeight(archives[1], 20)
	require.Greater(t, n.Status().FirstLogHeight, protocol.BatchHeight(1))
	require.LessOrEqual(t, n.Status().FirstLogHeight, protocol.BatchHeight(21))

	require.NoError(t, n.submitOperation(c.newTransfer(0, 1, 0)).Err)
	n.reportArchivedHeight(archives[1], 1000)
	require.Greater(t, n.Status().FirstLogHeight, protocol.BatchHeight(21))
	for _, savepoint := range n.config.Store.ListSavepoints() {
		require.LessOrEqual(t, n.Status().FirstLogHeight, savepoint.Certificate.Header.ReplayFrom)
	}
}

func TestArchiveReportCountsOnlyWhileCurrentAndConfigured(t *testing.T) {
	var archives []protocol.PublicKey
	c := launchCluster(t, func(config *Config) {
		config.ArchiveQuorum, config.ListArchives = 1, func() []protocol.PublicKey { return archives }
	})
	n, archive := c.nodes[0], protocol.PublicKey{1}
	for name, invalidateReport := range map[string]func(){
		"wiped":   func() { n.reportArchivedHeight(archive, 0) },
		"stopped": func() { c.RunFor(archiveReportIntervals * n.options.MaintenanceInterval) },
		"removed": func() { archives = nil },
	} {
		archives = []protocol.PublicKey{archive}
		n.reportArchivedHeight(archive, 1)
		require.EqualValues(t, 1, n.Status().ArchivedHeight, name)
		invalidateReport()
		c.RunFor(n.options.MaintenanceInterval)
		require.Zero(t, n.Status().ArchivedHeight, name)
	}
}

func TestStoppedChainDoesNotHaltGarbageCollectionAndRecoversWithoutPeers(t *testing.T) {
	c := launchCluster(t, func(config *Config) { config.PruneWithoutArchive = true })
	c.stopChain(0, c.nodes...)
	n := c.nodes[0]
	countKeysAfterPayments := func(paymentCount int) int {
		for range paymentCount {
			require.NoError(t, n.submitOperation(c.newTransfer(2, 3, 0)).Err)
			c.RunFor(time.Second)
		}
		c.RunFor(10 * time.Second)
		keys, err := n.config.Store.ListKeys()
		require.NoError(t, err)
		return len(keys)
	}
	require.Equal(t, countKeysAfterPayments(10), countKeysAfterPayments(30))
	for _, n := range c.nodes {
		n.restartProcess()
	}
	c.waitUntilReady()
	require.NoError(t, n.submitOperation(c.newTransfer(0, 1, 0)).Err)
}

func TestArchiveWhoseLogEndsInARetiredEpochCountsAsNoCopy(t *testing.T) {
	signer := protocoltest.NewSigner("archive")
	var archives []protocol.PublicKey
	c := launchCluster(t, func(config *Config) {
		config.Archive = config.Signer.PublicKey() == signer.PublicKey()
		config.ArchiveQuorum, config.ListArchives = 1, func() []protocol.PublicKey { return archives }
	})
	archive := &testNode{cluster: c, signer: signer, files: vfs.NewMem(), engine: storage.NewMemoryEngine(nil)}
	c.nodes, archives = append(c.nodes, archive), append(archives, signer.PublicKey())
	archive.restartProcess()
	c.waitUntil("an archived batch", func() bool { return c.nodes[0].Status().ArchivedHeight > 0 })

	for _, n := range c.nodes[1:4] {
		n.loop.Stop() // No batch of epoch 1 can continue the archive's log.
	}
	_, change := c.committee.ProposeSuccessor()
	require.NoError(t, archive.config.Verifier.AddEpochChange(c.committee.CertifyChange(change, protocol.ResultApplied)))
	c.RunFor((archiveReportIntervals + 2) * archive.options.MaintenanceInterval)
	require.Zero(t, c.nodes[0].Status().ArchivedHeight)
	require.Empty(t, archive.Status().IntactRanges)
}

func TestQuorumOfOneKeepsTwoCopiesUnlessASingleCopyIsAllowed(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		archives        []protocol.PublicKey
		allowSingleCopy bool
		expectedHeight  protocol.BatchHeight
	}{
		"one archive":  {[]protocol.PublicKey{{1}}, false, 1},
		"two archives": {[]protocol.PublicKey{{1}, {2}}, false, 0},
		"allowed":      {[]protocol.PublicKey{{1}, {2}}, true, 1},
	} {
		t.Run(name, func(t *testing.T) {
			var archives []protocol.PublicKey
			c := launchCluster(t, func(config *Config) {
				config.CountRequiredArchives = nodeconfig.History{ArchiveQuorum: 1, AllowSingleCopy: test.allowSingleCopy}.CountRequiredArchives
				config.ArchiveQuorum, config.ListArchives = 1, func() []protocol.PublicKey { return archives }
			})
			archives = test.archives
			c.nodes[0].reportArchivedHeight(archives[0], 1)
			require.Equal(t, test.expectedHeight, c.nodes[0].Status().ArchivedHeight)
		})
	}
}

func TestBatchThatNoArchiveHasDoesNotKeepLaterOnes(t *testing.T) {
	archive := protocol.PublicKey{1}
	var archives []protocol.PublicKey
	c := launchCluster(t, func(config *Config) {
		config.ArchiveQuorum, config.ListArchives = 1, func() []protocol.PublicKey { return archives }
	})
	archives = []protocol.PublicKey{archive}
	c.RunFor(time.Minute)
	n := c.nodes[0]
	for range 20 {
		n.HandleMessage(archive, peer.LaneReplica, encodeMessage(kindArchived, &archivedNotice{protocol.NewBatchRanges(3, 1000)}))
		c.RunFor(n.options.MaintenanceInterval)
	}
	archives = nil
	for range 2 {
		_, err := n.ReadBatch(2)
		require.NoError(t, err)
		_, err = n.ReadBatch(40)
		require.Error(t, err, "the batch is still in the log")
		require.Empty(t, n.Status().MissingRanges)
		n.restartProcess()
		c.waitUntilReady()
		c.RunFor(10 * time.Second)
	}
}

// halfAvailableHistory is two history stores, of which one has every batch and the other is down.
type halfAvailableHistory struct{ HistoryStore }

func (halfAvailableHistory) ListConfirmedRanges() protocol.BatchRanges { return nil }
func (halfAvailableHistory) ListCopiedRanges() protocol.BatchRanges {
	return protocol.NewBatchRanges(1, 1000)
}
func (h halfAvailableHistory) ListStoredRanges() protocol.BatchRanges { return h.ListCopiedRanges() }
func (halfAvailableHistory) IsLogCache() bool                         { return false }
func (halfAvailableHistory) GetReleasedHeight() protocol.BatchHeight  { return 0 }
func (halfAvailableHistory) GetReleaseTarget() protocol.BatchHeight   { return 0 }
func (halfAvailableHistory) GetPinnedHeight() protocol.BatchHeight    { return 0 }

func TestArchiveCountsAsACopyWhileOneOfItsStoresIsDown(t *testing.T) {
	signer := protocoltest.NewSigner("archive")
	var archives []protocol.PublicKey
	c := launchCluster(t, func(config *Config) {
		if config.Archive = config.Signer.PublicKey() == signer.PublicKey(); config.Archive {
			config.History = halfAvailableHistory{}
		}
		config.ArchiveQuorum, config.ListArchives = 1, func() []protocol.PublicKey { return archives }
	})
	archive := &testNode{cluster: c, signer: signer, files: vfs.NewMem(), engine: storage.NewMemoryEngine(nil)}
	c.nodes, archives = append(c.nodes, archive), append(archives, signer.PublicKey())
	archive.restartProcess()
	c.waitUntil("an archived batch", func() bool { return c.nodes[0].Status().ArchivedHeight > 0 })
	require.NotEmpty(t, archive.Status().ConfirmedRanges)
}
