package api

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/corvane-pay/cairn/internal/node/budget"
	"github.com/corvane-pay/cairn/internal/ops/access"
)

// call is what the gate and the interceptor know about one HTTP request.
type call struct {
	ctx     context.Context
	cancel  context.CancelCauseFunc
	budgets *budgets
	caller  *access.Caller
	// client is charged for the call: the caller's name or, without one, its address.
	client         string
	slot, response *budget.Reservation
	// pageBytes is what response holds at least, and blockBytes the cost of the blocks that a unary response has so far.
	pageBytes, blockBytes atomic.Int64
	isHTTP1               bool
	body                  *requestBody
	writer                *responseWriter

	mutex sync.Mutex
	// controller is nil once the handler has returned, after which net/http forbids its use.
	controller *http.ResponseController
}

type callKey struct{}

func newCall(ctx context.Context, cancel context.CancelCauseFunc, shared *budgets, writer http.ResponseWriter, request *http.Request) *call {
	host, _ := budget.IdentifyHost(request.RemoteAddr)
	c := &call{
		ctx: ctx, cancel: cancel, budgets: shared, client: host.String(),
		isHTTP1: request.ProtoMajor == 1, controller: http.NewResponseController(writer),
	}
	c.writer = &responseWriter{
		ResponseWriter: writer, releaseReadSlot: func() {}, timeout: writeTimeout, watchdog: newWatchdog(func() { c.setWriteDeadline(time.Now()) }),
	}
	return c
}

// getCall returns the call of a handler's context.
func getCall(ctx context.Context) *call { return ctx.Value(callKey{}).(*call) }

// getClient returns who is charged for the work of ctx, or "" for the node itself.
func getClient(ctx context.Context) string {
	if c, isRemote := ctx.Value(callKey{}).(*call); isRemote {
		return c.client
	}
	return ""
}

// abort ends the call with cause, even if its handler is waiting for the next message of a stream.
func (c *call) abort(cause error) {
	c.cancel(convertError(cause))
	if !c.isHTTP1 {
		c.setReadDeadline(time.Now())
	}
}

// allowSlowConsumer applies watchWriteTimeout to a call of HTTP/1. The flow control of HTTP/2 shows each read of the client.
func (c *call) allowSlowConsumer() {
	if c.isHTTP1 {
		c.writer.timeout = watchWriteTimeout
	}
}

func (c *call) setReadDeadline(deadline time.Time) {
	c.setDeadline((*http.ResponseController).SetReadDeadline, deadline)
}

func (c *call) setWriteDeadline(deadline time.Time) {
	c.setDeadline((*http.ResponseController).SetWriteDeadline, deadline)
}

func (c *call) setDeadline(set func(*http.ResponseController, time.Time) error, deadline time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.controller != nil {
		_ = set(c.controller, deadline) // Fails only on a closed connection.
	}
}

// finish releases what the call holds, once the client has taken the response.
func (c *call) finish() {
	if c.isHTTP1 {
		c.setWriteDeadline(time.Now().Add(writeTimeout))
	} else if c.writer.hasBufferedData {
		c.writer.Flush() // net/http would otherwise wait for the client outside every budget.
	}
	c.mutex.Lock()
	c.controller = nil
	c.mutex.Unlock()
	for _, reservation := range []*budget.Reservation{c.slot, c.response} {
		if reservation != nil {
			reservation.Release()
		}
	}
}

// newWatchdog returns a stopped timer that calls expire. Resetting it is cheaper than
// moving the deadline of an HTTP/2 stream, which wakes the connection's goroutine.
func newWatchdog(expire func()) *time.Timer {
	timer := time.AfterFunc(time.Hour, expire)
	timer.Stop()
	return timer
}

// responseWriter fails if the client takes less than writeChunkBytes in timeout.
type responseWriter struct {
	http.ResponseWriter
	timeout         time.Duration
	watchdog        *time.Timer
	hasBufferedData bool
	// hasMoreMessages suppresses the flush after a message that another follows at once.
	hasMoreMessages bool
	// releaseReadSlot precedes each write, so that no read slot is held while the client is slow.
	releaseReadSlot func()
	// slotDeadline is the end of the turn with the read slot, or zero without one.
	slotDeadline time.Time
}

func (w *responseWriter) Write(data []byte) (total int, err error) {
	w.releaseReadSlot()
	defer w.watchdog.Stop()
	for chunk := range slices.Chunk(data, writeChunkBytes) {
		w.hasBufferedData = true
		w.watchdog.Reset(w.timeout)
		count, err := w.ResponseWriter.Write(chunk)
		total += count
		if err != nil {
			return total, err
		}
	}
	return total, nil
}

// Flush implements http.Flusher.
func (w *responseWriter) Flush() {
	if w.hasMoreMessages {
		return
	}
	defer w.watchdog.Stop()
	w.hasBufferedData = false
	w.watchdog.Reset(w.timeout)
	w.ResponseWriter.(http.Flusher).Flush()
}
