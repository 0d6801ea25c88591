package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/consensus"
)

func TestBatchIsRecordedBeforeAClientHearsOfIt(t *testing.T) {
	c := launchCluster(t, nil)
	n, batchCount := c.nodes[0], 0
	n.subscribeDecoded(func(batch *protocol.CertifiedBatch) {
		batchCount++
		require.GreaterOrEqual(t, n.progress.Record.Height, batch.Certificate.Header.Height)
	})
	require.NoError(t, n.submitOperation(c.newTransfer(0, 1, 0)).Err)
	require.Positive(t, batchCount)
}

func TestStatusShowsTheLostMarginBeforeAClientHearsOfABatchWithoutIt(t *testing.T) {
	c := launchCluster(t, nil, withLeaderTerm(time.Hour))
	c.RunFor(10 * time.Second)
	leader, paused := c.findLeaderAndVoter()
	height := leader.ledger.NextHeight()
	c.waitUntil("batch on every node", func() bool {
		return !slices.ContainsFunc(c.nodes, func(n *testNode) bool { return n.ledger.NextHeight() <= height })
	})
	require.False(t, leader.Status().Consensus.MarginMissed)
	paused.loop.Pause()
	batchCount := 0
	for _, n := range c.nodes {
		n.Subscribe(func(*engine.Batch) {
			batchCount++
			require.True(t, n.Status().Consensus.MarginMissed)
		})
	}
	require.NoError(t, leader.submitOperation(c.newTransfer(0, 1, 0)).Err)
	c.waitUntil("batch on a quorum", func() bool { return batchCount >= 3 })
}

func TestWipedMembersWithoutRecordsContinueOnlyBesideASurvivorThatHasStayedUp(t *testing.T) {
	c := launchCluster(t, nil)
	survivor, wiped := c.nodes[0], c.nodes[1:]
	replaceMachines := func() {
		for _, n := range wiped {
			n.progress = consensus.Progress{}
		}
		restartWithEmptyDisks(wiped)
	}
	require.NoError(t, survivor.submitOperation(c.newTransfer(0, 1, 0)).Err)
	certified := survivor.log.Tip().Header
	replaceMachines()
	c.waitUntilReady()
	require.NoError(t, wiped[0].submitOperation(c.newTransfer(0, 1, 0)).Err)
	header, err := survivor.config.Log.ReadHeader(certified.Height)
	require.NoError(t, err)
	require.Equal(t, certified, *header)

	survivor.restartProcess()
	replaceMachines()
	c.RunFor(2 * survivor.options.Consensus.LongFenceGrace)
	for _, n := range wiped {
		require.ErrorContains(t, n.Status().Err, "no current progress record")
		require.False(t, n.Status().Serving)
	}
}

func TestMemberOnAMachineImageServesNothingBelowItsEarlierHeight(t *testing.T) {
	c := launchCluster(t, nil)
	n := c.nodes[0]
	files, engine, progress := vfs.NewMem(), n.engine.CloneAfterCrash(1), n.progress
	_, err := vfs.Clone(n.files, files, "/", "/")
	require.NoError(t, err)
	require.NoError(t, n.submitOperation(c.newTransfer(0, 1, 0)).Err)
	height := n.ledger.NextHeight() - 1

	n.files, n.engine, n.progress = files, engine, progress
	n.restartProcess()
	require.True(t, n.machine.Status().Intact, "nothing on the node shows the rollback")
	require.Less(t, n.log.Tip().Header.Height, height)
	c.waitUntil("service", func() bool { return n.Status().Serving })
	require.GreaterOrEqual(t, n.Status().AppliedHeight, height)
	c.waitUntilReady()
}
