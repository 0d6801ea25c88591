package v3

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
)

func TestExemptEventsDoNotBlockARelaysOwnTransfers(t *testing.T) {
	const outboxCount, outboxLimit = 96_000, 1 << 16
	checkOperation := func(kind protocol.OperationKind, exemptCount uint64) error {
		limits := backlogLimits{10_000, func(protocol.ChainID) uint64 { return exemptCount }}
		operation := &protocol.Operation{Kind: kind, Legs: []protocol.Leg{{Recipient: 2}}, Target: 2}
		return limits.checkOperation(account{chain.NewPlaceholder(1, nil)}, operation, outboxCount)
	}
	require.NoError(t, checkOperation(protocol.OperationTransfer, outboxCount-outboxLimit+1))
	require.ErrorIs(t, checkOperation(protocol.OperationTransfer, outboxCount-outboxLimit), engine.ErrBackpressure)
	require.ErrorIs(t, checkOperation(protocol.OperationSubscribe, outboxCount), engine.ErrBackpressure)
}
