package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/consensus"
	"github.com/corvane-pay/cairn/internal/replica/ledger"
)

// fetchAlteredBatch stops the peers of node 0, and answers a fetch of that node with its next
// batch: an empty one, altered by alterHeader and certified in epoch 0. It returns the batch's height.
func (c *testCluster) fetchAlteredBatch(alterHeader func(*protocol.Header)) protocol.BatchHeight {
	n := c.nodes[0]
	for _, stopped := range c.nodes[1:] {
		stopped.loop.Stop()
	}
	c.RunFor(virtualTimeout)
	header := n.follower.applied.Header
	header.Height, header.Parent = header.Height+1, header.ComputeHash()
	if header.ReplayFrom == header.Height { // Every block is covered.
		header.ReplayFrom++
	}
	alterHeader(&header)
	n.receiveForgedBatch(header)
	c.RunFor(virtualTimeout)
	return header.Height
}

func TestCertifiedBatchThatContradictsTheLocalHistoryStopsThePartition(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		alterHeader func(*protocol.Header)
		expected    error
		isLogged    bool
	}{
		"unaltered":      {func(*protocol.Header) {}, nil, true},
		"other parent":   {func(header *protocol.Header) { header.Parent[0]++ }, consensus.ErrConflictingCertificates, false},
		"other manifest": {func(header *protocol.Header) { header.ManifestRoot.Hash[0]++ }, ledger.ErrInvalidBatch, true},
	} {
		t.Run(name, func(t *testing.T) {
			c := launchCluster(t, nil)
			require.NoError(t, c.nodes[0].submitOperation(c.newTransfer(0, 1, 0)).Err)

			height := c.fetchAlteredBatch(test.alterHeader)

			status := c.nodes[0].Status()
			require.ErrorIs(t, status.Err, test.expected)
			require.Equal(t, test.expected == nil, status.Serving)
			require.Equal(t, test.isLogged, status.LastLogHeight == height)
		})
	}
}

func TestBatchOfARetiredCommitteeNeitherExtendsTheLogNorStopsThePartition(t *testing.T) {
	c := launchCluster(t, nil)
	n := c.nodes[0]
	require.NoError(t, n.submitOperation(c.newTransfer(0, 1, 0)).Err)
	n.startSecondEpoch()

	height := c.fetchAlteredBatch(func(*protocol.Header) {})

	require.NoError(t, n.Status().Err)
	require.Equal(t, height-1, n.Status().LastLogHeight)
}
