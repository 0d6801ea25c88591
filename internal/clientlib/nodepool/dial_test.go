package nodepool

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

func TestCallsToAPausedServerHoldFewSockets(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	var accepted []net.Conn
	var acceptor, calls sync.WaitGroup
	acceptor.Go(func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			accepted = append(accepted, connection)
		}
	})
	pool := New(nil, nil)
	service := pool.NewEndpoint(Node{Address: "https://" + listener.Addr().String()}).Service
	for range 500 {
		calls.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
			defer cancel()
			_, err := service.GetStatus(ctx, &cairnv1.GetStatusRequest{})
			assert.Error(t, err)
		})
	}
	calls.Wait()
	require.NoError(t, listener.Close())
	acceptor.Wait()
	defer pool.Close()
	// On a loaded machine, a probe can time out after the kernel has accepted it. Its socket is closed.
	var openCount atomic.Int64
	var readers sync.WaitGroup
	for _, connection := range accepted {
		t.Cleanup(func() { _ = connection.Close() })
		readers.Go(func() {
			assert.NoError(t, connection.SetReadDeadline(time.Now().Add(time.Second)))
			if count, err := io.Copy(io.Discard, connection); count > 0 && errors.Is(err, os.ErrDeadlineExceeded) {
				openCount.Add(1)
			}
		})
	}
	readers.Wait()
	require.LessOrEqual(t, openCount.Load(), int64(maxPendingDials+1))
}

// newLimitedClient returns an unencrypted client whose TCP handshakes are connectTCP.
func newLimitedClient(connectTCP func(context.Context) (net.Conn, error)) *http.Client {
	transport := &http.Transport{}
	limiter := newDialLimiter(http.Client{Transport: transport}, transport)
	limiter.connectTCP = func(ctx context.Context, _, _ string) (net.Conn, error) { return connectTCP(ctx) }
	return &http.Client{Transport: limiter}
}

func sendRequest(ctx context.Context, client *http.Client) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://127.0.0.1/", nil)
	if err != nil {
		return err
	}
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	return response.Body.Close()
}

func TestDialsDuringAnOutageAreLimitedAndDetectItsEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pendingCount atomic.Int64
		var isReachable atomic.Bool
		client := newLimitedClient(func(ctx context.Context) (net.Conn, error) {
			if isReachable.Load() {
				return nil, syscall.ECONNREFUSED
			}
			assert.LessOrEqual(t, pendingCount.Add(1), int64(maxPendingDials+1))
			defer pendingCount.Add(-1)
			<-ctx.Done()
			return nil, ctx.Err()
		})
		defer client.CloseIdleConnections()
		for range 50 {
			ctx, cancel := context.WithTimeout(t.Context(), 90*time.Millisecond)
			require.Error(t, sendRequest(ctx, client))
			cancel()
		}
		isReachable.Store(true)
		startedAt := time.Now()
		require.ErrorIs(t, sendRequest(t.Context(), client), syscall.ECONNREFUSED)
		require.LessOrEqual(t, time.Since(startedAt), probeTimeout)
	})
}

func TestWaitingDialsShareAFailureOnASlowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundTripTime = 3500 * time.Millisecond
		client := newLimitedClient(func(ctx context.Context) (net.Conn, error) {
			select {
			case <-time.After(roundTripTime):
				return nil, syscall.ECONNREFUSED
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		})
		startedAt := time.Now()
		var calls sync.WaitGroup
		for range 100 {
			calls.Go(func() { assert.ErrorIs(t, sendRequest(t.Context(), client), syscall.ECONNREFUSED) })
		}
		calls.Wait()
		require.LessOrEqual(t, time.Since(startedAt), 2*roundTripTime)
	})
}

func TestDialOfAnEndedRequestSkipsItsHandshakeOnlyInABusyProcess(t *testing.T) {
	for _, runningCount := range []int64{0, maxHandshakesForEndedRequests} {
		transport := &http.Transport{TLSClientConfig: &tls.Config{}}
		limiter := newDialLimiter(http.Client{Transport: transport}, transport)
		limiter.handshakeCount = new(atomic.Int64)
		limiter.handshakeCount.Store(runningCount)
		local, remote := net.Pipe()
		ctx, cancel := context.WithCancel(t.Context())
		ended := make(chan struct{})
		limiter.connectTCP = func(context.Context, string, string) (net.Conn, error) {
			cancel()
			<-ended
			return local, nil
		}
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://127.0.0.1/", nil)
		require.NoError(t, err)
		_, err = limiter.RoundTrip(request) //nolint:bodyclose // There is no response.
		require.ErrorIs(t, err, context.Canceled)
		close(ended)
		byteCount, _ := remote.Read(make([]byte, 1))
		require.NoError(t, remote.Close())
		require.Equal(t, runningCount == 0, byteCount > 0, "handshake started with %d running", runningCount)
	}
}
