package statesync

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDownloadIsFastForAPartitionThatReadTheClockBeforeTheLastResponse(t *testing.T) {
	budget, now := NewBudget(1, 1, 1), time.Unix(1_800_000_000, 0)
	budget.RecordDownload(10*fastBytesPerCore, now)

	require.True(t, budget.IsDownloadingFast(now.Add(-time.Millisecond)))
	require.True(t, budget.IsDownloadingFast(now.Add(maxDownloadPause-time.Millisecond)))
	require.False(t, budget.IsDownloadingFast(now.Add(maxDownloadPause)))
	require.False(t, budget.IsDownloadingFast(now.Add(-time.Hour)), "the clock was set back")
}

func TestLeadIsTheTimeSinceThisNodeHadThePeersBytes(t *testing.T) {
	budget, now := NewBudget(1, 1, 1), time.Unix(1_800_000_000, 0)
	for range 5 {
		now = now.Add(time.Second)
		budget.RecordDownload(200, now)
	}
	require.Equal(t, uint64(1000), budget.CountDownloadedBytes(now))
	require.Equal(t, time.Second, budget.EstimateLead(750, now))
	require.Zero(t, budget.EstimateLead(0, now), "the peer downloads nothing")
	require.Zero(t, budget.EstimateLead(2000, now))

	now = now.Add(2 * maxDownloadPause)
	require.Zero(t, budget.CountDownloadedBytes(now))
	require.Zero(t, budget.EstimateLead(750, now))
}
