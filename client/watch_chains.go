package client

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// ChainCursor is where WatchChains starts for one chain. After and ResumeToken are as in StreamOptions.
type ChainCursor struct {
	Chain       ChainID
	After       BatchHeight
	ResumeToken string
}

// WatchChains is WatchChain for any number of chains, with one stream for each partition and each 10,000 chains. It calls
// visit from one goroutine at a time, and only for updates with blocks. Those of one chain are in order and have no gap.
// options must have no cursor. The first error of any stream ends them all.
func (c *Client) WatchChains(ctx context.Context, cursors []ChainCursor, options StreamOptions, visit func(ChainID, ChainUpdate) error) error {
	if options.After != 0 || options.ResumeToken != "" {
		return cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_INVALID_REQUEST, "WatchChains takes After and ResumeToken from each ChainCursor, not from options")
	}
	watches, err := c.groupChainCursors(cursors)
	if err != nil {
		return err
	}
	var visitMutex sync.Mutex
	var visitErr error
	streams, ctx := errgroup.WithContext(ctx)
	for _, watch := range watches {
		streams.Go(func() error {
			return watch.receiveUpdates(ctx, options, func(updates []ChainUpdate) error {
				visitMutex.Lock()
				defer visitMutex.Unlock()
				for index := 0; index < len(updates) && visitErr == nil; index++ {
					visitErr = visit(ChainID(updates[index].Blocks[0].Chain), updates[index])
				}
				return visitErr
			})
		})
	}
	return streams.Wait()
}

// chainsWatch is one stream of WatchChains.
type chainsWatch struct {
	client    *Client
	partition PartitionID
	cursors   map[ChainID]apiconv.Cursor
	// updateCount is the number of updates that have been verified.
	updateCount uint64
	minHeight   uint64
}

func (c *Client) groupChainCursors(cursors []ChainCursor) (watches []*chainsWatch, err error) {
	open, isListed := map[PartitionID]*chainsWatch{}, map[ChainID]bool{}
	for _, each := range cursors {
		if isListed[each.Chain] {
			return nil, cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_INVALID_REQUEST, "chain %d has more than one cursor", each.Chain)
		}
		isListed[each.Chain] = true
		partition := c.network.PartitionOf(each.Chain)
		if open[partition] == nil || len(open[partition].cursors) == cairnv1.MaxWatchedChains {
			open[partition] = &chainsWatch{client: c, partition: partition, cursors: map[ChainID]apiconv.Cursor{}}
			watches = append(watches, open[partition])
		}
		scope := apiconv.NewChainScope(c.network.ID, each.Chain)
		if open[partition].cursors[each.Chain], err = scope.ResolveCursor(uint64(each.After), each.ResumeToken); err != nil {
			return nil, fmt.Errorf("cursor of chain %d: %w", each.Chain, err)
		}
	}
	return watches, nil
}

func (w *chainsWatch) receiveUpdates(ctx context.Context, options StreamOptions, visit func([]ChainUpdate) error) (err error) {
	if w.minHeight, err = w.client.getMinStreamHeight(ctx, w.partition, options); err != nil {
		return err
	}
	if options.Validator == nil {
		options.checkError = func(err error) error { return w.checkDenial(ctx, err) }
	}
	return receiveStream(ctx, w.client, w.partition, options, visit, func() uint64 { return w.updateCount },
		func(ctx context.Context, endpoint *nodepool.Endpoint) (*connect.ServerStreamForClient[cairnv1.WatchChainsResponse], error) {
			return endpoint.Service.WatchChains(ctx, w.buildRequest(options.Follow, endpoint.SelectRouting()))
		},
		func(response *cairnv1.WatchChainsResponse) ([]ChainUpdate, error) {
			return w.decodeUpdates(ctx, response)
		})
}

func (w *chainsWatch) buildRequest(follows bool, routing cairnv1.Routing) *cairnv1.WatchChainsRequest {
	request := &cairnv1.WatchChainsRequest{
		Partition: uint32(w.partition), Follow: follows, MinBatchHeight: w.minHeight, Encoding: cairnv1.Encoding_ENCODING_CANONICAL, Routing: routing,
	}
	for id, cursor := range w.cursors {
		token := apiconv.NewChainScope(w.client.network.ID, id).FormatToken(cursor)
		request.Cursors = append(request.Cursors, &cairnv1.ChainCursor{Chain: uint64(id), ResumeToken: token})
	}
	return request
}

// checkDenial replaces one node's ErrUnknownChain, unless f+1 members confirm it. That node may lag, or be faulty.
func (w *chainsWatch) checkDenial(ctx context.Context, err error) error {
	if !cairnv1.ConvertError(err).Is(ErrUnknownChain) {
		return err
	}
	if _, err := w.client.GetChains(ctx, w.partition, slices.Sorted(maps.Keys(w.cursors)), ReadOptions{}); err != nil {
		return err
	}
	w.minHeight = max(w.minHeight, w.client.heights[w.partition].Load())
	return cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_NOT_READY, "it denies a chain that exists at batch %d", w.minHeight)
}

// decodeUpdates verifies response. It advances the cursors only if it accepts every update.
func (w *chainsWatch) decodeUpdates(ctx context.Context, response *cairnv1.WatchChainsResponse) ([]ChainUpdate, error) {
	c := w.client
	updates := make([]ChainUpdate, 0, len(response.Updates))
	advanced := make(map[ChainID]apiconv.Cursor, len(response.Updates))
	for _, received := range response.Updates {
		id := ChainID(received.Chain)
		cursor, isWatched := w.cursors[id]
		if _, isRepeated := advanced[id]; !isWatched || isRepeated || len(received.Proofs) == 0 {
			return nil, newProofError("unexpected update of chain %d in batch %d", id, received.BatchHeight)
		}
		update, next, err := c.decodeChainUpdate(ctx, id, cursor, 0, received)
		if err != nil {
			return nil, err
		}
		update.Cursor, update.ResumeToken = BatchHeight(next.Height), apiconv.NewChainScope(c.network.ID, id).FormatToken(next)
		updates, advanced[id] = append(updates, update), next
		c.observeHeight(w.partition, next.Height)
	}
	maps.Copy(w.cursors, advanced)
	w.updateCount += uint64(len(updates))
	return updates, nil
}
