package nodepool

import (
	"context"
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/async"
	"github.com/corvane-pay/cairn/internal/protocol"
)

func TestHedgesDoNotDelayUploadsOnASharedLink(t *testing.T) {
	const requiredCount, unitCount, unitTime = 4, 50, 100 * time.Millisecond
	const transferTime = requiredCount * unitCount * unitTime
	for silentCount, limit := range map[int]time.Duration{0: transferTime + time.Second, 3: 3 * transferTime} {
		synctest.Test(t, func(t *testing.T) {
			var candidates []*Endpoint
			for index := range byte(10) {
				candidates = append(candidates, &Endpoint{Node: Node{Key: protocol.PublicKey{index + 1}}})
			}
			var activeCount atomic.Int64
			upload := func(ctx context.Context, endpoint *Endpoint) (int, error) {
				if index := slices.Index(candidates, endpoint); index < silentCount {
					return 0, async.Sleep(ctx, time.Hour)
				} else if index == silentCount {
					return 0, io.ErrUnexpectedEOF
				}
				activeCount.Add(1)
				defer activeCount.Add(-1)
				for range unitCount {
					_ = async.Sleep(ctx, unitTime*time.Duration(activeCount.Load()))
				}
				return 0, ctx.Err()
			}
			start, answerCount := time.Now(), 0
			for answer := range CallKeys(t.Context(), slices.Clone(candidates), requiredCount, ReadHedgeDelay, LimitUploads(requiredCount, upload)) {
				require.NoError(t, answer.Err)
				if answerCount++; answerCount == requiredCount {
					break
				}
			}
			require.Less(t, time.Since(start), limit)
		})
	}
}
