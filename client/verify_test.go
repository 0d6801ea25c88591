package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
)

func TestCertifiedBlockWithAnotherOperationOutweighsAgreement(t *testing.T) {
	c := newConfirmingClient(t, &pruningNode{scriptedNode: scriptedNode{answer: answerSent}})
	submitted := newTestTransfer()
	executed := *submitted
	executed.Legs = executed.Legs[:1]
	block := protocol.Block{Chain: submitted.Chain, Height: 1, Operations: []protocol.ExecutedOperation{{Operation: executed, Result: protocol.ResultApplied}}}
	c.resultCaches[c.network.PartitionOf(submitted.Chain)].entries[1] = resultCacheEntry{
		height: 1, requestCount: maxSingleProofs, fetchBatch: func() (*resultIndex, error) { return indexBlocks(block), nil },
	}
	_, err := c.Submit(t.Context(), submitted, SubmitOptions{})
	require.ErrorIs(t, err, ErrConflict)
}
