package protocol

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

// BatchRange is the batch heights from First to Last inclusive. It is empty if Last is below First.
type BatchRange struct {
	First BatchHeight `json:"first_batch_height"`
	Last  BatchHeight `json:"last_batch_height"`
}

// AppendTo implements codec.Encoder.
func (r *BatchRange) AppendTo(buffer []byte) []byte {
	return codec.AppendUvarint(codec.AppendUvarint(buffer, r.First), r.Last)
}

// Decode reads what AppendTo wrote.
func (r *BatchRange) Decode(reader *codec.Reader) {
	r.First = codec.ReadUnsigned[BatchHeight](reader)
	r.Last = codec.ReadUnsigned[BatchHeight](reader)
	if r.Last > math.MaxInt64 {
		reader.Failf("a batch range ends at %d, expected at most %d", r.Last, int64(math.MaxInt64))
	}
}

// BatchRanges is an immutable set of batch heights. Its ranges are in ascending
// order, are not empty, and neither overlap nor adjoin.
type BatchRanges []BatchRange

// NewBatchRanges returns the set of the heights from first to last.
func NewBatchRanges(first, last BatchHeight) BatchRanges {
	return MergeBatchRanges(BatchRange{first, last})
}

// MergeBatchRanges returns the set of the heights in any of ranges.
func MergeBatchRanges(ranges ...BatchRange) (merged BatchRanges) {
	for _, next := range slices.SortedFunc(slices.Values(ranges), func(a, b BatchRange) int { return cmp.Compare(a.First, b.First) }) {
		switch last := len(merged) - 1; {
		case next.Last < next.First:
		case last >= 0 && (next.First <= merged[last].Last || next.First == merged[last].Last+1):
			merged[last].Last = max(merged[last].Last, next.Last)
		default:
			merged = append(merged, next)
		}
	}
	return merged
}

// Union returns the heights that are in r or in other.
func (r BatchRanges) Union(other BatchRanges) BatchRanges {
	return MergeBatchRanges(slices.Concat(r, other)...)
}

// Subtract returns the heights of r that are not in other.
func (r BatchRanges) Subtract(other BatchRanges) (difference BatchRanges) {
	for _, remainder := range r {
		for len(other) > 0 && other[0].Last < remainder.First {
			other = other[1:]
		}
		isCovered := false
		for _, removed := range other {
			if removed.First > remainder.Last {
				break
			}
			if removed.First > remainder.First {
				difference = append(difference, BatchRange{remainder.First, removed.First - 1})
			}
			remainder.First, isCovered = removed.Last+1, removed.Last >= remainder.Last
		}
		if !isCovered {
			difference = append(difference, remainder)
		}
	}
	return difference
}

// Intersect returns the heights that are in both r and other.
func (r BatchRanges) Intersect(other BatchRanges) BatchRanges { return r.Subtract(r.Subtract(other)) }

// Contains reports whether height is in r.
func (r BatchRanges) Contains(height BatchHeight) bool { return r.FindFirstAbsent(height) != height }

// FindFirstAbsent returns the lowest height from start that is not in r.
func (r BatchRanges) FindFirstAbsent(start BatchHeight) BatchHeight {
	for _, heights := range r {
		if heights.First <= start && start <= heights.Last {
			return heights.Last + 1
		}
	}
	return start
}

// CountBatches returns the number of heights in r.
func (r BatchRanges) CountBatches() (count uint64) {
	for _, heights := range r {
		count += uint64(heights.Last-heights.First) + 1
	}
	return count
}

// String formats r as in "1-4, 7".
func (r BatchRanges) String() string {
	parts := make([]string, len(r))
	for index, heights := range r {
		parts[index] = fmt.Sprint(heights.First)
		if heights.Last > heights.First {
			parts[index] += fmt.Sprint("-", heights.Last)
		}
	}
	return cmp.Or(strings.Join(parts, ", "), "none")
}

// FindCopiedRanges returns the heights that at least copyCount of holders contain. copyCount must be positive.
func FindCopiedRanges(holders []BatchRanges, copyCount int) BatchRanges {
	if copyCount > len(holders) {
		return nil
	}
	// copied[index] holds the heights with more than index copies.
	copied := make([]BatchRanges, copyCount)
	for _, held := range holders {
		for index := copyCount - 1; index > 0; index-- {
			copied[index] = copied[index].Union(copied[index-1].Intersect(held))
		}
		copied[0] = copied[0].Union(held)
	}
	return copied[copyCount-1]
}
