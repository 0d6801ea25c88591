package replica

import (
	"errors"
	"fmt"
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/catchup"
	"github.com/corvane-pay/cairn/internal/storage"
)

// HistoryStore holds copies of an archive's log outside its disk. It is safe for concurrent use, and only ReadBatches blocks.
type HistoryStore interface {
	// ReadBatches is storage.Log.ReadBatches for batches whose headers and bodies it has
	// authenticated. Its errors wrap storage.ErrCorrupt.
	ReadBatches(height protocol.BatchHeight, maxCount, maxBytes int) ([]storage.LoggedBatch, error)
	// ListConfirmedRanges returns the batches that were read back from every store and verified,
	// ListCopiedRanges those of at least one store, and ListStoredRanges those that are not known to be absent.
	ListConfirmedRanges() protocol.BatchRanges
	ListCopiedRanges() protocol.BatchRanges
	ListStoredRanges() protocol.BatchRanges
	// IsLogCache reports whether the log may lack stored batches. It deletes those up to GetReleasedHeight.
	IsLogCache() bool
	GetReleasedHeight() protocol.BatchHeight
	// GetReleaseTarget returns the height that GetReleasedHeight reaches without a further batch, once every store works.
	GetReleaseTarget() protocol.BatchHeight
	// GetPinnedHeight returns a savepoint that is being uploaded, or 0.
	GetPinnedHeight() protocol.BatchHeight
}

// gapError reports batches that an archive may get back. So it counts as storage.ErrCorrupt, and never as storage.ErrPruned.
type gapError struct{ error }

func (gapError) Is(target error) bool { return target == storage.ErrCorrupt }

// findStoredHeight returns Status.StoredHeight.
func (r *Replica) findStoredHeight() *protocol.BatchHeight {
	if r.config.History == nil {
		return nil
	}
	var height protocol.BatchHeight
	if stored := r.config.History.ListStoredRanges(); len(stored) > 0 {
		height = stored[len(stored)-1].Last
	}
	return &height
}

// readLoggedBatches is storage.Log.ReadBatches that takes a pruned or missing batch from the history store,
// and that treats a batch with forged votes as damaged.
func (r *Replica) readLoggedBatches(height protocol.BatchHeight, maxCount, maxBytes int) ([]storage.LoggedBatch, error) {
	checkVotes := r.refiller.storedVotes.startRead()
	batches, err := r.readUncheckedBatches(height, maxCount, maxBytes)
	if err != nil {
		return nil, err
	}
	return checkVotes(height, batches)
}

// readUncheckedBatches is readLoggedBatches for a reader that uses no vote.
func (r *Replica) readUncheckedBatches(height protocol.BatchHeight, maxCount, maxBytes int) ([]storage.LoggedBatch, error) {
	batches, err := r.config.Log.ReadBatches(height, maxCount, maxBytes)
	if err != nil {
		return r.readStoredBatches(err, height, maxCount, maxBytes)
	}
	return batches, nil
}

// readStoredBatches follows a read of the log that has failed with logErr.
func (r *Replica) readStoredBatches(logErr error, height protocol.BatchHeight, maxCount, maxBytes int) ([]storage.LoggedBatch, error) {
	if !r.config.Archive || height == 0 || !errors.Is(logErr, storage.ErrPruned) && !errors.Is(logErr, storage.ErrCorrupt) {
		return nil, logErr
	}
	err := logErr
	if r.config.History != nil {
		var batches []storage.LoggedBatch
		if batches, err = r.config.History.ReadBatches(height, maxCount, maxBytes); err == nil {
			return batches, nil
		}
	}
	for _, gap := range protocol.NewBatchRanges(1, r.getLastLogHeight()).Subtract(r.ListReadableRanges()) {
		if gap.First <= height && height <= gap.Last {
			return nil, gapError{fmt.Errorf("this archive lacks batches %s of partition %d: %w", protocol.BatchRanges{gap}, r.config.Partition, err)}
		}
	}
	return nil, err
}

func (r *Replica) getLastLogHeight() protocol.BatchHeight {
	_, last := r.config.Log.Bounds()
	return last
}

// ListReadableRanges returns the batches that ReadBatch is expected to find. It is safe for concurrent use.
func (r *Replica) ListReadableRanges() protocol.BatchRanges {
	integrity := r.config.Log.GetIntegrity()
	readable := integrity.Intact.Union(integrity.Unverified)
	if r.config.History != nil {
		readable = readable.Union(r.config.History.ListStoredRanges())
	}
	return readable
}

// readRange returns as many of the last batches of heights as one response holds. It blocks.
func (r *Replica) readRange(heights protocol.BatchRange) (batches []catchup.Batch) {
	for height, size := heights.Last, 0; height >= max(heights.First, 1) && size < r.options.FetchBytes && len(batches) < catchup.MaxBatches; height-- {
		logged, err := r.readLoggedBatches(height, 1, 0)
		if err != nil {
			break
		}
		batch := catchup.Batch(logged[0])
		batches, size = append(batches, batch), size+len(batch.Certificate)+len(batch.Body)
	}
	slices.Reverse(batches)
	return batches
}

// storeSource is the history store as a rangeSource.
type storeSource struct{ replica *Replica }

func (s storeSource) requestRange(heights protocol.BatchRange) {
	r := s.replica
	if r.refiller.isReadingStore {
		return
	}
	r.refiller.isReadingStore = true
	var batches []catchup.Batch
	r.offloadTask(func() { batches = r.readRange(heights) }, func() {
		r.refiller.isReadingStore = false
		r.refiller.handleResponse(s, heights.Last, batches)
	})
}
