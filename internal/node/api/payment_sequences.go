package api

import (
	"context"
	"fmt"

	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/formats"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// A payment lookup searches for each credit by its sequence. From protocol version 4 on, that follows from the sender's
// whole batch, and the proof of its block lacks it. The validator's own nodes state it, and other nodes prove it with the batch.

// listUnprovenPayments returns the outgoing credits and refunds whose sequences proof, which may be nil, does not cover.
func listUnprovenPayments(proof *protocol.BlockProof) (payments []*protocol.Message) {
	if proof == nil || proof.Block.Original == nil {
		return nil
	}
	for index := range proof.Block.Outgoing {
		if message := &proof.Block.Outgoing[index]; message.IsPayment() {
			payments = append(payments, message)
		}
	}
	return payments
}

// listPaymentSequences returns FindBlockResponse.PaymentSequences.
func listPaymentSequences(proof *protocol.BlockProof) (sequences []uint64) {
	for _, message := range listUnprovenPayments(proof) {
		sequences = append(sequences, uint64(message.Sequence))
	}
	return sequences
}

// decodeFoundBlock returns the block with which one of the validator's own nodes has answered.
func decodeFoundBlock(response *cairnv1.FindBlockResponse) (*protocol.BlockProof, error) {
	proof, err := formats.DecodeBlockProof(response.Proof)
	if err != nil {
		return nil, err
	}
	payments := listUnprovenPayments(proof)
	if len(response.PaymentSequences) != len(payments) {
		return nil, fmt.Errorf("response has %d payment_sequences, expected %d", len(response.PaymentSequences), len(payments))
	}
	for index, message := range payments {
		message.Sequence = protocol.Sequence(response.PaymentSequences[index])
	}
	return proof, nil
}

// provePaymentSequences gives the verified proof the sequences that follow from the certified batch of source.
func (s *proofSearch) provePaymentSequences(ctx context.Context, source *nodepool.Endpoint, proof *protocol.BlockProof) error {
	if len(listUnprovenPayments(proof)) == 0 {
		return nil
	}
	height := uint64(proof.Certificate.Header.Height)
	return s.server.visitRemoteBatches(ctx, source, s.partition.id, height, height, func(batch *engine.Batch) (bool, error) {
		decoded, err := engine.UnwrapBatch(batch)
		if err != nil {
			return false, err
		}
		index, found := protocol.FindChainBlock(decoded.Body.Blocks, proof.Block.Chain)
		if !found || decoded.Summary.BlockHashes[index] != proof.Block.ComputeHash() {
			return false, fmt.Errorf("batch %d lacks the proven block of chain %d", height, proof.Block.Chain)
		}
		for position := range proof.Block.Outgoing {
			proof.Block.Outgoing[position].Sequence = decoded.Body.Blocks[index].Outgoing[position].Sequence
		}
		return true, nil
	})
}
