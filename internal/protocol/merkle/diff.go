package merkle

import (
	"bytes"
	"cmp"
	"container/heap"
	"slices"
)

// Diff returns the pages that only current has, children before parents, and
// the pages that only previous has. It reads no page that both have, and no
// leaf of previous. The zero Map is accepted as an empty map.
func Diff(previous, current Map) (added []Page, removed []Ref, err error) {
	var queue diffQueue
	queue.pushDistinct([]*node{previous.root}, []*node{current.root})
	return queue.collectDifferences(previous, current)
}

// DiffBelowRoots is Diff between the sets of non-root pages, for an owner that
// stores root pages separately. A former root that is now a child counts as
// added, and a former child that is now the root as removed.
func DiffBelowRoots(previous, current Map) (added []Page, removed []Ref, err error) {
	previousChildren, err := previous.loadChildren(previous.root)
	if err != nil {
		return nil, nil, err
	}
	currentChildren, err := current.loadChildren(current.root)
	if err != nil || len(previousChildren)+len(currentChildren) == 0 {
		return nil, nil, err
	}
	var queue diffQueue
	queue.pushDistinct(previousChildren, currentChildren)
	return queue.collectDifferences(previous, current)
}

// loadChildren returns the slots of n, or nil if it is not a branch.
func (m Map) loadChildren(n *node) ([]*node, error) {
	if m.layout.fitsLeaf(n.getSize()) {
		return nil, nil
	}
	n, err := m.loadNode(n)
	if err != nil {
		return nil, err
	}
	return n.branch.children[:], nil
}

// diffQueue holds the unexamined subtrees of both maps. They are examined in
// order of decreasing entry count. A parent has more entries than any child, so
// a subtree that both maps contain reaches the top of both heaps together,
// whatever its depth in each.
type diffQueue struct{ previous, current nodeHeap }

// pushDistinct queues two lists of slots, except the pairs that are equal.
func (q *diffQueue) pushDistinct(previous, current []*node) {
	q.previous.pushUnmatched(previous, current)
	q.current.pushUnmatched(current, previous)
}

func (q *diffQueue) collectDifferences(previous, current Map) (added []Page, removed []Ref, err error) {
	for len(q.previous)+len(q.current) > 0 {
		switch order := compareSubtrees(q.previous.getTop(), q.current.getTop()); {
		case order == 0:
			q.previous.popTop()
			q.current.popTop()
		case order > 0:
			n := q.previous.popTop()
			children, err := previous.loadChildren(n)
			if err != nil {
				return nil, nil, err
			}
			removed = append(removed, n.ref)
			q.pushDistinct(children, nil)
		default:
			n, err := current.loadNode(q.current.popTop())
			if err != nil {
				return nil, nil, err
			}
			added = append(added, current.layout.encodePage(n))
			if n.branch != nil {
				q.pushDistinct(nil, n.branch.children[:])
			}
		}
	}
	slices.Reverse(added)
	return added, removed, nil
}

// compareSubtrees orders by entry count, then hash. At most one may be nil.
func compareSubtrees(left, right *node) int {
	_, leftCount := left.getSize()
	_, rightCount := right.getSize()
	if leftCount != rightCount {
		return cmp.Compare(leftCount, rightCount)
	}
	return bytes.Compare(left.ref.Hash[:], right.ref.Hash[:])
}

// nodeHeap is a max-heap under compareSubtrees.
type nodeHeap []*node

func (h *nodeHeap) Len() int           { return len(*h) }
func (h *nodeHeap) Less(i, j int) bool { return compareSubtrees((*h)[i], (*h)[j]) > 0 }
func (h *nodeHeap) Swap(i, j int)      { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *nodeHeap) Push(n any)         { *h = append(*h, n.(*node)) }

func (h *nodeHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

func (h *nodeHeap) getTop() *node {
	if len(*h) == 0 {
		return nil
	}
	return (*h)[0]
}

func (h *nodeHeap) popTop() *node { return heap.Pop(h).(*node) }

func (h *nodeHeap) pushUnmatched(slots, otherSlots []*node) {
	for i, n := range slots {
		if n != nil && (i >= len(otherSlots) || otherSlots[i] != n) {
			n.ensureHashed()
			heap.Push(h, n)
		}
	}
}
