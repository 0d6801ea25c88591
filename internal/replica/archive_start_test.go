package replica

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	"github.com/corvane-pay/cairn/internal/storage"
)

// addLateArchive returns an archive that starts on an empty disk after at least 30 batches and two committee changes.
func addLateArchive(t *testing.T, configureArchive func(*Config)) (c *testCluster, archive *testNode) {
	signer := protocoltest.NewSigner("archive")
	c = launchCluster(t, func(config *Config) {
		if config.Archive = config.Signer.PublicKey() == signer.PublicKey(); config.Archive {
			configureArchive(config)
		}
	})
	for index := range 30 {
		require.NoError(t, c.nodes[0].submitOperation(c.newTransfer(0, 1, 0)).Err)
		c.RunFor(300 * time.Millisecond)
		if index%15 == 5 {
			c.nodes[0].startNextEpoch()
		}
	}
	archive = &testNode{cluster: c, signer: signer, files: vfs.NewMem(), engine: storage.NewMemoryEngine(nil)}
	c.nodes = append(c.nodes, archive)
	archive.restartProcess()
	return c, archive
}

func (c *testCluster) waitUntilArchiveIsComplete(archive *testNode) {
	height := c.nodes[0].Status().AppliedHeight
	c.waitUntil("complete archive", func() bool {
		status := archive.Status()
		return status.Phase == PhaseReady && status.AppliedHeight >= height && status.IntactRanges.FindFirstAbsent(1) > height
	})
	require.Equal(c.t, c.nodes[0].readChain(1).ComputeStateHash(), archive.readChain(1).ComputeStateHash())
}

func TestVersion4EmptyArchiveIsCurrentBeforeItHasItsHistory(t *testing.T) {
	isRejoining := true
	c, archive := addLateArchive(t, func(config *Config) {
		config.Options.MaxArchiveLagBatches, config.IsRejoining = 10, func() bool { return isRejoining }
		config.ImportGenesis = func() error { return errors.New("the archive must not import genesis") }
	})
	height := c.nodes[0].Status().AppliedHeight
	c.waitUntil("current archive", func() bool { return archive.Status().AppliedHeight >= height && archive.Status().Phase == PhaseReady })

	status := archive.Status()
	require.Greater(t, status.Restore.PivotHeight, protocol.BatchHeight(30))
	require.True(t, status.MissingRanges.Contains(1))
	require.False(t, status.IntactRanges.Contains(1))
	_, err := archive.ReadBatch(1)
	require.ErrorIs(t, err, storage.ErrCorrupt, "a client must ask another node, and not take the batch for pruned")

	isRejoining = false
	c.waitUntilArchiveIsComplete(archive)
	archive.restartProcess()
	c.waitUntilArchiveIsComplete(archive)
	require.Zero(t, archive.Status().Restore.StartTime)
}

func TestVersion4EmptyArchiveRefusesAnOutdatedPivot(t *testing.T) {
	c, archive := addLateArchive(t, func(config *Config) {
		config.Options.MaxArchiveLagBatches, config.Sender = 10, batchOnlySender{config.Sender}
	})
	c.waitUntil("search", func() bool { return archive.startup.archive.isSearching })
	require.Nil(t, archive.ledger)
	outdated, err := c.nodes[0].ReadBatch(2)
	require.NoError(t, err)

	require.False(t, archive.canContinueFrom(outdated.Certificate))
	require.True(t, archive.canContinueFrom(c.nodes[0].Status().Applied))
}

func TestEmptyArchiveOfAnUpgradedNetworkRestoresVersion4(t *testing.T) {
	skipUnlessVersion(t, protocol.Version3)
	signer := protocoltest.NewSigner("archive")
	c := launchCluster(t, func(config *Config) {
		require.NoError(t, config.Store.LoadEpochChanges(config.Verifier))
		config.Archive, config.Options.MaxArchiveLagBatches = config.Signer.PublicKey() == signer.PublicKey(), 10
	})
	for range 30 {
		require.NoError(t, c.nodes[0].submitOperation(c.newTransfer(0, 1, 0)).Err)
		c.RunFor(300 * time.Millisecond)
	}
	archive := &testNode{cluster: c, signer: signer}
	c.nodes = append(c.nodes, archive)
	restartWithEmptyDisks([]*testNode{archive})
	c.waitUntilArchiveIsComplete(archive)
	require.Zero(t, archive.Status().Restore.PivotHeight, "an archive executes a network of version 3")

	c.startDrain(60)
	c.waitForVersion4(c.nodes...)
	c.nodes[0].waitForSavepoint()
	restartWithEmptyDisks([]*testNode{archive})
	c.waitUntilArchiveIsComplete(archive)
	require.True(t, archive.startup.pivot.Header.HasVersion(protocol.Version4))
	require.Positive(t, archive.Status().Restore.PivotHeight)

	archive.restartProcess()
	c.waitUntilArchiveIsComplete(archive)
	require.Zero(t, archive.Status().Restore.StartTime)
}

// batchOnlySender sends no message about snapshots.
type batchOnlySender struct{ peer.Sender }

func (s batchOnlySender) Send(to protocol.PublicKey, partition protocol.PartitionID, lane peer.Lane, payload []byte) {
	if lane != peer.LaneSnapshots {
		s.Sender.Send(to, partition, lane, payload)
	}
}

func TestVersion4EmptyArchiveExecutesFromGenesisWithoutALongLagOrAPivot(t *testing.T) {
	t.Parallel()
	for name, configure := range map[string]func(*Config){
		"short lag": func(*Config) {},
		"no pivot": func(config *Config) {
			config.Options.MaxArchiveLagBatches, config.Sender = 10, batchOnlySender{config.Sender}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, archive := addLateArchive(t, configure)
			c.waitUntilArchiveIsComplete(archive)
			require.Zero(t, archive.Status().Restore.PivotHeight)
			c.waitUntil("end of the search", func() bool { return !archive.Status().Restore.Active })
		})
	}
}
