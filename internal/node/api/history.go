package api

import (
	"cmp"
	"context"
	"time"

	"connectrpc.com/connect"

	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// streamCursor keeps the cursor fields of a stream's request at the point from which any node can resume.
type streamCursor struct {
	scope  apiconv.CursorScope
	height *uint64
	// token is empty unless the cursor has a hash.
	token *string
}

func (c *streamCursor) advanceTo(cursor apiconv.Cursor) {
	*c.height, *c.token = cursor.Height, ""
	if cursor.HashPrefix != "" {
		*c.token = c.scope.FormatToken(cursor)
	}
}

// checkHash is Cursor.CheckHash at the current position.
func (c *streamCursor) checkHash(hash protocol.Hash) error {
	cursor, err := c.scope.ResolveCursor(*c.height, *c.token)
	return cmp.Or(err, cursor.CheckHash(hash.String()))
}

// normalizeToken rewrites the token of a response at height, which may be another node's, and returns its cursor.
func (c *streamCursor) normalizeToken(height uint64, token *string) apiconv.Cursor {
	cursor, err := c.scope.ResolveCursor(0, *token)
	if err != nil || cursor.Height != height {
		cursor = apiconv.Cursor{Height: height}
	}
	*token = c.scope.FormatToken(cursor)
	return cursor
}

// newStreamCursor sets a request's height to that of its token.
func newStreamCursor(scope apiconv.CursorScope, height *uint64, token *string) (*streamCursor, error) {
	start, err := scope.ResolveCursor(*height, *token)
	if err != nil {
		return nil, err
	}
	cursor := &streamCursor{scope, height, token}
	cursor.advanceTo(start)
	return cursor, nil
}

// checkCursorHeight refuses a height that this network has not reached: once it has, a stream would silently skip the batches up to it.
func (s *Server) checkCursorHeight(to destination, height uint64) error {
	p := s.partitions[to.partition]
	if p == nil || height <= uint64(p.replica.Status().Consensus.CertifiedHeight)+1 {
		return nil
	}
	// After a failed survey, the stream itself fails with a retryable error.
	limit, err := s.surveys[p.id].cursors.getHeight(minCursorSurveyInterval, func() (uint64, error) { return s.runSurvey(p.id) })
	if err == nil && height > limit {
		return newRequestError("cursor %d is above batch %d, the latest of partition %d: it is from another network or partition, or from before a recovery",
			height, limit, to.partition)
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
	cursor, err := newStreamCursor(scope, &request.AfterBatchHeight, &request.ResumeToken)
	if err == nil {
		err = s.checkCursorHeight(to, request.AfterBatchHeight)
	}
	if err != nil {
		return err
	}
	send := func(response *cairnv1.StreamBatchesResponse) error {
		next := cursor.normalizeToken(response.BatchHeight, &response.ResumeToken)
		if err := stream.Send(response); err != nil {
			return err
		}
		cursor.advanceTo(next)
		return nil
	}
	return s.routeRequest(to, route{
		serve:     func(p *partition) error { return p.streamBatches(ctx, request, cursor, send) },
		forward:   forwardStream(ctx, request, cairnv1.CairnServiceClient.StreamBatches, send),
		askOthers: func(search *proofSearch) error { return search.streamBatches(ctx, request, cursor, send) },
	})
}

// streamBatches relies on send to advance request.AfterBatchHeight.
func (p *partition) streamBatches(ctx context.Context, request *cairnv1.StreamBatchesRequest, cursor *streamCursor, send func(*cairnv1.StreamBatchesResponse) error) error {
	// A range with an explicit end does not depend on the node being current.
	position, err := p.readPosition(ctx, &cairnv1.ReadOptions{
		MinBatchHeight: max(request.AfterBatchHeight, request.MinBatchHeight), AllowStale: request.LastBatchHeight > 0,
	})
	if err != nil {
		return err
	}
	defer releaseStreamSlot(ctx)
	applied := position.BatchHeight
	if !request.Follow {
		request.LastBatchHeight = cmp.Or(request.LastBatchHeight, applied) // Another node can prove a range with an end.
	}
	for request.AfterBatchHeight < request.LastBatchHeight || request.Follow && request.LastBatchHeight == 0 {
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
		if err == nil {
			err = p.checkBatchNotStopped(batch)
		}
		if err != nil {
			return err
		}
		header := &batch.Certificate.Header
		if err := cursor.checkHash(header.Parent); err != nil {
			return cmp.Or(p.checkCertificate(batch.Certificate), err)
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

func (p *partition) describeBatch(batch *engine.Batch, encoding cairnv1.Encoding) (*cairnv1.StreamBatchesResponse, error) {
	if err := p.checkCertificate(batch.Certificate); err != nil {
		return nil, err
	}
	return buildBatchResponse(batch, encoding)
}

// buildBatchResponse needs a batch whose certificate has been verified.
func buildBatchResponse(batch *engine.Batch, encoding cairnv1.Encoding) (*cairnv1.StreamBatchesResponse, error) {
	header := &batch.Certificate.Header
	response := &cairnv1.StreamBatchesResponse{BatchHeight: uint64(header.Height)}
	response.ResumeToken = apiconv.NewPartitionScope(header.Network, header.Partition).FormatToken(apiconv.NewCursor(response.BatchHeight, header.ComputeHash().String()))
	if includesDecoded(encoding) {
		decoded, err := engine.UnwrapBatch(batch)
		if err != nil {
			return nil, err
		}
		response.Batch = apiconv.DescribeBatch(decoded)
	}
	if includesCanonical(encoding) {
		response.Certificate, response.Body = codec.Encode(batch.Certificate), batch.Body.Encoded()
	}
	return response, nil
}
