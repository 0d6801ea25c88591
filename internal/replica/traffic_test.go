package replica

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	v3 "github.com/corvane-pay/cairn/internal/replica/engines/v3"
)

func TestTrafficCountsEachPaymentOnceAtItsFinalRecipient(t *testing.T) {
	now := time.UnixMilli(1_000_000)
	newCredit := func(age time.Duration) protocol.Message {
		message := protocol.Message{Kind: protocol.MessageCredit}
		binary.BigEndian.PutUint64(message.OperationID[:], uint64(now.Add(-age).UnixMilli())<<16)
		return message
	}
	var traffic Traffic
	body := &protocol.Body{Checkpoints: make([]protocol.Block, 2), Blocks: []protocol.Block{{
		Operations: []protocol.ExecutedOperation{{Result: protocol.ResultApplied}, {Result: protocol.ResultInsufficientFunds}},
		Consumed: []protocol.Message{
			newCredit(-time.Second), newCredit(25 * time.Millisecond), newCredit(2 * time.Minute),
			{Kind: protocol.MessageCredit, HasFinalRecipient: true}, {Kind: protocol.MessageRefund}, {Kind: protocol.MessageEvent},
		},
	}}}
	traffic.recordBatch(v3.WrapBatch(&protocol.CertifiedBatch{Body: body}).Body, now)

	expected := Traffic{AppliedOperations: 1, DeclinedOperations: 1, Credits: 3, Refunds: 1, Checkpoints: 2, LatencySumMs: 120_025}
	expected.LatencyCounts[0], expected.LatencyCounts[1], expected.LatencyCounts[len(LatencyBoundsMs)] = 1, 1, 1
	require.Equal(t, expected, traffic)
}
