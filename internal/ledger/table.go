package ledger

import (
	"hash/maphash"

	"github.com/corvane-pay/cairn/internal/cpucache"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// chainTable maps chain IDs to workers, by linear probing. Unlike a Go map, it
// can prefetch a lookup. It has no iteration, so its random seed affects no result.
type chainTable struct {
	seed  maphash.Seed
	slots []tableSlot // The length is a power of two, and at least a quarter are empty.
	count int
}

type tableSlot struct {
	id     protocol.ChainID
	worker *worker // nil if the slot is empty
}

func newChainTable() chainTable {
	return chainTable{seed: maphash.MakeSeed(), slots: make([]tableSlot, 4)}
}

func (t *chainTable) computeHomeIndex(id protocol.ChainID) int {
	return int(maphash.Comparable(t.seed, id)) & (len(t.slots) - 1)
}

// findIndex returns the slot of id, or the empty slot where it belongs.
func (t *chainTable) findIndex(id protocol.ChainID) int {
	index := t.computeHomeIndex(id)
	for t.slots[index].worker != nil && t.slots[index].id != id {
		index = (index + 1) & (len(t.slots) - 1)
	}
	return index
}

func (t *chainTable) prefetchSlot(id protocol.ChainID) {
	cpucache.PrefetchValue(&t.slots[t.computeHomeIndex(id)])
}

// findWorker returns nil if id is not in the table.
func (t *chainTable) findWorker(id protocol.ChainID) *worker { return t.slots[t.findIndex(id)].worker }

// insertWorker adds w, whose ID must not be in the table.
func (t *chainTable) insertWorker(w *worker) {
	if t.count++; 4*t.count > 3*len(t.slots) {
		previous := t.slots
		t.slots = make([]tableSlot, 2*len(previous))
		for _, slot := range previous {
			if slot.worker != nil {
				t.slots[t.findIndex(slot.id)] = slot
			}
		}
	}
	t.slots[t.findIndex(w.id)] = tableSlot{w.id, w}
}

// removeWorker removes id, which must be in the table.
func (t *chainTable) removeWorker(id protocol.ChainID) {
	t.count--
	mask, emptied := len(t.slots)-1, t.findIndex(id)
	// An entry moves back unless that would put it before its home slot.
	for index := (emptied + 1) & mask; t.slots[index].worker != nil; index = (index + 1) & mask {
		if (index-t.computeHomeIndex(t.slots[index].id))&mask >= (index-emptied)&mask {
			t.slots[emptied], emptied = t.slots[index], index
		}
	}
	t.slots[emptied] = tableSlot{}
}
