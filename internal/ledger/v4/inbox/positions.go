package inbox

import (
	"math"

	"github.com/corvane-pay/cairn/internal/protocol"
)

const wordBits = 64

// positionSet is a sparse bitmap of stream positions. It holds no word that is zero.
type positionSet map[wordID]uint64

type wordID struct {
	source uint64
	// index is the sequence divided by wordBits.
	index uint64
}

func (s positionSet) add(source protocol.PartitionID, sequence uint64) {
	s[wordID{uint64(source), sequence / wordBits}] |= 1 << (sequence % wordBits)
}

func (s positionSet) remove(source protocol.PartitionID, sequence uint64) {
	id := wordID{uint64(source), sequence / wordBits}
	if word := s[id] &^ (1 << (sequence % wordBits)); word != 0 {
		s[id] = word
	} else {
		delete(s, id)
	}
}

// containsAny visits the words of the range or those of s, whichever are fewer.
func (s positionSet) containsAny(source protocol.PartitionID, first, count uint64) bool {
	if count == 0 || len(s) == 0 {
		return false
	}
	last := first + min(count-1, math.MaxUint64-first)
	firstIndex, lastIndex := first/wordBits, last/wordBits
	intersects := func(index, word uint64) bool {
		if index == firstIndex {
			word &= math.MaxUint64 << (first % wordBits)
		}
		if index == lastIndex {
			word &= math.MaxUint64 >> (wordBits - 1 - last%wordBits)
		}
		return word != 0 && firstIndex <= index && index <= lastIndex
	}
	if lastIndex-firstIndex > uint64(len(s)) {
		for id, word := range s {
			if id.source == uint64(source) && intersects(id.index, word) {
				return true
			}
		}
		return false
	}
	for index := firstIndex; index <= lastIndex; index++ {
		if intersects(index, s[wordID{uint64(source), index}]) {
			return true
		}
	}
	return false
}
