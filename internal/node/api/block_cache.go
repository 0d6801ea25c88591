package api

import (
	"bytes"
	"container/list"
	"sync"
	"sync/atomic"
	"time"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/formats"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// cachedBatchLifetime is how long a blockCache keeps a batch that no stream reads.
const cachedBatchLifetime = 10 * time.Second

// blockCache lets the streams that watch chains share one read and one hashing of each batch. It evicts the least recently used.
type blockCache struct {
	maxBytes int64

	mutex     sync.Mutex
	elements  map[batchKey]*list.Element
	batches   list.List // of *cachedBatch, most recently used first
	byteCount int64
}

type batchKey struct {
	partition protocol.PartitionID
	height    protocol.BatchHeight
}

// cachedBatch is an entry of a blockCache.
type cachedBatch struct {
	key batchKey
	// load sets index or err.
	load  sync.Once
	index formats.BlockIndex
	err   error
	// hasValidVotes reports that partition.checkCertificate has accepted the batch.
	hasValidVotes atomic.Bool
	// The cache's mutex guards these.
	byteCount int64
	usedAt    time.Time
}

func newBlockCache(maxBytes int64) *blockCache {
	return &blockCache{maxBytes: maxBytes, elements: map[batchKey]*list.Element{}}
}

// loadBatch returns the batch at key. Concurrent calls share one call of read, whose error is not cached.
func (c *blockCache) loadBatch(key batchKey, read func() (formats.BlockIndex, error)) (*cachedBatch, error) {
	c.mutex.Lock()
	element := c.elements[key]
	if element == nil {
		element = c.batches.PushFront(&cachedBatch{key: key})
		c.elements[key] = element
	}
	c.batches.MoveToFront(element)
	batch := element.Value.(*cachedBatch)
	batch.usedAt = time.Now()
	c.mutex.Unlock()

	batch.load.Do(func() {
		batch.index, batch.err = read()
		c.mutex.Lock()
		defer c.mutex.Unlock()
		switch {
		case c.elements[key] != element: // It was evicted during the read.
		case batch.err != nil:
			c.removeLocked(element)
		default:
			batch.byteCount = batch.index.EstimateBytes()
			c.byteCount += batch.byteCount
			for c.byteCount > c.maxBytes && c.batches.Len() > 1 {
				c.removeLocked(c.batches.Back())
			}
		}
	})
	return batch, batch.err
}

// addBatch indexes a batch of p while it is still decoded. After an error, a stream reads it again and reports that.
func (c *blockCache) addBatch(p *partition, batch *engine.Batch) {
	_, _ = c.loadBatch(batchKey{p.id, batch.Certificate.Header.Height}, func() (formats.BlockIndex, error) { return p.indexBatch(batch) })
}

// removeUnused evicts the batches that no stream has read since cachedBatchLifetime before now.
func (c *blockCache) removeUnused(now time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.batches.Len() > 0 && now.Sub(c.batches.Back().Value.(*cachedBatch).usedAt) > cachedBatchLifetime {
		c.removeLocked(c.batches.Back())
	}
}

func (c *blockCache) removeLocked(element *list.Element) {
	removed := c.batches.Remove(element).(*cachedBatch)
	delete(c.elements, removed.key)
	c.byteCount -= removed.byteCount
}

func (p *partition) indexBatch(batch *engine.Batch) (formats.BlockIndex, error) {
	if body, isDecoded := batch.Body.(interface{ UnwrapVersion4() *v4.Batch }); isDecoded {
		return formats.IndexOriginal(p.network, batch.Certificate, body.UnwrapVersion4()), nil
	}
	return formats.NewBlockIndex(p.network, batch.Certificate, batch.Body.Encoded())
}

// readBlockIndex returns the index of a batch that has been applied.
func (p *partition) readBlockIndex(height protocol.BatchHeight) (index formats.BlockIndex, err error) {
	if batch := p.findRecentBatch(height); batch != nil {
		return p.indexBatch(batch)
	}
	err = p.replica.VisitBatch(height, func(certificate *protocol.Certificate, body []byte) (err error) {
		index, err = formats.NewBlockIndex(p.network, certificate, bytes.Clone(body))
		return err
	})
	return index, p.convertLogError(height, err)
}
