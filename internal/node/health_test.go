package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/replica"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

func TestOnlyAReplayAfterReadinessCountsAsLagging(t *testing.T) {
	var tracker changeTracker
	for second, step := range []struct {
		phase      replica.Phase
		expectedMs int64
	}{
		{replica.PhaseReplaying, 0}, {replica.PhaseReplaying, 0}, {replica.PhaseReady, 0},
		{replica.PhaseReplaying, 0}, {replica.PhaseReplaying, 1000}, {replica.PhaseStale, 0}, {replica.PhaseReplaying, 0},
		{replica.PhaseRestoring, 0}, {replica.PhaseReplaying, 0}, {replica.PhaseReplaying, 0},
	} {
		partition := &cairnv1.PartitionStatus{Phase: string(step.phase), BatchHeight: uint64(second)}
		tracker.observeStatus(&cairnv1.NodeStatus{Partitions: []*cairnv1.PartitionStatus{partition}}, time.Unix(1e9+int64(second), 0))
		require.Equal(t, step.expectedMs, partition.LaggingMs, second)
	}
}
