package merkle

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
)

// A patched leaf shares the page of an earlier version, and has a patch with the entries
// that were set since. A patch is splices in key order. A root is never patched.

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

// cutSplice splits the first splice from patch.
func cutSplice(patch []byte) (first splice, rest []byte) {
	end := 6 + int(binary.LittleEndian.Uint16(patch[4:]))
	return splice{int(binary.LittleEndian.Uint16(patch)), int(binary.LittleEndian.Uint16(patch[2:])), patch[6:end]}, patch[end:]
}

// seekSplice returns the offset of the first splice whose key is at least key, and whether the keys are equal.
func seekSplice(patch, key []byte) (offset int, found bool) {
	for rest := patch; len(rest) > 0; offset = len(patch) - len(rest) {
		var next splice
		next, rest = cutSplice(rest)
		if order := bytes.Compare(next.entry[:len(key)], key); order >= 0 {
			return offset, order == 0
		}
	}
	return offset, false
}

func appendPatched(buffer, page, patch []byte) []byte {
	start := 0
	for len(patch) > 0 {
		var next splice
		next, patch = cutSplice(patch)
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
	if offset, found := seekSplice(n.patch, key); found {
		first, _ := cutSplice(n.patch[offset:])
		return l.searchEntries(first.entry, key)
	}
	return l.searchEntries(n.page[1:], key)
}

// patchLeaf returns leaf n with edits, or nil if they need a new page. The result is hashed.
func (u *updater) patchLeaf(n *node, edits []edit) *node {
	if !u.layout.PatchesLeaves || u.arena != nil || u.merge != nil || n == nil || n.isStub() || len(n.page) > math.MaxUint16 {
		return nil
	}
	patch, rest, entryCount := u.batch.patch[:0], n.patch, n.ref.Count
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
			start, end := u.layout.findEntryRange(n.page[1:], key, key)
			if next = (splice{offset: 1 + start, removedBytes: end - start}); next.removedBytes == 0 {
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
