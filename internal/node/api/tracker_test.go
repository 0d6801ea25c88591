package api

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLimitedPassesTraceEveryWaiterInTurn(t *testing.T) {
	const waiterCount, limit = 12, 4
	tracker, now := newCreditTracker(), time.Unix(0, 0)
	var waiters, overdue []*creditWaiter
	for index := range waiterCount {
		waiters = append(waiters, &creditWaiter{ctx: t.Context(), index: index})
	}
	for pass := range 2 * waiterCount / limit {
		now = now.Add(maxTraceDelay)
		waiters, overdue = tracker.selectOverdue(waiters, limit, now)
		require.Len(t, waiters, waiterCount)
		require.Len(t, overdue, limit)
		require.Equal(t, pass*limit%waiterCount, overdue[0].index)
	}
}
