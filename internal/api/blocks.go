package api

import (
	"cmp"
	"context"
	"sort"

	"github.com/corvane-pay/cairn/internal/apiconv"
	"github.com/corvane-pay/cairn/internal/codec"
	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

func includesDecoded(encoding cairnv1.Encoding) bool {
	return encoding != cairnv1.Encoding_ENCODING_CANONICAL
}

func includesCanonical(encoding cairnv1.Encoding) bool {
	return encoding == cairnv1.Encoding_ENCODING_CANONICAL || encoding == cairnv1.Encoding_ENCODING_BOTH
}

// indexedBlock is a block and its index in the batch's block hashes.
type indexedBlock struct {
	*protocol.Block
	index int
}

// findChainBlocks returns the blocks of chain id in batch, in height order.
func findChainBlocks(batch *protocol.CertifiedBatch, id uint64) (found []indexedBlock) {
	offset := 0
	for _, blocks := range [][]protocol.Block{batch.Body.Blocks, batch.Body.Checkpoints} {
		if index, ok := sort.Find(len(blocks), func(i int) int { return cmp.Compare(protocol.ChainID(id), blocks[i].Chain) }); ok {
			found = append(found, indexedBlock{&blocks[index], offset + index})
		}
		offset += len(blocks)
	}
	return found
}

// GetBlock implements cairnv1.CairnServiceHandler.
func (s *Server) GetBlock(ctx context.Context, request *cairnv1.GetBlockRequest) (*cairnv1.GetBlockResponse, error) {
	to := s.locateChain(request.Chain, takeRouting(&request.Routing))
	return routeCall(ctx, s, to, request, (*partition).getBlock, cairnv1.CairnServiceClient.GetBlock)
}

func (p *partition) getBlock(ctx context.Context, request *cairnv1.GetBlockRequest) (*cairnv1.GetBlockResponse, error) {
	if request.BatchHeight == 0 {
		return nil, newRequestError("batch_height must be positive")
	}
	// A stopped or refused chain answers nothing, its history included (P2, P3).
	if _, _, err := p.readChain(ctx, request.Chain, &cairnv1.ReadOptions{MinBatchHeight: request.BatchHeight}); err != nil {
		return nil, err
	}
	batch, err := p.readBatch(protocol.BatchHeight(request.BatchHeight))
	if err != nil {
		return nil, err
	}
	return p.selectBlock(batch, request)
}

// selectBlock answers a request for a block of batch.
func (p *partition) selectBlock(batch *protocol.CertifiedBatch, request *cairnv1.GetBlockRequest) (_ *cairnv1.GetBlockResponse, err error) {
	for _, block := range findChainBlocks(batch, request.Chain) {
		if uint64(block.Height) != request.Height {
			continue
		}
		response := &cairnv1.GetBlockResponse{TimestampMs: int64(batch.Certificate.Header.Timestamp)}
		if includesDecoded(request.Encoding) {
			response.Block = apiconv.DescribeBlock(block.Block, batch.Summary.BlockHashes[block.index])
		}
		if includesCanonical(request.Encoding) {
			response.Proof, err = p.encodeBlockProof(batch, block.index)
		}
		return response, err
	}
	return nil, cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_NOT_FOUND,
		"batch %d of partition %d has no block of chain %d at height %d", request.BatchHeight, p.id, request.Chain, request.Height)
}

// proveBlock returns the encoded proof of a block of batch.
func (p *partition) proveBlock(batch *protocol.CertifiedBatch, id protocol.ChainID, height protocol.BlockHeight) ([]byte, error) {
	response, err := p.selectBlock(batch, &cairnv1.GetBlockRequest{
		Chain: uint64(id), Height: uint64(height), BatchHeight: uint64(batch.Certificate.Header.Height), Encoding: cairnv1.Encoding_ENCODING_CANONICAL,
	})
	return response.GetProof(), err
}

func (p *partition) encodeBlockProof(batch *protocol.CertifiedBatch, blockIndex int) ([]byte, error) {
	if err := p.checkCertificate(batch.Certificate); err != nil {
		return nil, err
	}
	return codec.Encode(batch.ProveBlock(blockIndex)), nil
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
		response, _ := s.GetBlock(ctx, &cairnv1.GetBlockRequest{
			Chain: uint64(id), Height: height, BatchHeight: batchHeight, Encoding: cairnv1.Encoding_ENCODING_CANONICAL,
		})
		size += len(response.GetProof())
		return response.GetProof()
	}
	for index, result := range results {
		operation, err := decodeSubmission(request.Submissions[index])
		if err != nil {
			continue
		}
		result.Proof = fetchProof(operation.Chain, result.BlockHeight, result.BatchHeight)
		for leg, credit := range result.Credits[:min(len(result.Credits), len(operation.Legs))] {
			credit.Proof = fetchProof(operation.Legs[leg].Recipient, credit.BlockHeight, credit.BatchHeight)
		}
	}
}
