package merkle

import (
	"encoding/binary"
	"math"
	"slices"
)

// A patched leaf shares the page of an earlier version, and has a patch with the entries
// that were set since. A patch is the entry count of that page, and then splices in key
// order. A root is never patched.

// pageBytesPerPatchByte bounds a patch. Each update copies the patch, and one that exceeds the bound copies the page.
const pageBytesPerPatchByte = 6

// splice replaces removedBytes at offset of a page with entry.
type splice struct {
	offset, removedBytes int
	entry                []byte
}

func (s splice) appendTo(patch []byte) []byte {
	patch = binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint16(patch, uint16(s.offset)), uint16(s.removedBytes))
	return append(binary.LittleEndian.AppendUint16(patch, uint16(len(s.entry))), s.entry...)
}

// splitPatch returns the parts of the patch of a loaded leaf, which need not have one.
func (n *node) splitPatch() (pageEntryCount uint64, splices []byte) {
	if n.patch == nil {
		return n.ref.Count, nil
	}
	return uint64(binary.LittleEndian.Uint16(n.patch)), n.patch[2:]
}

func cutSplice(splices []byte) (first splice, rest []byte) {
	end := 6 + int(binary.LittleEndian.Uint16(splices[4:]))
	return splice{int(binary.LittleEndian.Uint16(splices)), int(binary.LittleEndian.Uint16(splices[2:])), splices[6:end]}, splices[end:]
}

// seekSplice returns the offset of the first splice whose key is at least key, and whether the keys are equal.
func seekSplice(splices, key []byte) (offset int, found bool) {
	target := binary.BigEndian.Uint64(key)
	for rest := splices; len(rest) > 0; offset = len(splices) - len(rest) {
		var next splice
		next, rest = cutSplice(rest)
		if nextKey := binary.BigEndian.Uint64(next.entry); nextKey >= target {
			return offset, nextKey == target
		}
	}
	return offset, false
}

func appendPatched(buffer, page, patch []byte) []byte {
	start := 0
	for rest := patch[2:]; len(rest) > 0; {
		var next splice
		next, rest = cutSplice(rest)
		buffer, start = append(append(buffer, page[start:next.offset]...), next.entry...), next.offset+next.removedBytes
	}
	return append(buffer, page[start:]...)
}

// resolvePatch returns a node equal to n that has no patch.
func (n *node) resolvePatch() *node {
	if n == nil || n.patch == nil {
		return n
	}
	return &node{ref: n.ref, page: appendPatched(make([]byte, 0, 1+n.ref.Bytes), n.page, n.patch)}
}

// searchLeaf returns the value of key in a loaded leaf.
func (l Layout) searchLeaf(n *node, key []byte) (value []byte, found bool) {
	pageEntryCount, splices := n.splitPatch()
	if offset, found := seekSplice(splices, key); found {
		first, _ := cutSplice(splices[offset:])
		return l.searchEntries(first.entry, 1, key)
	}
	return l.searchEntries(n.page[1:], pageEntryCount, key)
}

// patchLeaf returns leaf n with edits, or nil if they need a new page. The result is hashed.
func (u *updater) patchLeaf(n *node, edits []edit) *node {
	if u.layout.LeafForm != PatchedLeaves || u.arena != nil || u.merge != nil || n == nil || n.isStub() || len(n.page) > math.MaxUint16 {
		return nil
	}
	pageEntryCount, rest := n.splitPatch()
	patch, entryCount := binary.LittleEndian.AppendUint16(u.batch.patch[:0], uint16(pageEntryCount)), n.ref.Count
	for _, e := range edits {
		key, entry := u.batch.getKey(e), u.batch.data[e.start:e.end]
		if e.isDeletion() || len(patch)+len(rest)+len(entry) > len(n.page)/pageBytesPerPatchByte {
			return nil
		}
		offset, found := seekSplice(rest, key)
		patch, rest = append(patch, rest[:offset]...), rest[offset:]
		var next splice
		if found {
			next, rest = cutSplice(rest)
		} else {
			next.offset, next.removedBytes = seekEntry(n.page, 1+u.layout.skipEntries(n.page[1:], pageEntryCount, key), key)
			if next.removedBytes == 0 {
				entryCount++
			}
		}
		next.entry = entry
		patch = next.appendTo(patch)
	}
	u.batch.patch = append(patch, rest...) //nolint:gocritic // patch is the scratch buffer.
	u.batch.scratch = appendPatched(u.batch.scratch[:0], n.page, u.batch.patch)
	ref := describeLeaf(u.batch.scratch[1:], entryCount)
	if ref.Bytes < n.ref.Bytes || !u.layout.IsLeaf(ref) {
		return nil // The spans may change.
	}
	ref.Hash = ComputeHash(u.batch.scratch)
	return &node{ref: ref, page: n.page, patch: slices.Clone(u.batch.patch)}
}
