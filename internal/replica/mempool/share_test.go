package mempool

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
)

func newVersion4Pool(t *testing.T) *testPool {
	pool := newTestPool(t, 1024, 8<<20)
	pool.config.Verifier.LatestEpoch().ProtocolVersion = protocol.Version4
	return pool
}

func (p *testPool) newCapture(hold protocol.OperationID) *protocol.Operation {
	return &protocol.Operation{Chain: 1, ID: p.newID(), Kind: protocol.OperationCaptureHold, Hold: &protocol.HoldTerms{ID: hold}}
}

func TestCapturesOfManyHoldsLeaveSpaceAndChecksForOtherChains(t *testing.T) {
	pool := newVersion4Pool(t)
	for range pool.config.MaxOperations {
		hold := pool.newID()
		pool.Submit([]*protocol.Operation{pool.newCapture(hold), pool.newCapture(hold), pool.newCapture(hold)}, func(int, Result) {})
	}
	transfer := pool.newTransfer(2, 1)
	var refusal error
	pool.Submit([]*protocol.Operation{transfer}, func(_ int, result Result) { refusal = result.Err })
	require.NoError(t, refusal)

	requests := pool.StartCheck(pool.config.MaxOperations/restrictedShareDivisor + chainShareOperations + 1).Requests
	require.True(t, slices.ContainsFunc(requests, func(request engine.Request) bool { return request.Operation == transfer }))
	pool.Close(ErrOverloaded)
	require.Zero(t, pool.holdShareCount)
}

func TestFloodOfAChainDelaysNeitherItsFreezeNorACapture(t *testing.T) {
	pool := newVersion4Pool(t)
	var refusal error
	for ownHold := pool.newID(); refusal == nil; {
		pool.Submit([]*protocol.Operation{pool.newTransfer(1, 1), pool.newCapture(ownHold)}, func(_ int, result Result) { refusal = result.Err })
	}
	require.ErrorIs(t, refusal, ErrOverloaded)

	urgent := []*protocol.Operation{{Chain: 1, ID: pool.newID(), Kind: protocol.OperationFreeze}, pool.newCapture(pool.newID())}
	pool.Submit(urgent, func(_ int, result Result) { require.NoError(t, result.Err) })

	requests := pool.StartCheck(3 * chainShareOperations).Requests
	for _, operation := range urgent {
		require.True(t, slices.ContainsFunc(requests, func(request engine.Request) bool { return request.Operation == operation }), operation.Kind)
	}
}
