package protocol_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// convertBitmap returns the set of the indexes of the set bits.
func convertBitmap(bitmap uint32) (ranges protocol.BatchRanges) {
	for height := range protocol.BatchHeight(32) {
		switch {
		case bitmap>>height&1 == 0:
		case height > 0 && bitmap>>(height-1)&1 == 1:
			ranges[len(ranges)-1].Last = height
		default:
			ranges = append(ranges, protocol.BatchRange{First: height, Last: height})
		}
	}
	return ranges
}

func TestBatchRangesMatchBitmaps(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		a, b, c := random.Uint32(), random.Uint32()|random.Uint32(), random.Uint32()&random.Uint32()
		sets := []protocol.BatchRanges{convertBitmap(a), convertBitmap(b), convertBitmap(c)}
		require.Equal(t, convertBitmap(a|b), sets[0].Union(sets[1]))
		require.Equal(t, convertBitmap(a&^b), sets[0].Subtract(sets[1]))
		require.Equal(t, convertBitmap(b&c), sets[1].Intersect(sets[2]))
		require.Equal(t, convertBitmap(a&b|a&c|b&c), protocol.FindCopiedRanges(sets, 2))
		require.Equal(t, convertBitmap(a&b&c), protocol.FindCopiedRanges(sets, 3))
		require.Equal(t, a>>7&1 == 1, sets[0].Contains(7))
	}
	ranges := convertBitmap(0b1001_1110)
	require.Equal(t, "1-4, 7", ranges.String())
	require.EqualValues(t, 5, ranges.CountBatches())
	require.EqualValues(t, 5, ranges.FindFirstAbsent(2))
	require.Empty(t, protocol.NewBatchRanges(1, 0))
}
