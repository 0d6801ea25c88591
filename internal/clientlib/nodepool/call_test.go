package nodepool

import (
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

func newTestPool(preferred *protocol.PublicKey) *Pool {
	pool := New(nil, preferred)
	pool.SetNodes([]Node{
		{Name: "archive", Key: protocol.PublicKey{1}, Archive: true},
		{Name: "other", Key: protocol.PublicKey{2}},
		{Name: "sibling", Key: protocol.PublicKey{3}, Partitions: []protocol.PartitionID{0}},
		{Name: "other partition", Key: protocol.PublicKey{3}, Partitions: []protocol.PartitionID{1}},
	})
	return pool
}

func listNames(pool *Pool) (names []string) {
	for _, endpoint := range pool.ListCandidates(0) {
		names = append(names, endpoint.Name)
	}
	return names
}

func TestCallFailsOver(t *testing.T) {
	fail := func(reason cairnv1.ErrorReason) func(context.Context) error {
		return func(context.Context) error { return cairnv1.NewError(reason, "scripted").BuildStatus() }
	}
	for name, test := range map[string]struct {
		callSibling     func(context.Context) error
		expectedAnswer  string
		expectedDelay   time.Duration
		expectedPenalty bool
	}{
		"healthy":       {func(context.Context) error { return nil }, "sibling", 0, false},
		"dead":          {func(context.Context) error { return io.ErrUnexpectedEOF }, "other", 0, true},
		"paused":        {func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() }, "other", ReadHedgeDelay, true},
		"stopped":       {fail(cairnv1.ErrorReason_ERROR_REASON_STOPPED), "other", 0, true},
		"pruned":        {fail(cairnv1.ErrorReason_ERROR_REASON_PRUNED), "archive", 0, false},
		"unknown chain": {fail(cairnv1.ErrorReason_ERROR_REASON_UNKNOWN_CHAIN), "", 0, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				pool, start := newTestPool(&protocol.PublicKey{3}), time.Now()
				answer, err := Call(t.Context(), pool.ListCandidates(0), ReadHedgeDelay, func(ctx context.Context, endpoint *Endpoint) (string, error) {
					if endpoint.Name == "sibling" {
						return endpoint.Name, test.callSibling(ctx)
					}
					return endpoint.Name, nil
				})
				require.Equal(t, test.expectedAnswer, answer)
				require.Equal(t, test.expectedAnswer == "", err != nil)
				require.Equal(t, test.expectedDelay, time.Since(start))
				require.Equal(t, test.expectedPenalty, listNames(pool)[2] == "sibling")
				time.Sleep(failurePenalty)
				require.Equal(t, []string{"sibling", "other", "archive"}, listNames(pool))
			})
		})
	}
}

func TestCallKeepsASlowAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		candidates := newTestPool(nil).ListCandidates(0)
		_, err := Call(t.Context(), candidates, ReadHedgeDelay, func(_ context.Context, endpoint *Endpoint) (int, error) {
			if endpoint != candidates[0] {
				return 0, io.ErrUnexpectedEOF
			}
			time.Sleep(time.Minute)
			return 0, nil
		})
		require.NoError(t, err)
	})
}

func TestCallWithoutCandidates(t *testing.T) {
	_, err := Call[int](t.Context(), nil, ReadHedgeDelay, nil)
	require.ErrorIs(t, err, errNoCandidates)
}

func TestCallReportsPrunedOnlyIfTheArchiveHasAnswered(t *testing.T) {
	pruned := cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_PRUNED, "scripted")
	for deadName, expected := range map[string]cairnv1.ErrorReason{
		"archive": cairnv1.ErrorReason_ERROR_REASON_UNAVAILABLE, "other": pruned.Reason,
	} {
		_, err := Call(t.Context(), newTestPool(nil).ListCandidates(0), ReadHedgeDelay, func(_ context.Context, endpoint *Endpoint) (int, error) {
			if endpoint.Name == deadName {
				return 0, io.ErrUnexpectedEOF
			}
			return 0, pruned
		})
		require.Equal(t, expected, cairnv1.ConvertError(err).Reason, "%s is dead", deadName)
	}
}
