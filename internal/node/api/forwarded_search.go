package api

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"connectrpc.com/connect"

	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// errNoBlock stands for an empty FindBlockResponse while that is counted as a denial.
var errNoBlock = cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_NOT_FOUND, "there is no such block yet")

// isNoBlock reports whether err wraps errNoBlock itself. errors.Is would compare only the reason.
func isNoBlock(err error) bool { return cairnv1.ConvertError(err) == errNoBlock }

// forwardedBlock is one node's answer to FindBlock. proof is nil if the request selects an entry.
type forwardedBlock struct {
	proof   *protocol.BlockProof
	encoded []byte
}

// forwardBlockSearch is fetchBlock on candidates. It verifies a block or an entry, and an archive's report
// of an expiry. Any other answer is a denial.
func (s *Server) forwardBlockSearch(ctx context.Context, to destination, candidates []*nodepool.Endpoint, request *cairnv1.FindBlockRequest,
) (*protocol.BlockProof, []byte, error) {
	call := buildForwardedCall(ctx, s, to, request, cairnv1.CairnServiceClient.FindBlock)
	var refusal, provenExpiry atomic.Pointer[error]
	findBlock := func(ctx context.Context, endpoint *nodepool.Endpoint) (forwardedBlock, error) {
		response, err := call(ctx, endpoint)
		switch failure := cairnv1.ConvertError(err); {
		case err == nil && len(response.Proof) == 0:
			err = errNoBlock
		case err == nil:
			return s.verifyFoundBlock(ctx, to.partition, endpoint, request, response.Proof)
		case failure.Reason == cairnv1.ErrorReason_ERROR_REASON_EXPIRED && endpoint.Archive && endpoint.Key != s.config.Self.Key && len(request.OperationId) > 0:
			if err = s.proveExpiry(ctx, endpoint, protocol.ChainID(request.GetChain()), protocol.OperationID(request.OperationId)); err != nil {
				return forwardedBlock{}, cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_UNAVAILABLE, "the archive's batches do not prove its answer: %v", err)
			}
			provenExpiry.Store(new(endpoint.WrapError(reclassifyError(failure))))
		case reclassifyError(failure).Retryable && failure.Reason != cairnv1.ErrorReason_ERROR_REASON_UNAVAILABLE:
			refusal.Store(new(endpoint.WrapError(reclassifyError(failure))))
		}
		return forwardedBlock{}, err
	}
	answer, err := forwardRead(ctx, s, to.partition, candidates, nodepool.ReadHedgeDelay, findBlock)
	switch {
	case isNoBlock(err):
		err = nil
	case err == nil && provenExpiry.Load() != nil:
		err = *provenExpiry.Load()
	case cairnv1.ConvertError(err).GetReason() == cairnv1.ErrorReason_ERROR_REASON_PRUNED && refusal.Load() != nil:
		err = *refusal.Load() // That node may have the block.
	}
	return answer.proof, answer.encoded, err
}

// verifyFoundBlock checks that encoded is certified and answers request, and then acknowledges its height.
func (s *Server) verifyFoundBlock(ctx context.Context, id protocol.PartitionID, endpoint *nodepool.Endpoint, request *cairnv1.FindBlockRequest, encoded []byte,
) (forwardedBlock, error) {
	var (
		answer      = forwardedBlock{encoded: encoded}
		epoch       protocol.Epoch
		height      protocol.BatchHeight
		isMatch     bool
		verifyProof func(*protocol.Verifier) error
	)
	if selector := request.Entry; selector != nil {
		proof, err := codec.Decode[protocol.EntryProof](encoded)
		if err != nil {
			return answer, err
		}
		leg := proof.Entry.LegID
		isMatch = uint64(proof.Entry.Chain) == request.GetChain() && uint64(leg.Payer) == selector.Payer &&
			bytes.Equal(leg.OperationID[:], selector.OperationId) && uint32(leg.Index) == selector.Index
		epoch, height = proof.Header.Epoch, proof.Header.Height
		verifyProof = func(verifier *protocol.Verifier) error { return verifier.VerifyEntryProof(proof) }
	} else {
		proof, err := codec.Decode[protocol.BlockProof](encoded)
		if err != nil {
			return answer, err
		}
		answer.proof, isMatch = proof, matchesSearch(proof.Block, request)
		epoch, height = proof.Certificate.Header.Epoch, proof.Certificate.Header.Height
		verifyProof = func(verifier *protocol.Verifier) error { return verifier.VerifyBlockProof(proof) }
	}
	if !isMatch {
		return answer, fmt.Errorf("the proof from batch %d does not match the request", height)
	}
	verifier, err := s.selectVerifier(ctx, endpoint, epoch)
	if err == nil {
		err = verifyProof(verifier)
	} else if endpoint.Key == s.config.Self.Key {
		err = nil // That node has verified it under an earlier trust root.
	}
	if err == nil {
		s.raiseFloor(id, endpoint, uint64(height))
	}
	return answer, err
}

func matchesSearch(block *protocol.Block, request *cairnv1.FindBlockRequest) bool {
	if uint64(block.Chain) != request.GetChain() {
		return false
	}
	if len(request.OperationId) > 0 {
		return hasOperation(block, protocol.OperationID(request.OperationId))
	}
	return slices.ContainsFunc(block.Consumed, func(message protocol.Message) bool {
		return uint64(message.Sender) == request.Sender && uint64(message.Sequence) == request.Sequence
	})
}

func hasOperation(block *protocol.Block, id protocol.OperationID) bool {
	return slices.ContainsFunc(block.Operations, func(executed protocol.ExecutedOperation) bool { return executed.Operation.ID == id })
}

// selectVerifier returns the verifier for a certificate of epoch that endpoint has sent.
func (s *Server) selectVerifier(ctx context.Context, endpoint *nodepool.Endpoint, epoch protocol.Epoch) (*protocol.Verifier, error) {
	switch verifier := s.config.Verifier; {
	case verifier.IsBeforeTrustRoot(epoch):
		return s.earlierEpochs.loadVerifier(ctx, s)
	case epoch > verifier.LatestEpoch().Epoch:
		return verifier, s.fetchEpochChanges(ctx, endpoint)
	default:
		return verifier, nil
	}
}

// visitRemoteBatches passes the verified batches of endpoint from first to visit, which must report isDone by last.
func (s *Server) visitRemoteBatches(ctx context.Context, endpoint *nodepool.Endpoint, partition protocol.PartitionID, first, last uint64,
	visit func(*protocol.CertifiedBatch) (isDone bool, err error),
) error {
	ctx, cancel := context.WithCancel(nodepool.WithSizeCheck(ctx, nil)) // The batches are no part of a response.
	defer cancel()
	height, isDone := protocol.BatchHeight(first), false
	err := nodepool.Stream[cairnv1.StreamBatchesResponse]{
		Open: func(ctx context.Context, endpoint *nodepool.Endpoint) (*connect.ServerStreamForClient[cairnv1.StreamBatchesResponse], error) {
			return endpoint.Service.StreamBatches(ctx, &cairnv1.StreamBatchesRequest{
				Partition: uint32(partition), AfterBatchHeight: first - 1, LastBatchHeight: last,
				Encoding: cairnv1.Encoding_ENCODING_CANONICAL, Routing: cairnv1.Routing_ROUTING_LOCAL,
			})
		},
		Handle: func(response *cairnv1.StreamBatchesResponse) error {
			batch, err := s.verifyBatchInSlot(ctx, endpoint, partition, height, response)
			if err != nil {
				return err
			}
			height++
			if isDone, err = visit(batch); isDone {
				cancel()
			}
			return cmp.Or(err, ctx.Err())
		},
	}.Receive(ctx, []*nodepool.Endpoint{endpoint})
	if isDone {
		return nil
	}
	return cmp.Or(err, errors.New("the stream of batches ended early"))
}

// verifyBatchInSlot is verifyRemoteBatch for any epoch, charged to the client of ctx.
func (s *Server) verifyBatchInSlot(ctx context.Context, endpoint *nodepool.Endpoint, partition protocol.PartitionID, height protocol.BatchHeight,
	response *cairnv1.StreamBatchesResponse,
) (*protocol.CertifiedBatch, error) {
	certificate, err := codec.Decode[protocol.Certificate](response.Certificate)
	if err != nil {
		return nil, err
	}
	verifier, err := s.selectVerifier(ctx, endpoint, certificate.Header.Epoch)
	if err != nil {
		return nil, err
	}
	release, err := acquireReadSlot(ctx)
	if err != nil {
		return nil, err
	}
	defer release()
	return verifyRemoteBatch(verifier, partition, height, response)
}
