package historystore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/corvane-pay/cairn/internal/async"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/storage"
)

const (
	pollInterval = 200 * time.Millisecond
	// retryDelay follows a failed request, and separates two attempts to repair an object.
	retryDelay = time.Second
)

// Config describes a Partition.
type Config struct {
	// Stores must not be empty.
	Stores    []*Store
	Partition protocol.PartitionID
	Log       *storage.Log
	// CacheBytes is the size above which Log may lose its oldest batches. With 0, it keeps all.
	CacheBytes uint64
	// MinStoreCount is the number of distinct stores without which CacheBytes has no effect. Archives can share
	// stores, so those are all the copies of a batch that has left the logs. Above 1, it needs Store.BindIdentity.
	MinStoreCount int
	// ScrubInterval is the pause between two passes over a store, which read at the GetRescrubRate of ScrubBytesPerSecond.
	ScrubInterval       time.Duration
	ScrubBytesPerSecond int
	Logger              *slog.Logger
}

// Partition keeps a copy of one batch log in each store. It is safe for concurrent use.
type Partition struct {
	config  Config
	reader  *Reader
	mirrors []*mirror
	// releasedHeight is the last batch that the log may delete.
	releasedHeight atomic.Uint64
	// excessHeight is the last batch that must leave the log for it to fit CacheBytes. It is math.MaxInt64 before the first measurement.
	excessHeight atomic.Uint64
	// pinnedHeights maps each *Store to the protocol.BatchHeight of the savepoint that is being uploaded to it.
	pinnedHeights sync.Map
	// distinctStoreCount is 0 until every store has answered, if the count matters.
	distinctStoreCount atomic.Int64
	// cacheFailure says why the log is not kept within CacheBytes.
	cacheFailure atomic.Pointer[error]

	ctx    context.Context
	cancel context.CancelFunc
	tasks  sync.WaitGroup
}

// StartPartition starts the uploads and the scrubs. The caller must call Stop before it closes the log.
func StartPartition(ctx context.Context, config Config) *Partition {
	p := &Partition{config: config, reader: NewReader(config.Stores, config.Partition)}
	p.ctx, p.cancel = context.WithCancel(ctx)
	if config.CacheBytes == 0 || min(config.MinStoreCount, len(config.Stores)) <= 1 {
		p.distinctStoreCount.Store(1)
	}
	mirrors := map[*Store]*mirror{}
	for _, store := range config.Stores {
		mirrors[store] = &mirror{Partition: p, store: store, damaged: map[protocol.BatchRange]error{}}
		p.mirrors = append(p.mirrors, mirrors[store])
	}
	p.reader.OnDamage = func(store *Store, heights protocol.BatchRange, _ error) { mirrors[store].markSuspect(heights) }
	p.reader.checkSegment = func(store *Store, heights protocol.BatchRange) error { return mirrors[store].findConflict(heights) }
	for _, m := range p.mirrors {
		p.tasks.Go(m.runUploads)
	}
	if config.CacheBytes > 0 {
		p.excessHeight.Store(math.MaxInt64)
		p.tasks.Go(p.runReleases)
	}
	return p
}

// Stop ends all work, including reads, and waits for the goroutines of p.
func (p *Partition) Stop() {
	p.cancel()
	p.tasks.Wait()
}

// ReadBatches is Reader.ReadBatches, except that every error wraps storage.ErrCorrupt.
func (p *Partition) ReadBatches(height protocol.BatchHeight, maxCount, maxBytes int) ([]storage.LoggedBatch, error) {
	batches, err := p.reader.ReadBatches(p.ctx, height, maxCount, maxBytes)
	if errors.Is(err, ErrNotStored) {
		for _, m := range p.mirrors {
			m.markSuspect(protocol.BatchRange{First: height, Last: height})
		}
		return nil, unavailableError{err}
	}
	return batches, err
}

// ReadHeader returns the header at height of the log's history. Above the log's end, the error wraps storage.ErrNotFound.
func (p *Partition) ReadHeader(ctx context.Context, height protocol.BatchHeight) (*protocol.Header, error) {
	return p.reader.ReadLoggedHeader(ctx, p.config.Log, height)
}

// IsLogCache reports whether the log may lack the batches that the stores have.
func (p *Partition) IsLogCache() bool {
	return p.config.CacheBytes > 0 && cmp.Or(int(p.distinctStoreCount.Load()), len(p.mirrors)) >= p.config.MinStoreCount
}

// ListConfirmedRanges returns the batches that p has read back from every store and verified.
func (p *Partition) ListConfirmedRanges() protocol.BatchRanges {
	if p.distinctStoreCount.Load() == 0 {
		return nil
	}
	confirmed := p.mirrors[0].listConfirmedRanges()
	for _, m := range p.mirrors[1:] {
		confirmed = confirmed.Intersect(m.listConfirmedRanges())
	}
	return confirmed
}

// ListCopiedRanges returns the batches that p has read back from at least one store and verified.
func (p *Partition) ListCopiedRanges() (copied protocol.BatchRanges) {
	for _, m := range p.mirrors {
		copied = copied.Union(m.listConfirmedRanges())
	}
	return copied
}

// GetConfirmedHeight returns the last height of ListConfirmedRanges, or 0.
func (p *Partition) GetConfirmedHeight() protocol.BatchHeight {
	if confirmed := p.ListConfirmedRanges(); len(confirmed) > 0 {
		return confirmed[len(confirmed)-1].Last
	}
	return 0
}

// ListStoredRanges returns the batches that some store should have and is not known to have lost.
func (p *Partition) ListStoredRanges() (stored protocol.BatchRanges) {
	for _, m := range p.mirrors {
		stored = stored.Union(m.listStoredRanges())
	}
	return stored
}

// GetReleasedHeight returns the height up to which the log may delete its batches.
func (p *Partition) GetReleasedHeight() protocol.BatchHeight {
	return protocol.BatchHeight(p.releasedHeight.Load())
}

// GetReleaseTarget returns the height that GetReleasedHeight reaches without a further batch, once every store works.
func (p *Partition) GetReleaseTarget() protocol.BatchHeight {
	if !p.IsLogCache() {
		return 0
	}
	target := protocol.BatchHeight(p.excessHeight.Load())
	for _, m := range p.mirrors {
		m.updateState(func() {
			if m.isAwaitingBatches {
				target = min(target, m.uploadedHeight)
			}
		})
	}
	return target
}

// PinSavepoint keeps the savepoint at height for an upload to store, until the caller calls unpin.
func (p *Partition) PinSavepoint(store *Store, height protocol.BatchHeight) (unpin func()) {
	p.pinnedHeights.Store(store, height)
	return func() { p.pinnedHeights.Delete(store) }
}

// GetPinnedHeight returns the earliest savepoint that must not be deleted, or 0.
func (p *Partition) GetPinnedHeight() (pinned protocol.BatchHeight) {
	for _, value := range p.pinnedHeights.Range {
		height := value.(protocol.BatchHeight)
		pinned = min(cmp.Or(pinned, height), height)
	}
	return pinned
}

// Err names the stores that are failing, and the objects that are damaged or missing.
func (p *Partition) Err() (err error) {
	if failure := p.cacheFailure.Load(); failure != nil {
		err = *failure
	}
	for _, m := range p.mirrors {
		err = errors.Join(err, m.describeProblems())
	}
	return err
}

// listLoggedRanges returns the batches of the log that are not known to be missing.
func (p *Partition) listLoggedRanges() protocol.BatchRanges {
	integrity := p.config.Log.GetIntegrity()
	return integrity.Intact.Union(integrity.Unverified)
}

func (p *Partition) runReleases() {
	for p.distinctStoreCount.Load() == 0 {
		_, _ = p.measureExcess() // releaseExcess reports a lasting failure.
		count, err := countDistinctStores(p.ctx, p.config.Stores)
		p.cacheFailure.Store(&err)
		p.distinctStoreCount.Store(int64(count))
		if err != nil && async.Sleep(p.ctx, retryDelay) != nil {
			return
		}
	}
	for async.Sleep(p.ctx, retryDelay) == nil {
		if err := p.releaseExcess(); err != nil && p.ctx.Err() == nil {
			p.config.Logger.Warn("cannot release batches from the log", "error", err)
		}
	}
}

// measureExcess returns the oldest batches of the log above CacheBytes, and sets excessHeight.
func (p *Partition) measureExcess() (excess protocol.BatchRanges, _ error) {
	size, err := p.config.Log.MeasureSize()
	var last protocol.BatchHeight
	if err == nil && size > p.config.CacheBytes {
		logged := p.listLoggedRanges()
		excessCount := protocol.BatchHeight(float64(logged.CountBatches()) * (1 - float64(p.config.CacheBytes)/float64(size)))
		for _, run := range logged {
			if count := min(excessCount, run.Last-run.First+1); count > 0 {
				last, excessCount = run.First+count-1, excessCount-count
				excess = append(excess, protocol.BatchRange{First: run.First, Last: last})
			}
		}
	}
	p.excessHeight.Store(uint64(last))
	return excess, err
}

// releaseExcess releases the oldest batches above CacheBytes. It first reads them again from every
// store, because the last scrub can be months old and the log may be the only other copy.
func (p *Partition) releaseExcess() error {
	runs, err := p.measureExcess()
	if len(runs) == 0 {
		return err
	}
	if !p.IsLogCache() {
		p.cacheFailure.Store(new(fmt.Errorf("the log of partition %d exceeds history.cache_size, because history.store_urls has %d distinct stores, expected %d",
			p.config.Partition, p.distinctStoreCount.Load(), p.config.MinStoreCount)))
		return nil
	}
	for _, excess := range runs {
		excess.First = max(excess.First, p.GetReleasedHeight()+1)
		for excess.First <= excess.Last {
			step := protocol.BatchRange{First: excess.First, Last: min(excess.Last, findGroup(excess.First).Last)}
			if step.Last = min(step.Last, p.ListConfirmedRanges().FindFirstAbsent(step.First)-1); step.Last < step.First {
				return nil
			}
			for _, m := range p.mirrors {
				if _, err := m.scrubRange(step, 0); err != nil {
					return err
				}
			}
			if step.Last = min(step.Last, p.ListConfirmedRanges().FindFirstAbsent(step.First)-1); step.Last < step.First {
				return nil
			}
			p.releasedHeight.Store(uint64(step.Last))
			excess.First = step.Last + 1
		}
	}
	return nil
}
