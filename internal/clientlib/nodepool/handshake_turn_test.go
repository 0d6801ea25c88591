package nodepool

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// pausedServer counts the handshakes that the dialLimiter of a busy process starts, and answers none.
type pausedServer struct {
	limiter    *dialLimiter
	helloCount atomic.Int64
}

func newPausedServer(processTurn chan struct{}) *pausedServer {
	transport := &http.Transport{TLSClientConfig: &tls.Config{}}
	s := &pausedServer{limiter: newDialLimiter(http.Client{Transport: transport}, transport)}
	s.limiter.handshakeCount, s.limiter.processTurn = new(atomic.Int64), processTurn
	s.limiter.handshakeCount.Store(maxHandshakesForEndedRequests)
	s.limiter.connectTCP = func(context.Context, string, string) (net.Conn, error) {
		local, remote := net.Pipe()
		go func() {
			if byteCount, _ := remote.Read(make([]byte, 1)); byteCount > 0 {
				s.helloCount.Add(1)
			}
			_, _ = io.Copy(io.Discard, remote)
		}()
		return local, nil
	}
	return s
}

func (s *pausedServer) startRequest(ctx context.Context, t *testing.T) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://127.0.0.1/", nil)
	require.NoError(t, err)
	go s.limiter.RoundTrip(request) //nolint:errcheck // There is no response.
	synctest.Wait()
}

func TestProcessWithoutCPUTimeStartsNoHandshakeForAHedgeThatEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(2 * dialTimeout)
		processTurn := make(chan struct{}, 1)
		processTurn <- struct{}{} // Its holder is in the run queue.
		hedged, needed := newPausedServer(processTurn), newPausedServer(processTurn)
		ctx, cancel := context.WithCancel(t.Context())
		hedged.startRequest(ctx, t)
		needed.startRequest(t.Context(), t)
		cancel()
		time.Sleep(maxHandshakeDelay)
		synctest.Wait()
		require.Zero(t, hedged.helloCount.Load())
		require.EqualValues(t, 1, needed.helloCount.Load())
	})
}

func TestPausedServerDelaysOnlyItsOwnHandshakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(2 * dialTimeout)
		processTurn := make(chan struct{}, 1)
		paused, other := newPausedServer(processTurn), newPausedServer(processTurn)
		paused.startRequest(t.Context(), t)
		paused.startRequest(t.Context(), t)
		other.startRequest(t.Context(), t)
		require.EqualValues(t, 1, paused.helloCount.Load())
		require.EqualValues(t, 1, other.helloCount.Load())
		time.Sleep(maxHandshakeDelay)
		synctest.Wait()
		require.EqualValues(t, 2, paused.helloCount.Load())
	})
}
