package api

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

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

// resolveCursor sets a request's height to that of its token. It refuses a height that this network
// has not reached: once it has, a stream would silently skip the batches up to that height.
func (s *Server) resolveCursor(to destination, scope apiconv.CursorScope, height *uint64, token *string) (*streamCursor, error) {
	start, err := scope.ResolveCursor(*height, *token)
	if err != nil {
		return nil, err
	}
	cursor := &streamCursor{scope, height, token}
	cursor.advanceTo(start)
	p := s.partitions[to.partition]
	if p == nil || *height <= uint64(p.replica.Status().Consensus.CertifiedHeight)+1 {
		return cursor, nil
	}
	// After a failed survey, the stream itself fails with a retryable error.
	limit, err := s.surveys[p.id].cursors.getHeight(minCursorSurveyInterval, func() (uint64, error) { return s.runSurvey(p.id) })
	if err == nil && *height > limit {
		return nil, newRequestError("cursor %d is above batch %d, the latest of partition %d: it is from another network or partition, or from before a recovery",
			*height, limit, to.partition)
	}
	return cursor, nil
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
	cursor, err := s.resolveCursor(to, scope, &request.AfterBatchHeight, &request.ResumeToken)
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

// WatchChain implements cairnv1.CairnServiceHandler.
func (s *Server) WatchChain(ctx context.Context, request *cairnv1.WatchChainRequest, stream *connect.ServerStream[cairnv1.WatchChainResponse]) error {
	to := s.locateChain(request.Chain, takeRouting(&request.Routing))
	scope := apiconv.NewChainScope(s.network.ID, protocol.ChainID(request.Chain))
	cursor, err := s.resolveCursor(to, scope, &request.AfterBatchHeight, &request.ResumeToken)
	if err != nil {
		return err
	}
	var sentAt time.Time
	send := func(response *cairnv1.WatchChainResponse) error {
		next := cursor.normalizeToken(response.BatchHeight, &response.ResumeToken)
		if len(response.Blocks)+len(response.Proofs) > 0 || time.Since(sentAt) >= cursorInterval {
			sentAt = time.Now()
			if err := stream.Send(response); err != nil {
				return err
			}
		}
		cursor.advanceTo(next)
		return nil
	}
	buildProbe := func() *cairnv1.WatchChainRequest {
		probe := proto.CloneOf(request)
		probe.Follow, probe.Encoding = false, cairnv1.Encoding_ENCODING_CANONICAL
		probe.Routing = cairnv1.Routing_ROUTING_LOCAL
		return probe
	}
	// That a chain has no block in a range of batches has no proof.
	return s.routeRequest(to, route{
		serve:   func(p *partition) error { return p.watchChain(ctx, request, cursor, send) },
		forward: forwardStream(ctx, request, cairnv1.CairnServiceClient.WatchChain, send),
		askOthers: probeHistory(ctx, buildProbe, cairnv1.CairnServiceClient.WatchChain,
			func(response *cairnv1.WatchChainResponse) bool { return len(response.Proofs) > 0 }),
	})
}

// watchChain relies on send to advance request.AfterBatchHeight and to limit the
// rate of responses without blocks.
func (p *partition) watchChain(ctx context.Context, request *cairnv1.WatchChainRequest, cursor *streamCursor, send func(*cairnv1.WatchChainResponse) error) error {
	allowsStale := request.AllowStale && !request.Follow
	for {
		current, position, err := p.readChain(ctx, request.Chain, &cairnv1.ReadOptions{
			MinBatchHeight: max(request.AfterBatchHeight, request.MinBatchHeight), AllowStale: allowsStale,
		})
		if err != nil {
			return err
		}
		if err := p.sendChainBlocks(ctx, request, cursor, current, send); err != nil {
			return err
		}
		token := cursor.scope.FormatToken(apiconv.NewCursor(position.BatchHeight, current.BlockHash().String()))
		err = send(&cairnv1.WatchChainResponse{BatchHeight: position.BatchHeight, TimestampMs: position.TimestampMs, ResumeToken: token})
		if err != nil || !request.Follow {
			return err
		}
		if _, err := p.waitForBatch(ctx, position.BatchHeight); err != nil {
			return err
		}
	}
}

// sendChainBlocks sends the chain's blocks from the cursor to the latest of current. It
// finds them by following each block's link to the previous one, so it reads no
// batch without a block of the chain, and the pruning of such batches is harmless.
func (p *partition) sendChainBlocks(ctx context.Context, request *cairnv1.WatchChainRequest, cursor *streamCursor, current engine.Chain,
	send func(*cairnv1.WatchChainResponse) error,
) error {
	defer releaseStreamSlot(ctx)
	var heights []protocol.BatchHeight
	hashAtCursor := current.BlockHash()
	for height := current.BatchHeight(); uint64(height) > request.AfterBatchHeight; {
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
		heights, height, hashAtCursor = append(heights, height), blocks[0].Block.PreviousBatch, blocks[0].Block.Previous
		if request.AfterBatchHeight == 0 && int64(blocks[0].Certificate.Header.Timestamp) < request.FromMs {
			break // This block proves that the earlier ones precede FromMs too.
		}
		// The client sees that the node is alive while a long search runs.
		if err := send(&cairnv1.WatchChainResponse{BatchHeight: request.AfterBatchHeight, ResumeToken: request.ResumeToken}); err != nil {
			return err
		}
	}
	if err := cursor.checkHash(hashAtCursor); err != nil {
		return err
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
			hash := block.Block.ComputeHash()
			response.ResumeToken = cursor.scope.FormatToken(apiconv.NewCursor(response.BatchHeight, hash.String()))
			if includesDecoded(request.Encoding) {
				response.Blocks = append(response.Blocks, apiconv.DescribeBlock(block.Block, hash))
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
