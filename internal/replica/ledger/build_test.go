package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
)

func TestChainWhoseBlockDoesNotFitGetsItsCheckpoint(t *testing.T) {
	n := newTestNetwork(t, 3, DefaultOptions())
	n.subject.config.MaxBatchBytes = 1
	n.next.Checkpoints = []protocol.ChainID{0, 1, 2}
	for _, id := range n.next.Checkpoints {
		n.submitPayment(id, 0)
	}
	n.certifyBatch(n.subject, 0, 0)
	require.Len(t, n.batches[0].Body.Blocks, 1)
	require.Len(t, n.batches[0].Body.Checkpoints, 3)
	n.certifyBatches(3)
	require.NoError(t, n.compareNodes(3*initialBalance))
}
