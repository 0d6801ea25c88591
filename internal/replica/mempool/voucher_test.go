package mempool

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
)

var testVoucher, testOwner = protocol.PublicKey{1}, protocoltest.DeriveKey(1)

// newLeaderPool returns the pool of a proposer that trusts vouchers, and the requests that it forwards.
func newLeaderPool(t *testing.T) (*testPool, *[]engine.Request) {
	pool, forwarded := newTestPool(t, 100, 1<<20), new([]engine.Request)
	pool.config.Self = protocol.PublicKey{9}
	pool.config.Forward = func(_ protocol.PublicKey, requests []engine.Request) { *forwarded = append(*forwarded, requests...) }
	pool.SetProposer(pool.config.Self, nil)
	pool.SetTrustsVouchers(true)
	return pool, forwarded
}

// runCheck gives every request of the next Check the result err, and returns their number.
func (p *testPool) runCheck(err error) int {
	results := make([]error, len(p.StartCheck(100).Requests))
	for index := range results {
		results[index] = err
	}
	p.FinishCheck(results)
	return len(results)
}

func (p *testPool) listVouched() VouchedSignatures {
	return p.ListVouched(p.SelectRequests(100, 100, func(protocol.ChainID) bool { return false }))
}

func (p *testPool) addVouchedTransfer(t *testing.T) *protocol.Operation {
	transfer := p.newTransfer(1, 1)
	p.AddForwarded(testVoucher, []protocol.Operation{*transfer}, Claim{Key: testOwner})
	require.Zero(t, p.runCheck(nil))
	return transfer
}

func TestVouchedTransferIsProposedButDoesNotCountAsVerified(t *testing.T) {
	pool, _ := newLeaderPool(t)
	pool.addVouchedTransfer(t)

	vouched := pool.listVouched()

	require.Equal(t, []protocol.PublicKey{testVoucher}, vouched.Vouchers)
	require.False(t, pool.IsSignatureVerified(vouched.Checks[0]))
}

func TestOperationIsCheckedDespiteItsVoucher(t *testing.T) {
	for name, alter := range map[string]func(*testPool, *protocol.Operation, *protocol.PublicKey){
		"another key":      func(_ *testPool, _ *protocol.Operation, key *protocol.PublicKey) { key[31]++ },
		"no trust":         func(pool *testPool, _ *protocol.Operation, _ *protocol.PublicKey) { pool.SetTrustsVouchers(false) },
		"false voucher":    func(pool *testPool, _ *protocol.Operation, _ *protocol.PublicKey) { pool.DistrustVoucher(testVoucher) },
		"another proposer": func(pool *testPool, _ *protocol.Operation, _ *protocol.PublicKey) { pool.SetProposer(testOwner, nil) },
		"no transfer": func(pool *testPool, operation *protocol.Operation, _ *protocol.PublicKey) {
			*operation = protocol.Operation{Chain: 1, ID: pool.newID(), Kind: protocol.OperationSetRecord, Key: []byte{1}, Value: []byte{1}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			pool, _ := newLeaderPool(t)
			operation, key := pool.newTransfer(1, 1), testOwner
			alter(pool, operation, &key)
			pool.AddForwarded(testVoucher, []protocol.Operation{*operation}, Claim{Key: key})

			require.Equal(t, 1, pool.runCheck(nil))
			require.Equal(t, 1, pool.CountVerified())
			require.Empty(t, pool.listVouched().Checks)
		})
	}
}

func TestOnlyAnInvalidSignatureUnderTheNamedKeyEndsTheTrustInAVoucher(t *testing.T) {
	for key, expectedCheckCount := range map[protocol.PublicKey]int{testOwner: 1, protocoltest.DeriveKey(2): 0} {
		pool, _ := newLeaderPool(t)
		pool.SetTrustsVouchers(false)
		pool.AddForwarded(testVoucher, []protocol.Operation{*pool.newTransfer(1, 1)}, Claim{Key: key})
		pool.runCheck(ErrInvalidSignature)
		pool.SetTrustsVouchers(true)
		pool.config.Now = func() time.Time { return protocoltest.GenesisTime.Time().Add(2 * forwarderRestriction) }

		pool.AddForwarded(testVoucher, []protocol.Operation{*pool.newTransfer(1, 1)}, Claim{Key: testOwner})

		require.Equal(t, expectedCheckCount, pool.runCheck(nil))
	}
}

func TestVouchedTransferIsNeverForwarded(t *testing.T) {
	pool, forwarded := newLeaderPool(t)
	pool.addVouchedTransfer(t)
	start := pool.config.Now()
	pool.config.Now = func() time.Time { return start.Add(time.Minute) }
	pool.Sweep(100, start, time.Second)
	pool.AddForwarded(testVoucher, []protocol.Operation{*pool.newTransfer(2, 1)}, Claim{Key: testOwner})
	require.Empty(t, pool.StartCheck(100).Requests)

	pool.SetProposer(protocol.PublicKey{8}, nil)
	pool.FinishCheck(nil)

	require.Empty(t, *forwarded)
	require.Zero(t, pool.CountOperations())
	require.Zero(t, pool.vouchedCount)
}

func TestClientsCopyReplacesAVouchedTransfer(t *testing.T) {
	for _, signatureByte := range []byte{0, 1} {
		pool, forwarded := newLeaderPool(t)
		copied := pool.addVouchedTransfer(t)
		copied.Signature[0] = signatureByte
		pool.Submit([]*protocol.Operation{copied}, func(_ int, result Result) { require.Fail(t, "unexpected result", result) })

		require.Equal(t, 1, pool.runCheck(nil))
		require.Equal(t, 1, pool.CountOperations())
		pool.SetProposer(protocol.PublicKey{8}, nil)

		require.Len(t, *forwarded, 1)
		require.Equal(t, copied, (*forwarded)[0].Operation)
	}
}

func TestTransferWithAWaitingClientIsChecked(t *testing.T) {
	pool, _ := newLeaderPool(t)
	transfer := pool.newTransfer(1, 1)
	pool.AddForwarded(testVoucher, []protocol.Operation{*transfer}, Claim{Key: testOwner})
	var result Result
	pool.Submit([]*protocol.Operation{transfer}, func(_ int, final Result) { result = final })

	require.Equal(t, 1, pool.runCheck(ErrInvalidSignature))
	require.ErrorIs(t, result.Err, ErrInvalidSignature)
}
