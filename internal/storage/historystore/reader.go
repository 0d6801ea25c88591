package historystore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/storage"
)

const (
	// cachedSegmentCount lets a replay, an index rebuild and two requests each keep a segment.
	cachedSegmentCount = 4
	cachedListingCount = 64
	// maxConcurrentLoads bounds the memory of the segments that one Reader is decoding from each store.
	maxConcurrentLoads = 2
	// hedgeDelay is shorter than the time for which a client waits for a message.
	hedgeDelay = time.Second
)

// errLoadAbandoned tells the callers that share a load that the context of its first caller has ended.
var errLoadAbandoned = errors.New("the load of the segment was abandoned")

// ErrNotStored reports a height that is in no listed segment.
var ErrNotStored = errors.New("is missing")

// unavailableError is a failed read of a store. Like a damaged log, it may succeed later or on another node.
type unavailableError struct{ error }

func (e unavailableError) Is(target error) bool { return target == storage.ErrCorrupt }

type listingKey struct {
	store *Store
	first protocol.BatchHeight
}

// Reader reads the batches of one partition from the first store with a valid copy. It is safe for concurrent use.
type Reader struct {
	stores    []*Store
	partition protocol.PartitionID
	// OnDamage, if set, learns of each listed segment that is damaged or has disappeared.
	OnDamage func(store *Store, heights protocol.BatchRange, cause error)
	// checkSegment, if set, returns an error for a segment that must not be read although it verifies.
	checkSegment func(store *Store, heights protocol.BatchRange) error

	// preferredIndex is the store that answered last, so that an outage of another delays only one read.
	preferredIndex atomic.Int64
	segments       *lru.Cache[protocol.BatchRange, *Segment]
	listings       *lru.Cache[listingKey, []protocol.BatchRange]
	loads          singleflight.Group
	loadSlots      map[*Store]chan struct{}
}

// NewReader returns a Reader of partition.
func NewReader(stores []*Store, partition protocol.PartitionID) *Reader {
	segments, _ := lru.New[protocol.BatchRange, *Segment](cachedSegmentCount) // It fails only for a size below 1.
	listings, _ := lru.New[listingKey, []protocol.BatchRange](cachedListingCount)
	loadSlots := map[*Store]chan struct{}{}
	for _, store := range stores {
		loadSlots[store] = make(chan struct{}, maxConcurrentLoads)
	}
	return &Reader{stores: stores, partition: partition, segments: segments, listings: listings, loadSlots: loadSlots}
}

// ReadSegment returns a segment with the batch at height. Of its certificates, only the last has been
// verified. The error wraps ErrNotStored or, if a store or an object failed, storage.ErrCorrupt.
func (r *Reader) ReadSegment(ctx context.Context, height protocol.BatchHeight) (*Segment, error) {
	for _, heights := range r.segments.Keys() {
		if containsHeight(heights, height) {
			if segment, found := r.segments.Get(heights); found && containsHeight(segment.Heights, height) && r.isRetained(segment) {
				return segment, nil
			}
		}
	}
	return r.readFromAnyStore(ctx, height)
}

// readFromAnyStore asks the next store after a failure, and also after each hedgeDelay without an answer.
func (r *Reader) readFromAnyStore(ctx context.Context, height protocol.BatchHeight) (*Segment, error) {
	type readResult struct {
		index   int
		segment *Segment
		err     error
	}
	var reads sync.WaitGroup
	defer reads.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var failures, absences error
	preferredIndex, results := int(r.preferredIndex.Load()), make(chan readResult, len(r.stores))
	for startedCount, failedCount := 0, 0; failedCount < len(r.stores); {
		if startedCount < len(r.stores) {
			index := (preferredIndex + startedCount) % len(r.stores)
			startedCount++
			reads.Go(func() {
				segment, err := r.readFromStore(ctx, r.stores[index], height)
				results <- readResult{index, segment, err}
			})
		}
		var result readResult
		select {
		case result = <-results:
		case <-time.After(hedgeDelay):
			continue
		}
		if result.segment != nil {
			r.preferredIndex.Store(int64(result.index))
			return result.segment, nil
		}
		failedCount++
		err := result.err
		if errors.Is(err, ErrNotStored) {
			absences = errors.Join(absences, err)
		} else {
			failures = errors.Join(failures, err)
		}
	}
	if failures != nil {
		return nil, unavailableError{fmt.Errorf("read batch %d of partition %d: %w", height, r.partition, failures)}
	}
	return nil, fmt.Errorf("read batch %d of partition %d: %w", height, r.partition, absences)
}

// isRetained reports false for a cached segment that a recovery has shortened since it was read.
func (r *Reader) isRetained(segment *Segment) bool {
	return r.stores[0].verifier.CheckBatchRetained(segment.GetHeader(segment.Heights.Last)) == nil
}

func (r *Reader) readFromStore(ctx context.Context, store *Store, height protocol.BatchHeight) (_ *Segment, failures error) {
	key := listingKey{store, findGroup(height).First}
	listed, _ := r.listings.Get(key)
	if !slices.ContainsFunc(listed, func(heights protocol.BatchRange) bool { return containsHeight(heights, height) }) {
		var err error
		if listed, err = store.listGroupSegments(ctx, r.partition, height); err != nil {
			return nil, err
		}
		r.listings.Add(key, listed)
	}
	for _, heights := range listed {
		if !containsHeight(heights, height) {
			continue
		}
		segment, err := r.loadSegment(ctx, store, heights)
		if err == nil && containsHeight(segment.Heights, height) {
			return segment, nil
		}
		r.listings.Remove(key)
		if err == nil || errors.Is(err, protocol.ErrDiscardedBatch) {
			continue
		}
		failures = errors.Join(failures, err)
		if r.OnDamage != nil && (errors.Is(err, ErrDamaged) || errors.Is(err, fs.ErrNotExist)) {
			r.OnDamage(store, heights, err)
		}
	}
	if failures == nil {
		return nil, store.newMissingError(r.partition, findGap(listed, height, math.MaxInt64))
	}
	return nil, failures
}

func (r *Reader) loadSegment(ctx context.Context, store *Store, heights protocol.BatchRange) (*Segment, error) {
	if r.checkSegment != nil {
		if err := r.checkSegment(store, heights); err != nil {
			return nil, err
		}
	}
	load := func() (any, error) {
		select {
		case r.loadSlots[store] <- struct{}{}:
			defer func() { <-r.loadSlots[store] }()
		case <-ctx.Done():
			return nil, errLoadAbandoned
		}
		segment, err := store.readSegment(ctx, r.partition, heights, false)
		if err == nil {
			r.segments.Add(heights, segment)
		} else if ctx.Err() != nil {
			return nil, errLoadAbandoned
		}
		return segment, err
	}
	for ctx.Err() == nil {
		select {
		case result := <-r.loads.DoChan(fmt.Sprintf("%p %v", store, heights), load):
			if !errors.Is(result.Err, errLoadAbandoned) {
				return result.Val.(*Segment), result.Err
			}
		case <-ctx.Done():
		}
	}
	return nil, ctx.Err()
}

// ReadLoggedHeader is log.ReadHeader that takes a pruned or missing batch from the stores.
func (r *Reader) ReadLoggedHeader(ctx context.Context, log *storage.Log, height protocol.BatchHeight) (*protocol.Header, error) {
	if _, last := log.Bounds(); height > last {
		return nil, fmt.Errorf("batch %d of partition %d: %w", height, r.partition, storage.ErrNotFound)
	}
	if header, err := log.ReadHeader(height); err == nil {
		return header, nil
	}
	segment, err := r.ReadSegment(ctx, height)
	if err != nil {
		return nil, unavailableError{err}
	}
	return segment.GetHeader(height), nil
}

// ReadBatches is storage.Log.ReadBatches with the errors of ReadSegment. The caller must not modify the results.
func (r *Reader) ReadBatches(ctx context.Context, height protocol.BatchHeight, maxCount, maxBytes int) ([]storage.LoggedBatch, error) {
	segment, err := r.ReadSegment(ctx, height)
	if err != nil {
		return nil, err
	}
	batches := segment.Batches[height-segment.Heights.First:]
	for index, batch := range batches {
		if maxBytes -= len(batch.Certificate) + len(batch.Body); index > 0 && (index == maxCount || maxBytes < 0) {
			return batches[:index:index], nil
		}
	}
	return batches, nil
}
