package nodepool

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

func TestDenialsDoNotEndAKeyCallThatMostNodesCanStillAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var candidates []*Endpoint
		for key := range byte(5) {
			candidates = append(candidates, &Endpoint{Node: Node{Key: protocol.PublicKey{key + 1}}})
		}
		invoke := func(_ context.Context, endpoint *Endpoint) (int, error) {
			if endpoint.Key[0] <= 2 { // A faulty validator and a faulty archive, or two nodes with an old scope.
				return 0, cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_PERMISSION_DENIED, "scripted").BuildStatus()
			}
			time.Sleep(time.Duration(endpoint.Key[0]) * 5 * denialTimeout)
			return 0, nil
		}
		answerCount := 0
		for answer := range CallKeys(t.Context(), candidates, 1, WaitHedgeDelay, invoke) {
			if answer.Err == nil {
				answerCount++
			}
		}
		require.Equal(t, 3, answerCount)
	})
}

func TestDeniedKeyCallDoesNotWaitForAPausedNode(t *testing.T) {
	for name, test := range map[string]struct {
		denyingKeys    []byte
		expectedReason cairnv1.ErrorReason
	}{
		"both nodes of one validator deny": {[]byte{2}, cairnv1.ErrorReason_ERROR_REASON_UNSPECIFIED},
		"two validators deny":              {[]byte{2, 3}, cairnv1.ErrorReason_ERROR_REASON_UNSPECIFIED},
		"all deny":                         {[]byte{2, 3, 4}, cairnv1.ErrorReason_ERROR_REASON_PERMISSION_DENIED},
	} {
		synctest.Test(t, func(t *testing.T) {
			var candidates []*Endpoint
			for _, key := range []byte{1, 2, 2, 3, 4} {
				candidates = append(candidates, &Endpoint{Node: Node{Key: protocol.PublicKey{key}}})
			}
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			invoke := func(ctx context.Context, endpoint *Endpoint) (int, error) {
				if endpoint.Key[0] == 1 {
					<-ctx.Done()
				} else if slices.Contains(test.denyingKeys, endpoint.Key[0]) {
					return 0, cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_PERMISSION_DENIED, "scripted").BuildStatus()
				}
				return 0, ctx.Err()
			}
			for answer := range CallKeys(ctx, candidates, 1, WaitHedgeDelay, invoke) {
				require.Equal(t, test.expectedReason, cairnv1.ConvertError(answer.Err).GetReason(), name)
				break
			}
			require.NoError(t, ctx.Err(), name)
		})
	}
}

func TestDeniedKeyCallDoesNotWaitForAPausedValidatorAndArchive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var candidates []*Endpoint
		for key := range byte(5) {
			candidates = append(candidates, &Endpoint{Node: Node{Key: protocol.PublicKey{key + 1}, Archive: key == 0}})
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		invoke := func(ctx context.Context, endpoint *Endpoint) (int, error) {
			if endpoint.Key[0] > 2 {
				return 0, cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_PERMISSION_DENIED, "scripted").BuildStatus()
			}
			<-ctx.Done()
			return 0, ctx.Err()
		}
		startedAt := time.Now()
		answers := slices.Collect(CallKeys(ctx, candidates, len(candidates), WaitHedgeDelay, invoke))
		require.Len(t, answers, 1)
		require.True(t, isPermissionDenied(cairnv1.ConvertError(answers[0].Err)))
		require.Equal(t, denialTimeout, time.Since(startedAt))
	})
}
