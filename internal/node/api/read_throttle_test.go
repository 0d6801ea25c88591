package api

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/async"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// throttledNode has two cores, in virtual time. Each read takes twice its estimated cost.
type throttledNode struct {
	throttle          *readThrottle
	cpuTime, readTime atomic.Int64
}

func (n *throttledNode) readChain(ctx context.Context, client string) error {
	request := &cairnv1.GetChainRequest{}
	err := n.throttle.admitRead(ctx, client, request)
	if err == nil {
		cost := int64(2 * time.Duration(estimateReadCost(request)) * time.Microsecond)
		n.cpuTime.Add(cost)
		n.readTime.Add(cost)
	}
	return err
}

// runThrottledLoad returns the cores that reads use in the last of ten seconds, and the refusals of a flooding and of a modest client.
func runThrottledLoad(t *testing.T, votingCores float64, readsPerMillisecond int) (readCores float64, floodRefusals, modestRefusals int64) {
	synctest.Test(t, func(t *testing.T) {
		n := &throttledNode{throttle: newReadThrottle(2)}
		ctx, cancel := context.WithCancel(t.Context())
		var tasks sync.WaitGroup
		var floodCount, modestCount atomic.Int64
		startRead := func(client string, refusalCount *atomic.Int64) {
			tasks.Go(func() {
				if err := n.readChain(ctx, client); err != nil && ctx.Err() == nil {
					require.Equal(t, cairnv1.ErrorReason_ERROR_REASON_OVERLOADED, convertError(err).Reason)
					refusalCount.Add(1)
				}
			})
		}
		tasks.Go(func() { n.throttle.followCPUTime(ctx, func() time.Duration { return time.Duration(n.cpuTime.Load()) }) })
		for tick := range 10_000 {
			if tick == 9000 {
				n.readTime.Store(0)
			}
			for range readsPerMillisecond {
				startRead("flood", &floodCount)
			}
			if tick%20 == 0 {
				startRead("modest", &modestCount)
			}
			n.cpuTime.Add(int64(votingCores * float64(time.Millisecond)))
			require.NoError(t, async.Sleep(ctx, time.Millisecond))
		}
		readCores, floodRefusals, modestRefusals = time.Duration(n.readTime.Load()).Seconds(), floodCount.Load(), modestCount.Load()
		cancel()
		tasks.Wait()
	})
	return readCores, floodRefusals, modestRefusals
}

func TestReadsGetTheCPUTimeThatVotingLeaves(t *testing.T) {
	t.Run("spare time", func(t *testing.T) {
		readCores, floodRefusals, modestRefusals := runThrottledLoad(t, 0.4, 2)
		require.InDelta(t, 0.83, readCores, 0.02)
		require.Zero(t, floodRefusals+modestRefusals)
	})
	t.Run("flood", func(t *testing.T) {
		readCores, floodRefusals, modestRefusals := runThrottledLoad(t, 0.6, 4)
		require.InDelta(t, 2*maxBusyShare-0.6, readCores, 0.1)
		require.Positive(t, floodRefusals)
		require.Zero(t, modestRefusals)
	})
	t.Run("busy node", func(t *testing.T) {
		readCores, floodRefusals, modestRefusals := runThrottledLoad(t, 1.7, 2)
		require.InDelta(t, 2*2*minReadShare, readCores, 0.02)
		require.Positive(t, floodRefusals)
		require.Zero(t, modestRefusals)
	})
}
