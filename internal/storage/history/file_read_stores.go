package history

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"time"

	"github.com/corvane-pay/cairn/internal/async"
	"github.com/corvane-pay/cairn/internal/storage"
)

const (
	// hedgeDelay is the time after which a read without an answer asks the next store too.
	hedgeDelay = time.Second
	// A part counts as unreadable after rereadCount further failures, each after rereadDelay.
	rereadCount = 2
	rereadDelay = 250 * time.Millisecond
	// maxProbedParts bounds the other parts whose reads show that a store works.
	maxProbedParts = 3
)

// readStoredCopies starts at the store that answered last, and asks the next after a failure or hedgeDelay.
// It also tries the stores that are not known to have file, which may have been unreachable at the start.
func readStoredCopies[T any](ctx context.Context, x *Index, file *indexFile, read func(rangeReader) (*T, error)) (*T, error) {
	type readResult struct {
		index int
		value *T
		err   error
	}
	var reads sync.WaitGroup
	defer reads.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stores, preferredIndex := x.config.Stores, int(x.preferredIndex.Load())
	results, failures := make(chan readResult, len(stores)), make([]error, len(stores))
	for startedCount, failedCount := 0, 0; failedCount < len(stores); {
		if startedCount < len(stores) {
			index := (preferredIndex + startedCount) % len(stores)
			startedCount++
			reads.Go(func() {
				value, err := read(x.newStoreReader(ctx, stores[index], file))
				results <- readResult{index, value, err}
			})
		}
		var result readResult
		select {
		case result = <-results:
		case <-time.After(hedgeDelay):
			continue
		}
		if result.err == nil {
			x.preferredIndex.Store(int64(result.index))
			x.removeMissingCopies(file, stores[result.index], failures)
			return result.value, nil
		}
		if store := stores[result.index]; slices.Contains(file.stores, store) && errors.Is(result.err, errInvalidFile) {
			return nil, x.discardStoredPart(store, file, result.err)
		}
		failures[result.index] = result.err
		failedCount++
	}
	for index, store := range stores {
		if slices.Contains(file.stores, store) && errors.Is(failures[index], fs.ErrNotExist) {
			return nil, x.discardStoredPart(store, file, failures[index])
		}
		var value *T
		isUnreadable := slices.Contains(file.stores, store) && x.isPartUnreadable(ctx, store, file, failures[index], func() error {
			value, failures[index] = read(x.newStoreReader(ctx, store, file))
			return failures[index]
		})
		if isUnreadable {
			return nil, x.discardStoredPart(store, file, failures[index])
		} else if failures[index] == nil {
			return value, nil
		}
	}
	return nil, fmt.Errorf("%w or unreachable: %w", storage.ErrCorrupt, errors.Join(failures...))
}

// removeMissingCopies makes UploadParts copy file from source to the stores that have lost it. failures has the order of Config.Stores.
func (x *Index) removeMissingCopies(file *indexFile, source PartStore, failures []error) {
	stores := slices.DeleteFunc(slices.Clone(file.stores), func(store PartStore) bool {
		return errors.Is(failures[slices.Index(x.config.Stores, store)], fs.ErrNotExist)
	})
	if len(stores) == len(file.stores) {
		return
	}
	if !slices.Contains(stores, source) {
		stores = append(stores, source)
	}
	remaining := &indexFile{span: file.span, isPart: true, stores: stores}
	remaining.isVerified.Store(file.isVerified.Load())
	x.replaceFile(file, remaining)
}

func (x *Index) discardStoredPart(store PartStore, file *indexFile, cause error) error {
	return x.discardFile(file, fmt.Errorf("%s: %w", store.FormatIndexPartURL(x.config.Partition, file.formatName()), cause))
}

// isPartUnreadable follows a read of file that has failed with cause. A store with its own checksums reports bit rot
// so. It reports whether repeatRead keeps failing although store answers a read of another part.
func (x *Index) isPartUnreadable(ctx context.Context, store PartStore, file *indexFile, cause error, repeatRead func() error) bool {
	isConclusive := func(err error) bool {
		return err != nil && ctx.Err() == nil && !errors.Is(err, context.DeadlineExceeded)
	}
	if !isConclusive(cause) {
		return false
	}
	var others []string
	for _, other := range x.listFiles() {
		if other.formatName() != file.formatName() && slices.Contains(other.stores, store) {
			others = append(others, other.formatName())
		}
	}
	isAnswered := func(name string) bool {
		_, err := store.ReadIndexPart(ctx, x.config.Partition, name, -1, 1)
		return err == nil || errors.Is(err, fs.ErrNotExist)
	}
	if len(others) == 0 {
		others = []string{temporaryName} // No store has it.
	}
	if !slices.ContainsFunc(others[max(0, len(others)-maxProbedParts):], isAnswered) {
		return false
	}
	for range rereadCount {
		if async.Sleep(ctx, rereadDelay) != nil || !isConclusive(repeatRead()) {
			return false
		}
	}
	return true
}
