package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/statesync"
	"github.com/corvane-pay/cairn/internal/storage"
)

func restartWithEmptyDisks(nodes []*testNode) {
	for _, n := range nodes {
		n.files, n.engine = vfs.NewMem(), storage.NewMemoryEngine(n.faults)
		n.restartProcess()
	}
}

func TestFenceUsesTheCurrentArchiveList(t *testing.T) {
	var archives []protocol.PublicKey
	c := launchCluster(t, func(config *Config) { config.ListArchives = func() []protocol.PublicKey { return archives } })
	archives = []protocol.PublicKey{{1}}
	restartWithEmptyDisks(c.nodes[1:])
	for _, archives = range [][]protocol.PublicKey{{{1}}, {{1}, {2}}, {{2}}} {
		c.RunFor(virtualTimeout)
		require.Equal(t, archives, c.nodes[1].Status().Consensus.WaitingFor)
	}

	archives = nil

	c.waitUntilReady()
	require.NoError(t, c.nodes[1].submitOperation(c.newTransfer(0, 1, 0)).Err)
}

// The only surviving disk proves the certificates, and its node sends no batches.
func TestPartitionHaltsWhileNoPeerHasACertifiedBatch(t *testing.T) {
	c := launchCluster(t, nil)
	survivor, wiped := c.nodes[0], c.nodes[1:]
	transfer := c.newTransfer(0, 1, 0)
	require.NoError(t, survivor.submitOperation(transfer).Err)
	certified := survivor.log.Tip().Header
	survivor.dropsBatches = true

	restartWithEmptyDisks(wiped)

	c.waitUntil("halt", func() bool {
		return !slices.ContainsFunc(wiped, func(n *testNode) bool { return n.Status().Err == nil })
	})
	c.RunFor(2 * survivor.options.Consensus.LongFenceGrace)
	for _, n := range wiped {
		status := n.Status()
		require.ErrorContains(t, status.Err, "is certified, but no reachable peer has it")
		require.False(t, status.Serving)
		require.False(t, status.Consensus.Voting, "the wiped nodes are a quorum, and could certify another history")
		require.Equal(t, certified.Height, status.Consensus.CertifiedHeight)
	}

	survivor.dropsBatches = false

	c.waitUntilReady()
	for _, n := range wiped {
		require.NoError(t, n.Status().Err)
		batch, err := n.ReadBatch(certified.Height)
		require.NoError(t, err)
		require.Equal(t, certified, batch.Certificate.Header)
	}
}

// launchWithPrunedBatches returns a cluster that has pruned the next batch of lagging, which is down.
func launchWithPrunedBatches(t *testing.T) (c *testCluster, lagging *testNode) {
	c = launchCluster(t, func(config *Config) { config.PruneWithoutArchive = true })
	lagging = c.nodes[3]
	lagging.loop.Stop()
	c.RunFor(2 * time.Minute)
	require.Greater(t, c.nodes[0].Status().FirstLogHeight, lagging.log.NextHeight())
	return c, lagging
}

func TestWaitingForARestoreSlotIsNoHalt(t *testing.T) {
	c, lagging := launchWithPrunedBatches(t)

	c.configure = func(config *Config) {
		config.PruneWithoutArchive, config.RestoreBudget = true, statesync.NewBudget(0, 4, 2)
	}
	lagging.restartProcess()
	c.RunFor(virtualTimeout)

	require.True(t, lagging.Replica.engine.IsAwaitingSlot())
	require.NoError(t, lagging.Status().Err)
	require.False(t, lagging.Status().Serving)
}

// snapshotFilter drops the messages of peer.LaneSnapshots while isDropping is set.
type snapshotFilter struct {
	*testNode
	isDropping bool
}

func (f *snapshotFilter) Send(to protocol.PublicKey, partition protocol.PartitionID, lane peer.Lane, payload []byte) {
	if lane != peer.LaneSnapshots || !f.isDropping {
		f.testNode.Send(to, partition, lane, payload)
	}
}

// The peers have pruned the next batch, and offer no pivot.
func TestHaltIsReportedAfterWaitingForARestoreSlot(t *testing.T) {
	c, lagging := launchWithPrunedBatches(t)
	budget, sender := statesync.NewBudget(1, 4, 2), &snapshotFilter{lagging, true}
	otherLoop := c.NewLoop()
	otherPartition := statesync.New(statesync.Config{
		Partition: 1, Store: lagging.config.Store, Loop: otherLoop, Sender: sender, Budget: budget, Rand: lagging.config.Rand, Options: statesync.DefaultOptions(),
	})
	otherPartition.Restore(statesync.RestoreCallbacks{CountUnreplayed: func() uint64 { return 0 }})
	c.waitUntil("slot for the other partition", func() bool { return !otherPartition.IsAwaitingSlot() })
	otherLoop.Pause()
	c.configure = func(config *Config) { config.RestoreBudget, config.Sender = budget, sender }
	lagging.restartProcess()
	c.RunFor(virtualTimeout)
	require.True(t, lagging.Replica.engine.IsAwaitingSlot())
	require.NoError(t, lagging.Status().Err)

	otherPartition.CancelRestore()
	otherLoop.Resume()

	c.waitUntil("halt", func() bool { return lagging.Status().Err != nil })
	require.ErrorContains(t, lagging.Status().Err, "is certified, but no reachable peer has it")

	sender.isDropping = false

	c.waitUntilReady()
	require.NoError(t, lagging.Status().Err)
}

func TestSavepointWithACorruptManifestIsRestoredFromPeers(t *testing.T) {
	skipUnlessVersion(t, protocol.Version3) // See TestVersion4StartsFromDamagedTablesWithItsPeers.
	c := launchCluster(t, nil)
	n := c.nodes[0]
	c.RunFor(5 * time.Second)
	key := n.config.Store.LocateManifestPage(n.getLedger().Manifest().Root())
	require.NoError(t, n.engine.Write([]storage.Mutation{{Key: key[:], Value: []byte("corrupt")}}))

	n.restartProcess()

	c.waitUntilReady()
	require.Positive(t, n.Status().Restore.DownloadedBytes)
	require.NoError(t, n.submitOperation(c.newTransfer(0, 1, 0)).Err)
}

func TestStoppedPartitionFailsItsPendingCheckpointRequests(t *testing.T) {
	c := launchCluster(t, nil)
	var results []error
	c.nodes[0].RequestCheckpoint(0, func(err error) { results = append(results, err) })
	c.waitUntil("pending request", func() bool { return len(c.nodes[0].checkpoints.waiters) > 0 })

	c.nodes[0].faults.Set(fault.Settings{FailWrites: fault.Rule{Probability: 1}})
	c.RunFor(virtualTimeout)

	require.Len(t, results, 1)
	require.ErrorIs(t, results[0], ErrStopped)
}
