package replica

import (
	"bytes"
	"io"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/replica/catchup"
	"github.com/corvane-pay/cairn/internal/storage"
)

// damageBatch flips one bit in each stored copy of the certificate at height.
func (n *testNode) damageBatch(height protocol.BatchHeight) {
	t := n.cluster.t
	certificate, _, err := n.config.Log.ReadBatch(height)
	require.NoError(t, err)
	names, err := n.files.List("/log")
	require.NoError(t, err)
	for _, name := range names {
		file, err := n.files.OpenReadWrite("/log/"+name, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		content, err := io.ReadAll(file)
		require.NoError(t, err)
		if offset := bytes.Index(content, certificate); offset >= 0 {
			_, err = file.WriteAt([]byte{certificate[0] ^ 1}, int64(offset))
			require.NoError(t, err)
		}
		require.NoError(t, file.Close())
	}
}

// waitUntilLogComplete returns when the node reports, and can read, every batch from genesis.
func (n *testNode) waitUntilLogComplete() {
	n.cluster.t.Helper()
	n.cluster.waitUntil("complete log", func() bool { return n.Status().IntactRanges.FindFirstAbsent(1) > n.Status().LastLogHeight })
	require.Empty(n.cluster.t, n.Status().MissingRanges)
	for height := range n.Status().LastLogHeight {
		_, err := n.ReadBatch(height + 1)
		require.NoError(n.cluster.t, err)
	}
}

// launchWithHistory returns a cluster that prunes nothing, and a batch that a restart of node 0 replays.
func launchWithHistory(t *testing.T) (c *testCluster, replayedHeight protocol.BatchHeight) {
	c = launchCluster(t, func(config *Config) { config.Options.LogScrubInterval = 5 * time.Second })
	for range 10 {
		c.RunFor(time.Second)
		c.nodes[0].payWithoutCheckpoint(0, 1)
	}
	savepoints := c.nodes[0].config.Store.ListSavepoints()
	return c, savepoints[len(savepoints)-1].Certificate.Header.ReplayFrom
}

func TestScrubReportsDamageAndRefillsWhatAPeerHas(t *testing.T) {
	c, _ := launchWithHistory(t)
	for _, n := range c.nodes {
		n.damageBatch(3)
	}
	for _, n := range c.nodes[:3] {
		n.damageBatch(6)
	}

	c.RunFor(virtualTimeout)

	for _, n := range c.nodes {
		status, lost := n.Status(), protocol.NewBatchRanges(3, 3)
		require.Equal(t, lost, status.MissingRanges)
		require.Equal(t, protocol.NewBatchRanges(1, status.LastLogHeight).Subtract(lost), status.IntactRanges)
		_, err := n.ReadBatch(6)
		require.NoError(t, err)
	}
	require.NoError(t, c.nodes[0].submitOperation(c.newTransfer(0, 1, 0)).Err)
}

func TestDamagedBatchOfTheReplayIsRefilled(t *testing.T) {
	c, replayedHeight := launchWithHistory(t)
	n := c.nodes[0]
	n.damageBatch(replayedHeight)

	n.restartProcess()

	c.waitUntilReady()
	n.waitUntilLogComplete()
}

func TestDamagedLastBatchOfAClosedSegmentDoesNotPreventAStart(t *testing.T) {
	c, _ := launchWithHistory(t)
	n := c.nodes[0]
	n.loop.Stop()
	_, last := n.config.Log.Bounds()
	require.NoError(t, n.config.Log.Reset(last+1))
	n.damageBatch(last)

	n.restartProcess()

	c.waitUntilReady()
	n.waitUntilLogComplete()
}

func TestValidatorRestoresAndKeepsItsLogIfNoPeerHasABatchOfTheReplay(t *testing.T) {
	c, replayedHeight := launchWithHistory(t)
	n := c.nodes[0]
	n.loop.Stop()
	c.RunFor(10 * time.Second)
	for _, other := range c.nodes {
		other.damageBatch(replayedHeight)
	}

	n.restartProcess()

	c.waitUntilReady()
	require.NotZero(t, n.Status().Restore.StartTime)
	require.Equal(t, replayedHeight, n.Status().IntactRanges.FindFirstAbsent(1))
	require.Equal(t, protocol.NewBatchRanges(replayedHeight, replayedHeight), n.Status().MissingRanges)
}

func TestRestoreKeepsUnarchivedHistoryAndRefillsTheSkippedBatches(t *testing.T) {
	c, _ := launchWithHistory(t)
	n := c.nodes[0]
	n.loop.Stop()
	c.RunFor(virtualTimeout)

	n.engine = storage.NewMemoryEngine(n.faults)
	n.restartProcess()

	c.waitUntilReady()
	require.NotZero(t, n.Status().Restore.StartTime)
	n.waitUntilLogComplete()
}

func TestRefillAcceptsOnlyTheHashChainOfTheLogWithValidVotes(t *testing.T) {
	c, _ := launchWithHistory(t)
	n := c.nodes[0]
	for name, alter := range map[string]func(*protocol.CertifiedBatch){
		"unaltered":  func(*protocol.CertifiedBatch) {},
		"no votes":   func(batch *protocol.CertifiedBatch) { batch.Certificate.Votes = nil },
		"other body": func(batch *protocol.CertifiedBatch) { batch.Summary.Encoded = []byte("other") },
		"other header with valid votes": func(batch *protocol.CertifiedBatch) {
			batch.Certificate.Header.Timestamp++
			*batch = *c.committee.CertifyBatch(batch.Certificate.Header, batch.Body)
			require.NoError(t, n.config.Verifier.VerifyCertificate(batch.Certificate))
		},
	} {
		batch, err := n.readDecodedBatch(5)
		require.NoError(t, err)
		alter(batch)
		_, err = authenticateRange(&n.config, n.getTargetCertificate(), 5, []catchup.Batch{{Certificate: codec.Encode(batch.Certificate), Body: batch.Summary.Encoded}})
		require.Equal(t, name == "unaltered", err == nil, "%s: %v", name, err)
	}
}

func TestPruningStopsAtTheFirstBatchThatAnArchiveLacks(t *testing.T) {
	var archives []protocol.PublicKey
	c := launchCluster(t, func(config *Config) {
		config.ArchiveQuorum, config.ListArchives = 2, func() []protocol.PublicKey { return archives }
	})
	archives = []protocol.PublicKey{{1}, {2}}
	c.RunFor(time.Minute)
	n := c.nodes[0]
	reportGap := func(height protocol.BatchHeight) {
		intact := protocol.NewBatchRanges(1, 1000).Subtract(protocol.NewBatchRanges(height, height))
		n.HandleMessage(archives[0], peer.LaneReplica, encodeMessage(kindArchived, &archivedNotice{intact}))
		n.reportArchivedHeight(archives[1], 1000)
	}
	reportGap(20)
	require.EqualValues(t, 19, n.Status().ArchivedHeight)
	require.True(t, n.Status().IntactRanges.Contains(20))

	reportGap(1) // Keeping later batches cannot repair this gap.
	require.Greater(t, n.Status().FirstLogHeight, protocol.BatchHeight(20))
}
