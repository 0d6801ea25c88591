package chain

import (
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
)

func TestCumulativeAcksVisitEachOutboxEntryOnce(t *testing.T) {
	const messageCount, remainingCount, maxBytes = 2000, 10, 8 << 20
	l := newTestLedger(t)
	legs := slices.Repeat([]protocol.Leg{{Recipient: merchantChain, Amount: 1}}, messageCount)
	l.executeBlock(payerChain, nil, l.newTransfer(payerChain, append(legs, protocol.Leg{Recipient: relayChain, Amount: 1})...))
	acks := []protocol.Ack{{Sender: payerChain, Recipient: relayChain, Sequence: 1}, {Sender: relayChain, Recipient: merchantChain, Sequence: messageCount}}
	for sequence := range protocol.Sequence(messageCount - remainingCount) {
		acks = append(acks, protocol.Ack{Sender: payerChain, Recipient: merchantChain, Sequence: sequence + 1})
	}
	acks = append(acks, protocol.Ack{Sender: payerChain, Recipient: merchantChain, Sequence: 1})
	draft := NewDraft(l.getChain(payerChain).leader)

	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	require.NoError(t, draft.ApplyAcks(acks))
	runtime.ReadMemStats(&after)
	require.EqualValues(t, remainingCount, draft.Chain().OutboxCount())
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(maxBytes))
}
