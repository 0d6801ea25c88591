package api

import (
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// That a chain has no block in a range of batches has no proof. So neither stream passes on a response of another validator.

// WatchChain implements cairnv1.CairnServiceHandler.
func (s *Server) WatchChain(ctx context.Context, request *cairnv1.WatchChainRequest, stream *connect.ServerStream[cairnv1.WatchChainResponse]) error {
	getCall(ctx).allowSlowConsumer()
	id, to := protocol.ChainID(request.Chain), s.locateChain(request.Chain, takeRouting(&request.Routing))
	cursor, err := newStreamCursor(apiconv.NewChainScope(s.network.ID, id), &request.AfterBatchHeight, &request.ResumeToken)
	if err == nil {
		err = s.checkCursorHeight(to, request.AfterBatchHeight)
	}
	if err != nil {
		return err
	}
	var sentAt time.Time
	send := func(response *cairnv1.WatchChainResponse) error {
		response.Chain = request.Chain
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
	watch := &chainWatch{
		cache: s.watchedBatches, cursors: map[protocol.ChainID]*streamCursor{id: cursor},
		encoding: request.Encoding, follows: request.Follow, allowsStale: request.AllowStale && !request.Follow,
		minBatchHeight: request.MinBatchHeight, fromMs: request.FromMs, sendCursor: send,
		sendUpdates: func(updates []*cairnv1.WatchChainResponse) error {
			if len(updates) == 0 {
				return send(&cairnv1.WatchChainResponse{BatchHeight: request.AfterBatchHeight, ResumeToken: request.ResumeToken})
			}
			return send(updates[0])
		},
	}
	buildProbe := func() *cairnv1.WatchChainRequest {
		probe := proto.CloneOf(request)
		probe.Follow, probe.Encoding = false, cairnv1.Encoding_ENCODING_CANONICAL
		probe.Routing = cairnv1.Routing_ROUTING_LOCAL
		return probe
	}
	return s.routeRequest(to, route{
		serve:   func(p *partition) error { return watch.serveStream(ctx, p) },
		forward: forwardStream(ctx, request, cairnv1.CairnServiceClient.WatchChain, send),
		askOthers: probeHistory(ctx, buildProbe, cairnv1.CairnServiceClient.WatchChain,
			func(response *cairnv1.WatchChainResponse) bool { return len(response.Proofs) > 0 }),
	})
}

// WatchChains implements cairnv1.CairnServiceHandler.
func (s *Server) WatchChains(ctx context.Context, request *cairnv1.WatchChainsRequest, stream *connect.ServerStream[cairnv1.WatchChainsResponse]) error {
	getCall(ctx).allowSlowConsumer()
	to, err := s.locatePartition(request.Partition, takeRouting(&request.Routing))
	if err != nil {
		return err
	}
	cursors, err := s.resolveChainCursors(to, request.Cursors)
	if err != nil {
		return err
	}
	to.coversChain = func(id protocol.ChainID) bool { return cursors[id] != nil }
	var sentAt time.Time
	send := func(response *cairnv1.WatchChainsResponse) error {
		if len(response.Updates) == 0 && time.Since(sentAt) < cursorInterval {
			return nil
		}
		sentAt = time.Now()
		if err := stream.Send(response); err != nil {
			return err
		}
		for _, update := range response.Updates {
			cursor := cursors[protocol.ChainID(update.Chain)]
			cursor.advanceTo(cursor.normalizeToken(update.BatchHeight, &update.ResumeToken))
		}
		return nil
	}
	watch := &chainWatch{
		cache: s.watchedBatches, cursors: cursors, encoding: request.Encoding, follows: request.Follow, minBatchHeight: request.MinBatchHeight,
		sendUpdates: func(updates []*cairnv1.WatchChainResponse) error {
			return send(&cairnv1.WatchChainsResponse{Updates: updates})
		},
	}
	buildProbe := func() *cairnv1.WatchChainsRequest {
		probe := proto.CloneOf(request)
		probe.Follow, probe.Encoding = false, cairnv1.Encoding_ENCODING_CANONICAL
		probe.Routing = cairnv1.Routing_ROUTING_LOCAL
		return probe
	}
	return s.routeRequest(to, route{
		serve:   func(p *partition) error { return watch.serveStream(ctx, p) },
		forward: forwardStream(ctx, request, cairnv1.CairnServiceClient.WatchChains, send),
		askOthers: probeHistory(ctx, buildProbe, cairnv1.CairnServiceClient.WatchChains,
			func(response *cairnv1.WatchChainsResponse) bool { return len(response.Updates) > 0 }),
	})
}

// resolveChainCursors checks the cursors of a WatchChainsRequest. The results refer to their fields.
func (s *Server) resolveChainCursors(to destination, requested []*cairnv1.ChainCursor) (map[protocol.ChainID]*streamCursor, error) {
	if len(requested) == 0 || len(requested) > cairnv1.MaxWatchedChains {
		return nil, newRequestError("request has %d cursors, expected 1 to %d", len(requested), cairnv1.MaxWatchedChains)
	}
	for chunk := range slices.Chunk(requested, cairnv1.MaxReadItems) {
		if err := checkReadItems(s.network, to.partition, chunk, (*cairnv1.ChainCursor).GetChain); err != nil {
			return nil, err
		}
	}
	cursors := make(map[protocol.ChainID]*streamCursor, len(requested))
	var highest uint64
	for _, each := range requested {
		id := protocol.ChainID(each.Chain)
		if cursors[id] != nil {
			return nil, newRequestError("chain %d has more than one cursor", id)
		}
		cursor, err := newStreamCursor(apiconv.NewChainScope(s.network.ID, id), &each.AfterBatchHeight, &each.ResumeToken)
		if err != nil {
			return nil, err
		}
		cursors[id], highest = cursor, max(highest, each.AfterBatchHeight)
	}
	return cursors, s.checkCursorHeight(to, highest)
}
