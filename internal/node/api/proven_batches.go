package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"

	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

var errStreamEndedEarly = errors.New("the stream of batches ended early")

// streamBatches continues request on the sources, and verifies each batch. send must advance cursor.
func (s *proofSearch) streamBatches(ctx context.Context, request *cairnv1.StreamBatchesRequest, cursor *streamCursor,
	send func(*cairnv1.StreamBatchesResponse) error,
) error {
	if request.LastBatchHeight == 0 && !request.Follow {
		return s.failure // That the stream has reached the latest batch has no proof.
	}
	return relayStream(ctx, send, func(ctx context.Context, send func(*cairnv1.StreamBatchesResponse) error) error {
		var source *nodepool.Endpoint
		hasEnded := func() bool { return request.LastBatchHeight > 0 && request.AfterBatchHeight >= request.LastBatchHeight }
		err := nodepool.Stream[cairnv1.StreamBatchesResponse]{
			Open: func(ctx context.Context, endpoint *nodepool.Endpoint) (*batchStream, error) {
				source = endpoint
				return openBatchStream(ctx, source, s.partition.id, request.AfterBatchHeight, request.LastBatchHeight)
			},
			Handle: func(received *cairnv1.StreamBatchesResponse) error {
				if hasEnded() {
					return fmt.Errorf("the stream continues after last_batch_height %d", request.LastBatchHeight)
				}
				defer releaseStreamSlot(ctx)
				response, err := s.verifyNextBatch(ctx, source, received, cursor, request.Encoding)
				if err != nil {
					return err
				}
				return send(response)
			},
			CheckError: func(source *nodepool.Endpoint, err error) error {
				if hasEnded() {
					return nil
				}
				return s.recordError(source, cmp.Or(err, errStreamEndedEarly))
			},
		}.Receive(ctx, s.sources)
		return s.explainError(err)
	})
}

// verifyNextBatch returns the response for the batch after cursor, which received must hold. It may leave the call with its read slot.
func (s *proofSearch) verifyNextBatch(ctx context.Context, source *nodepool.Endpoint, received *cairnv1.StreamBatchesResponse,
	cursor *streamCursor, encoding cairnv1.Encoding,
) (*cairnv1.StreamBatchesResponse, error) {
	// The node may have started and then stopped a chain since the stream was opened. That ends the search, as it would prevent a new one.
	if err := s.partition.checkNotStopped(matchEveryChain); err != nil {
		return nil, provenError{err}
	}
	height := *cursor.height + 1
	batch, err := s.server.verifyBatchInSlot(ctx, source, s.partition.id, protocol.BatchHeight(height), received)
	if err != nil {
		return nil, err
	}
	if err := cursor.checkHash(batch.Certificate.Header.Parent); err != nil {
		return nil, provenError{err}
	}
	if includesDecoded(encoding) {
		if err := renewStreamSlot(ctx); err != nil {
			return nil, err
		}
	}
	s.partition.floor.raiseTo(height)
	return buildBatchResponse(batch, encoding)
}

type batchStream = connect.ServerStreamForClient[cairnv1.StreamBatchesResponse]

// openBatchStream asks source for its own batches from after+1 to last or, if last is 0, without an end.
func openBatchStream(ctx context.Context, source *nodepool.Endpoint, partition protocol.PartitionID, after, last uint64) (*batchStream, error) {
	return source.Service.StreamBatches(ctx, &cairnv1.StreamBatchesRequest{
		Partition: uint32(partition), AfterBatchHeight: after, LastBatchHeight: last, Follow: last == 0,
		Encoding: cairnv1.Encoding_ENCODING_CANONICAL, Routing: cairnv1.Routing_ROUTING_LOCAL,
	})
}

// visitRemoteBatches passes the verified batches of endpoint from first to visit, which must report isDone by last.
func (s *Server) visitRemoteBatches(ctx context.Context, endpoint *nodepool.Endpoint, partition protocol.PartitionID, first, last uint64,
	visit func(*engine.Batch) (isDone bool, err error),
) error {
	ctx, cancel := context.WithCancel(nodepool.WithSizeCheck(ctx, nil)) // The batches are no part of a response.
	defer cancel()
	height, isDone := protocol.BatchHeight(first), false
	err := nodepool.Stream[cairnv1.StreamBatchesResponse]{
		Open: func(ctx context.Context, endpoint *nodepool.Endpoint) (*batchStream, error) {
			return openBatchStream(ctx, endpoint, partition, first-1, last)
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
	return cmp.Or(err, errStreamEndedEarly)
}

// verifyBatchInSlot is verifyRemoteBatch for any epoch, charged to the client of ctx.
func (s *Server) verifyBatchInSlot(ctx context.Context, endpoint *nodepool.Endpoint, partition protocol.PartitionID, height protocol.BatchHeight,
	response *cairnv1.StreamBatchesResponse,
) (*engine.Batch, error) {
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
