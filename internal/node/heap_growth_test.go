package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHeapHeadroomGrowsOnlyAfterTheRejoin(t *testing.T) {
	const liveBytes, maxPercent = 3 << 30, 205
	var growth heapGrowth
	require.Equal(t, maxPercent, growth.advanceGCPercent(0, 0, true, maxPercent))
	for range 1000 {
		require.Equal(t, rejoinGCPercent, growth.advanceGCPercent(liveBytes, liveBytes, true, maxPercent))
	}
	previous := rejoinGCPercent
	for range 1000 {
		percent := growth.advanceGCPercent(liveBytes, liveBytes, false, maxPercent)
		require.InDelta(t, previous, percent, gcPercentStep)
		previous = percent
	}
	require.Equal(t, maxPercent, previous)
}

func TestHeapWithoutPointersGetsLittleHeadroomDuringTheRejoin(t *testing.T) {
	const maxPercent = 200
	var growth heapGrowth
	require.Equal(t, gcPercentStep, growth.advanceGCPercent(3<<30, 10<<20, true, maxPercent))
	require.Equal(t, 90, growth.advanceGCPercent(200<<20, 10<<20, true, maxPercent))
	require.Equal(t, 80, growth.advanceGCPercent(1<<30, 100<<20, true, maxPercent))
}
