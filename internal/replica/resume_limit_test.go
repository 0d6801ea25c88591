package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// No rule can prevent this. See journal/recovery-limits.md.
// The cluster runs only partition 0, so the credit from the lost batch of partition 1 is added to what the cut reads.
func TestLimitPartitionConfirmsPaymentsThatALaterResumeDiscards(t *testing.T) {
	c, siblings := launchWithSiblings(t)
	n, network := c.nodes[0], c.committee.Network
	var chains [2]protocol.ChainID
	for id := range protocol.ChainID(testChainCount) {
		chains[network.PartitionOf(id)] = id
	}
	lostEnd := protocol.Header{Partition: 1, Height: 1, Timestamp: n.log.Tip().Header.Timestamp}
	c.RunFor(2 * time.Second)
	creditHeight := n.log.Tip().Header.Height
	for _, sibling := range siblings {
		sibling.isDown = true
	}
	c.RunFor(2 * time.Second)
	require.NoError(t, n.submitOperation(c.newTransfer(chains[0], chains[1], 0)).Err)

	readWithCredit := func(height protocol.BatchHeight) (*protocol.CertifiedBatch, error) {
		batch, err := n.readDecodedBatch(height)
		if err == nil && height == creditHeight {
			credit := protocol.Message{Sender: chains[1], Recipient: chains[0], Sequence: 1}
			batch = &protocol.CertifiedBatch{Certificate: batch.Certificate, Body: &protocol.Body{Blocks: []protocol.Block{{Consumed: []protocol.Message{credit}}}}}
		}
		return batch, err
	}
	cut, err := protocol.FindCut(network, []protocol.CutSource{
		{LastHeight: n.follower.applied.Header.Height, ReadBatch: readWithCredit},
		{LastHeight: 1, ReadBatch: func(protocol.BatchHeight) (*protocol.CertifiedBatch, error) {
			return &protocol.CertifiedBatch{Certificate: &protocol.Certificate{Header: lostEnd}, Body: &protocol.Body{}}, nil
		}},
	})
	require.NoError(t, err)
	require.Equal(t, creditHeight-1, cut.Headers[0].Height)
}
