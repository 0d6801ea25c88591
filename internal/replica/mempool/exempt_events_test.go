package mempool

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
)

func TestExemptEventsDoNotBlockARelaysOwnTransfers(t *testing.T) {
	const outboxCount, outboxLimit = 96_000, 1 << 16
	pool := newTestPool(t, 100, 1<<20)
	sender, err := accountLedger{}.ReadChainOrPlaceholder(1)
	require.NoError(t, err)
	checkOperation := func(kind protocol.OperationKind, exemptCount uint64) error {
		pool.config.CountExemptEvents = func(protocol.ChainID) uint64 { return exemptCount }
		return pool.checkBackpressure(&protocol.Operation{Kind: kind}, sender, []protocol.ChainID{2}, outboxCount)
	}
	require.NoError(t, checkOperation(protocol.OperationTransfer, outboxCount-outboxLimit+1))
	require.ErrorIs(t, checkOperation(protocol.OperationTransfer, outboxCount-outboxLimit), ErrBackpressure)
	require.ErrorIs(t, checkOperation(protocol.OperationPublish, outboxCount), ErrBackpressure)
}
