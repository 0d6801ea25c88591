package api

import (
	"context"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

const disclosureAdvice = "ask for whole blocks with disclose_blocks (--disclose-blocks), and give that receipt only to those who may see the other payments in them"

// proveLeg returns an entry proof from each block that c has found, in the order of the route.
func (c *proofCollector) proveLeg(ctx context.Context, s *Server, payment *cairnv1.Payment) (entries [][]byte, err error) {
	switch count := len(payment.Legs); {
	case count == 0:
		return nil, newRequestError("operation %s has paid no leg: %s", payment.Id, disclosureAdvice)
	case count > 1:
		return nil, newRequestError("payment %s has %d legs and a receipt proves one: set leg (--leg) to its index, from 0", payment.Id, count)
	}
	selector := &cairnv1.LegSelector{Payer: payment.Sender, OperationId: c.answered[0].OperationId, Index: payment.Legs[0].Index}
	for _, search := range c.answered {
		search.Entry = selector
		response, err := s.routeBlockSearch(ctx, s.locateSearch(search), search)
		if err != nil {
			return nil, err
		}
		entries = append(entries, response.Proof)
	}
	return entries, nil
}

// encodeEntryProof proves what the block of proof did with the selected leg.
func (p *partition) encodeEntryProof(proof *protocol.BlockProof, selector *cairnv1.LegSelector) ([]byte, error) {
	header := &proof.Certificate.Header
	if len(selector.OperationId) != len(protocol.OperationID{}) || selector.Index >= protocol.MaxLegs {
		return nil, newRequestError("entry needs an operation_id of 16 bytes and an index below %d", protocol.MaxLegs)
	}
	if !header.HasVersion(protocol.Version2) {
		return nil, newRequestError("batch %d of partition %d is of protocol version 1, which cannot prove one leg alone: %s",
			header.Height, p.id, disclosureAdvice)
	}
	batch, err := p.readBatch(header.Height)
	if err == nil {
		err = p.checkCertificate(batch.Certificate)
	}
	if err != nil {
		return nil, err
	}
	leg := protocol.LegID{Payer: protocol.ChainID(selector.Payer), OperationID: protocol.OperationID(selector.OperationId), Index: uint16(selector.Index)}
	entry, err := p.provers.proveEntry(batch, proof.Block.Chain, leg)
	if err != nil {
		return nil, err
	}
	if entry == nil {
		return nil, cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_NOT_FOUND,
			"block %d of chain %d has no entry for leg %d of payment %v", proof.Block.Height, proof.Block.Chain, leg.Index, leg.OperationID)
	}
	if record, known := p.verifier.FindEpoch(header.Epoch); known {
		entry.TrimVotes(record.Quorum())
	}
	return codec.Encode(entry), nil
}
