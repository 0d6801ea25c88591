package merkle

import (
	"bytes"
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

// Set returns a version in which key has value. Use Apply for several keys.
func (m Map) Set(key, value []byte) (Map, error) {
	var batch Batch
	batch.Set(key, value)
	return m.Apply(&batch)
}

// Delete returns a version without key.
func (m Map) Delete(key []byte) (Map, error) {
	var batch Batch
	batch.Delete(key)
	return m.Apply(&batch)
}

// Apply returns a version with the edits of batch, copying each affected page
// once. It resets batch, also on failure.
func (m Map) Apply(batch *Batch) (Map, error) { return (&updater{Map: m}).applyBatch(batch) }

// Merge is Apply, except that a key which m has gets the value that merge appends to
// buffer. batch must have no deletion.
func (m Map) Merge(batch *Batch, merge func(buffer, value, previous []byte) []byte) (Map, error) {
	return (&updater{Map: m, merge: merge}).applyBatch(batch)
}

// DeleteRange returns a version without the keys from first to last inclusive;
// nil means unbounded. It reads only the pages at the ends of the range.
func (m Map) DeleteRange(first, last []byte) (Map, error) {
	return (&updater{Map: m}).deleteRange(first, last)
}

// replaceRoot loads a stub that has become the root: an owner that stores root
// pages separately will delete that page from the source.
func (m Map) replaceRoot(root *node) (Map, error) {
	root, err := m.loadNode(root)
	if err == nil {
		m.root = root
	}
	return m, err
}

// updater is the state of one update of its Map.
type updater struct {
	Map
	arena *Arena
	batch *Batch
	merge func(buffer, value, previous []byte) []byte // may be nil
	// hasShrunk is set once an entry is removed or shortened, after which
	// neighboring spans may have to be merged.
	hasShrunk bool
}

func (u *updater) applyBatch(batch *Batch) (Map, error) {
	if batch.Len() == 0 {
		return u.Map, nil
	}
	u.batch = batch
	defer batch.Reset()
	if err := batch.sortEdits(u.layout); err != nil {
		return u.Map, err
	}
	root, err := u.updateSubtree(u.root, batch.edits)
	if err != nil {
		return u.Map, err
	}
	return u.replaceRoot(root)
}

func (u *updater) deleteRange(first, last []byte) (Map, error) {
	if err := u.layout.checkBounds(first, last); err != nil {
		return u.Map, err
	}
	if last != nil && bytes.Compare(first, last) > 0 {
		return u.Map, nil
	}
	root, err := u.deleteFromSubtree(u.root, first, last)
	if err != nil || root == u.root {
		return u.Map, err
	}
	return u.replaceRoot(root)
}

// updateSubtree applies edits, which are sorted and not empty, to n.
func (u *updater) updateSubtree(n *node, edits []edit) (*node, error) {
	if u.layout.fitsLeaf(n.getSize()) {
		entries, entryCount, err := u.editLeaf(n, edits)
		return u.buildSubtree(entries, entryCount), err
	}
	n, err := u.copyBranch(n, edits)
	if err != nil {
		return nil, err
	}
	b := n.branch
	for len(edits) > 0 {
		start, end := b.findSpan(getNibble(u.batch.getKey(edits[0]), int(b.depth)))
		editCount := 1
		for editCount < len(edits) && getNibble(u.batch.getKey(edits[editCount]), int(b.depth)) < end {
			editCount++
		}
		if err := u.updateSpan(b, start, end, edits[:editCount]); err != nil {
			return nil, err
		}
		edits = edits[editCount:]
	}
	if u.hasShrunk {
		if err := u.mergeSpans(b); err != nil {
			return nil, err
		}
	}
	return n.summarizeChildren(), nil
}

func (u *updater) updateSpan(b *branch, start, end int, edits []edit) (err error) {
	child := b.children[start]
	if !u.layout.fitsLeaf(child.getSize()) {
		b.children[start], err = u.updateSubtree(child, edits)
		return err
	}
	if patched := u.patchLeaf(child, edits); patched != nil {
		b.children[start] = patched
		return nil
	}
	entries, entryCount, err := u.editLeaf(child, edits)
	u.fillSpan(b, start, end, entries, entryCount)
	return err
}

// copyBranch returns a modifiable branch with the entries of n and a prefix
// that all edits share: a copy of n, or else a new parent of n.
func (u *updater) copyBranch(n *node, edits []edit) (*node, error) {
	loaded, err := u.loadNode(n)
	if err != nil {
		return nil, err
	}
	prefix := loaded.branch.prefix[:]
	depth := countSharedNibbles(prefix, u.batch.getKey(edits[0]), int(loaded.branch.depth))
	depth = countSharedNibbles(prefix, u.batch.getKey(edits[len(edits)-1]), depth)
	if depth == int(loaded.branch.depth) {
		return u.arena.allocateBranch(loaded.branch), nil
	}
	parent, slot := newEmptyBranch(prefix, depth), getNibble(prefix, depth)
	for width := slotCount; width > 1; width /= 2 {
		parent.branch.spanStarts |= 1 << (slot - slot%width + width/2)
	}
	if n == u.root {
		n = new(*n) // It may be part of an EmbeddedRoot.
	}
	parent.branch.children[slot] = n
	return parent, nil
}

// editLeaf merges edits into the entries of a leaf or an empty subtree. The
// result may exceed a page, and is valid until the next call.
func (u *updater) editLeaf(n *node, edits []edit) (entries []byte, entryCount uint64, err error) {
	previous, err := u.loadEntries(n)
	if err != nil {
		return nil, 0, err
	}
	_, previousCount := n.getSize()
	entries, entryCount = u.batch.scratch[:0], previousCount
	start := 0
	for _, e := range edits {
		key, entry := u.batch.getKey(e), u.batch.data[e.start:e.end]
		offset, matchSize := seekEntry(previous, max(start, u.layout.skipEntries(previous, previousCount, key)), key)
		entries, start = append(entries, previous[start:offset]...), offset+matchSize
		if matchSize > 0 {
			if u.merge != nil {
				entry = u.mergeEntry(entry, previous[offset:])
			}
			u.hasShrunk = u.hasShrunk || len(entry) < matchSize
			entryCount--
		}
		if !e.isDeletion() {
			entries, entryCount = append(entries, entry...), entryCount+1
		}
	}
	u.batch.scratch = append(entries, previous[start:]...) //nolint:gocritic // entries is the scratch buffer.
	return u.batch.scratch, entryCount, nil
}

// loadEntries returns the entries of a leaf or an empty subtree. They are valid until the next call.
func (u *updater) loadEntries(n *node) ([]byte, error) {
	if n != nil && n.patch != nil {
		u.batch.previous = appendPatched(u.batch.previous[:0], n.page, n.patch)
		return u.batch.previous[1:], nil
	}
	n, err := u.loadNode(n)
	return n.getEntries(), err
}

// mergeEntry returns entry with its value merged with that of previous. The result is valid until the next call.
func (u *updater) mergeEntry(entry, previous []byte) []byte {
	key, value, _ := u.layout.cutEntry(entry)
	_, previousValue, _ := u.layout.cutEntry(previous)
	merged := u.merge(u.batch.merged[:0], value, previousValue)
	u.batch.merged = codec.AppendBytes(append(merged, key...), merged)
	return u.batch.merged[len(merged):]
}

// mergeSpans joins, bottom-up, each pair of sibling spans that fits one leaf.
func (u *updater) mergeSpans(b *branch) error {
	for half := 1; half < slotCount; half *= 2 {
		for start := 0; start < slotCount; start += 2 * half {
			if int(b.spanStarts)>>start&(1<<(2*half)-1) != 1|1<<half {
				continue // the range is not exactly two spans
			}
			lower, upper := b.children[start], b.children[start+half]
			lowerBytes, lowerCount := lower.getSize()
			upperBytes, upperCount := upper.getSize()
			if !u.layout.fitsLeaf(lowerBytes+upperBytes, lowerCount+upperCount) {
				continue
			}
			merged, err := u.concatenateLeaves(lower, upper)
			if err != nil {
				return err
			}
			b.children[start], b.children[start+half] = merged, nil
			b.spanStarts &^= 1 << (start + half)
		}
	}
	return nil
}

func (u *updater) concatenateLeaves(lower, upper *node) (*node, error) {
	if lower == nil {
		return upper, nil
	}
	if upper == nil {
		return lower, nil
	}
	lower, err := u.loadNode(lower)
	if err != nil {
		return nil, err
	}
	if upper, err = u.loadNode(upper); err != nil {
		return nil, err
	}
	return u.newLeaf(slices.Concat(lower.getEntries(), upper.getEntries()), lower.ref.Count+upper.ref.Count), nil
}

// deleteFromSubtree returns n itself if it has no key in the range.
func (u *updater) deleteFromSubtree(n *node, first, last []byte) (*node, error) {
	loaded, err := u.loadNode(n)
	if loaded == nil {
		return nil, err
	}
	if loaded.branch == nil {
		entries, entryCount := loaded.getEntries(), loaded.ref.Count
		start, end := u.layout.findEntryRange(entries, first, last)
		if start == end {
			return n, nil
		}
		for rest := entries[start:end]; len(rest) > 0; entryCount-- {
			_, _, rest = u.layout.cutEntry(rest)
		}
		remaining := entries[end:]
		if start > 0 {
			remaining = slices.Concat(entries[:start], remaining)
		}
		return u.newLeaf(remaining, entryCount), nil
	}
	b := *loaded.branch
	firstSlot, lastSlot := b.findSlotRange(first, last)
	for slot := max(firstSlot, 0); slot <= min(lastSlot, slotCount-1); {
		start, end := b.findSpan(slot)
		if firstSlot < start && end <= lastSlot {
			b.children[start] = nil
		} else if b.children[start], err = u.deleteFromSubtree(b.children[start], first, last); err != nil {
			return nil, err
		}
		slot = end
	}
	if b.children == loaded.branch.children {
		return n, nil
	}
	if err := u.mergeSpans(&b); err != nil {
		return nil, err
	}
	return newBranchNode(&b).summarizeChildren(), nil
}
