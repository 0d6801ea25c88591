package protocol_test

import (
	"slices"
	"testing"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// Each payment has two entries: its execution and its credit.
func BenchmarkPaymentsRoot(b *testing.B) {
	const paymentCount = 1000
	transfer := protocol.Operation{Chain: 200_000, Kind: protocol.OperationTransfer, Legs: []protocol.Leg{{Recipient: 200_001, Amount: 1250}}}
	body := &protocol.Body{Blocks: slices.Repeat([]protocol.Block{
		{Chain: 200_000, Height: 5000, Operations: []protocol.ExecutedOperation{{Operation: transfer}}},
		{Chain: 200_001, Height: 5000, Consumed: []protocol.Message{{Kind: protocol.MessageCredit, Payer: 200_000}}},
	}, paymentCount)}
	for b.Loop() {
		body.ComputePaymentsRoot(protocol.Salt{})
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*paymentCount), "ns/payment")
}
