package mempool

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	v3 "github.com/corvane-pay/cairn/internal/replica/engines/v3"
)

const quotaLedgerBalance = 1000

// quotaLedger has accounts whose quota admits no large declined transfer.
type quotaLedger struct{ emptyLedger }

func (quotaLedger) ReadSender(id protocol.ChainID) (engine.Sender, error) {
	account, _ := chain.NewGenesis(chain.Account{
		ID: id, Owner: protocoltest.DeriveKey(1), Kind: protocol.ChainAccount, Balance: quotaLedgerBalance, Quota: protocol.Quota{UnpaidBytesPerHour: 1},
	}, merkle.Ref{}, nil)
	return v3.WrapSender(account), nil
}

// submitWithInvalidSignature returns the refusal of a transfer of amount.
func submitWithInvalidSignature(t *testing.T, amount int) error {
	t.Helper()
	pool := newTestPool(t, 1024, 8<<20)
	pool.Open(quotaLedger{}, &protocol.Header{Timestamp: protocoltest.GenesisTime, ProtocolVersion: protocol.Version2})
	var results []Result
	pool.Submit([]*protocol.Operation{pool.newTransfer(1, amount)}, func(_ int, result Result) { results = append(results, result) })
	if check := pool.StartCheck(1); check != nil {
		pool.FinishCheck(slices.Repeat([]error{ErrInvalidSignature}, len(check.Requests)))
	}
	require.Len(t, results, 1)
	return results[0].Err
}

// Forwarding nodes and clients confirm a refusal with an unsigned copy, which must therefore get the same reason.
// See journal/bugs/quota-refusal-revealed-a-balance.md.
func TestKnownBugQuotaRefusalRevealsABalanceWithoutASignature(t *testing.T) {
	require.ErrorIs(t, submitWithInvalidSignature(t, quotaLedgerBalance), ErrInvalidSignature)
	require.ErrorIs(t, submitWithInvalidSignature(t, quotaLedgerBalance+1), engine.ErrQuotaExceeded,
		"the bug is fixed: require ErrInvalidSignature, and that a forwarding node still confirms QUOTA_EXCEEDED")
}
