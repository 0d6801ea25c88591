package api

import (
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/clientlib/receipt"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	v3 "github.com/corvane-pay/cairn/internal/replica/engines/v3"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// startPayrollProver returns a partition that has just applied a transfer with legCount legs, and a function that proves one of them.
func startPayrollProver(t *testing.T, legCount int) (*partition, *protocol.CertifiedBatch, func(index uint16) []byte) {
	t.Helper()
	committee, operation := protocoltest.NewCommittee(1, 1), newTransfer(time.Now(), 0)
	operation.Legs = make([]protocol.Leg, legCount)
	for index := range operation.Legs {
		operation.Legs[index] = protocol.Leg{Recipient: payerID + 1, Amount: protocol.Amount(index + 1)}
	}
	block := protocol.Block{Chain: payerID, Height: 1, Operations: []protocol.ExecutedOperation{{Operation: *operation, Result: protocol.ResultApplied}}}
	batch := committee.CertifyBatch(protocol.Header{Height: 1}, &protocol.Body{Blocks: []protocol.Block{block}})
	p := newPartition(0, "validator", nil, committee.NewVerifier(t))
	p.recent[1] = v3.WrapBatch(batch)
	proof := batch.ProveBlock(0)
	return p, batch, func(index uint16) []byte {
		encoded, err := p.encodeEntryProof(proof, &cairnv1.LegSelector{Payer: uint64(payerID), OperationId: operation.ID[:], Index: uint32(index)})
		require.NoError(t, err)
		return encoded
	}
}

func TestReceiptsOfAPayrollsLegsShareOneReadOfItsBatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const legCount = 100
		p, batch, proveLeg := startPayrollProver(t, legCount)
		proveLeg(minCachedLegIndex)
		applied := p.recent[1]
		p.recent[1] = nil
		require.Same(t, applied, p.findRecentBatch(1))
		require.NotNil(t, p.provers.findProver(1))
		for index := range uint16(legCount) {
			leg := protocol.LegID{Payer: payerID, OperationID: batch.Body.Blocks[0].Operations[0].Operation.ID, Index: index}
			require.Equal(t, codec.Encode(batch.ProveEntry(payerID, leg)), proveLeg(index))
			proof, err := p.provers.proveEntry(applied, payerID+1, leg)
			require.NoError(t, err)
			require.Nil(t, proof)
		}
		time.Sleep(cachedProverLifetime + time.Second)
		require.Nil(t, p.findRecentBatch(1))
	})
}

func TestLookupOfOneLegDoesNotEncodeTheWholePayroll(t *testing.T) {
	const legCount, lookupCount = 10_000, 100
	_, batch, _ := startPayrollProver(t, legCount)
	evidence := receipt.NewEvidence(payerID, batch.Body.Blocks[0].Operations[0].Operation.ID)
	evidence.AddBlock(batch.ProveBlock(0))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for index := range uint32(lookupCount) {
		_, _, err := evidence.DerivePayment(&index)
		require.NoError(t, err)
	}
	runtime.ReadMemStats(&after)
	require.Less(t, (after.TotalAlloc-before.TotalAlloc)/lookupCount, uint64(legCount))
}
