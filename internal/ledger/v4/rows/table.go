// Package rows holds the current rows of a partition under protocol version 4, in memory that the garbage
// collector does not scan and that never moves. docs/internals/rows.md describes it.
//
// The package does no I/O and reads no clock. It may import cpucache and the protocol packages.
package rows

import (
	"fmt"
	"iter"
	"math"
	"sort"

	"github.com/corvane-pay/cairn/internal/cpucache"
	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// Slot is the index of a row. The slots of a table are 0 to Len()-1, and never change. They depend on how the
// table was filled, so they differ between nodes and must not affect the result of an execution.
type Slot uint32

// NoSlot is the slot of a chain that has no row.
const NoSlot Slot = math.MaxUint32

const (
	rowsPerPage = 1024
	// prefetchDistance is the number of index lookups whose cache misses overlap.
	prefetchDistance = 16
)

// Table is the rows of one partition. Insert must not run concurrently with another method.
type Table struct {
	// A page is a slice, because the nil check of an array pointer reads the array's first line, which misses the cache.
	pages    [][]v4.Row
	rowCount int
	index    slotIndex
	// The first sortedCount slots are in ascending order of chain. laterRows orders the others.
	sortedCount int
	laterRows   orderedSlots
}

// NewTable returns an empty table.
func NewTable() *Table { return &Table{index: newSlotIndex(0)} }

// Len returns the number of rows.
func (t *Table) Len() int { return t.rowCount }

// Find returns the slot of chain, or NoSlot and false.
func (t *Table) Find(chain protocol.ChainID) (slot Slot, found bool) {
	slot = t.index.findSlot(chain)
	return slot, slot != NoSlot
}

// FindSlots appends to slots the slot of each of chains, or NoSlot, and prefetches those rows. In a table that
// exceeds the processor's cache, it is faster than Find.
func (t *Table) FindSlots(slots []Slot, chains []protocol.ChainID) []Slot {
	for _, chain := range chains[:min(prefetchDistance, len(chains))] {
		t.index.prefetchChain(chain)
	}
	for index, chain := range chains {
		if index+prefetchDistance < len(chains) {
			t.index.prefetchChain(chains[index+prefetchDistance])
		}
		slot := t.index.findSlot(chain)
		if slot != NoSlot {
			t.PrefetchRow(slot)
		}
		slots = append(slots, slot)
	}
	return slots
}

// PrefetchChain starts to load what Find or Insert will read for chain.
func (t *Table) PrefetchChain(chain protocol.ChainID) { t.index.prefetchChain(chain) }

// PrefetchRow starts to load the row at slot.
func (t *Table) PrefetchRow(slot Slot) { cpucache.PrefetchValue(t.GetRow(slot)) }

// GetRow returns the row at slot, whose address never changes. The caller may modify all of it but Chain.
func (t *Table) GetRow(slot Slot) *v4.Row { return &t.pages[slot/rowsPerPage][slot%rowsPerPage] }

// Insert adds a row that is zero except for Chain, at slot Len(). It panics if chain has a row.
func (t *Table) Insert(chain protocol.ChainID) Slot {
	slot := Slot(t.rowCount)
	if !t.index.insertSlot(chain, slot) {
		panic(fmt.Sprintf("rows: chain %d already has a row", chain))
	}
	if slot%rowsPerPage == 0 {
		t.pages = append(t.pages, make([]v4.Row, rowsPerPage))
	}
	t.GetRow(slot).Chain = chain
	if t.sortedCount == t.rowCount && (slot == 0 || t.GetRow(slot-1).Chain < chain) {
		t.sortedCount++
	} else {
		t.laterRows.insertEntry(newEntry(chain, slot))
	}
	t.rowCount++
	return slot
}

// IterateFrom returns the slots of the chains from first on, in ascending order of chain.
// The caller must not insert during the iteration.
func (t *Table) IterateFrom(first protocol.ChainID) iter.Seq[Slot] {
	return func(yield func(Slot) bool) {
		end := Slot(t.sortedCount)
		next := Slot(sort.Search(t.sortedCount, func(slot int) bool { return t.GetRow(Slot(slot)).Chain >= first }))
		for later := range t.laterRows.iterateFrom(first) {
			for ; next < end && t.GetRow(next).Chain < later.getChain(); next++ {
				if !yield(next) {
					return
				}
			}
			if !yield(later.getSlot()) {
				return
			}
		}
		for next < end && yield(next) {
			next++
		}
	}
}
