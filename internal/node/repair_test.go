package node

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRepairWaitsForASlowDiskUntilAShutdownIsRequested(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		result := make(chan error, 1)
		time.AfterFunc(10*shutdownTimeout, func() { result <- errRepairNeeded })
		require.ErrorIs(t, waitForStop(ctx, errRepairNeeded, result), errRepairNeeded)

		require.ErrorContains(t, waitForStop(ctx, errRepairNeeded, result), "shutdown did not finish")
		require.Error(t, ctx.Err())
	})
}

func TestRestartOfTheServicesHasNoTimeout(t *testing.T) {
	for _, cause := range []error{errClockSetBack, errRollbackNeeded} {
		synctest.Test(t, func(t *testing.T) {
			result := make(chan error, 1)
			time.AfterFunc(2*shutdownTimeout, func() { result <- cause })
			require.ErrorIs(t, waitForStop(t.Context(), cause, result), cause)
		})
	}
}
