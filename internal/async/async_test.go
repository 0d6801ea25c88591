package async

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPollUntilEndsWithConditionErrorOrContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		errCondition, errTimeout := errors.New("condition failed"), errors.New("timeout")
		ctx, cancel := context.WithTimeoutCause(t.Context(), time.Minute, errTimeout)
		defer cancel()
		callCount := 0
		require.NoError(t, PollUntil(ctx, time.Second, func() (bool, error) { callCount++; return callCount == 3, nil }))
		require.Equal(t, 3, callCount)
		require.ErrorIs(t, PollUntil(ctx, time.Second, func() (bool, error) { return false, errCondition }), errCondition)
		require.ErrorIs(t, PollUntil(ctx, time.Second, func() (bool, error) { return false, nil }), errTimeout)
	})
}
