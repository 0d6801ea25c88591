package api

import (
	"cmp"
	"container/heap"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/corvane-pay/cairn/internal/async"
	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/formats"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

const (
	// maxUpdateBytes ends a response of WatchChains.
	maxUpdateBytes = 128 << 10
	// typicalProofBytes has room for a block with a few payments, its path, and the certificate of a small committee.
	typicalProofBytes = 2 << 10
	// minUnsentBytes is how much a stream builds before it writes, which ends its turn with the read slot. Each chain
	// adds a quarter of the itemBytes that the request has reserved for it.
	minUnsentBytes = historyStreamBytes / 2
)

// chainWatch serves one stream of WatchChain or WatchChains from a local partition.
//
// Each round reads the state of the chains that have changed, follows each block's link to the previous one back to the
// cursors, and then sends the blocks forward. So it reads no batch without a block, and the pruning of those is harmless.
type chainWatch struct {
	partition *partition
	cache     *blockCache
	cursors   map[protocol.ChainID]*streamCursor

	encoding             cairnv1.Encoding
	follows, allowsStale bool
	minBatchHeight       uint64
	fromMs               int64
	// sendUpdates sends blocks of one batch, and advances their cursors. Without updates, it shows that the node is alive.
	sendUpdates func([]*cairnv1.WatchChainResponse) error
	// sendCursor, which only a stream of one chain has, moves the cursor past the batches without a block.
	sendCursor func(*cairnv1.WatchChainResponse) error

	// unsent holds arguments for sendUpdates, with unsentBytes of estimateBlockBytes.
	unsent      [][]*cairnv1.WatchChainResponse
	unsentBytes int64
}

// chainWalk is one chain in one round.
type chainWalk struct {
	id     protocol.ChainID
	cursor *streamCursor
	// latest is the batch of the last block to send.
	latest protocol.BatchHeight
	// height is the batch of the next block on the way back, and hash is the hash of that block.
	height protocol.BatchHeight
	hash   protocol.Hash
}

// serveStream sends the blocks of p until the stream ends.
func (w *chainWatch) serveStream(ctx context.Context, p *partition) error {
	w.partition = p
	ids, minimum := slices.Sorted(maps.Keys(w.cursors)), w.minBatchHeight
	for _, cursor := range w.cursors {
		minimum = max(minimum, *cursor.height)
	}
	if !w.follows {
		return w.runRound(ctx, ids, minimum)
	}
	subscription, cancel := p.watches.subscribe(ids)
	defer cancel()
	defer context.AfterFunc(ctx, func() { async.SendSignal(subscription.notify) })() // A select would cost each round more.
	for changed := ids; ; {
		if err := w.runRound(ctx, changed, minimum); err != nil {
			return err
		}
		if <-subscription.notify; ctx.Err() != nil {
			return ctx.Err()
		}
		var height protocol.BatchHeight
		changed, height = subscription.takeChanges()
		minimum = max(minimum, uint64(height))
		if w.sendCursor != nil {
			changed = ids
		}
	}
}

// runRound sends the blocks of ids after their cursors, up to the batch at minimum or a later one.
func (w *chainWatch) runRound(ctx context.Context, ids []protocol.ChainID, minimum uint64) error {
	if err := w.checkChainsAvailable(); err != nil {
		return err
	}
	walks, position, err := w.readChains(ctx, ids, &cairnv1.ReadOptions{MinBatchHeight: minimum, AllowStale: w.allowsStale})
	if err != nil {
		return err
	}
	var latestHash protocol.Hash
	if w.sendCursor != nil {
		latestHash = walks[0].hash
	}
	defer releaseStreamSlot(ctx)
	heights, err := w.findBatches(ctx, walks)
	if err == nil {
		err = w.queueBatches(ctx, walks, heights)
		err = cmp.Or(w.flushUpdates(ctx), err) // The client gets the blocks before a batch that cannot be read.
	}
	if err != nil {
		return err
	}
	if w.sendCursor == nil {
		return w.sendUpdates(nil)
	}
	token := walks[0].cursor.scope.FormatToken(apiconv.NewCursor(position.BatchHeight, latestHash.String()))
	return w.sendCursor(&cairnv1.WatchChainResponse{BatchHeight: position.BatchHeight, TimestampMs: position.TimestampMs, ResumeToken: token})
}

// checkChainsAvailable refuses a watched chain that is stopped or refused, also if the round does not read it (P2, P3).
func (w *chainWatch) checkChainsAvailable() error {
	for _, unavailable := range w.partition.replica.Status().UnavailableChains {
		if w.cursors[unavailable.Chain] != nil {
			return unavailable.BuildError()
		}
	}
	return nil
}

// readChains starts a walk at the latest block of each of ids. The position is that of the last one.
func (w *chainWatch) readChains(ctx context.Context, ids []protocol.ChainID, options *cairnv1.ReadOptions,
) (walks []*chainWalk, position *cairnv1.Position, err error) {
	addWalk := func(current engine.Chain) {
		walks = append(walks, &chainWalk{
			id: current.ID(), cursor: w.cursors[current.ID()], latest: current.BatchHeight(), height: current.BatchHeight(), hash: current.BlockHash(),
		})
	}
	switch len(ids) {
	case 0:
		return nil, nil, w.partition.checkServing()
	case 1: // It needs no task of the replica's loop.
		current, position, err := w.partition.readChain(ctx, uint64(ids[0]), options)
		if err == nil {
			addWalk(current)
		}
		return walks, position, err
	}
	for chunk := range slices.Chunk(ids, cairnv1.MaxReadItems) {
		var handles engine.ChainHandles
		if handles, position, err = w.partition.readChainHandles(ctx, chunk, options); err != nil {
			return nil, nil, err
		}
		for index := range chunk {
			view, err := handles.Load(index)
			if err != nil {
				return nil, nil, err
			}
			addWalk(view.Chain)
		}
	}
	return walks, position, nil
}

// walkHeap is a heap.Interface whose first walk has the highest batch.
type walkHeap []*chainWalk

func (h walkHeap) Len() int           { return len(h) }
func (h walkHeap) Less(i, j int) bool { return h[i].height > h[j].height }
func (h walkHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *walkHeap) Push(walk any)     { *h = append(*h, walk.(*chainWalk)) }

func (h *walkHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// findBatches takes all walks back to their cursors together, so that it reads each batch once. It returns those heights, latest first.
func (w *chainWatch) findBatches(ctx context.Context, walks []*chainWalk) (heights []protocol.BatchHeight, err error) {
	pending := walkHeap(slices.Clone(walks))
	heap.Init(&pending)
	var batch *cachedBatch
	for len(pending) > 0 {
		walk := pending[0]
		if uint64(walk.height) <= *walk.cursor.height {
			if err := walk.cursor.checkHash(walk.hash); err != nil {
				return nil, err
			}
			heap.Pop(&pending)
			continue
		}
		if batch == nil || batch.key.height != walk.height {
			if batch != nil { // The client sees that the node is alive while a long search runs.
				if err := w.sendUpdates(nil); err != nil {
					return nil, err
				}
			}
			if batch, err = w.loadBatch(ctx, walk.height); err != nil {
				return nil, err
			}
			heights = append(heights, walk.height)
		}
		link, found := batch.index.FindLink(walk.id)
		if !found {
			return nil, fmt.Errorf("batch %d of partition %d lacks the linked block of chain %d", walk.height, w.partition.id, walk.id)
		}
		walk.height, walk.hash = link.PreviousBatch, link.Previous
		if *walk.cursor.height == 0 && int64(link.Timestamp) < w.fromMs {
			walk.height = 0 // This block proves that the earlier ones precede fromMs too.
		}
		heap.Fix(&pending, 0)
	}
	return heights, nil
}

// loadBatch leaves the stream with its read slot.
func (w *chainWatch) loadBatch(ctx context.Context, height protocol.BatchHeight) (*cachedBatch, error) {
	if err := renewStreamSlot(ctx); err != nil {
		return nil, err
	}
	return w.cache.loadBatch(batchKey{w.partition.id, height}, func() (formats.BlockIndex, error) { return w.partition.readBlockIndex(height) })
}

// queueBatches queues the blocks of walks in the batches of findBatches.
func (w *chainWatch) queueBatches(ctx context.Context, walks []*chainWalk, heights []protocol.BatchHeight) error {
	latest := make(map[protocol.ChainID]protocol.BatchHeight, len(walks))
	for _, walk := range walks {
		latest[walk.id] = walk.latest
	}
	for _, height := range slices.Backward(heights) {
		batch, err := w.loadBatch(ctx, height)
		if err != nil {
			return err
		}
		candidates := maps.Keys(latest)
		if len(latest) > batch.index.CountBlocks() {
			candidates = batch.index.IterateChains
		}
		var ids []protocol.ChainID
		for id := range candidates {
			if height <= latest[id] && uint64(height) > *w.cursors[id].height {
				ids = append(ids, id)
			}
		}
		if err := w.queueBlocks(ctx, batch, ids); err != nil {
			return err
		}
	}
	return nil
}

// queueUpdates passes updates to sendUpdates now, or together with later ones.
func (w *chainWatch) queueUpdates(ctx context.Context, updates []*cairnv1.WatchChainResponse, byteCount int64) error {
	w.unsent, w.unsentBytes = append(w.unsent, updates), w.unsentBytes+byteCount
	if w.unsentBytes < minUnsentBytes+int64(len(w.cursors))*itemBytes/4 {
		return nil
	}
	return w.flushUpdates(ctx)
}

// flushUpdates sends the queued responses with as few writes as their size allows.
func (w *chainWatch) flushUpdates(ctx context.Context) error {
	unsent, writer := w.unsent, getCall(ctx).writer
	w.unsent, w.unsentBytes = nil, 0
	defer func() { writer.hasMoreMessages = false }()
	for index, updates := range unsent {
		writer.hasMoreMessages = index < len(unsent)-1
		if err := w.sendUpdates(updates); err != nil {
			return err
		}
	}
	return nil
}

// queueBlocks queues the blocks that ids have in batch.
func (w *chainWatch) queueBlocks(ctx context.Context, batch *cachedBatch, ids []protocol.ChainID) error {
	var updates []*cairnv1.WatchChainResponse
	var byteCount int64
	for _, id := range ids {
		blocks := batch.index.ProveChainBlocks(id)
		if len(blocks) == 0 || blocks[0].Block.Height == 0 { // That is a refund from before the chain was opened.
			continue
		}
		if byteCount >= maxUpdateBytes {
			if err := w.queueUpdates(ctx, updates, byteCount); err != nil {
				return err
			}
			if err := renewStreamSlot(ctx); err != nil {
				return err
			}
			updates, byteCount = nil, 0
		}
		update, err := w.describeBlocks(batch, blocks)
		if err != nil {
			return err
		}
		updates = append(updates, update)
		byteCount += estimateBlockBytes(blocks[0].Block)
	}
	if len(updates) == 0 {
		return w.sendUpdates(nil)
	}
	return w.queueUpdates(ctx, updates, byteCount)
}

// describeBlocks returns the response for all blocks of one chain in batch.
func (w *chainWatch) describeBlocks(batch *cachedBatch, blocks []*protocol.BlockProof) (*cairnv1.WatchChainResponse, error) {
	id, certificate := blocks[0].Block.Chain, blocks[0].Certificate
	update := &cairnv1.WatchChainResponse{
		Chain: uint64(id), BatchHeight: uint64(certificate.Header.Height), TimestampMs: int64(certificate.Header.Timestamp),
	}
	if includesCanonical(w.encoding) && !batch.hasValidVotes.Load() {
		if err := w.partition.checkCertificate(certificate); err != nil {
			return nil, err
		}
		batch.hasValidVotes.Store(true)
	}
	var hash protocol.Hash
	for _, block := range blocks {
		hash = block.Block.ComputeHash()
		if includesDecoded(w.encoding) {
			update.Blocks = append(update.Blocks, apiconv.DescribeBlock(block.Block, hash))
		}
		if includesCanonical(w.encoding) {
			update.Proofs = append(update.Proofs, block.AppendTo(make([]byte, 0, typicalProofBytes)))
		}
	}
	update.ResumeToken = w.cursors[id].scope.FormatToken(apiconv.NewCursor(update.BatchHeight, hash.String()))
	return update, nil
}
