package budget

import (
	"context"
	"net"
	"net/http"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// reserveAll returns how many reservations of amount client gets.
func reserveAll(b *Budget, client string, amount int64) (count int) {
	for b.NewReservation(client).Resize(amount) == nil {
		count++
	}
	return count
}

func TestClientLeavesRoomForOthersAndForItsSmallRequests(t *testing.T) {
	b := New("bytes", 6400)
	require.Equal(t, 1, reserveAll(b, "first", 1<<30))
	require.Equal(t, 1, reserveAll(b, "first", 1000))
	require.Equal(t, 16, reserveAll(b, "first", 100))
	require.Equal(t, 12, reserveAll(b, "second", 100))
	require.Equal(t, Usage{Name: "bytes", Used: 6400/3 + 1000 + 2800, Capacity: 6400, RefusalCount: 4}, b.GetUsage())
}

func TestWaitersAreBoundedAndWokenByARelease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := New("bytes", 900)
		held := b.NewReservation("client")
		require.NoError(t, held.Resize(300))
		results := make(chan error)
		for range maxWaitersPerClient + 1 {
			go func() { results <- b.NewReservation("client").ResizeOrWait(t.Context(), 300, time.Second) }()
		}
		start := time.Now()
		require.ErrorIs(t, <-results, ErrExhausted)
		held.Release()
		require.NoError(t, <-results)
		require.Zero(t, time.Since(start))
		for range maxWaitersPerClient - 1 {
			require.ErrorIs(t, <-results, ErrExhausted)
		}
		require.Equal(t, time.Second, time.Since(start))
	})
}

func TestFullListenerEvictsFromTheHostWithMostConnections(t *testing.T) {
	l := NewListener(nil, 3)
	accept := func(host string, state http.ConnState) (accepted, evicted *connection) {
		socket, _ := net.Pipe()
		accepted = &connection{Conn: socket, listener: l, host: netip.MustParsePrefix(host)}
		if evicted = l.addConnection(accepted); evicted != nil {
			require.NoError(t, evicted.Close())
		}
		TrackState(accepted, state)
		return accepted, evicted
	}
	const quietHost, busyHost, newHost = "192.0.2.1/32", "192.0.2.2/32", "192.0.2.3/32"
	accept(quietHost, http.StateIdle)
	accept(busyHost, http.StateActive)
	idle, _ := accept(busyHost, http.StateIdle)
	latest, evicted := accept(busyHost, http.StateActive)
	require.Same(t, idle, evicted)
	refused, evicted := accept(busyHost, http.StateActive)
	require.Same(t, refused, evicted)
	_, evicted = accept(newHost, http.StateActive)
	require.Same(t, latest, evicted)
	require.EqualValues(t, 3, l.GetUsage().Used)
}

func TestBusyClientWaitsOnlyForItsOwnTasks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := NewTaskLimiter(1)
		release, err := limiter.Acquire(t.Context(), "busy")
		require.NoError(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		releaseOther, err := limiter.Acquire(ctx, "other")
		require.NoError(t, err)
		_, err = limiter.Acquire(ctx, "busy")
		require.ErrorIs(t, err, context.DeadlineExceeded)
		releaseOther()
		release()
		release()
		require.Empty(t, limiter.clients)
	})
}

func TestGrowingReservationsDoNotWaitForEachOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callCount, capacity = maxWaitersPerClient, 6400
		b := New("bytes", capacity)
		results := make(chan error)
		for range callCount {
			go func() {
				r := b.NewReservation("client")
				r.ExpectGrowth(1)
				var err error
				for _, amount := range []int64{100, 700, capacity} {
					if err = r.ResizeOrWait(t.Context(), amount, time.Second); err != nil {
						break
					}
					assert.LessOrEqual(t, b.GetUsage().Used, int64(capacity*3/4))
					time.Sleep(time.Millisecond)
				}
				r.Release()
				results <- err
			}()
		}
		for range callCount {
			assert.NoError(t, <-results)
		}
		require.Empty(t, b.finishers)
	})
}
