package ledger

import (
	"slices"
	"sync"

	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

// changeResult is the version that a change makes.
type changeResult struct {
	version chain.Packed
	// replaced is the memory of the previous version that version does not share.
	replaced []merkle.Allocation
}

// taskMemory holds the results of one parallel task until Commit, and then the memory
// that they have replaced, for the versions of a later batch.
type taskMemory struct {
	pool     merkle.Pool
	results  [changesPerTask]changeResult
	replaced []merkle.Allocation
}

var taskMemoryPool = sync.Pool{New: func() any { return new(taskMemory) }}

// storeResult packs draft, which is that of the change at index.
func (m *taskMemory) storeResult(index int, draft *chain.Draft) *changeResult {
	result, start := &m.results[index%changesPerTask], len(m.replaced)
	result.version = draft.Pack()
	m.replaced = append(m.replaced, draft.ListReplaced()...)
	result.replaced = m.replaced[start:]
	return result
}

func (m *taskMemory) release() {
	clear(m.results[:])
	m.replaced = slices.Delete(m.replaced, 0, len(m.replaced))
	taskMemoryPool.Put(m)
}

// changeGroup is the scratch memory for consecutive changes whose chains are prefetched together.
type changeGroup struct {
	drafts     [changesPerGroup]chain.Draft
	prefetcher chain.Prefetcher
}

var groupPool = sync.Pool{New: func() any { return new(changeGroup) }}
