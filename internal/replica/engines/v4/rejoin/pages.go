package rejoin

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/corvane-pay/cairn/internal/multihash"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	"github.com/corvane-pay/cairn/internal/replica/engines/v4/durable"
	"github.com/corvane-pay/cairn/internal/storage"
)

// walkPages reads the pages of a map's item in pre-order, and returns the children of an itemPage.
// It verifies the branches, and leaves the hashes of the leaves to readPage.
func walkPages(requested *item, readPage func(merkle.Ref) ([]byte, error)) (children []merkle.Ref, err error) {
	layout := requested.root.ID.Layout()
	data, err := readPage(requested.root.Ref)
	if err != nil || layout.IsLeaf(requested.root.Ref) {
		return nil, err
	}
	children, err = merkle.VerifyPage(layout, requested.root.Ref, data)
	if err != nil || requested.kind == itemPage {
		return children, err
	}
	for _, child := range children {
		if _, err := walkPages(&item{kind: itemSubtree, root: durable.MapRoot{ID: requested.root.ID, Ref: child}}, readPage); err != nil {
			return nil, err
		}
	}
	return nil, nil
}

// pageFetcher plans, verifies and stores the pages of maps. The store is a cache of them: that is how an old disk, an
// interrupted download and an expired pivot all fetch only what is missing. Its methods run outside the loop, concurrently.
type pageFetcher struct {
	store     *durable.Store
	unitBytes int
	// localKeys has, in order, the pages that the store had at the start. isReferenced is parallel to it.
	localKeys    []storage.Key
	isReferenced []atomic.Bool
}

func newPageFetcher(config *Config, localKeys []storage.Key) *pageFetcher {
	return &pageFetcher{
		store: config.Store, unitBytes: min(config.Options.ChunkBytes/2, maxSubtreeBytes),
		localKeys: localKeys, isReferenced: make([]atomic.Bool, len(localKeys)),
	}
}

func (f *pageFetcher) findLocalKey(key storage.Key) (index int, found bool) {
	return slices.BinarySearchFunc(f.localKeys, key, func(a, b storage.Key) int { return bytes.Compare(a[:], b[:]) })
}

// selectLocalKeys returns the indexes in localKeys of the pages of a map.
func (f *pageFetcher) selectLocalKeys(id durable.MapID) (start, end int) {
	first := f.store.LocatePage(id, merkle.Ref{})
	start, _ = f.findLocalKey(first)
	end, _ = slices.BinarySearchFunc(f.localKeys[start:], first, func(key, first storage.Key) int {
		if key.HasSameMap(first) {
			return -1
		}
		return 1
	})
	return start, start + end
}

func (f *pageFetcher) markReferenced(key storage.Key) {
	if index, isLocal := f.findLocalKey(key); isLocal {
		f.isReferenced[index].Store(true)
	}
}

// keepMap keeps listUnreferenced from returning any page of a map.
func (f *pageFetcher) keepMap(id durable.MapID) {
	for index, end := f.selectLocalKeys(id); index < end; index++ {
		f.isReferenced[index].Store(true)
	}
}

func (f *pageFetcher) listUnreferenced() (keys []storage.Key) {
	for index, key := range f.localKeys {
		if !f.isReferenced[index].Load() {
			keys = append(keys, key)
		}
	}
	return keys
}

// planUnits returns the units that fetch roots. With mayBeLocal, those that the store lists are looked for there first.
func (f *pageFetcher) planUnits(roots []durable.MapRoot, mayBeLocal bool) []*unit {
	var branches, local []item
	subtrees := make([]item, 0, len(roots))
	for _, root := range roots {
		planned := item{kind: itemSubtree, root: root, estimatedBytes: int(root.Ref.Bytes)}
		_, isLocal := f.findLocalKey(f.store.LocatePage(root.ID, root.Ref))
		isLocal = isLocal && mayBeLocal
		start, end := f.selectLocalKeys(root.ID)
		// A changed branch of a map that the store has probably keeps most of its children.
		if !root.ID.Layout().IsLeaf(root.Ref) && (root.Ref.Bytes > uint64(f.unitBytes) || !isLocal && start < end) {
			planned.kind, planned.estimatedBytes = itemPage, 16*merkle.MaxRefSize
		}
		switch {
		case root.Ref.IsZero():
		case isLocal:
			local = append(local, planned)
		case planned.kind == itemPage:
			branches = append(branches, planned)
		default:
			subtrees = append(subtrees, planned)
		}
	}
	units := groupItems(local, f.unitBytes)
	for _, localUnit := range units {
		localUnit.isLocal = true
	}
	return slices.Concat(groupItems(branches, f.unitBytes), groupItems(subtrees, f.unitBytes), units)
}

func appendRoots(roots []durable.MapRoot, id durable.MapID, refs []merkle.Ref) []durable.MapRoot {
	for _, ref := range refs {
		roots = append(roots, durable.MapRoot{ID: id, Ref: ref})
	}
	return roots
}

// verifiedPages is the result of verifyAnswers.
type verifiedPages struct {
	// pages aliases the answers. children has those of the items of itemPage.
	pages    []storage.Item
	children []durable.MapRoot
	// failures is parallel to the answers.
	failures  []error
	doneBytes uint64
}

// countPages sizes the slices of verifyAnswers. The limit keeps empty pages from costing more memory than usual ones.
func countPages(answers [][]byte) (count int) {
	const limit = 1 << 13
	for _, answer := range answers {
		for reader := codec.NewReader(answer); reader.Remaining() > 0 && reader.Err() == nil && count < limit; count++ {
			reader.ReadBytes(len(answer))
		}
	}
	return count
}

// verifyAnswers hashes the leaves of all answers together, because they are nearly all of the bytes.
func (f *pageFetcher) verifyAnswers(items []item, answers [][]byte) (result verifiedPages) {
	type walkedAnswer struct {
		pageEnd, leafEnd int
		children         []merkle.Ref
	}
	pageCount := countPages(answers)
	pages, leaves, expected := make([]storage.Item, 0, pageCount), make([][]byte, 0, pageCount), make([]merkle.Hash, 0, pageCount)
	walked := make([]walkedAnswer, len(answers))
	result.failures = make([]error, len(answers))
	for index, answer := range answers {
		reader, id := codec.NewReader(answer), items[index].root.ID
		children, err := walkPages(&items[index], func(ref merkle.Ref) ([]byte, error) {
			data := reader.ReadBytes(len(answer))
			pages = append(pages, storage.Item{Key: f.store.LocatePage(id, ref), Data: data})
			if id.Layout().IsLeaf(ref) {
				leaves, expected = append(leaves, data), append(expected, ref.Hash)
			}
			return data, reader.Err()
		})
		walked[index] = walkedAnswer{len(pages), len(leaves), children}
		result.failures[index] = cmp.Or(checkPresent(answer), err, reader.Finish())
	}
	hashes := make([]merkle.Hash, len(leaves))
	multihash.ComputeDigests(hashes, leaves)
	var previous walkedAnswer
	result.pages = pages[:0]
	for index, current := range walked {
		if result.failures[index] == nil && !slices.Equal(hashes[previous.leafEnd:current.leafEnd], expected[previous.leafEnd:current.leafEnd]) {
			result.failures[index] = fmt.Errorf("%w: a leaf has another hash", merkle.ErrInvalidPage)
		}
		if result.failures[index] == nil {
			result.pages = append(result.pages, pages[previous.pageEnd:current.pageEnd]...)
			result.children = appendRoots(result.children, items[index].root.ID, current.children)
			if items[index].kind == itemSubtree {
				result.doneBytes += items[index].root.Ref.Bytes
			}
		}
		previous = current
	}
	for index := range result.pages {
		f.markReferenced(result.pages[index].Key)
	}
	return result
}

// storeAnswers is job.storeAnswers for items of maps.
func (f *pageFetcher) storeAnswers(items []item, answers [][]byte) outcome {
	verified := f.verifyAnswers(items, answers)
	result := outcome{failures: verified.failures, doneBytes: verified.doneBytes, units: f.planUnits(verified.children, true)}
	if len(verified.pages) > 0 {
		result.err = f.store.Pages.Import(verified.pages)
	}
	return result
}

// loadLocalItems is job.loadLocalItems for items of maps.
func (f *pageFetcher) loadLocalItems(items []item) outcome {
	reader := itemReader{store: f.store}
	var payload []byte
	if err := f.store.Pages.UseCursor(func(cursor storage.Cursor) { payload = reader.appendMapAnswers(nil, cursor, items) }); err != nil {
		return outcome{err: err}
	}
	answers := make([][]byte, len(items))
	for index, frames := 0, codec.NewReader(payload); frames.Remaining() > 0; index++ {
		answers[index] = readFramed(frames)
	}
	verified := f.verifyAnswers(items, answers)
	var incomplete []durable.MapRoot
	for index, err := range verified.failures {
		if err != nil {
			incomplete = append(incomplete, items[index].root)
		}
	}
	return outcome{doneBytes: verified.doneBytes, units: append(f.planUnits(verified.children, true), f.planUnits(incomplete, false)...)}
}

// errItemMissing is the failure of an item that a source does not claim to have.
var errItemMissing = errors.New("the source does not have it")

func checkPresent(answer []byte) error {
	if len(answer) == 0 {
		return errItemMissing
	}
	return nil
}
