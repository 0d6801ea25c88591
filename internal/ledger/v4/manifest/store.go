package manifest

import "github.com/corvane-pay/cairn/internal/cpucache"

const (
	branchesPerPage = 256
	leavesPerPage   = 2048
)

// nodeStore holds nodes in pages that have no pointers and never move, so it grows without a pause.
// A page is a slice, because the nil check of an array pointer reads the array's first line, which misses the cache.
type nodeStore struct {
	branchPages [][]branch
	branchCount uint32
	// leafPages holds each bucket as consecutive encoded leaves of one page.
	leafPages [][]byte
	leafCount uint32
	// freeBuckets lists, by leaf count, the indexes of the buckets that larger ones have replaced.
	freeBuckets [maxBucketLeaves + 1][]uint32
}

func (s *nodeStore) getBranch(index uint32) *branch {
	return &s.branchPages[index/branchesPerPage][index%branchesPerPage]
}

// getBucket returns the encoded leaves of a subtree that is not a branch.
func (s *nodeStore) getBucket(bucket subtree) []byte {
	if bucket.count == 0 {
		return nil
	}
	return s.leafPages[bucket.index/leavesPerPage][bucket.index%leavesPerPage*LeafBytes:][:bucket.count*LeafBytes]
}

func (s *nodeStore) prefetchNode(node subtree) {
	if node.isBranch() {
		cpucache.PrefetchValue(s.getBranch(node.index))
	} else {
		cpucache.PrefetchBytes(s.getBucket(node))
	}
}

func (s *nodeStore) allocateBranch() uint32 {
	if s.branchCount%branchesPerPage == 0 {
		s.branchPages = append(s.branchPages, make([]branch, branchesPerPage))
	}
	s.branchCount++
	return s.branchCount - 1
}

func (s *nodeStore) allocateBucket(count uint32) uint32 {
	if free := s.freeBuckets[count]; len(free) > 0 {
		s.freeBuckets[count] = free[:len(free)-1]
		return free[len(free)-1]
	}
	if capacity := uint32(len(s.leafPages)) * leavesPerPage; s.leafCount+count > capacity {
		s.leafPages = append(s.leafPages, make([]byte, leavesPerPage*LeafBytes))
		s.leafCount = capacity
	}
	s.leafCount += count
	return s.leafCount - count
}

func (s *nodeStore) freeBucket(bucket subtree) {
	s.freeBuckets[bucket.count] = append(s.freeBuckets[bucket.count], bucket.index)
}
