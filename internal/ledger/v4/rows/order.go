package rows

import (
	"iter"
	"slices"
	"sort"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// maxRunEntries bounds the memory that one insertion moves.
const maxRunEntries = 512

// orderedSlots is entries in ascending order of chain. The zero orderedSlots is empty.
type orderedSlots struct {
	runs [][]entry
	// boundaries has the first chain of each run but the first.
	boundaries []protocol.ChainID
}

// locateChain returns the run, and the index in it, of the first entry that is not below chain.
// That index can be the end of the run.
func (o *orderedSlots) locateChain(chain protocol.ChainID) (runIndex, entryIndex int) {
	runIndex, _ = slices.BinarySearch(o.boundaries, chain)
	run := o.runs[runIndex]
	return runIndex, sort.Search(len(run), func(index int) bool { return run[index].getChain() >= chain })
}

func (o *orderedSlots) insertEntry(added entry) {
	if o.runs == nil {
		o.runs = make([][]entry, 1)
	}
	runIndex, entryIndex := o.locateChain(added.getChain())
	run := slices.Insert(o.runs[runIndex], entryIndex, added)
	if len(run) == maxRunEntries {
		upperHalf := append(make([]entry, 0, maxRunEntries), run[maxRunEntries/2:]...)
		o.runs = slices.Insert(o.runs, runIndex+1, upperHalf)
		o.boundaries = slices.Insert(o.boundaries, runIndex, upperHalf[0].getChain())
		run = run[:maxRunEntries/2]
	}
	o.runs[runIndex] = run
}

func (o *orderedSlots) iterateFrom(first protocol.ChainID) iter.Seq[*entry] {
	return func(yield func(*entry) bool) {
		if o.runs == nil {
			return
		}
		runIndex, entryIndex := o.locateChain(first)
		for _, run := range o.runs[runIndex:] {
			for ; entryIndex < len(run); entryIndex++ {
				if !yield(&run[entryIndex]) {
					return
				}
			}
			entryIndex = 0
		}
	}
}
