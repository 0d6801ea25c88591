package replica

import (
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	"github.com/corvane-pay/cairn/internal/replica/engines/versions"
	"github.com/corvane-pay/cairn/internal/storage"
)

func TestStartOnAFullDiskAppendsNothingUntilSpaceIsFreed(t *testing.T) {
	t.Parallel()
	for _, remedy := range []string{"archive report", "larger disk"} {
		t.Run(remedy, func(t *testing.T) {
			archive, isLow := protocol.PublicKey{1}, true
			var archives []protocol.PublicKey
			c := launchCluster(t, func(config *Config) {
				config.CountRequiredArchives, config.ListArchives = func(int) int { return 1 }, func() []protocol.PublicKey { return archives }
				config.Store.IsLowOnSpace = func() bool { return isLow }
			})
			archives = []protocol.PublicKey{archive}
			c.RunFor(30 * time.Second)
			n := c.nodes[0]
			n.restartProcess()
			expectedHeight := n.log.NextHeight()
			c.RunFor(10 * time.Second)
			require.Equal(t, expectedHeight, n.log.NextHeight())

			if isLow = remedy == "archive report"; isLow {
				n.reportArchivedHeight(archive, expectedHeight)
				require.Greater(t, n.log.FirstHeight(), protocol.BatchHeight(1))
			}
			c.waitUntilReady()
			require.NoError(t, n.submitOperation(c.newTransfer(0, 1, 0)).Err)
		})
	}
}

func TestWaitForArchivesEndsIfTheQuorumNeedsTheReplica(t *testing.T) {
	var archives []protocol.PublicKey
	c := launchCluster(t, func(config *Config) {
		config.ArchiveQuorum, config.ListArchives = 1, func() []protocol.PublicKey { return archives }
		config.Store.IsLowOnSpace = func() bool { return true }
	})
	archives = []protocol.PublicKey{{1}}
	c.RunFor(30 * time.Second)
	for _, n := range c.nodes[:2] {
		n.restartProcess()
		c.RunFor(2 * time.Second)
	}
	c.RunFor(10 * time.Second)
	require.NoError(t, c.nodes[2].submitOperation(c.newTransfer(0, 1, 0)).Err)
}

// launchWithFullDisk returns a cluster whose first node has a nearly full disk and a log that archive has not reported, and has been down for 10 s.
func launchWithFullDisk(t *testing.T, archive protocol.PublicKey) *testCluster {
	var archives []protocol.PublicKey
	c := launchCluster(t, func(config *Config) {
		config.ArchiveQuorum, config.ListArchives = 1, func() []protocol.PublicKey { return archives }
		config.Store.IsLowOnSpace = func() bool { return true }
	})
	archives = []protocol.PublicKey{archive}
	c.RunFor(30 * time.Second)
	c.nodes[0].loop.Stop()
	c.RunFor(10 * time.Second)
	return c
}

func TestStartOnAFullDiskKeepsOnlyTheLogOfTheLatestSavepoint(t *testing.T) {
	archive := protocol.PublicKey{1}
	c := launchWithFullDisk(t, archive)
	n := c.nodes[0]
	n.restartProcess()
	n.reportArchivedHeight(archive, n.log.NextHeight())
	c.waitUntilReady()
	for end := c.Now().Add(2 * n.network.CheckpointInterval); c.Now().Before(end); {
		require.NoError(t, n.submitOperation(c.newTransfer(0, 1, 0)).Err)
	}
	n.loop.Stop()
	c.RunFor(time.Second)
	savepoints := versions.ListSavepoints(n.config.Store)
	latest := savepoints[len(savepoints)-1].Header
	require.Less(t, savepoints[0].Header.ReplayFrom, latest.ReplayFrom)
	n.restartProcess()
	c.RunFor(time.Second)

	n.HandleMessage(archive, peer.LaneReplica, encodeMessage(kindArchived, &archivedNotice{protocol.NewBatchRanges(1, n.log.NextHeight())}))
	c.waitUntil("end of the wait", func() bool { return !n.space.isAwaitingPruning })

	require.Equal(t, latest.ReplayFrom, n.log.FirstHeight())
	c.waitUntilReady()
}

func TestWaitForArchivesOutlastsASlowStart(t *testing.T) {
	t.Parallel()
	for name, firstPausedIndex := range map[string]int{"paused machine": 0, "paused peers": 1} {
		t.Run(name, func(t *testing.T) {
			archive := protocol.PublicKey{1}
			c := launchWithFullDisk(t, archive)
			n := c.nodes[0]
			n.restartProcess()
			expectedHeight := n.log.NextHeight()
			c.waitUntil("open ledger", func() bool { return n.ledger != nil })
			if firstPausedIndex == 0 {
				c.waitUntil("known certificate", func() bool { return n.space.certifiedHeight > expectedHeight })
			}
			for _, paused := range c.nodes[firstPausedIndex:] {
				paused.loop.Pause()
				c.Schedule(2*maxStalledWait, paused.loop.Resume)
			}
			c.RunFor(2*maxStalledWait + 2*time.Second)
			require.Equal(t, expectedHeight, n.log.NextHeight())

			n.reportArchivedHeight(archive, expectedHeight)
			c.waitUntilReady()
		})
	}
}

func TestFullDiskFetchesNoBatchDuringTheSearchForAPivot(t *testing.T) {
	t.Parallel()
	for _, slowIndex := range []int{1, 2} { // One of them may be the source of the batches.
		t.Run(strconv.Itoa(slowIndex), func(t *testing.T) {
			archive := protocol.PublicKey{1}
			c := launchWithFullDisk(t, archive)
			n := c.nodes[0]
			n.restartProcess()
			expectedHeight := n.log.NextHeight()
			c.RunFor(time.Second)
			c.nodes[slowIndex].sendDelay = time.Second // The search waits for every peer's offer, or for a whole poll.
			n.HandleMessage(archive, peer.LaneReplica, encodeMessage(kindArchived, &archivedNotice{protocol.NewBatchRanges(1, expectedHeight)}))
			c.waitUntil("pivot or fetched batch", func() bool { return n.ledger == nil || n.log.NextHeight() > expectedHeight })
			require.True(t, n.ledger == nil, "batch %d was fetched before the restore", expectedHeight)
			c.nodes[slowIndex].sendDelay = 0
			c.waitUntilReady()
		})
	}
}

// releasingHistory has the batches of source, and the release heights that a test sets.
type releasingHistory struct {
	halfAvailableHistory
	releasedHeight, targetHeight protocol.BatchHeight
	source                       *storage.Log
}

func (h *releasingHistory) ReadBatches(height protocol.BatchHeight, maxCount, maxBytes int) ([]storage.LoggedBatch, error) {
	return h.source.ReadBatches(height, maxCount, maxBytes)
}

func (h *releasingHistory) GetReleasedHeight() protocol.BatchHeight { return h.releasedHeight }
func (h *releasingHistory) GetReleaseTarget() protocol.BatchHeight  { return h.targetHeight }

func TestArchiveOnAFullDiskEvictsBeforeItFetches(t *testing.T) {
	t.Parallel()
	for _, remedy := range []string{"release", "larger disk", "no excess"} {
		t.Run(remedy, func(t *testing.T) {
			signer, history, isLow := protocoltest.NewSigner("archive"), &releasingHistory{}, false
			var archives []protocol.PublicKey
			c := launchCluster(t, func(config *Config) {
				if config.Archive = config.Signer.PublicKey() == signer.PublicKey(); config.Archive {
					config.History, config.Store.IsLowOnSpace = history, func() bool { return isLow }
				}
				config.ArchiveQuorum, config.ListArchives = 2, func() []protocol.PublicKey { return archives }
			})
			archive := &testNode{cluster: c, signer: signer, files: vfs.NewMem(), engine: storage.NewMemoryEngine(nil)}
			c.nodes, archives = append(c.nodes, archive), append(archives, signer.PublicKey())
			history.source = c.nodes[0].config.Log
			archive.restartProcess()
			c.RunFor(30 * time.Second)
			archive.loop.Stop()
			c.RunFor(10 * time.Second)

			isLow, history.targetHeight = true, 10
			archive.restartProcess()
			expectedHeight := archive.log.NextHeight()
			history.releasedHeight = 5
			c.RunFor(2 * maxStalledWait)
			require.Equal(t, expectedHeight, archive.log.NextHeight())
			require.True(t, archive.IsPruningPending())

			switch remedy {
			case "release":
				history.releasedHeight = history.targetHeight
			case "larger disk":
				isLow = false
			case "no excess":
				history.targetHeight = 0
			}
			c.waitUntil("fetched batch", func() bool { return archive.log.NextHeight() > expectedHeight })
			require.Equal(t, history.releasedHeight+1, archive.log.FirstHeight())
			c.waitUntil("ready archive", func() bool { return archive.Status().Phase == PhaseReady })
		})
	}
}

func TestKnownBugFullDiskIsFilledAgainIfTheQuorumNeedsTheReplica(t *testing.T) {
	c := launchWithFullDisk(t, protocol.PublicKey{1})
	n := c.nodes[0]
	c.nodes[1].loop.Stop()
	n.restartProcess()
	firstHeight, nextHeight := n.log.FirstHeight(), n.log.NextHeight()

	hasFetched := c.RunUntil(virtualTimeout, func() bool { return n.log.NextHeight() > nextHeight })

	require.True(t, hasFetched && n.log.FirstHeight() == firstHeight, "the bug is fixed: require that the node frees space before it fetches")
}

func TestReplicaOnAFullDiskWaitsForTheOtherPartitions(t *testing.T) {
	t.Parallel()
	for _, role := range []string{"validator", "archive"} {
		t.Run(role, func(t *testing.T) {
			signer, history, isLow, isPending := protocoltest.NewSigner("archive"), &releasingHistory{}, false, true
			var archives []protocol.PublicKey
			c := launchCluster(t, func(config *Config) {
				if config.Archive = config.Signer.PublicKey() == signer.PublicKey(); config.Archive {
					config.History = history
				}
				config.Store.IsLowOnSpace, config.IsNodePruningPending = func() bool { return isLow }, func() bool { return isPending }
				config.ArchiveQuorum, config.ListArchives = 2, func() []protocol.PublicKey { return archives }
			})
			n := c.nodes[0]
			if role == "archive" {
				history.source, n = n.config.Log, &testNode{cluster: c, signer: signer, files: vfs.NewMem(), engine: storage.NewMemoryEngine(nil)}
				c.nodes, archives = append(c.nodes, n), append(archives, signer.PublicKey())
				n.restartProcess()
			}
			c.RunFor(30 * time.Second)
			isLow = true
			n.restartProcess()
			expectedHeight := n.log.NextHeight()
			c.RunFor(2 * maxStalledWait)
			require.Equal(t, expectedHeight, n.log.NextHeight())
			require.False(t, n.IsPruningPending(), "two partitions would wait for each other")

			isPending = false
			c.waitUntil("fetched batch", func() bool { return n.log.NextHeight() > expectedHeight })
		})
	}
}
