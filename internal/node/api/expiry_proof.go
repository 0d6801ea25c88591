package api

import (
	"container/list"
	"context"
	"fmt"
	"hash/maphash"
	"math/bits"
	"slices"
	"sync"

	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// The proof of an expiry reads every batch of twice the time to live. The server caches a summary of each
// verified batch, so concurrent lookups download it once, and a repeated lookup continues a cancelled one.

const (
	segmentBatchCount = 64
	// segmentOverheadBytes estimates the memory of a full summarySegment without its operation hashes.
	segmentOverheadBytes = 4 << 10
	// maxSummaryCacheBytes holds about four million operations.
	maxSummaryCacheBytes = 32 << 20
)

var operationHashSeed = maphash.MakeSeed()

// hashOperation has 64 bits. A collision fails a proof on this process, and cannot prove a false expiry.
func hashOperation(sender protocol.ChainID, id protocol.OperationID) uint64 {
	type operationKey struct {
		sender protocol.ChainID
		id     protocol.OperationID
	}
	return maphash.Comparable(operationHashSeed, operationKey{sender, id})
}

// batchSummary is what the proof of an expiry needs of a verified batch.
type batchSummary struct {
	timestamp       protocol.Timestamp
	operationHashes []uint64 // sorted
}

func summarizeBatch(batch *engine.Batch) *batchSummary {
	var hashes []uint64
	for operation := range batch.Body.IterateOperations {
		hashes = append(hashes, hashOperation(operation.Chain, operation.ID))
	}
	slices.Sort(hashes)
	return &batchSummary{batch.Certificate.Header.Timestamp, slices.Clone(hashes)}
}

// segmentKey includes the archive, so that a slow one delays only its own proofs.
type segmentKey struct {
	archive   protocol.PublicKey
	partition protocol.PartitionID
	index     uint64
}

// summarySegment holds the summaries of segmentBatchCount consecutive heights.
type summarySegment struct {
	key segmentKey
	// semaphore has capacity 1 and guards summaries. It is held during a download.
	semaphore chan struct{}
	summaries [segmentBatchCount]*batchSummary
	// byteCount is guarded by the cache's mutex.
	byteCount int
}

// summaryCache evicts the least recently used segments. The zero value is ready to use.
type summaryCache struct {
	mutex     sync.Mutex
	elements  map[segmentKey]*list.Element
	segments  list.List // most recently used first
	byteCount int
}

func (c *summaryCache) getSegment(key segmentKey) *summarySegment {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if element := c.elements[key]; element != nil {
		c.segments.MoveToFront(element)
		return element.Value.(*summarySegment)
	}
	if c.elements == nil {
		c.elements = map[segmentKey]*list.Element{}
	}
	segment := &summarySegment{key: key, semaphore: make(chan struct{}, 1)}
	c.elements[key] = c.segments.PushFront(segment)
	c.addBytesLocked(segment, segmentOverheadBytes)
	return segment
}

// addBytes records the growth of segment, unless it has been evicted.
func (c *summaryCache) addBytes(segment *summarySegment, byteCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if element := c.elements[segment.key]; element != nil && element.Value == segment {
		c.addBytesLocked(segment, byteCount)
	}
}

func (c *summaryCache) addBytesLocked(segment *summarySegment, byteCount int) {
	segment.byteCount += byteCount
	c.byteCount += byteCount
	for c.byteCount > maxSummaryCacheBytes {
		evicted := c.segments.Remove(c.segments.Back()).(*summarySegment)
		delete(c.elements, evicted.key)
		c.byteCount -= evicted.byteCount
	}
}

// fetchBatchSummary returns the summary of the batch at height. If that is not cached, it also downloads
// the following batches of its segment, up to last or to the first one whose timestamp is after expiry.
func (s *Server) fetchBatchSummary(ctx context.Context, endpoint *nodepool.Endpoint, partition protocol.PartitionID, height, last uint64, expiry protocol.Timestamp,
) (*batchSummary, error) {
	segment := s.batchSummaries.getSegment(segmentKey{endpoint.Key, partition, height / segmentBatchCount})
	select {
	case segment.semaphore <- struct{}{}:
		defer func() { <-segment.semaphore }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if summary := segment.summaries[height%segmentBatchCount]; summary != nil {
		return summary, nil
	}
	last = min(last, (segment.key.index+1)*segmentBatchCount-1)
	for segment.summaries[last%segmentBatchCount] != nil {
		last--
	}
	err := s.visitRemoteBatches(ctx, endpoint, partition, height, last, func(batch *engine.Batch) (bool, error) {
		header := &batch.Certificate.Header
		if index := header.Height % segmentBatchCount; segment.summaries[index] == nil {
			segment.summaries[index] = summarizeBatch(batch)
			s.batchSummaries.addBytes(segment, 8*cap(segment.summaries[index].operationHashes))
		}
		return uint64(header.Height) == last || header.Timestamp > expiry, nil
	})
	return segment.summaries[height%segmentBatchCount], err
}

// proveExpiry succeeds once endpoint has sent every certified batch in which operation id of sender
// could have executed, and none holds it. It returns the height of the last of them.
func (s *Server) proveExpiry(ctx context.Context, endpoint *nodepool.Endpoint, sender protocol.ChainID, id protocol.OperationID) (uint64, error) {
	partition := s.network.PartitionOf(sender)
	start, expiry := id.Timestamp().Add(-s.network.OperationTTL), id.Timestamp().Add(s.network.OperationTTL)
	response, err := s.fetchCertifiedPosition(ctx, endpoint, partition)
	if err != nil {
		return 0, err
	}
	latest := response.Position.BatchHeight
	// The search ends at the last batch before start, or at batch 1. The scan checks that.
	// Its steps are powers of two, so searches with different values of latest probe the same heights.
	first := uint64(1)
	for step := uint64(1) << bits.Len64(latest/2); step > 0; step /= 2 {
		probe := first + step
		if probe > latest {
			continue
		}
		summary, err := s.fetchBatchSummary(ctx, endpoint, partition, probe, probe, expiry)
		if err != nil && cairnv1.ConvertError(err).Reason != cairnv1.ErrorReason_ERROR_REASON_PRUNED {
			return 0, err
		}
		if err != nil || summary.timestamp < start {
			first = probe
		}
	}
	hash := hashOperation(sender, id)
	for height := first; height <= latest; height++ {
		summary, err := s.fetchBatchSummary(ctx, endpoint, partition, height, latest, expiry)
		if err != nil {
			return 0, err
		}
		if height == first && first > 1 && summary.timestamp >= start {
			return 0, fmt.Errorf("batch %d does not precede the operation's time to live", first)
		}
		if _, found := slices.BinarySearch(summary.operationHashes, hash); found {
			return 0, fmt.Errorf("batch %d holds the operation", height)
		}
		if summary.timestamp > expiry {
			return height, nil
		}
	}
	return 0, fmt.Errorf("the latest batch, %d, does not follow the operation's time to live", latest)
}
