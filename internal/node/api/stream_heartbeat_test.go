package api

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHeartbeatCoversASlowStepButNotAHungOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var heartbeat streamHeartbeat
		sentAt, longestSilence := time.Now(), time.Duration(0)
		send := func() error {
			longestSilence, sentAt = max(longestSilence, time.Since(sentAt)), time.Now()
			return nil
		}
		stop := heartbeat.startSending(t.Context(), send)
		for range 3 {
			time.Sleep(maxStepTime - time.Second)
			require.NoError(t, heartbeat.runStep(false, func() error { return nil }))
		}
		time.Sleep(time.Minute)
		stop()
		require.LessOrEqual(t, longestSilence, time.Second)
		require.InDelta(t, time.Minute-maxStepTime, time.Since(sentAt), float64(time.Second))
	})
}
