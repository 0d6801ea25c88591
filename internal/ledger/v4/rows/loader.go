package rows

import (
	"fmt"
	"slices"
	"sort"
	"sync"

	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// Loader fills a table whose slots are in ascending order of chain. It is safe for concurrent use.
type Loader struct {
	table *Table
	// memory holds all pages of table.
	memory []v4.Row
	// mutex guards the remaining fields and table.index, whose entries are staged until Finish.
	mutex      sync.Mutex
	addedCount int
	// runs has the slots of each call of AddRows, in ascending order.
	runs []slotRun
}

type slotRun struct {
	firstChain protocol.ChainID
	first      Slot
	count      int
}

// findRun returns the index of the first run that starts above chain.
func (l *Loader) findRun(chain protocol.ChainID) int {
	return sort.Search(len(l.runs), func(index int) bool { return l.runs[index].firstChain > chain })
}

// NewLoader returns a Loader for a table of rowCount rows.
func NewLoader(rowCount int) *Loader {
	table := &Table{index: newSlotIndex(rowCount), rowCount: rowCount, sortedCount: rowCount}
	// One allocation comes from the operating system untouched, so AddRows takes its page faults in parallel.
	pageCount := (rowCount + rowsPerPage - 1) / rowsPerPage
	memory := make([]v4.Row, pageCount*rowsPerPage)
	table.pages = slices.Collect(slices.Chunk(memory, rowsPerPage))
	return &Loader{table: table, memory: memory}
}

// GetRowMemory returns the rows of count slots from first on, which the caller may overwrite until it adds them.
// AddRows need not copy those.
func (l *Loader) GetRowMemory(first Slot, count int) []v4.Row { return l.memory[first:][:count:count] }

// AddRows copies rows to the slots from first on. The slot of a row must be its rank by chain in the whole table,
// and each row must be added once. Calls can come in any order.
func (l *Loader) AddRows(first Slot, rows []v4.Row) {
	copy(l.GetRowMemory(first, len(rows)), rows)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for index := range rows {
		l.table.index.stageSlot(rows[index].Chain, first+Slot(index))
	}
	if len(rows) > 0 {
		l.runs = slices.Insert(l.runs, l.findRun(rows[0].Chain), slotRun{rows[0].Chain, first, len(rows)})
	}
	l.addedCount += len(rows)
}

// ReplaceRow overwrites the added row of row.Chain, and returns its slot.
func (l *Loader) ReplaceRow(row *v4.Row) Slot {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	run := l.runs[l.findRun(row.Chain)-1]
	slot := run.first + Slot(sort.Search(run.count, func(index int) bool { return l.table.GetRow(run.first+Slot(index)).Chain >= row.Chain }))
	if l.table.GetRow(slot).Chain != row.Chain {
		panic(fmt.Sprintf("rows: chain %d is replaced before it is loaded", row.Chain))
	}
	*l.table.GetRow(slot) = *row
	return slot
}

// Finish returns the table, or an error if a row is missing. No other method may be called once it has succeeded.
func (l *Loader) Finish() (*Table, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.addedCount != l.table.rowCount {
		return nil, fmt.Errorf("%d rows are loaded, expected %d", l.addedCount, l.table.rowCount)
	}
	l.table.index.insertStaged()
	return l.table, nil
}
