package merkle

import (
	"encoding/binary"

	"github.com/corvane-pay/cairn/internal/cpucache"
)

// PathPrefetcher loads into the processor's cache what updating and hashing many keys
// will read, in maps with keys of MinKeySize. The zero PathPrefetcher is ready to use.
type PathPrefetcher struct{ cursors []pathCursor }

// pathCursor is the deepest node on the path to key that has been prefetched.
type pathCursor struct {
	node *node
	key  uint64
}

// AddPath adds the part of the path to key that m has in memory. m must stay valid until Prefetch.
func (p *PathPrefetcher) AddPath(m Map, key uint64) {
	if m.root != nil {
		p.cursors = append(p.cursors, pathCursor{m.root, key})
	}
}

// Prefetch follows the added paths breadth-first, and removes them.
func (p *PathPrefetcher) Prefetch() {
	for cursors := p.cursors; len(cursors) > 0; {
		cursors = descendBranches(prefetchContent(cursors))
	}
	clear(p.cursors)
	p.cursors = p.cursors[:0]
}

// prefetchContent prefetches the page or branch of each cursor, and returns the cursors at branches.
func prefetchContent(cursors []pathCursor) []pathCursor {
	remaining, previous := cursors[:0], (*node)(nil)
	for _, cursor := range cursors {
		n := cursor.node
		if n.branch != nil {
			remaining = append(remaining, cursor)
			cpucache.PrefetchValue(n.branch)
		} else if n != previous {
			cpucache.PrefetchBytes(n.patch)
			cpucache.PrefetchBytes(n.page)
		}
		previous = n
	}
	return remaining
}

// descendBranches prefetches the children of each cursor, since the hash of a branch
// covers all of them. It returns the cursors that it has moved to a child.
func descendBranches(cursors []pathCursor) []pathCursor {
	remaining, previous := cursors[:0], (*branch)(nil)
	for _, cursor := range cursors {
		b := cursor.node.branch
		if b != previous {
			for _, child := range &b.children {
				if child != nil {
					cpucache.PrefetchValue(child)
				}
			}
		}
		previous = b
		var key [MinKeySize]byte
		binary.BigEndian.PutUint64(key[:], cursor.key)
		if index, found := b.findChild(key[:]); found && b.children[index] != nil {
			remaining = append(remaining, pathCursor{b.children[index], cursor.key})
		}
	}
	return remaining
}
