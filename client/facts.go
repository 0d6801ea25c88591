package client

import (
	"cmp"
	"context"
	"io"
	"sync"
	"sync/atomic"

	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

const (
	// maxSingleProofs is the number of results in one batch that are checked with
	// separate block proofs. For more, one download of the whole batch costs less
	// (journal/client-api.md).
	maxSingleProofs = 4
	// cachedBatchCount is the number of consecutive batches per partition that factCache can hold.
	cachedBatchCount = 16
)

// blockFacts indexes what some verified blocks say about operations and credits.
type blockFacts struct {
	operations map[operationKey]operationFact
	credits    map[apiconv.CreditKey]creditFact
}

type operationKey struct {
	chain ChainID
	id    OperationID
}

type operationFact struct {
	height   BlockHeight
	executed *protocol.ExecutedOperation
}

type creditFact struct {
	height BlockHeight
	status cairnv1.Status
}

func indexBlocks(blocks ...protocol.Block) *blockFacts {
	facts := &blockFacts{make(map[operationKey]operationFact, len(blocks)), make(map[apiconv.CreditKey]creditFact, len(blocks))}
	for blockIndex := range blocks {
		block := &blocks[blockIndex]
		for index := range block.Operations {
			executed := &block.Operations[index]
			facts.operations[operationKey{block.Chain, executed.Operation.ID}] = operationFact{block.Height, executed}
		}
		for key, status := range apiconv.IterateCredits(block) {
			facts.credits[key] = creditFact{block.Height, status}
		}
	}
	return facts
}

// factCache holds the facts of one partition's recent batches.
type factCache struct {
	mutex   sync.Mutex
	entries [cachedBatchCount]factCacheEntry
	// deniedAt is when a node last refused a block to the client's credential, in Unix nanoseconds.
	deniedAt atomic.Int64
}

type factCacheEntry struct {
	height       BatchHeight
	requestCount int
	// fetchBatch downloads the batch on its first call.
	fetchBatch func() (*blockFacts, error)
}

// fetchFacts returns verified facts that include those of one block.
func (c *Client) fetchFacts(ctx context.Context, id ChainID, height BlockHeight, batchHeight BatchHeight) (*blockFacts, error) {
	partition := c.network.PartitionOf(id)
	cache := &c.facts[partition]
	cache.mutex.Lock()
	entry := &cache.entries[batchHeight%cachedBatchCount]
	if entry.height != batchHeight {
		*entry = factCacheEntry{height: batchHeight, fetchBatch: sync.OnceValues(func() (*blockFacts, error) { return c.fetchBatchFacts(partition, batchHeight) })}
	}
	entry.requestCount++
	current := *entry
	cache.mutex.Unlock()

	if current.requestCount > maxSingleProofs && batchHeight > 0 {
		if facts, err := current.fetchBatch(); err == nil {
			return facts, nil
		}
	}
	if c.pool.IsPruned(partition, batchHeight) {
		return nil, ErrPruned
	}
	proof, err := c.GetBlock(ctx, id, height, batchHeight)
	if err != nil {
		return nil, err
	}
	return indexBlocks(*proof.Block), nil
}

// fetchBatchFacts uses a hedged call, which leaves a paused node sooner than a stream does.
func (c *Client) fetchBatchFacts(partition PartitionID, height BatchHeight) (*blockFacts, error) {
	if c.pool.IsPruned(partition, height) {
		return nil, ErrPruned
	}
	ctx, cancel := context.WithTimeout(c.ctx, metadataTimeout/2)
	defer cancel()
	return nodepool.Call(ctx, c.pool.ListCandidates(partition), nodepool.ReadHedgeDelay, func(ctx context.Context, endpoint *nodepool.Endpoint) (*blockFacts, error) {
		stream, err := openBatchStream(ctx, endpoint, partition, StreamOptions{After: height - 1, Last: height})
		if err != nil {
			return nil, err
		}
		defer func() { _ = stream.Close() }()
		if !stream.Receive() {
			endpoint.RecordPruning(partition, stream.Err())
			return nil, cmp.Or(stream.Err(), io.ErrUnexpectedEOF)
		}
		batch, err := c.decodeBatch(ctx, stream.Msg(), partition, height)
		if err != nil {
			return nil, err
		}
		return indexBlocks(batch.Body.Blocks...), nil
	})
}
