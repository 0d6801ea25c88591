package mempool

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
)

func TestFloodOfAChainDelaysNeitherItsFreezeNorACapture(t *testing.T) {
	const maxOperations = 1024
	pool := newTestPool(t, maxOperations, 8<<20)
	pool.config.Verifier.LatestEpoch().ProtocolVersion = protocol.Version4
	newCapture := func(hold protocol.OperationID) *protocol.Operation {
		return &protocol.Operation{Chain: 1, ID: pool.newID(), Kind: protocol.OperationCaptureHold, Hold: &protocol.HoldTerms{ID: hold}}
	}
	var refusal error
	for ownHold := pool.newID(); refusal == nil; {
		pool.Submit([]*protocol.Operation{pool.newTransfer(1, 1), newCapture(ownHold)}, func(_ int, result Result) { refusal = result.Err })
	}
	require.ErrorIs(t, refusal, ErrOverloaded)

	urgent := []*protocol.Operation{{Chain: 1, ID: pool.newID(), Kind: protocol.OperationFreeze}, newCapture(pool.newID())}
	pool.Submit(urgent, func(_ int, result Result) { require.NoError(t, result.Err) })

	requests := pool.StartCheck(3 * chainShareOperations).Requests
	for _, operation := range urgent {
		require.True(t, slices.ContainsFunc(requests, func(request engine.Request) bool { return request.Operation == operation }), operation.Kind)
	}
}
