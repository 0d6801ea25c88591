package api

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica"
)

// TestCommitVotersReportTheNextBatch checks after each event that every quorum covers the highest certified batch.
func TestCommitVotersReportTheNextBatch(t *testing.T) {
	f := newReadFixture(t)
	views := map[protocol.PublicKey]*replica.View{}
	require.True(t, f.scheduler.RunUntil(time.Minute, func() bool {
		for key, member := range f.replicas {
			if views[key] == nil {
				member.Read(func(view *replica.View, _ error) { views[key] = view })
				return false
			}
		}
		return true
	}))
	// A batch can be certified once a quorum has sent commit votes, which take a millisecond to arrive.
	var previous []protocol.BatchHeight
	idleCount, firstHeight := 0, f.partition.replica.Status().AppliedHeight
	require.True(t, f.scheduler.RunUntil(time.Minute, func() bool {
		var highest protocol.BatchHeight
		var bounds []protocol.BatchHeight
		for _, view := range views {
			bound := view.Certificate().Header.Height
			highest = max(highest, bound)
			if view.MayHaveCommittedNext() {
				bound++
			} else {
				idleCount++
			}
			bounds = append(bounds, bound)
		}
		lowCount := 0
		for _, bound := range previous {
			if bound < highest {
				lowCount++
			}
		}
		require.LessOrEqual(t, lowCount, 1, "bounds %v preceded the application of batch %d", previous, highest)
		previous = bounds
		return highest > firstHeight+5
	}))
	require.Positive(t, idleCount)
}
