package api

import (
	"context"
	"errors"

	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	"github.com/corvane-pay/cairn/internal/node/budget"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

func includesDecoded(encoding cairnv1.Encoding) bool {
	return encoding != cairnv1.Encoding_ENCODING_CANONICAL
}

func includesCanonical(encoding cairnv1.Encoding) bool {
	return encoding == cairnv1.Encoding_ENCODING_CANONICAL || encoding == cairnv1.Encoding_ENCODING_BOTH
}

// GetBlock implements cairnv1.CairnServiceHandler.
func (s *Server) GetBlock(ctx context.Context, request *cairnv1.GetBlockRequest) (*cairnv1.GetBlockResponse, error) {
	to := s.locateChain(request.Chain, takeRouting(&request.Routing))
	return routeProvableCall(ctx, s, to, request, (*partition).getBlock, cairnv1.CairnServiceClient.GetBlock,
		func(ctx context.Context, search *proofSearch, source *nodepool.Endpoint) (*cairnv1.GetBlockResponse, error) {
			return search.fetchBlock(ctx, source, request)
		})
}

func (p *partition) getBlock(ctx context.Context, request *cairnv1.GetBlockRequest) (*cairnv1.GetBlockResponse, error) {
	if request.BatchHeight == 0 {
		return nil, newRequestError("batch_height must be positive")
	}
	// A stopped or refused chain answers nothing, its history included (P2, P3).
	if _, _, err := p.readChain(ctx, request.Chain, newHistoryOptions(request.BatchHeight)); err != nil {
		return nil, err
	}
	if p.needsReadSlot(request.BatchHeight, request.Encoding) {
		release, err := acquireReadSlot(ctx)
		if err != nil {
			return nil, err
		}
		defer release()
	}
	proof, err := p.readBlock(protocol.BatchHeight(request.BatchHeight), protocol.ChainID(request.Chain), protocol.BlockHeight(request.Height))
	if err == nil {
		err = reserveResponseBytes(ctx, estimateBlockBytes(proof.Block))
	}
	if err != nil {
		return nil, err
	}
	response := buildBlockResponse(proof, request.Encoding)
	if includesCanonical(request.Encoding) {
		response.Proof, err = p.encodeBlockProof(proof)
	}
	return response, err
}

// buildBlockResponse leaves the encoded proof to its caller.
func buildBlockResponse(proof *protocol.BlockProof, encoding cairnv1.Encoding) *cairnv1.GetBlockResponse {
	response := &cairnv1.GetBlockResponse{TimestampMs: int64(proof.Certificate.Header.Timestamp)}
	if includesDecoded(encoding) {
		response.Block = apiconv.DescribeBlock(proof.Block, proof.Block.ComputeHash())
	}
	return response
}

// blockReader returns a block of a batch that has been applied.
type blockReader func(batchHeight protocol.BatchHeight, id protocol.ChainID, height protocol.BlockHeight) (*protocol.BlockProof, error)

// readBlock is a blockReader.
func (p *partition) readBlock(batchHeight protocol.BatchHeight, id protocol.ChainID, height protocol.BlockHeight) (*protocol.BlockProof, error) {
	proofs, err := p.readChainBlocks(batchHeight, id)
	if err != nil {
		return nil, err
	}
	for _, proof := range proofs {
		if proof.Block.Height == height {
			return proof, nil
		}
	}
	return nil, p.newMissingBlockError(batchHeight, id, height)
}

func (p *partition) newMissingBlockError(batchHeight protocol.BatchHeight, id protocol.ChainID, height protocol.BlockHeight) error {
	return cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_NOT_FOUND,
		"batch %d of partition %d has no block of chain %d at height %d", batchHeight, p.id, id, height)
}

// blockProver proves the blocks of many chains for one request. Chains that changed
// together share a batch, which it then reads and hashes only once.
type blockProver struct {
	partition *partition
	batches   [proverBatchCount]struct {
		*protocol.CertifiedBatch
		tree merkle.ListTree
	}
}

// readBlock is a blockReader for blocks other than checkpoints.
func (b *blockProver) readBlock(batchHeight protocol.BatchHeight, id protocol.ChainID, height protocol.BlockHeight) (*protocol.BlockProof, error) {
	cached := &b.batches[batchHeight%proverBatchCount]
	if cached.CertifiedBatch == nil || cached.Certificate.Header.Height != batchHeight {
		batch, err := b.partition.readDecodedBatch(batchHeight)
		if err != nil {
			return nil, err
		}
		cached.CertifiedBatch, cached.tree = batch, merkle.NewListTree(batch.Summary.BlockHashes)
	}
	index, found := protocol.FindChainBlock(cached.Body.Blocks, id)
	if !found || cached.Body.Blocks[index].Height != height {
		return nil, b.partition.newMissingBlockError(batchHeight, id, height)
	}
	return &protocol.BlockProof{Certificate: cached.Certificate, Block: &cached.Body.Blocks[index], Path: cached.tree.ProveRange(index, index+1)}, nil
}

func (p *partition) encodeBlockProof(proof *protocol.BlockProof) ([]byte, error) {
	if err := p.checkCertificate(proof.Certificate); err != nil {
		return nil, err
	}
	// Growing the buffer would allocate five times the size of a merchant's block.
	const typicalProofBytes, typicalMessageBytes = 2 << 10, 48
	capacity := typicalProofBytes + typicalMessageBytes*(len(proof.Block.Consumed)+len(proof.Block.Outgoing))
	return proof.AppendTo(make([]byte, 0, capacity)), nil
}

// attachProofs adds the available block proofs to results, up to maxProofBytes.
func (s *Server) attachProofs(ctx context.Context, request *cairnv1.SubmitRequest, results []*cairnv1.SubmitResult) {
	ctx, cancel := context.WithTimeout(ctx, proofTimeout)
	defer cancel()
	size := 0
	fetchProof := func(id protocol.ChainID, height, batchHeight uint64) []byte {
		if height == 0 || size >= maxProofBytes || ctx.Err() != nil {
			return nil
		}
		// A missing proof must not hide the result, so the error is dropped.
		chargedBytes := getBlockBytes(ctx)
		response, err := s.GetBlock(ctx, &cairnv1.GetBlockRequest{
			Chain: uint64(id), Height: height, BatchHeight: batchHeight, Encoding: cairnv1.Encoding_ENCODING_CANONICAL,
		})
		if err == nil && getBlockBytes(ctx) == chargedBytes { // Another node has sent the block.
			err = reserveResponseBytes(ctx, int64(len(response.Proof)))
		}
		if err != nil {
			if errors.Is(err, budget.ErrExhausted) {
				cancel() // Each further proof would wait for the budget too.
			}
			return nil
		}
		size += len(response.GetProof())
		return response.GetProof()
	}
	for index, result := range results {
		operation, err := decodeSubmission(request.Submissions[index])
		if err != nil {
			continue
		}
		result.Proof = fetchProof(operation.Chain, result.BlockHeight, result.BatchHeight)
		legs := apiconv.FindTransfer(operation, result).Legs
		for leg, credit := range result.Credits[:min(len(result.Credits), len(legs))] {
			credit.Proof = fetchProof(legs[leg].Recipient, credit.BlockHeight, credit.BatchHeight)
		}
	}
}
