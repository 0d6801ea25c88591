package api

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica"
	"github.com/corvane-pay/cairn/internal/storage/history"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

func TestSearchPassesAMessageWithTheSameTruncatedSequence(t *testing.T) {
	const legCount, searched = 9000, 1<<14 + 1
	require.EqualValues(t, 1, history.TruncateSequence(searched))
	f := newReadFixture(t)
	p := f.partition
	for range 2 {
		operation := newTransfer(f.scheduler.Now(), 0)
		operation.Legs = make([]protocol.Leg, legCount)
		for index := range operation.Legs {
			operation.Legs[index] = protocol.Leg{Recipient: payerID + 1, Amount: 1}
		}
		operation.Signature = payerSigner.Sign(operation.ComputeDigest(p.network.ID))
		p.replica.Submit([]*protocol.Operation{operation}, func(_ int, result replica.Result) { require.NoError(t, result.Err) })
		f.scheduler.RunFor(10 * time.Second)
	}
	f.runLoopInline()
	for _, sequence := range []protocol.Sequence{1, searched} {
		proof, err := p.searchBlock(t.Context(), &cairnv1.FindBlockRequest{Chain: new(uint64(payerID + 1)), Sender: uint64(payerID), Sequence: uint64(sequence)})
		require.NoError(t, err)
		consumed := proof.Block.Consumed
		require.True(t, consumed[0].Sequence <= sequence && sequence <= consumed[len(consumed)-1].Sequence, "sequence %d", sequence)
	}
}
