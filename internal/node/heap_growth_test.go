package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHeapHeadroomGrowsOnlyAfterTheRejoin(t *testing.T) {
	const liveBytes, maxPercent = 3 << 30, 205
	var growth heapGrowth
	require.Equal(t, maxPercent, growth.advanceGCPercent(0, true, maxPercent))
	for range 1000 {
		require.Equal(t, rejoinGCPercent, growth.advanceGCPercent(liveBytes, true, maxPercent))
	}
	previous := rejoinGCPercent
	for range 1000 {
		percent := growth.advanceGCPercent(liveBytes, false, maxPercent)
		require.InDelta(t, previous, percent, gcPercentStep)
		previous = percent
	}
	require.Equal(t, maxPercent, previous)
}
