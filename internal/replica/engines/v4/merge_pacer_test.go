package v4

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

type fixedUrgency bool

func (u fixedUrgency) IsMergeUrgent() bool { return bool(u) }

func TestMergePausesUnlessItIsUrgent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer := &mergePacer{rows: fixedUrgency(false), isCanceled: new(atomic.Bool), now: time.Now}
		measurePause := func(workDuration time.Duration) time.Duration {
			time.Sleep(workDuration)
			start := time.Now()
			require.NoError(t, pacer.waitAfterWrite(1<<20))
			return time.Since(start)
		}
		require.Zero(t, measurePause(time.Millisecond))
		require.Equal(t, 6*time.Millisecond, measurePause(2*time.Millisecond))
		require.Equal(t, maxMergePause, measurePause(time.Second))
		pacer.isCoreContended = func() bool { return true }
		require.Equal(t, maxMergePause, measurePause(time.Millisecond))
		pacer.rows = fixedUrgency(true)
		require.Zero(t, measurePause(time.Millisecond))
		pacer.isCanceled.Store(true)
		require.ErrorIs(t, pacer.waitAfterWrite(0), errMergeCanceled)
	})
}
