package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

const (
	// maxSingleProofs is the number of results in one batch that are checked with
	// separate block proofs. For more, one download of the whole batch costs less.
	maxSingleProofs = 4
	// cachedBatchCount is the number of consecutive batches per partition that resultCache can hold.
	cachedBatchCount = 16
)

// resultIndex holds the results of the operations and credits in some verified blocks.
type resultIndex struct {
	operations map[operationKey]certifiedOperation
	credits    map[apiconv.CreditKey]certifiedCredit
}

type operationKey struct {
	chain ChainID
	id    OperationID
}

type certifiedOperation struct {
	height   BlockHeight
	executed *protocol.ExecutedOperation
}

type certifiedCredit struct {
	height BlockHeight
	status cairnv1.Status
}

func indexBlocks(blocks ...protocol.Block) *resultIndex {
	results := &resultIndex{make(map[operationKey]certifiedOperation, len(blocks)), make(map[apiconv.CreditKey]certifiedCredit, len(blocks))}
	for blockIndex := range blocks {
		block := &blocks[blockIndex]
		for index := range block.Operations {
			executed := &block.Operations[index]
			results.operations[operationKey{block.Chain, executed.Operation.ID}] = certifiedOperation{block.Height, executed}
		}
		for key, status := range apiconv.IterateCredits(block) {
			results.credits[key] = certifiedCredit{block.Height, status}
		}
	}
	return results
}

// resultCache holds the resultIndex of each of one partition's recent batches.
type resultCache struct {
	mutex   sync.Mutex
	entries [cachedBatchCount]resultCacheEntry
	// deniedAt is when a node last refused a block to the client's credential, in Unix nanoseconds.
	deniedAt atomic.Int64
	// overloadedAt is when the proofs of a result last timed out or every lookup slot was taken, in Unix nanoseconds.
	overloadedAt atomic.Int64
}

func (c *resultCache) isOverloaded() bool {
	return time.Since(time.Unix(0, c.overloadedAt.Load())) < overloadedProofInterval
}

func (c *resultCache) clearEntries() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	clear(c.entries[:])
}

type resultCacheEntry struct {
	height       BatchHeight
	requestCount int
	// fetchBatch downloads the batch on its first call.
	fetchBatch func() (*resultIndex, error)
	createdAt  time.Time
}

// fetchResults returns an index that includes the results of one block.
func (c *Client) fetchResults(ctx context.Context, id ChainID, height BlockHeight, batchHeight BatchHeight) (*resultIndex, error) {
	partition := c.network.PartitionOf(id)
	cache := &c.resultCaches[partition]
	cache.mutex.Lock()
	entry := &cache.entries[batchHeight%cachedBatchCount]
	if entry.height != batchHeight {
		*entry = resultCacheEntry{
			height: batchHeight, createdAt: time.Now(),
			fetchBatch: sync.OnceValues(func() (*resultIndex, error) { return c.fetchBatchResults(partition, batchHeight) }),
		}
	}
	entry.requestCount++
	current := *entry
	cache.mutex.Unlock()

	if current.requestCount > maxSingleProofs && batchHeight > 0 {
		// After a timeout, a proof for each result would add to the overload. Only a later attempt asks for one.
		if results, err := current.fetchBatch(); err == nil || errors.Is(err, errProofTimeout) && time.Since(current.createdAt) < metadataTimeout {
			return results, err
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

// markProofTimeout adds errProofTimeout to the error of a download whose ctx has timed out. A node gets the deadline rounded
// down to milliseconds, so its error can arrive before ctx ends.
func markProofTimeout(ctx context.Context, err error) error {
	deadline, hasDeadline := ctx.Deadline()
	if err != nil && (errors.Is(context.Cause(ctx), context.DeadlineExceeded) || hasDeadline && time.Until(deadline) <= time.Millisecond) {
		return fmt.Errorf("%w: %w", errProofTimeout, err)
	}
	return err
}

// fetchBatchResults uses a hedged call, which leaves a paused node sooner than a stream does.
func (c *Client) fetchBatchResults(partition PartitionID, height BatchHeight) (results *resultIndex, err error) {
	if c.pool.IsPruned(partition, height) {
		return nil, ErrPruned
	}
	ctx, cancel := context.WithTimeout(c.ctx, metadataTimeout/2)
	defer cancel()
	defer func() { err = markProofTimeout(ctx, err) }()
	fetchBatch := nodepool.LimitDownloads(1, func(ctx context.Context, endpoint *nodepool.Endpoint) (*resultIndex, error) {
		stream, err := openBatchStream(ctx, endpoint, partition, StreamOptions{After: height - 1, Last: height}, 0)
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
	return nodepool.Call(ctx, c.pool.ListCandidates(partition), nodepool.ReadHedgeDelay, fetchBatch)
}
