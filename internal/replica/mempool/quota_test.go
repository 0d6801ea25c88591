package mempool

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
)

const quotaLedgerBalance = 1000

// quotaLedger has accounts whose quota admits no large declined transfer.
type quotaLedger struct{ emptyLedger }

func (quotaLedger) ReadChainOrPlaceholder(id protocol.ChainID) (*chain.Chain, error) {
	account, _ := chain.NewGenesis(chain.Account{
		ID: id, Owner: protocoltest.DeriveKey(1), Kind: protocol.ChainAccount, Balance: quotaLedgerBalance, Quota: protocol.Quota{UnpaidBytesPerHour: 1},
	}, merkle.Ref{}, nil)
	return account, nil
}

func TestQuotaRefusalNeedsAValidSignature(t *testing.T) {
	for name, test := range map[string]struct {
		legCount              int
		checkDelay            time.Duration
		checkErr, expectedErr error
	}{
		"forged and funded":             {quotaLedgerBalance, 0, ErrInvalidSignature, ErrInvalidSignature},
		"forged and unfunded":           {quotaLedgerBalance + 1, 0, ErrInvalidSignature, ErrInvalidSignature},
		"forged, unfunded and deferred": {quotaLedgerBalance + 1, time.Second, ErrInvalidSignature, ErrInvalidSignature},
		"signed and unfunded":           {quotaLedgerBalance + 1, 0, nil, chain.ErrQuotaExceeded},
		"signed, unfunded and deferred": {quotaLedgerBalance + 1, time.Second, nil, chain.ErrQuotaExceeded},
	} {
		t.Run(name, func(t *testing.T) {
			pool := newTestPool(t, 1024, 8<<20)
			pool.Open(quotaLedger{}, &protocol.Header{Timestamp: protocoltest.GenesisTime, ProtocolVersion: protocol.Version2})
			var results []Result

			pool.Submit([]*protocol.Operation{pool.newTransfer(1, test.legCount)}, func(_ int, result Result) { results = append(results, result) })
			pool.config.Now = protocoltest.GenesisTime.Add(test.checkDelay).Time
			if check := pool.StartCheck(1); check != nil {
				require.Equal(t, protocoltest.DeriveKey(1), check.Requests[0].Key)
				pool.FinishCheck(slices.Repeat([]error{test.checkErr}, len(check.Requests)))
			}

			require.Len(t, results, 1)
			require.ErrorIs(t, results[0].Err, test.expectedErr)
			require.Zero(t, pool.CountOperations())
		})
	}
}
