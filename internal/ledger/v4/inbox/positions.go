package inbox

import (
	"math"

	"github.com/corvane-pay/cairn/internal/protocol"
)

const (
	wordBits = 64
	// maxSequence is more than any stream reaches, and keeps a wordID from overflowing.
	maxSequence = math.MaxUint64 / protocol.MaxPartitions
)

// positionSet is a sparse bitmap of stream positions. It holds no word that is zero.
type positionSet map[wordID]uint64

// wordID combines a source partition and the index of a word, which is a sequence divided by wordBits.
type wordID uint64

func newWordID(source protocol.PartitionID, index uint64) wordID {
	return wordID(index*protocol.MaxPartitions + uint64(source))
}

func (s positionSet) add(source protocol.PartitionID, sequence uint64) {
	s[newWordID(source, sequence/wordBits)] |= 1 << (sequence % wordBits)
}

func (s positionSet) remove(source protocol.PartitionID, sequence uint64) {
	id := newWordID(source, sequence/wordBits)
	if word := s[id] &^ (1 << (sequence % wordBits)); word != 0 {
		s[id] = word
	} else {
		delete(s, id)
	}
}

// containsAny visits the words of the range or those of s, whichever are fewer.
func (s positionSet) containsAny(source protocol.PartitionID, first, count uint64) bool {
	if count == 0 || len(s) == 0 || first > maxSequence {
		return false
	}
	last := first + min(count-1, maxSequence-first)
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
			if index := uint64(id) / protocol.MaxPartitions; id == newWordID(source, index) && intersects(index, word) {
				return true
			}
		}
		return false
	}
	for index := firstIndex; index <= lastIndex; index++ {
		if intersects(index, s[newWordID(source, index)]) {
			return true
		}
	}
	return false
}
