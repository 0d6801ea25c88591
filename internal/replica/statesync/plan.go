package statesync

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	"github.com/corvane-pay/cairn/internal/storage"
)

// planner decides what to request next. It reads the store, so it runs outside
// the loop, between the rounds of a download.
type planner struct {
	store      *storage.PartitionStore
	flow       *peer.FlowController
	chunkBytes int
	// localKeys lists, in order, the keys that the store had at the start.
	// isReferenced marks those that the download needs.
	localKeys    []storage.Key
	isReferenced []bool
	// isRepair cancels the pending deletion of each reused page. A restore cancels all when it commits.
	isRepair bool
	// areLocalKeysVerified reports that this process has verified their pages, which therefore need not be read.
	areLocalKeysVerified bool
	// walker verifies local items. Its onHead also receives the downloaded heads.
	walker pageWalker
	// reusedBytes is read by the loop while a round is planned.
	reusedBytes atomic.Uint64
	// subtrees wait until no other item is missing. Fetched in one sorted pass,
	// their chunks have disjoint key ranges, which the store need not compact.
	subtrees []item
}

func compareKeys(a, b storage.Key) int { return bytes.Compare(a[:], b[:]) }

func (p *planner) loadLocalKeys() (err error) {
	p.localKeys, err = p.store.ListKeys()
	p.isReferenced = make([]bool, len(p.localKeys))
	return err
}

// loadChainKeys lists the pages of chain id for a repair, which reuses the valid ones.
func (p *planner) loadChainKeys(id protocol.ChainID) (err error) {
	p.localKeys, err = p.store.ListChainPages(id)
	p.isReferenced, p.isRepair = make([]bool, len(p.localKeys)), true
	return err
}

// addVerifiedSubtrees adds the keys of roots and their descendants to the local keys.
func (p *planner) addVerifiedSubtrees(roots []item) error {
	keys := p.listUnreferenced()
	for len(roots) > 0 {
		page := roots[len(roots)-1]
		children, err := p.readChildren(&page)
		if err != nil && !errors.Is(err, merkle.ErrInvalidPage) {
			return err
		}
		roots, keys = append(roots[:len(roots)-1], children...), append(keys, page.locateKey(p.store))
	}
	slices.SortFunc(keys, compareKeys)
	p.localKeys, p.isReferenced = keys, make([]bool, len(keys))
	return nil
}

// readChildren returns the items that local, which is in the store, refers to.
func (p *planner) readChildren(local *item) ([]item, error) {
	if p.areLocalKeysVerified && local.entry == nil && local.getLayout().IsLeaf(local.ref) {
		return nil, nil
	}
	data, err := p.store.Read(local.locateKey(p.store))
	if err != nil {
		return nil, err
	}
	return p.walker.verifyData(local, nil, data)
}

func (p *planner) findLocalKey(key storage.Key) (index int, found bool) {
	return slices.BinarySearchFunc(p.localKeys, key, compareKeys)
}

// markReferenced reports whether the store had key.
func (p *planner) markReferenced(key storage.Key) bool {
	index, found := p.findLocalKey(key)
	if found {
		p.isReferenced[index] = true
	}
	return found
}

func (p *planner) listUnreferenced() (keys []storage.Key) {
	for index, key := range p.localKeys {
		if !p.isReferenced[index] {
			keys = append(keys, key)
		}
	}
	return keys
}

// planRound returns the chunks to fetch next, given newly needed items, whose memory it
// reuses. It returns none once the download is complete.
func (p *planner) planRound(needed []item) []*chunk {
	linkLimit := p.flow.ComputeRequestLimits().MaxItemBytes
	missingCount, subtreeCount := 0, 0
	for index := 0; index < len(needed); index++ {
		next := needed[index]
		children, isLocal := p.reuseItem(&next)
		needed = append(needed, children...)
		if isLocal {
			continue
		}
		next.isSubtree = next.entry == nil && next.ref.Bytes <= p.getSubtreeLimit(&next, linkLimit)
		if next.isSubtree {
			subtreeCount++
		}
		needed[missingCount], missingCount = next, missingCount+1
	}
	missing := needed[:missingCount]
	p.subtrees = slices.Grow(p.subtrees, subtreeCount)
	missing = slices.DeleteFunc(missing, func(next item) bool {
		if next.isSubtree {
			p.subtrees = append(p.subtrees, next)
		}
		return next.isSubtree
	})
	if len(missing) == 0 {
		missing, p.subtrees = p.subtrees, nil
	}
	slices.SortFunc(missing, compareItems)
	var chunks []*chunk
	for start, size, index := 0, 0, 0; index < len(missing); index++ {
		size += missing[index].estimateBytes()
		end := index + 1
		if size >= p.chunkBytes || end-start == maxChunkItems || end == len(missing) || isRangeBoundary(&missing[index], &missing[end]) {
			chunks, start, size = append(chunks, &chunk{items: missing[start:end]}), end, 0
		}
	}
	return chunks
}

// getSubtreeLimit returns the size up to which a subtree is fetched whole. A
// store with data descends further, because it may have most of the pages.
func (p *planner) getSubtreeLimit(page *item, linkLimit int) uint64 {
	limit := p.chunkBytes / 2
	// A late pivot shares only records and cold channels with the preliminary one.
	isShared := !p.areLocalKeysVerified || page.mapKind == chain.MapRecords || page.mapKind == chain.MapColdChannels
	if len(p.localKeys) > 0 && isShared {
		limit = p.chunkBytes / 64
	}
	return max(uint64(min(limit, linkLimit)), uint64(page.getLayout().PageBytes))
}

// reuseItem reports whether the store has a valid copy of needed.
func (p *planner) reuseItem(needed *item) (children []item, isLocal bool) {
	if len(p.localKeys) == 0 || !p.markReferenced(needed.locateKey(p.store)) {
		return nil, false
	}
	// The revival precedes the read, so that no collection can come between them. After a failed write, the import fails too.
	if p.isRepair && p.store.RevivePage(needed.locateKey(p.store)) != nil {
		return nil, false
	}
	children, err := p.readChildren(needed)
	if err != nil {
		return nil, false
	}
	if !p.areLocalKeysVerified {
		p.reusedBytes.Add(needed.countOwnBytes(children))
	}
	return children, true
}

// isRangeBoundary reports whether a table with both items could overlap the tables of other chunks.
func isRangeBoundary(last, next *item) bool {
	return storage.RankPages(last.mapKind) != storage.RankPages(next.mapKind)
}

// compareItems follows the order of the store's keys.
func compareItems(a, b item) int {
	if a.entry != nil && b.entry != nil {
		return cmp.Or(cmp.Compare(a.entry.BatchHeight, b.entry.BatchHeight), cmp.Compare(a.chain, b.chain))
	}
	if order := cmp.Or(int(a.kind)-int(b.kind), storage.RankPages(a.mapKind)-storage.RankPages(b.mapKind)); order != 0 {
		return order
	}
	if a.chain != b.chain {
		return cmp.Compare(a.chain, b.chain)
	}
	return cmp.Or(cmp.Compare(a.mapKind, b.mapKind), cmp.Compare(a.ref.Locator, b.ref.Locator))
}

// listHeads returns an item for each chain of the stored manifest, and their total size.
func (p *planner) listHeads(root merkle.Ref) (heads []item, totalBytes uint64, err error) {
	heads = make([]item, 0, root.Count)
	iterateErr := merkle.OpenMap(protocol.ManifestLayout, root, p.store.ManifestPages()).Iterate(nil, func(key, value []byte) bool {
		var entry *protocol.ManifestEntry
		if entry, err = codec.Decode[protocol.ManifestEntry](value); err == nil {
			heads, totalBytes = append(heads, item{kind: itemHead, chain: protocol.DecodeManifestKey(key), entry: entry}), totalBytes+entry.SnapshotBytes
		}
		return err == nil
	})
	return heads, totalBytes, cmp.Or(iterateErr, err)
}
