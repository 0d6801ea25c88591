package api

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

func TestStatementSendsHeartbeatsUntilItsPeriodEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newReadFixture(t)
		start := time.Now()
		// Each read advances the replicas to the time of the test.
		f.loop.interceptTask = func(task func()) {
			intercept := f.loop.interceptTask
			f.loop.interceptTask = nil
			f.scheduler.RunFor(time.Since(start))
			start, f.loop.interceptTask = time.Now(), intercept
			task()
		}
		request := &cairnv1.StreamStatementRequest{Chain: uint64(payerID), ToMs: f.scheduler.Now().Add(3900 * time.Millisecond).UnixMilli()}
		sentAt, longestSilence := time.Now(), time.Duration(0)
		sendHeartbeat := func() error {
			longestSilence, sentAt = max(longestSilence, time.Since(sentAt)), time.Now()
			return nil
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, position, _, err := f.partition.readClosedPeriod(ctx, request, sendHeartbeat)
		require.NoError(t, errors.Join(err, sendHeartbeat()))
		require.GreaterOrEqual(t, position.TimestampMs, request.ToMs)
		require.Less(t, longestSilence, 3*time.Second, "clients leave a stream after this time")
	})
}
