package api

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/formats"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// fetchBlock answers request from the proof that source returns.
func (s *proofSearch) fetchBlock(ctx context.Context, source *nodepool.Endpoint, request *cairnv1.GetBlockRequest) (*cairnv1.GetBlockResponse, error) {
	canonical := proto.CloneOf(request)
	canonical.Encoding, canonical.Routing = cairnv1.Encoding_ENCODING_CANONICAL, cairnv1.Routing_ROUTING_LOCAL
	received, err := source.Service.GetBlock(ctx, canonical)
	if err != nil {
		return nil, err
	}
	proof, err := s.verifyBlockProof(ctx, source, received.Proof, func(proof *protocol.BlockProof) bool {
		return uint64(proof.Block.Chain) == request.Chain && uint64(proof.Block.Height) == request.Height &&
			uint64(proof.Certificate.Header.Height) == request.BatchHeight
	})
	if err != nil {
		return nil, err
	}
	if includesDecoded(request.Encoding) {
		release, err := acquireReadSlot(ctx)
		if err != nil {
			return nil, err
		}
		defer release()
	}
	response := buildBlockResponse(proof, request.Encoding)
	if includesCanonical(request.Encoding) {
		response.Proof = received.Proof
	}
	return response, nil
}

// foundBlock is an answer to FindBlock. proof is nil if the request selects an entry, and both are nil if there is no such block yet.
type foundBlock struct {
	proof   *protocol.BlockProof
	encoded []byte
}

// findBlock returns the block or the entry that source proves. An archive can also prove an expiry.
func (s *proofSearch) findBlock(ctx context.Context, source *nodepool.Endpoint, request *cairnv1.FindBlockRequest) (foundBlock, error) {
	local := proto.CloneOf(request)
	local.Routing = cairnv1.Routing_ROUTING_LOCAL
	response, err := source.Service.FindBlock(ctx, local)
	found := foundBlock{encoded: response.GetProof()}
	switch {
	case cairnv1.ConvertError(err).GetReason() == cairnv1.ErrorReason_ERROR_REASON_EXPIRED && source.Archive && len(request.OperationId) > 0:
		err = s.verifyExpiry(ctx, source, protocol.ChainID(request.GetChain()), protocol.OperationID(request.OperationId))
	case err != nil:
	case len(found.encoded) == 0:
		err = errUnproven
	case request.Entry != nil:
		err = s.verifyEntryProof(ctx, source, found.encoded, request)
	default:
		found.proof, err = s.verifyBlockProof(ctx, source, found.encoded, func(proof *protocol.BlockProof) bool {
			return matchesSearch(proof.Block, request)
		})
		if err == nil {
			err = s.provePaymentSequences(ctx, source, found.proof)
		}
	}
	return found, err
}

// verifyExpiry returns a provenError if the batches of archive show that operation id of sender has expired.
func (s *proofSearch) verifyExpiry(ctx context.Context, archive *nodepool.Endpoint, sender protocol.ChainID, id protocol.OperationID) error {
	height, err := s.server.proveExpiry(ctx, archive, sender, id)
	if err != nil {
		return cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_UNAVAILABLE, "the archive's batches do not prove its answer: %v", err)
	}
	s.partition.floor.raiseTo(height)
	return provenError{newExpiryError(s.server.network, sender, id)}
}

// verifyBlockProof decodes encoded, which source has sent, and verifies that it is certified and that isMatch accepts it.
func (s *proofSearch) verifyBlockProof(ctx context.Context, source *nodepool.Endpoint, encoded []byte, isMatch func(*protocol.BlockProof) bool,
) (*protocol.BlockProof, error) {
	proof, err := formats.DecodeBlockProof(encoded)
	if err != nil {
		return nil, err
	}
	header := &proof.Certificate.Header
	return proof, s.acceptProof(ctx, source, header.Epoch, header.Height, isMatch(proof), func(verifier *protocol.Verifier) error {
		return verifier.VerifyBlockProof(proof)
	})
}

// verifyEntryProof is verifyBlockProof for the entry that request selects.
func (s *proofSearch) verifyEntryProof(ctx context.Context, source *nodepool.Endpoint, encoded []byte, request *cairnv1.FindBlockRequest) error {
	proof, err := codec.Decode[protocol.EntryProof](encoded)
	if err != nil {
		return err
	}
	leg, selector := proof.Entry.LegID, request.Entry
	isMatch := uint64(proof.Entry.Chain) == request.GetChain() && uint64(leg.Payer) == selector.Payer &&
		bytes.Equal(leg.OperationID[:], selector.OperationId) && uint32(leg.Index) == selector.Index
	return s.acceptProof(ctx, source, proof.Header.Epoch, proof.Header.Height, isMatch, func(verifier *protocol.Verifier) error {
		return verifier.VerifyEntryProof(proof)
	})
}

// acceptProof runs verify with the committee of epoch, and then raises the floor to height.
func (s *proofSearch) acceptProof(ctx context.Context, source *nodepool.Endpoint, epoch protocol.Epoch, height protocol.BatchHeight,
	isMatch bool, verify func(*protocol.Verifier) error,
) error {
	if !isMatch {
		return fmt.Errorf("the proof from batch %d does not match the request", height)
	}
	verifier, err := s.server.selectVerifier(ctx, source, epoch)
	if err == nil {
		err = verify(verifier)
	}
	if err == nil {
		s.partition.floor.raiseTo(uint64(height))
	}
	return err
}

func matchesSearch(block *protocol.Block, request *cairnv1.FindBlockRequest) bool {
	if uint64(block.Chain) != request.GetChain() {
		return false
	}
	if len(request.OperationId) > 0 {
		id := protocol.OperationID(request.OperationId)
		return slices.ContainsFunc(block.Operations, func(executed protocol.ExecutedOperation) bool { return executed.Operation.ID == id })
	}
	return slices.ContainsFunc(block.Consumed, func(message protocol.Message) bool {
		return uint64(message.Sender) == request.Sender && uint64(message.Sequence) == request.Sequence
	})
}
