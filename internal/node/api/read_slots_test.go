package api

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/node/budget"
)

func TestLaggingArchiveRunsOneReadForEachClient(t *testing.T) {
	shared, isLagging := newBudgets(Limits{}, true), false
	shared.readSlots, shared.isArchiveLagging = budget.NewTaskLimiter(4), func() bool { return isLagging }
	synctest.Test(t, func(t *testing.T) {
		countSlots := func(client string) (count int) {
			ctx, cancel := context.WithTimeout(context.WithValue(t.Context(), callKey{}, &call{budgets: shared, client: client}), time.Second)
			defer cancel()
			for ; count < 100; count++ {
				if _, err := acquireReadSlot(ctx); err != nil {
					break
				}
			}
			return count
		}
		require.Equal(t, 4, countSlots("first"))
		isLagging = true
		require.Equal(t, 1, countSlots("second"))
		require.Equal(t, 1, countSlots("third"))
	})
}
