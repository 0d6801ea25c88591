package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// streamVerifier checks the streams of other validators and archives, one after the other. An error is a failure of source.
type streamVerifier[Request, Response any] interface {
	// startStream returns a copy of prepared that asks for what the verifier needs.
	startStream(prepared *Request) *Request
	// verifyResponse returns what to send in place of received. It may leave the call with its read slot.
	verifyResponse(ctx context.Context, source *nodepool.Endpoint, received *Response) (*Response, error)
	// verifyEnd returns nil if the stream may end at the cursor.
	verifyEnd(ctx context.Context, source *nodepool.Endpoint) error
}

// idleRangeTimeout bounds each way of asking other nodes about a range without blocks.
const idleRangeTimeout = minHeightTimeout + heightQueryTimeout

var errFollowingEnded = errors.New("the stream has ended although it has follow set")

// batchStreamVerifier is the streamVerifier of StreamBatches.
type batchStreamVerifier struct {
	server  *Server
	request *cairnv1.StreamBatchesRequest
	cursor  *streamCursor
	// minimum is the height before which the current stream must not end.
	minimum uint64
}

func (v *batchStreamVerifier) startStream(prepared *cairnv1.StreamBatchesRequest) *cairnv1.StreamBatchesRequest {
	v.minimum = cmp.Or(prepared.LastBatchHeight, prepared.MinBatchHeight)
	prepared = proto.CloneOf(prepared)
	prepared.Encoding = cairnv1.Encoding_ENCODING_CANONICAL
	return prepared
}

func (v *batchStreamVerifier) verifyResponse(ctx context.Context, source *nodepool.Endpoint, received *cairnv1.StreamBatchesResponse,
) (*cairnv1.StreamBatchesResponse, error) {
	request, height := v.request, v.request.AfterBatchHeight+1
	if received.BatchHeight != height || request.LastBatchHeight > 0 && height > request.LastBatchHeight {
		return nil, fmt.Errorf("received batch %d after batch %d, with last_batch_height %d", received.BatchHeight, height-1, request.LastBatchHeight)
	}
	batch, err := v.server.verifyBatchInSlot(ctx, source, protocol.PartitionID(request.Partition), protocol.BatchHeight(height), received)
	if err == nil {
		err = v.cursor.checkHash(batch.Certificate.Header.Parent)
	}
	if err == nil && includesDecoded(request.Encoding) {
		err = renewStreamSlot(ctx)
	}
	if err != nil {
		return nil, err
	}
	return buildBatchResponse(batch, request.Encoding), nil
}

func (v *batchStreamVerifier) verifyEnd(context.Context, *nodepool.Endpoint) error {
	switch {
	case v.request.Follow && v.request.LastBatchHeight == 0:
		return errFollowingEnded
	case v.request.AfterBatchHeight < v.minimum:
		return fmt.Errorf("the stream ended at batch %d, before batch %d", v.request.AfterBatchHeight, v.minimum)
	}
	return nil
}

// chainStreamVerifier is the streamVerifier of WatchChain. Each block links to the batch of the previous one. That
// the chain has no block in a range has no proof, so the cursor passes such a range only after confirmIdleRange.
type chainStreamVerifier struct {
	server  *Server
	to      destination
	request *cairnv1.WatchChainRequest
	cursor  *streamCursor
	// minimum is the height up to which the current stream must have every block before it ends.
	minimum     uint64
	confirmedAt time.Time
}

func (v *chainStreamVerifier) startStream(prepared *cairnv1.WatchChainRequest) *cairnv1.WatchChainRequest {
	v.minimum = prepared.MinBatchHeight
	prepared = proto.CloneOf(prepared)
	prepared.Encoding = cairnv1.Encoding_ENCODING_CANONICAL
	return prepared
}

func (v *chainStreamVerifier) verifyResponse(ctx context.Context, source *nodepool.Endpoint, received *cairnv1.WatchChainResponse,
) (*cairnv1.WatchChainResponse, error) {
	if len(received.Proofs) == 0 {
		return v.verifyCursor(ctx, source, received)
	}
	request, height := v.request, received.BatchHeight
	next, err := v.cursor.scope.ResolveCursor(request.AfterBatchHeight, request.ResumeToken)
	if err != nil {
		return nil, err
	}
	response := &cairnv1.WatchChainResponse{BatchHeight: height}
	var proofs []*protocol.BlockProof
	for _, encoded := range received.Proofs {
		proof, err := v.server.verifyRemoteBlock(ctx, source, encoded, request.Chain, height)
		if err != nil {
			return nil, err
		}
		block := proof.Block
		response.TimestampMs = int64(proof.Certificate.Header.Timestamp)
		isLinked := uint64(block.PreviousBatch) <= next.Height || next.Height == 0 && response.TimestampMs < request.FromMs
		if height <= request.AfterBatchHeight || !isLinked || len(proofs) > 0 && block.Height != proofs[len(proofs)-1].Block.Height+1 {
			return nil, fmt.Errorf("block %d of chain %d in batch %d does not follow cursor %d", block.Height, request.Chain, height, request.AfterBatchHeight)
		}
		if err := next.CheckHash(block.Previous.String()); err != nil {
			return nil, err
		}
		proofs, next = append(proofs, proof), apiconv.NewCursor(height, block.ComputeHash().String())
	}
	response.ResumeToken = v.cursor.scope.FormatToken(next)
	if includesCanonical(request.Encoding) {
		response.Proofs = received.Proofs
	}
	if includesDecoded(request.Encoding) {
		if err := renewStreamSlot(ctx); err != nil {
			return nil, err
		}
		for _, proof := range proofs {
			response.Blocks = append(response.Blocks, apiconv.DescribeBlock(proof.Block, proof.Block.ComputeHash()))
		}
	}
	return response, nil
}

// verifyCursor is verifyResponse for a response without blocks.
func (v *chainStreamVerifier) verifyCursor(ctx context.Context, source *nodepool.Endpoint, received *cairnv1.WatchChainResponse,
) (*cairnv1.WatchChainResponse, error) {
	request, height := v.request, received.BatchHeight
	if height < request.AfterBatchHeight || height > request.AfterBatchHeight && time.Since(v.confirmedAt) < cursorInterval/2 {
		return &cairnv1.WatchChainResponse{BatchHeight: request.AfterBatchHeight, ResumeToken: request.ResumeToken}, nil
	}
	if err := v.confirmIdleRange(ctx, source, height); err != nil {
		return nil, err
	}
	response := &cairnv1.WatchChainResponse{BatchHeight: height, TimestampMs: received.TimestampMs, ResumeToken: received.ResumeToken}
	// Without a known hash, that of source stays: a false one can only cause a refusal.
	if known, err := v.cursor.scope.ResolveCursor(request.AfterBatchHeight, request.ResumeToken); err == nil && known.HashPrefix != "" {
		response.ResumeToken = v.cursor.scope.FormatToken(apiconv.Cursor{Height: height, HashPrefix: known.HashPrefix})
	}
	return response, nil
}

func (v *chainStreamVerifier) verifyEnd(ctx context.Context, source *nodepool.Endpoint) error {
	if v.request.Follow {
		return errFollowingEnded
	}
	return v.confirmIdleRange(ctx, source, v.minimum)
}

// confirmIdleRange returns nil if this node's replica or f+1 members, with source, know no block of the chain after the cursor up to height,
// or if source has a later block that proves it.
func (v *chainStreamVerifier) confirmIdleRange(ctx context.Context, source *nodepool.Endpoint, height uint64) error {
	s, after := v.server, v.request.AfterBatchHeight
	if height <= after {
		return nil
	}
	if !v.isIdleLocally(ctx, height) {
		membersCtx, cancel := context.WithTimeout(ctx, idleRangeTimeout)
		defer cancel()
		request := &cairnv1.WatchChainRequest{
			Chain: v.request.Chain, AfterBatchHeight: after, MinBatchHeight: height, AllowStale: true,
			Encoding: cairnv1.Encoding_ENCODING_CANONICAL, Routing: cairnv1.Routing_ROUTING_LOCAL,
		}
		compare := func(ctx context.Context, endpoint *nodepool.Endpoint) ([]bool, error) {
			next, err := fetchNextUpdate(ctx, endpoint, request)
			return []bool{err == nil && (len(next.Proofs) == 0 || next.BatchHeight > height)}, err
		}
		if !s.confirmItems(membersCtx, v.to, source.Key, 1, nodepool.ReadHedgeDelay, compare)[0] && !v.isIdleByNextBlock(ctx, source, request) {
			return fmt.Errorf("fewer than f+1 members confirm that chain %d has no block in batches %d to %d", v.request.Chain, after+1, height)
		}
	}
	v.confirmedAt = time.Now()
	return nil
}

// isIdleLocally reports false also if this node's replica cannot tell.
func (v *chainStreamVerifier) isIdleLocally(ctx context.Context, height uint64) bool {
	p := v.server.partitions[v.to.partition]
	if p == nil {
		return false
	}
	defer releaseStreamSlot(ctx)
	ctx, cancel := context.WithTimeout(exemptFromLease(ctx, exemptAlways), nodepool.ReadHedgeDelay)
	defer cancel()
	current, _, err := p.readChain(ctx, v.request.Chain, newHistoryOptions(height))
	if err != nil {
		return false
	}
	latest := current.BatchHeight()
	for uint64(latest) > height {
		if renewStreamSlot(ctx) != nil {
			return false
		}
		blocks, err := p.readChainBlocks(latest, current.ID())
		if err != nil || len(blocks) == 0 {
			return false
		}
		latest = blocks[0].Block.PreviousBatch
	}
	return uint64(latest) <= v.request.AfterBatchHeight
}

// isIdleByNextBlock reports whether source has a certified block after request.MinBatchHeight that links to the cursor.
// The members cannot confirm a range once they have pruned that block, which a long stream gives them time to do.
func (v *chainStreamVerifier) isIdleByNextBlock(ctx context.Context, source *nodepool.Endpoint, request *cairnv1.WatchChainRequest) bool {
	ctx, cancel := context.WithTimeout(ctx, idleRangeTimeout)
	defer cancel()
	next, err := fetchNextUpdate(ctx, source, request)
	if err != nil || len(next.Proofs) == 0 || next.BatchHeight <= request.MinBatchHeight {
		return false
	}
	proof, err := v.server.verifyRemoteBlock(ctx, source, next.Proofs[0], request.Chain, next.BatchHeight)
	return err == nil && uint64(proof.Block.PreviousBatch) <= request.AfterBatchHeight
}

// fetchNextUpdate returns the first response of endpoint to request that has a block or reaches request.MinBatchHeight.
func fetchNextUpdate(ctx context.Context, endpoint *nodepool.Endpoint, request *cairnv1.WatchChainRequest) (*cairnv1.WatchChainResponse, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := endpoint.Service.WatchChain(ctx, request)
	if err != nil {
		return nil, err
	}
	defer func() {
		cancel() // Close would otherwise wait for the end of the stream.
		_ = stream.Close()
	}()
	for stream.Receive() {
		if response := stream.Msg(); len(response.Proofs) > 0 || response.BatchHeight >= request.MinBatchHeight {
			return response, nil
		}
	}
	return nil, cmp.Or(stream.Err(), io.ErrUnexpectedEOF)
}
