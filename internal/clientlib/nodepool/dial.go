package nodepool

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/corvane-pay/cairn/internal/hostdial"
)

// An http.Transport dials for each request that finds no connection, and does not cancel that dial with
// the request. Without a limit, each request to a silent server would hold a socket for dialTimeout.

const (
	// maxPendingDials limits the unanswered connections to one server, apart from the probe.
	maxPendingDials = 2
	// probeTimeout limits the TCP handshake of one further dial, the probe. It detects the end of
	// an outage while the others are in the kernel's retransmission backoff.
	probeTimeout = time.Second
	// maxHandshakesForEndedRequests is the number of TLS handshakes in the process above which a dial waits for its turn,
	// and starts none if its request has ended. When an outage ends, all pending dials connect at once,
	// and their handshakes would delay those that are needed.
	maxHandshakesForEndedRequests = 8
	// maxHandshakeDelay bounds the wait for a turn, so that other work in the process cannot starve the handshakes.
	maxHandshakeDelay = 2 * time.Second
)

// processHandshakeCount counts the running TLS handshakes of all pools, which share the CPU.
var processHandshakeCount atomic.Int64

// processHandshakeTurn is the processTurn of all pools.
var processHandshakeTurn = make(chan struct{}, 1)

// errRequestEnded ends a dial that no request waits for.
var errRequestEnded = errors.New("the request ended before its dial started")

// requestEndKey maps to a channel that is closed when the RoundTrip of the request returns.
type requestEndKey struct{}

func hasRequestEnded(ctx context.Context) bool {
	requestEnded, _ := ctx.Value(requestEndKey{}).(chan struct{})
	select {
	case <-requestEnded:
		return true
	default:
		return false
	}
}

// dialFailure passes the error of one dial to those that wait for a slot. err is set before done is closed.
type dialFailure struct {
	done chan struct{}
	err  error
}

// dialLimiter limits the pending connections of the http.Transport for one server. A request
// that waits for a slot uses the first connection that any dial establishes.
type dialLimiter struct {
	client           http.Client
	transport        *http.Transport
	slots, probeSlot chan struct{}
	nextFailure      atomic.Pointer[dialFailure]
	serverTurn       chan struct{}
	// handshakeCount, processTurn and connectTCP are replaced by tests.
	handshakeCount *atomic.Int64
	processTurn    chan struct{}
	connectTCP     func(ctx context.Context, network, address string) (net.Conn, error)
}

// newDialLimiter sets the dial functions of transport, which client must use.
func newDialLimiter(client http.Client, transport *http.Transport) *dialLimiter {
	l := &dialLimiter{
		client: client, transport: transport, handshakeCount: &processHandshakeCount, connectTCP: new(hostdial.Dialer).DialContext,
		slots: make(chan struct{}, maxPendingDials), probeSlot: make(chan struct{}, 1),
		serverTurn: make(chan struct{}, 1), processTurn: processHandshakeTurn,
	}
	l.nextFailure.Store(&dialFailure{done: make(chan struct{})})
	transport.DialContext, transport.DialTLSContext = l.dialUnencrypted, l.dialTLS
	return l
}

func (l *dialLimiter) RoundTrip(request *http.Request) (*http.Response, error) {
	ended := make(chan struct{})
	defer close(ended)
	return l.client.Transport.RoundTrip(request.WithContext(context.WithValue(request.Context(), requestEndKey{}, ended)))
}

func (l *dialLimiter) CloseIdleConnections() { l.client.CloseIdleConnections() }

// acquireSlot returns the channel in which it has taken a slot.
func (l *dialLimiter) acquireSlot(ctx context.Context, failure *dialFailure) (chan struct{}, error) {
	select {
	case l.slots <- struct{}{}:
		return l.slots, nil // Even if the request has ended: on a slow link, only a later one can use the connection.
	default:
	}
	requestEnded, _ := ctx.Value(requestEndKey{}).(chan struct{})
	select {
	case l.slots <- struct{}{}:
		return l.slots, nil
	case l.probeSlot <- struct{}{}:
		return l.probeSlot, nil
	case <-failure.done:
		return nil, failure.err
	case <-requestEnded:
		return nil, errRequestEnded
	}
}

// reportFailure fails the waiting dials with err, so that they do not repeat the attempt one after another.
func (l *dialLimiter) reportFailure(ctx context.Context, err error) {
	if ctx.Err() == nil {
		failure := l.nextFailure.Swap(&dialFailure{done: make(chan struct{})})
		failure.err = err
		close(failure.done)
	}
}

// dialTCP returns a connection and the function that releases its slot.
func (l *dialLimiter) dialTCP(ctx context.Context, network, address string) (net.Conn, func(), error) {
	failure := l.nextFailure.Load()
	for {
		slots, err := l.acquireSlot(ctx, failure)
		if err != nil {
			return nil, nil, err
		}
		timeout := dialTimeout
		if slots == l.probeSlot {
			timeout = probeTimeout
		}
		deadline := time.Now().Add(timeout)
		connectCtx, cancel := context.WithDeadline(ctx, deadline)
		connection, err := l.connectTCP(connectCtx, network, address)
		cancel()
		if err == nil {
			return connection, sync.OnceFunc(func() { <-slots }), nil
		}
		if slots != l.probeSlot || time.Now().Before(deadline) {
			l.reportFailure(ctx, err)
			<-slots
			return nil, nil, err
		}
		<-slots
		if hasRequestEnded(ctx) {
			return nil, nil, errRequestEnded
		}
		select {
		case <-failure.done:
			return nil, nil, failure.err
		default:
		}
	}
}

// waitForHandshakeTurn orders the handshakes of a busy process: one at a time for each server, and one start for each pass
// through the scheduler's run queue. So the started ones finish first, and their answers end the hedged requests of the others.
// With idle CPU time a pass takes microseconds, and no server delays another. The caller must call release after its handshake.
func (l *dialLimiter) waitForHandshakeTurn(ctx context.Context) (release func()) {
	requestEnded, _ := ctx.Value(requestEndKey{}).(chan struct{})
	timeout := time.After(maxHandshakeDelay)
	acquireTurn := func(turn chan struct{}) bool {
		select {
		case turn <- struct{}{}:
			return true
		case <-requestEnded:
		case <-timeout:
		}
		return false
	}
	if !acquireTurn(l.serverTurn) {
		return func() {}
	}
	if acquireTurn(l.processTurn) {
		runtime.Gosched()
		<-l.processTurn
	}
	return func() { <-l.serverTurn }
}

// dialTLS holds its slot during the TLS handshake, because the kernel accepts connections for a paused process.
func (l *dialLimiter) dialTLS(ctx context.Context, network, address string) (net.Conn, error) {
	host, _, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	connection, releaseSlot, err := l.dialTCP(ctx, network, address)
	if err != nil {
		return nil, err
	}
	defer releaseSlot()
	defer l.handshakeCount.Add(-1)
	if l.handshakeCount.Add(1) > maxHandshakesForEndedRequests {
		releaseTurn := l.waitForHandshakeTurn(ctx)
		defer releaseTurn()
		if hasRequestEnded(ctx) {
			_ = connection.Close()
			return nil, errRequestEnded
		}
	}
	config := l.transport.TLSClientConfig.Clone()
	config.ServerName = cmp.Or(config.ServerName, host)
	handshakeCtx, cancel := context.WithTimeoutCause(ctx, dialTimeout, errHandshakeTimeout)
	defer cancel()
	encrypted := tls.Client(connection, config)
	if err := encrypted.HandshakeContext(handshakeCtx); err != nil {
		_ = connection.Close()
		err = cmp.Or(context.Cause(handshakeCtx), err)
		l.reportFailure(ctx, err)
		return nil, err
	}
	return encrypted, nil
}

// errHandshakeTimeout is no context.DeadlineExceeded, which would stand for the deadline of the call.
var errHandshakeTimeout = errors.New("TLS handshake timeout")

// dialUnencrypted holds its slot until the server sends its HTTP/2 settings, or the connection is closed.
func (l *dialLimiter) dialUnencrypted(ctx context.Context, network, address string) (net.Conn, error) {
	connection, releaseSlot, err := l.dialTCP(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return &unencryptedConnection{connection, releaseSlot}, nil
}

type unencryptedConnection struct {
	net.Conn
	releaseSlot func()
}

func (c *unencryptedConnection) Read(buffer []byte) (int, error) {
	defer c.releaseSlot()
	return c.Conn.Read(buffer)
}

func (c *unencryptedConnection) Close() error {
	defer c.releaseSlot()
	return c.Conn.Close()
}
