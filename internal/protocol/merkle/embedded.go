package merkle

import (
	"bytes"
	"unsafe"
)

// EmbeddedRoot is a version of a Map in the form that its owner holds by value.
// The zero EmbeddedRoot is an empty map, and a copy is the same version.
type EmbeddedRoot struct{ node node }

// Embed returns a copy of the root of m.
func (m Map) Embed() EmbeddedRoot {
	if m.root == nil {
		return EmbeddedRoot{}
	}
	return EmbeddedRoot{*m.root}
}

// Open returns the map of r, without allocating. r must not be overwritten while
// that map is in use. The result of Embed never refers to r.
func (r *EmbeddedRoot) Open(layout Layout, source PageSource) Map {
	m := Map{layout: layout, source: source}
	if r.node.ref.Count > 0 {
		m.root = &r.node
	}
	return m
}

// Apply is Map.Apply in place, with memory from arena, which may be nil.
func (r *EmbeddedRoot) Apply(layout Layout, source PageSource, batch *Batch, arena *Arena) error {
	updated, err := (&updater{Map: r.Open(layout, source), arena: arena}).applyBatch(batch)
	*r = updated.Embed()
	return err
}

// DeleteRange is Map.DeleteRange in place, with memory from arena, which may be nil.
func (r *EmbeddedRoot) DeleteRange(layout Layout, source PageSource, first, last []byte, arena *Arena) error {
	updated, err := (&updater{Map: r.Open(layout, source), arena: arena}).deleteRange(first, last)
	*r = updated.Embed()
	return err
}

// ClonePages gives r its own copy of all nodes and pages that it has in memory.
func (r *EmbeddedRoot) ClonePages() { r.node.clonePages() }

func (n *node) clonePages() {
	if n.page = bytes.Clone(n.page); n.branch == nil {
		return
	}
	n.branch = newBranchNode(n.branch).branch
	for slot, child := range &n.branch.children {
		if child != nil {
			n.branch.children[slot] = new(*child)
			n.branch.children[slot].clonePages()
		}
	}
}

// Count returns the number of entries.
func (r *EmbeddedRoot) Count() uint64 { return r.node.ref.Count }

// Bytes returns the encoded size of all entries.
func (r *EmbeddedRoot) Bytes() uint64 { return r.node.ref.Bytes }

// ResidentBytes estimates, in constant time, the memory that r refers to.
func (r *EmbeddedRoot) ResidentBytes() int { return r.node.getResidentBytes() - int(unsafe.Sizeof(*r)) }

// HasBranch reports whether r refers to other nodes in memory.
func (r *EmbeddedRoot) HasBranch() bool { return r.node.branch != nil }

// ListChildren returns the children of a hashed root, in key order.
func (r *EmbeddedRoot) ListChildren() []Ref { return r.node.listChildren() }

// Ref returns the reference of r. Its hash is zero if it is not computed yet.
func (r *EmbeddedRoot) Ref() Ref { return r.node.ref }

// EmbedStoredRoot returns the root of a map that has no page in memory.
func EmbedStoredRoot(ref Ref) EmbeddedRoot { return EmbeddedRoot{node{ref: ref}} }
