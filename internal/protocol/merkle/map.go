package merkle

import (
	"errors"
	"fmt"
)

// Map is one immutable version of an authenticated, ordered map with keys of a
// fixed length. Its root depends only on the layout and the entries. Every
// update returns a new version that shares unchanged subtrees with the old one.
//
// Hashing is lazy. Get and Iterate are safe from any goroutine. Once Root has
// been called on a version, all its methods are; until then, the others must be
// serialized with those of the versions derived from it.
//
// A method fails if a key has the wrong length, or if a page that is not in
// memory cannot be read or fails verification (ErrInvalidPage). Pages that are
// read and not modified do not stay in memory.
type Map struct {
	root   *node
	source PageSource
	layout Layout
}

// Entry is one key and its value.
type Entry struct{ Key, Value []byte }

// errStopIteration ends a traversal early. It never leaves the package.
var errStopIteration = errors.New("iteration stopped")

// OpenMap returns the map with the given root, without reading a page. source
// may be nil for a map that starts empty and is never released.
func OpenMap(layout Layout, root Ref, source PageSource) Map {
	if layout.KeySize < MinKeySize || layout.KeySize > MaxKeySize {
		panic(fmt.Sprintf("merkle: KeySize %d is outside [%d, %d]", layout.KeySize, MinKeySize, MaxKeySize))
	}
	if layout.LeafForm != PlainLeaves && layout.KeySize != MinKeySize {
		panic(fmt.Sprintf("merkle: KeySize of a compressed or patched map is %d, expected %d", layout.KeySize, MinKeySize))
	}
	m := Map{layout: layout, source: source}
	if !root.IsZero() {
		m.root = &node{ref: root}
	}
	return m
}

// OpenMapFromRootPage is OpenMap for a map whose root page is stored apart from
// its other pages. It verifies root and retains root.Data.
func OpenMapFromRootPage(layout Layout, root Page, source PageSource) (Map, error) {
	m := OpenMap(layout, Ref{}, source)
	if root.Ref.IsZero() && len(root.Data) == 0 {
		return m, nil
	}
	var err error
	m.root, err = layout.decodePage(root.Ref, root.Data, true)
	return m, err
}

// LoadMap reads and verifies every page of the map with the given root, and
// returns a map that is entirely in memory.
func LoadMap(layout Layout, root Ref, source PageSource) (Map, error) {
	m := OpenMap(layout, root, source)
	var err error
	m.root, err = m.loadSubtree(m.root)
	return m, err
}

func (m Map) loadSubtree(stub *node) (*node, error) {
	n, err := m.loadNode(stub)
	if n == nil || n.branch == nil {
		return n, err
	}
	for slot, child := range &n.branch.children {
		if n.branch.children[slot], err = m.loadSubtree(child); err != nil {
			return nil, err
		}
	}
	return n.replaceBranch(n.branch), nil
}

// Count returns the number of entries.
func (m Map) Count() uint64 {
	_, entryCount := m.root.getSize()
	return entryCount
}

// Bytes returns the encoded size of all entries.
func (m Map) Bytes() uint64 {
	entryBytes, _ := m.root.getSize()
	return entryBytes
}

// ResidentBytes estimates, in constant time, the memory that m keeps reachable.
func (m Map) ResidentBytes() int { return m.root.getResidentBytes() }

// Root hashes the pages that are not hashed yet and returns the root.
func (m Map) Root() Ref {
	if m.root == nil {
		return Ref{}
	}
	m.root.ensureHashed()
	return m.root.ref
}

// ReadRootPage returns the root page, which is zero for an empty map.
func (m Map) ReadRootPage() (Page, error) {
	root, err := m.loadNode(m.root)
	if root == nil {
		return Page{}, err
	}
	return m.layout.encodePage(root), nil
}

// GetAndRetain is Get, and keeps the pages that it reads in m, so that a later
// lookup or update does not read them again.
func (m *Map) GetAndRetain(key []byte) (value []byte, found bool, err error) {
	if err := m.layout.checkKeySize(len(key)); err != nil {
		return nil, false, err
	}
	if value, found, stored := m.FindInMemory(key); stored == nil {
		return value, found, nil
	}
	root, err := m.loadPath(m.root, key)
	if err != nil {
		return nil, false, err
	}
	m.root = root
	return m.Get(key)
}

// loadPath returns an equal subtree in which the path to key has no stub.
func (m Map) loadPath(n *node, key []byte) (*node, error) {
	n, err := m.loadNode(n)
	if n == nil || n.branch == nil {
		return n, err
	}
	index, found := n.branch.findChild(key)
	if !found {
		return n, nil
	}
	child, err := m.loadPath(n.branch.children[index], key)
	if err != nil || child == n.branch.children[index] {
		return n, err
	}
	template := *n.branch
	template.children[index] = child
	return n.replaceBranch(&template), nil
}

// Iterate calls visit, in key order and until it returns false, for each entry
// whose key is at least from. A nil from starts at the first entry.
func (m Map) Iterate(from []byte, visit func(key, value []byte) bool) error {
	return m.IterateRange(from, nil, visit)
}

// IterateRange is Iterate for the keys from first to last inclusive; nil means
// unbounded. visit may retain its arguments but must not modify them.
func (m Map) IterateRange(first, last []byte, visit func(key, value []byte) bool) error {
	if err := m.layout.checkBounds(first, last); err != nil {
		return err
	}
	err := m.visitNodes(m.root, first, last, func(n *node) error {
		if n.branch != nil {
			return nil
		}
		start, end := m.layout.findEntryRange(n.getEntries(), first, last)
		for rest := n.getEntries()[start:end]; len(rest) > 0; {
			var key, value []byte
			if key, value, rest = m.layout.cutEntry(rest); !visit(key, value) {
				return errStopIteration
			}
		}
		return nil
	})
	if errors.Is(err, errStopIteration) {
		return nil
	}
	return err
}

// visitNodes loads and visits, in pre-order, each node that can hold a key from
// first to last inclusive.
func (m Map) visitNodes(n *node, first, last []byte, visit func(*node) error) error {
	n, err := m.loadNode(n)
	if n == nil {
		return err
	}
	if err := visit(n); err != nil || n.branch == nil {
		return err
	}
	firstSlot, lastSlot := n.branch.findSlotRange(first, last)
	for slot := max(firstSlot, 0); slot <= min(lastSlot, slotCount-1); {
		start, end := n.branch.findSpan(slot)
		if err := m.visitNodes(n.branch.children[start], first, last, visit); err != nil {
			return err
		}
		slot = end
	}
	return nil
}

// loadNode returns n without a patch, or the verified content of n if it is a stub.
func (m Map) loadNode(n *node) (*node, error) {
	if n == nil || !n.isStub() {
		return n.resolvePatch(), nil
	}
	data, err := m.readPage(n.ref)
	if err != nil {
		return nil, err
	}
	return m.layout.decodePage(n.ref, data, true)
}

// readPage does not verify the data.
func (m Map) readPage(ref Ref) ([]byte, error) {
	if m.source == nil {
		return nil, fmt.Errorf("read page %s: the map has no page source", ref.Hash)
	}
	data, err := m.source.ReadPage(ref)
	if err != nil {
		return nil, fmt.Errorf("read page %s: %w", ref.Hash, err)
	}
	return data, nil
}

// Release returns a map equal to m that reads from its PageSource the subtrees
// that m shares with saved. saved is m or an earlier version of it whose
// non-root pages the source holds. The root pages of both stay in memory.
func (m Map) Release(saved Map) Map {
	if m.root == nil || saved.root == nil || saved.root.branch == nil {
		return m
	}
	saved.root.ensureHashed()
	savedNodes := make(map[Hash]bool)
	collectDescendants(saved.root, savedNodes)
	m.root = replaceWithStubs(m.root, savedNodes)
	return m
}

// ReleaseWithRoot is Release for a source that also holds the root page of
// saved. It drops the root page from memory if m is unchanged since saved.
func (m Map) ReleaseWithRoot(saved Map) Map {
	if root := saved.Root(); m.root != nil && !m.root.isStub() && m.root.ref == root {
		return OpenMap(m.layout, root, m.source)
	}
	return m.Release(saved)
}

func collectDescendants(n *node, descendants map[Hash]bool) {
	if n.branch == nil {
		return
	}
	for _, child := range &n.branch.children {
		if child != nil {
			descendants[child.ref.Hash] = true
			collectDescendants(child, descendants)
		}
	}
}

// replaceWithStubs returns n with a stub for each descendant in savedNodes. A
// subtree with no such descendant keeps its identity.
func replaceWithStubs(n *node, savedNodes map[Hash]bool) *node {
	if n == nil || n.branch == nil {
		return n
	}
	template := *n.branch
	for slot, child := range &n.branch.children {
		if child != nil && !child.isStub() && savedNodes[child.ref.Hash] {
			template.children[slot] = &node{ref: child.ref}
		} else {
			template.children[slot] = replaceWithStubs(child, savedNodes)
		}
	}
	if template.children == n.branch.children {
		return n
	}
	return n.replaceBranch(&template)
}
