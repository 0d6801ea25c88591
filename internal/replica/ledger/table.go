package ledger

import (
	"hash/maphash"

	"github.com/corvane-pay/cairn/internal/cpucache"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// chainTable maps chain IDs to slots, by linear probing. Unlike a Go map, it
// can prefetch a lookup. It has no iteration, so its random seed affects no result.
type chainTable struct {
	seed    maphash.Seed
	entries []tableEntry // The length is a power of two, and at least a quarter are empty.
	count   int
}

type tableEntry struct {
	id   protocol.ChainID
	slot *chainSlot // nil if the entry is empty
}

func newChainTable() chainTable {
	return chainTable{seed: maphash.MakeSeed(), entries: make([]tableEntry, 4)}
}

func (t *chainTable) computeHomeIndex(id protocol.ChainID) int {
	return int(maphash.Comparable(t.seed, id)) & (len(t.entries) - 1)
}

// findIndex returns the entry of id, or the empty entry where it belongs.
func (t *chainTable) findIndex(id protocol.ChainID) int {
	index := t.computeHomeIndex(id)
	for t.entries[index].slot != nil && t.entries[index].id != id {
		index = (index + 1) & (len(t.entries) - 1)
	}
	return index
}

func (t *chainTable) prefetchEntry(id protocol.ChainID) {
	cpucache.PrefetchValue(&t.entries[t.computeHomeIndex(id)])
}

// findSlot returns nil if id is not in the table.
func (t *chainTable) findSlot(id protocol.ChainID) *chainSlot { return t.entries[t.findIndex(id)].slot }

// insertSlot adds slot, whose ID must not be in the table.
func (t *chainTable) insertSlot(slot *chainSlot) {
	if t.count++; 4*t.count > 3*len(t.entries) {
		previous := t.entries
		t.entries = make([]tableEntry, 2*len(previous))
		for _, entry := range previous {
			if entry.slot != nil {
				t.entries[t.findIndex(entry.id)] = entry
			}
		}
	}
	t.entries[t.findIndex(slot.id)] = tableEntry{slot.id, slot}
}

// removeSlot removes id, which must be in the table.
func (t *chainTable) removeSlot(id protocol.ChainID) {
	t.count--
	mask, emptied := len(t.entries)-1, t.findIndex(id)
	// An entry moves back unless that would put it before its home index.
	for index := (emptied + 1) & mask; t.entries[index].slot != nil; index = (index + 1) & mask {
		if (index-t.computeHomeIndex(t.entries[index].id))&mask >= (index-emptied)&mask {
			t.entries[emptied], emptied = t.entries[index], index
		}
	}
	t.entries[emptied] = tableEntry{}
}
