package ledger

import (
	"sync"

	"github.com/corvane-pay/cairn/internal/ledger/chain"
)

// executionMemory is the part of an Execution that its commit passes on to a later one.
// That of an abandoned execution is left to the garbage collector.
type executionMemory struct {
	changes []change             // in chain order
	inputs  []chainInput         // of the changes of Build
	updates []chain.UpdateBuffer // one for each task
}

var executionMemoryPool = sync.Pool{New: func() any { return new(executionMemory) }}

func acquireExecutionMemory() *executionMemory { return executionMemoryPool.Get().(*executionMemory) }

func (m *executionMemory) reserveUpdateBuffers(taskCount int) {
	for len(m.updates) < taskCount {
		m.updates = append(m.updates, chain.UpdateBuffer{})
	}
}

func (e *Execution) releaseMemory() {
	m := e.executionMemory
	e.executionMemory = nil
	for task := range m.updates {
		m.updates[task].Release()
	}
	if cap(m.changes) <= maxPooledChanges {
		clear(m.changes)
		clear(m.inputs)
		m.changes, m.inputs = m.changes[:0], m.inputs[:0]
		executionMemoryPool.Put(m)
	}
}
