package client

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// idleValidator counts the reads that would wait for its next batch.
type idleValidator struct {
	prunedValidator
	waitingReadCount atomic.Int64
}

func (n *idleValidator) GetChain(ctx context.Context, request *cairnv1.GetChainRequest) (*cairnv1.GetChainResponse, error) {
	if request.Options.MinBatchHeight > lastBatchHeight {
		n.waitingReadCount.Add(1)
	}
	return n.prunedValidator.GetChain(ctx, request)
}

func TestProofOfAFurtherStatementDoesNotWaitForTheNextBatch(t *testing.T) {
	validator := &idleValidator{}
	config := newSoleArchiveConfig(t, validator, &certifiedNode{})
	validator.certifyBatches(config.Genesis, 0)
	c := newTestClient(t, config)
	for range 2 {
		_, err := c.StreamStatement(t.Context(), 1, time.UnixMilli(30), time.UnixMilli(60), func([]*cairnv1.StatementRow) error { return nil })
		require.NoError(t, err)
	}
	require.Zero(t, validator.waitingReadCount.Load())
}
