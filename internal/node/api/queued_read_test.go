package api

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/replica"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

func TestReadIsRefusedIfTheReplicaIsStaleWhenItRuns(t *testing.T) {
	f := newReadFixture(t)
	f.loop.interceptTask = func(task func()) {
		f.loop.interceptTask = func(func()) {}
		f.scheduler.RunFor(17 * time.Second)
		task()
	}

	position, err := f.partition.readPosition(t.Context(), nil)

	require.Equal(t, cairnv1.ErrorReason_ERROR_REASON_NOT_READY, convertError(err).GetReason(), "position %v", position)
}

func TestOldReadIsMarkedStaleAlthoughTheReplicaHasCaughtUp(t *testing.T) {
	f := newReadFixture(t)
	old := f.partition.replica.Status().Applied
	f.scheduler.RunFor(17 * time.Second)
	require.Equal(t, replica.PhaseReady, f.partition.replica.Status().Phase)

	position, err := f.partition.describePosition(old, &cairnv1.ReadOptions{AllowStale: true})

	require.NoError(t, err)
	require.True(t, position.Stale)
}
