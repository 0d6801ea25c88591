package manifest

import (
	"fmt"
	"math"
	"slices"

	"github.com/corvane-pay/cairn/internal/multihash"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

// unallocated is the index of a changed node that does not overwrite an existing one.
const unallocated = math.MaxUint32

// Update holds the nodes that a batch of leaves changes in a Tree. The zero Update is ready for Compute, and
// a reused one does not allocate.
type Update struct {
	tree        *Tree
	commitCount uint64
	// branches is in breadth-first order, and starts with a copy of Tree.top. branchLinks is parallel to it.
	branches    []branch
	branchLinks []link
	// levelStarts has the index in branches at which each level starts, and then the end of the last.
	levelStarts []int
	// bucketData is the concatenated hash inputs of the buckets that bucketLinks describes.
	bucketData       []byte
	bucketLinks      []link
	freedBuckets     []subtree
	level, nextLevel []descent
	splitLeaves      []Leaf
	messages         [][]byte
	digests          []merkle.Hash
}

// position is a child of one of Update.branches.
type position struct {
	parent uint32
	digit  uint8
}

// link attaches a changed node to its parent. The count of a branch is set when it is hashed.
type link struct {
	position
	subtree
}

// descent is leaves that have yet to be applied to the subtree at a position.
type descent struct {
	position
	leaves []Leaf
}

func validateOrder(leaves []Leaf) error {
	for index := 1; index < len(leaves); index++ {
		if leaves[index-1].Chain >= leaves[index].Chain {
			return fmt.Errorf("manifest leaf of chain %d follows that of chain %d", leaves[index].Chain, leaves[index-1].Chain)
		}
	}
	return nil
}

func requireOrder(leaves []Leaf) {
	if err := validateOrder(leaves); err != nil {
		panic(err)
	}
}

// Compute returns the root that tree has once leaves are inserted or replaced. It discards the earlier content of
// u, does not change tree, and does not retain leaves. It panics unless leaves is in strictly ascending order.
func (u *Update) Compute(tree *Tree, leaves []Leaf) merkle.Ref {
	requireOrder(leaves)
	u.resetFor(tree)
	u.addDescent(position{}, leaves)
	// Each level is prefetched as a whole before it is read, so that its cache misses overlap.
	for len(u.nextLevel) > 0 {
		u.level, u.nextLevel = u.nextLevel, u.level[:0]
		for _, step := range u.level {
			if node := u.branches[step.parent].getChild(int(step.digit)); node.isBranch() {
				u.descendBranch(step, node)
			} else {
				u.mergeBucket(step, node)
			}
		}
		u.levelStarts = append(u.levelStarts, len(u.branches))
	}
	u.hashBuckets()
	for level := len(u.levelStarts) - 2; level >= 0; level-- {
		u.hashBranches(u.levelStarts[level], u.levelStarts[level+1])
	}
	return u.Root()
}

// Root returns the result of the last Compute.
func (u *Update) Root() merkle.Ref { return u.branches[0].getRef(0) }

func (u *Update) resetFor(tree *Tree) {
	u.tree = tree
	u.commitCount = tree.commitCount
	u.branches = append(u.branches[:0], tree.top)
	u.branchLinks = append(u.branchLinks[:0], link{})
	u.levelStarts = append(u.levelStarts[:0], len(u.branches))
	u.bucketData = u.bucketData[:0]
	u.bucketLinks = u.bucketLinks[:0]
	u.freedBuckets = u.freedBuckets[:0]
	u.splitLeaves = u.splitLeaves[:0]
}

func (u *Update) addDescent(at position, leaves []Leaf) {
	if len(leaves) > 0 {
		u.tree.nodes.prefetchNode(u.branches[at.parent].getChild(int(at.digit)))
		u.nextLevel = append(u.nextLevel, descent{at, leaves})
	}
}

// addBranch returns a changed branch with arbitrary content, which is valid until the next call.
func (u *Update) addBranch(at position, index uint32) *branch {
	u.branchLinks = append(u.branchLinks, link{at, subtree{index: index}})
	u.branches = slices.Grow(u.branches, 1)[:len(u.branches)+1]
	return &u.branches[len(u.branches)-1]
}

func (u *Update) descendBranch(step descent, node subtree) {
	existing := u.tree.nodes.getBranch(node.index)
	covered := existing.getRange()
	required := Range{min(covered.First, step.leaves[0].Chain), max(covered.Last, step.leaves[len(step.leaves)-1].Chain)}
	if required == covered {
		*u.addBranch(step.position, node.index) = *existing
	} else {
		inserted := u.addBranch(step.position, unallocated)
		inserted.initialize(required)
		inserted.setChild(inserted.getDigit(covered.First), node, u.branches[step.parent].getHash(int(step.digit)))
	}
	u.distributeLeaves(step.leaves)
}

// distributeLeaves passes leaves to the children of the branch that was added last.
func (u *Update) distributeLeaves(leaves []Leaf) {
	parentIndex := len(u.branches) - 1
	parent := &u.branches[parentIndex]
	for len(leaves) > 0 {
		digit := parent.getDigit(leaves[0].Chain)
		count := 1
		for count < len(leaves) && parent.getDigit(leaves[count].Chain) == digit {
			count++
		}
		u.addDescent(position{uint32(parentIndex), uint8(digit)}, leaves[:count])
		leaves = leaves[count:]
	}
}

func (u *Update) mergeBucket(step descent, node subtree) {
	if node.count == 0 && len(step.leaves) > maxBucketLeaves {
		u.splitBucket(step.position, step.leaves)
		return
	}
	start := len(u.bucketData)
	u.bucketData = appendMergedLeaves(append(u.bucketData, tagBucket), u.tree.nodes.getBucket(node), step.leaves)
	merged := u.bucketData[start+1:]
	if count := uint32(len(merged) / LeafBytes); count != node.count {
		if node.count > 0 {
			u.freedBuckets = append(u.freedBuckets, node)
		}
		node = subtree{index: unallocated, count: count}
	}
	if !node.isBranch() {
		u.bucketLinks = append(u.bucketLinks, link{step.position, node})
		return
	}
	firstIndex := len(u.splitLeaves)
	for ; len(merged) > 0; merged = merged[LeafBytes:] {
		u.splitLeaves = append(u.splitLeaves, DecodeLeaf(merged))
	}
	u.bucketData = u.bucketData[:start]
	u.splitBucket(step.position, u.splitLeaves[firstIndex:])
}

// appendMergedLeaves appends the encoded leaves of existing, with leaves inserted or replaced.
func appendMergedLeaves(buffer, existing []byte, leaves []Leaf) []byte {
	for index := range leaves {
		leaf := &leaves[index]
		offset := 0
		for offset < len(existing) && decodeChain(existing[offset:]) < leaf.Chain {
			offset += LeafBytes
		}
		buffer = leaf.AppendTo(append(buffer, existing[:offset]...))
		existing = existing[offset:]
		if len(existing) > 0 && decodeChain(existing) == leaf.Chain {
			existing = existing[LeafBytes:]
		}
	}
	return append(buffer, existing...)
}

// splitBucket adds a new branch for leaves, which are all the leaves of the subtree at a position.
func (u *Update) splitBucket(at position, leaves []Leaf) {
	u.addBranch(at, unallocated).initialize(Range{leaves[0].Chain, leaves[len(leaves)-1].Chain})
	u.distributeLeaves(leaves)
}

func (u *Update) hashBuckets() {
	u.messages = u.messages[:0]
	data := u.bucketData
	for _, bucket := range u.bucketLinks {
		size := 1 + bucket.count*LeafBytes
		u.messages = append(u.messages, data[:size])
		data = data[size:]
	}
	u.hashMessages(u.bucketLinks)
}

func (u *Update) hashBranches(start, end int) {
	u.messages = u.messages[:0]
	for index := start; index < end; index++ {
		u.branchLinks[index].count = u.branches[index].sumCounts()
		u.messages = append(u.messages, u.branches[index].branchEncoding[:])
	}
	u.hashMessages(u.branchLinks[start:end])
}

// hashMessages hashes the nodes of links, whose encodings are in u.messages, and updates their parents.
func (u *Update) hashMessages(links []link) {
	u.digests = slices.Grow(u.digests[:0], len(links))[:len(links)]
	multihash.ComputeDigests(u.digests, u.messages)
	for index, child := range links {
		u.branches[child.parent].setChild(int(child.digit), child.subtree, &u.digests[index])
	}
}

// storeNodes writes the changed nodes to nodes, children first, and returns the branch whose child 0 is the root.
func (u *Update) storeNodes(nodes *nodeStore) *branch {
	u.tree = nil
	for _, bucket := range u.freedBuckets {
		nodes.freeBucket(bucket)
	}
	data := u.bucketData
	for _, bucket := range u.bucketLinks {
		if bucket.index == unallocated {
			bucket.index = nodes.allocateBucket(bucket.count)
			u.branches[bucket.parent].indexes[bucket.digit] = bucket.index
		}
		data = data[1+copy(nodes.getBucket(bucket.subtree), data[1:]):]
	}
	for index := len(u.branches) - 1; index > 0; index-- {
		changed := u.branchLinks[index]
		if changed.index == unallocated {
			changed.index = nodes.allocateBranch()
			u.branches[changed.parent].indexes[changed.digit] = changed.index
		}
		*nodes.getBranch(changed.index) = u.branches[index]
	}
	return &u.branches[0]
}
