package merkle

import "slices"

const (
	// maxPooledBytes is the size of the largest buffer that a Pool keeps.
	maxPooledBytes = 16 << 10
	// poolListBytes bounds the memory in each free list of a Pool.
	poolListBytes = 32 << 10
	// maxRecordedAllocations bounds Allocator.Allocated, which keeps replaced pages reachable.
	maxRecordedAllocations = 256
	// capacityStep divides the capacity of every buffer of a Pool.
	capacityStep = 64
)

// poolCapacities lists the capacities of buffers, and poolClasses the index of the smallest
// that holds each multiple of capacityStep. They are the runtime's, which wastes no more.
var poolCapacities, poolClasses = listSizeClasses()

func listSizeClasses() (capacities []int, classes [maxPooledBytes/capacityStep + 1]uint8) {
	for index := range classes {
		if len(capacities) == 0 || capacities[len(capacities)-1] < index*capacityStep {
			capacities = append(capacities, cap(slices.Grow([]byte(nil), index*capacityStep))/capacityStep*capacityStep)
		}
		classes[index] = uint8(len(capacities) - 1)
	}
	return capacities, classes
}

// Generation orders allocations in time. Memory of generation zero is never reused.
type Generation uint64

// Allocation is memory that one version of a map, or its owner, has taken from a Pool.
type Allocation struct {
	generation Generation
	bytes      []byte
	leaf       *node
	branch     *branch
}

// DescribeBytes returns the Allocation of a result of Allocator.AllocateBytes.
func DescribeBytes(bytes []byte, generation Generation) Allocation {
	return Allocation{generation: generation, bytes: bytes}
}

// Pool holds the memory of versions that nothing refers to any more. Reusing it costs no
// garbage collection, and it is often still in the CPU cache. Memory that is never freed
// is left to the garbage collector. The zero Pool is empty. See journal/recycled-versions.md.
type Pool struct {
	buffers  [][][]byte // by size class
	leaves   []*node
	branches []*branch
}

// FreeAllocations frees the allocations whose generation is at least oldest.
func (p *Pool) FreeAllocations(allocations []Allocation, oldest Generation) {
	for index := range allocations {
		if allocation := &allocations[index]; allocation.generation >= oldest {
			p.freeAllocation(allocation)
		}
	}
}

func (p *Pool) freeAllocation(allocation *Allocation) {
	if size := cap(allocation.bytes); size > 0 && size <= maxPooledBytes {
		if list := p.getBufferList(size); len(*list)*size < poolListBytes {
			*list = append(*list, allocation.bytes[:0])
		}
	}
	if allocation.leaf != nil && len(p.leaves)*leafNodeBytes < poolListBytes {
		p.leaves = append(p.leaves, allocation.leaf)
	}
	if allocation.branch != nil && len(p.branches)*branchNodeBytes < poolListBytes {
		p.branches = append(p.branches, allocation.branch)
	}
}

func computeSizeClass(size int) uint8 { return poolClasses[(size+capacityStep-1)/capacityStep] }

func (p *Pool) getBufferList(size int) *[][]byte {
	if p.buffers == nil {
		p.buffers = make([][][]byte, len(poolCapacities))
	}
	return &p.buffers[computeSizeClass(size)]
}

// takeLast removes and returns the last element of list, or returns the zero value.
func takeLast[T any](list *[]T) (last T) {
	if end := len(*list) - 1; end >= 0 {
		last, (*list)[end] = (*list)[end], last
		*list = (*list)[:end]
	}
	return last
}

// takeObject removes and returns the last object of list, or returns a new one.
func takeObject[T any](list *[]*T) *T {
	if object := takeLast(list); object != nil {
		return object
	}
	return new(T)
}

// Allocator takes the memory of a series of updates from a Pool, and records what they
// allocate and replace. A nil Allocator uses the heap and records nothing.
type Allocator struct {
	Pool *Pool
	// Generation is that of new memory.
	Generation Generation
	// Allocated lists the first new nodes and pages.
	Allocated []Allocation
	// Replaced lists those, old or new, that the latest version no longer refers to.
	// It omits generation zero.
	Replaced []Allocation
}

// AllocateBytes returns an empty buffer with a capacity of at least size. It does not record it.
func (a *Allocator) AllocateBytes(size int) []byte {
	if a == nil || size > maxPooledBytes {
		return slices.Grow([]byte(nil), size)
	}
	if buffer := takeLast(a.Pool.getBufferList(size)); buffer != nil {
		return buffer
	}
	return make([]byte, 0, poolCapacities[computeSizeClass(size)])
}

// allocateLeaf returns a node that only has a generation, and a page that is empty or nil.
func (a *Allocator) allocateLeaf(pageSize int) *node {
	var page []byte
	if pageSize > 0 {
		page = a.AllocateBytes(pageSize)
	}
	if a == nil {
		return &node{page: page}
	}
	n := takeObject(&a.Pool.leaves)
	*n = node{page: page, generation: a.Generation}
	a.recordAllocated(Allocation{bytes: page, leaf: n})
	return n
}

// allocateBranch returns the node of a copy of template. It has no totals and no hash.
func (a *Allocator) allocateBranch(template *branch) *node {
	var b *branch
	if a == nil {
		b = new(branch)
	} else {
		b = takeObject(&a.Pool.branches)
	}
	*b = *template
	b.node = node{branch: b}
	if a != nil {
		b.node.generation = a.Generation
		a.recordAllocated(Allocation{branch: b})
	}
	return &b.node
}

func (a *Allocator) recordAllocated(allocation Allocation) {
	if len(a.Allocated) < maxRecordedAllocations {
		a.Allocated = append(a.Allocated, allocation)
	}
}

// recordReplaced records that n is not part of the new version. The node of a
// root can be part of an EmbeddedRoot, so only its content is reusable.
func (a *Allocator) recordReplaced(n *node, isRoot bool) {
	if a == nil || n == nil || n.generation == 0 {
		return
	}
	replaced := Allocation{generation: n.generation, bytes: n.page, branch: n.branch}
	if n.branch == nil && !isRoot {
		replaced.leaf = n
	}
	a.Replaced = append(a.Replaced, replaced)
}
