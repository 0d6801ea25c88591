package api

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// forwardStream returns a function that continues a stream on other nodes. An error of send ends it.
func forwardStream[Request, Response any](ctx context.Context, s *Server, to destination, request *Request, send func(*Response) error,
	method func(cairnv1.CairnServiceClient, context.Context, *Request) (*connect.ServerStreamForClient[Response], error),
) func([]*nodepool.Endpoint) error {
	return func(candidates []*nodepool.Endpoint) error {
		var source *nodepool.Endpoint
		arrivedAt := time.Now()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		var sendErr error
		denials := s.newDenialCounter(to.partition)
		err := nodepool.Stream[Response]{
			Open: func(ctx context.Context, endpoint *nodepool.Endpoint) (*connect.ServerStreamForClient[Response], error) {
				prepared, err := prepareRequest(s, to.partition, endpoint, arrivedAt, request)
				if err != nil {
					return nil, err
				}
				source = endpoint
				return method(endpoint.Service, ctx, prepared)
			},
			Handle: func(response *Response) error {
				if err := s.acknowledgeResponse(to.partition, source, request, response); err != nil {
					return err
				}
				if err := s.publishFloor(ctx, to.partition); err != nil {
					return err
				}
				if sendErr = send(response); sendErr != nil {
					cancel() // The failure is not the source's, so another node cannot help.
				}
				return sendErr
			},
			CheckError: denials.checkError,
		}.Receive(ctx, candidates)
		return cmp.Or(sendErr, err)
	}
}

// resolveCursor replaces a request's token with its height. It refuses a height that this network
// has not reached: once it has, a stream would silently skip the batches up to that height.
func (s *Server) resolveCursor(to destination, scope apiconv.CursorScope, height *uint64, token *string) (err error) {
	if *height, err = scope.ResolveCursor(*height, *token); err != nil {
		return err
	}
	*token = ""
	p := s.partitions[to.partition]
	if p == nil || *height <= uint64(p.replica.Status().Consensus.CertifiedHeight)+1 {
		return nil
	}
	// After a failed survey, the stream itself fails with a retryable error.
	if limit, err := s.surveyHeight(to.partition, time.Now()); err == nil && *height > limit {
		return newRequestError("cursor %d is above batch %d, the latest of partition %d: it is from another network or partition", *height, limit-1, to.partition)
	}
	return nil
}

// waitForBatch returns the partition's height once it is above height.
func (p *partition) waitForBatch(ctx context.Context, height uint64) (uint64, error) {
	for {
		nextBatch := p.watchNextBatch()
		position, err := p.readPosition(ctx, nil)
		if err != nil || position.BatchHeight > height {
			return position.GetBatchHeight(), err
		}
		select {
		case <-ctx.Done():
			return 0, ctx.Err()
		case <-nextBatch:
		case <-time.After(cursorInterval): // A partition that stops applies no batch.
		}
	}
}

// StreamBatches implements cairnv1.CairnServiceHandler.
func (s *Server) StreamBatches(ctx context.Context, request *cairnv1.StreamBatchesRequest, stream *connect.ServerStream[cairnv1.StreamBatchesResponse]) error {
	to, err := s.locatePartition(request.Partition, takeRouting(&request.Routing))
	if err != nil {
		return err
	}
	scope := apiconv.NewPartitionScope(s.network.ID, to.partition)
	if err := s.resolveCursor(to, scope, &request.AfterBatchHeight, &request.ResumeToken); err != nil {
		return err
	}
	send := func(response *cairnv1.StreamBatchesResponse) error {
		response.ResumeToken = scope.FormatToken(response.BatchHeight)
		if err := stream.Send(response); err != nil {
			return err
		}
		request.AfterBatchHeight = response.BatchHeight
		return nil
	}
	return s.serveOrForward(to, func(p *partition) error { return p.streamBatches(ctx, request, send) },
		forwardStream(ctx, s, to, request, send, cairnv1.CairnServiceClient.StreamBatches))
}

// streamBatches relies on send to advance request.AfterBatchHeight.
func (p *partition) streamBatches(ctx context.Context, request *cairnv1.StreamBatchesRequest, send func(*cairnv1.StreamBatchesResponse) error) error {
	// A range with an explicit end does not depend on the node being current.
	position, err := p.readPosition(ctx, &cairnv1.ReadOptions{
		MinBatchHeight: max(request.AfterBatchHeight, request.MinBatchHeight), AllowStale: request.LastBatchHeight > 0,
	})
	if err != nil {
		return err
	}
	defer releaseStreamSlot(ctx)
	applied := position.BatchHeight
	last := cmp.Or(request.LastBatchHeight, applied)
	if request.Follow && request.LastBatchHeight == 0 {
		last = math.MaxUint64
	}
	for request.AfterBatchHeight < last {
		if request.AfterBatchHeight == applied {
			if applied, err = p.waitForBatch(ctx, applied); err != nil {
				return err
			}
		}
		if p.needsReadSlot(request.AfterBatchHeight+1, request.Encoding) {
			if err := renewStreamSlot(ctx); err != nil {
				return err
			}
		}
		batch, err := p.readBatch(protocol.BatchHeight(request.AfterBatchHeight + 1))
		if err != nil {
			return err
		}
		response, err := p.describeBatch(batch, request.Encoding)
		if err == nil {
			err = send(response)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (p *partition) describeBatch(batch *protocol.CertifiedBatch, encoding cairnv1.Encoding) (*cairnv1.StreamBatchesResponse, error) {
	if err := p.checkCertificate(batch.Certificate); err != nil {
		return nil, err
	}
	response := &cairnv1.StreamBatchesResponse{BatchHeight: uint64(batch.Certificate.Header.Height)}
	if includesDecoded(encoding) {
		response.Batch = apiconv.DescribeBatch(batch)
	}
	if includesCanonical(encoding) {
		response.Certificate, response.Body = codec.Encode(batch.Certificate), batch.Summary.Encoded
	}
	return response, nil
}

// WatchChain implements cairnv1.CairnServiceHandler.
func (s *Server) WatchChain(ctx context.Context, request *cairnv1.WatchChainRequest, stream *connect.ServerStream[cairnv1.WatchChainResponse]) error {
	to := s.locateChain(request.Chain, takeRouting(&request.Routing))
	scope := apiconv.NewChainScope(s.network.ID, protocol.ChainID(request.Chain))
	if err := s.resolveCursor(to, scope, &request.AfterBatchHeight, &request.ResumeToken); err != nil {
		return err
	}
	var sentAt time.Time
	send := func(response *cairnv1.WatchChainResponse) error {
		if len(response.Blocks)+len(response.Proofs) > 0 || time.Since(sentAt) >= cursorInterval {
			sentAt, response.ResumeToken = time.Now(), scope.FormatToken(response.BatchHeight)
			if err := stream.Send(response); err != nil {
				return err
			}
		}
		request.AfterBatchHeight = response.BatchHeight
		return nil
	}
	return s.serveOrForward(to, func(p *partition) error { return p.watchChain(ctx, request, send) },
		forwardStream(ctx, s, to, request, send, cairnv1.CairnServiceClient.WatchChain))
}

// watchChain relies on send to advance request.AfterBatchHeight and to limit the
// rate of responses without blocks.
func (p *partition) watchChain(ctx context.Context, request *cairnv1.WatchChainRequest, send func(*cairnv1.WatchChainResponse) error) error {
	for {
		current, position, err := p.readChain(ctx, request.Chain, &cairnv1.ReadOptions{MinBatchHeight: max(request.AfterBatchHeight, request.MinBatchHeight)})
		if err != nil {
			return err
		}
		if err := p.sendChainBlocks(ctx, request, current.BatchHeight(), send); err != nil {
			return err
		}
		err = send(&cairnv1.WatchChainResponse{BatchHeight: position.BatchHeight, TimestampMs: position.TimestampMs})
		if err != nil || !request.Follow {
			return err
		}
		if _, err := p.waitForBatch(ctx, position.BatchHeight); err != nil {
			return err
		}
	}
}

// sendChainBlocks sends the chain's blocks from the cursor to the batch at latest. It
// finds them by following each block's link to the previous one, so it reads no
// batch without a block of the chain, and the pruning of such batches is harmless.
func (p *partition) sendChainBlocks(ctx context.Context, request *cairnv1.WatchChainRequest, latest protocol.BatchHeight, send func(*cairnv1.WatchChainResponse) error) error {
	defer releaseStreamSlot(ctx)
	var heights []protocol.BatchHeight
	for height := latest; uint64(height) > request.AfterBatchHeight; {
		if err := renewStreamSlot(ctx); err != nil {
			return err
		}
		blocks, err := p.readChainBlocks(height, protocol.ChainID(request.Chain))
		if err != nil {
			return err
		}
		if len(blocks) == 0 {
			return fmt.Errorf("batch %d of partition %d lacks the linked block of chain %d", height, p.id, request.Chain)
		}
		heights, height = append(heights, height), blocks[0].Block.PreviousBatch
		// The client sees that the node is alive while a long search runs.
		if err := send(&cairnv1.WatchChainResponse{BatchHeight: request.AfterBatchHeight}); err != nil {
			return err
		}
	}
	for _, height := range slices.Backward(heights) {
		if err := renewStreamSlot(ctx); err != nil {
			return err
		}
		blocks, err := p.readChainBlocks(height, protocol.ChainID(request.Chain))
		if err != nil {
			return err
		}
		response := &cairnv1.WatchChainResponse{BatchHeight: uint64(height)}
		for _, block := range blocks {
			response.TimestampMs = int64(block.Certificate.Header.Timestamp)
			if includesDecoded(request.Encoding) {
				response.Blocks = append(response.Blocks, apiconv.DescribeBlock(block.Block, block.Block.ComputeHash()))
			}
			if includesCanonical(request.Encoding) {
				proof, err := p.encodeBlockProof(block)
				if err != nil {
					return err
				}
				response.Proofs = append(response.Proofs, proof)
			}
		}
		if err := send(response); err != nil {
			return err
		}
	}
	return nil
}
