package mempool

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
)

func TestBusyLeaderGetsAgainOnlyWhatAWholeBatchHasPassedOver(t *testing.T) {
	pool, now := newTestPool(t, 100, 1<<20), protocoltest.GenesisTime.Time()
	pool.config.SweepInterval = time.Second
	pool.config.Now = func() time.Time { return now }
	var requests []engine.Request
	for sender := range protocol.ChainID(10) {
		now = now.Add(time.Millisecond)
		pool.Submit([]*protocol.Operation{pool.newTransfer(sender, 1)}, func(int, Result) {})
		requests = append(requests, pool.StartCheck(100).Requests...)
		pool.FinishCheck([]error{nil})
	}
	var forwarded []engine.Request
	pool.proposer = protocoltest.NewSigner("leader").PublicKey()
	pool.config.Forward = func(_ protocol.PublicKey, operations []engine.Request) {
		forwarded = append(forwarded, operations...)
	}
	now = now.Add(time.Second)

	// The leader has lost the first operation, and had the last one earlier from another member.
	pool.ResolveBatch(pool.header, func(yield func(*engine.Request, engine.Outcome) bool) {
		_ = yield(&requests[9], engine.Outcome{}) && yield(&requests[1], engine.Outcome{})
	})
	pool.Sweep(100, now, time.Minute)

	require.Equal(t, requests[:1], forwarded)
}
