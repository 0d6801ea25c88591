package peer

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// Write buffers are shared, so that an idle connection holds none.
var (
	recordBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, tlsRecordBytes) }}
	socketBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, writeBatchBytes) }}
)

// connection is an authenticated stream of frames in both directions.
type connection struct {
	socket *batchingSocket
	stream *tls.Conn
	peer   *hello
	// wireVersion is 0 if the negotiated version is not accepted.
	wireVersion WireVersion

	// writeMutex is held from the choice of frames to the end of their write, which keeps their order.
	writeMutex    sync.Mutex
	wakeup        chan struct{}
	controlFrames chan frame
	// ctx ends when the connection closes.
	ctx   context.Context
	close func()
	// isActive is set by each read and write, and cleared by maintenance.
	isActive atomic.Bool
	// pendingAddressRequests counts the unanswered requests. Unsolicited addresses are refused.
	pendingAddressRequests atomic.Int64
	// pendingPings maps the ID of each unanswered ping to a chan time.Time.
	pendingPings sync.Map
	// payloadWaitTicks counts, from 1, the maintenance intervals of the current read of a budgeted payload.
	payloadWaitTicks atomic.Int64

	// Transport.mutex guards these fields.
	lastActiveAt time.Time
	// paddingBytes is the size of the latest padding.
	paddingBytes int
}

func newConnection(socket net.Conn) *connection {
	ctx, cancel := context.WithCancel(context.Background())
	c := &connection{
		socket:        &batchingSocket{Conn: socket},
		wakeup:        make(chan struct{}, 1),
		controlFrames: make(chan frame, maxPendingControlFrames),
		ctx:           ctx,
	}
	c.close = sync.OnceFunc(func() {
		cancel()
		_ = socket.Close() // Messages are best effort, so unsent data may be lost.
	})
	return c
}

func (c *connection) wakeWriter() {
	select {
	case c.wakeup <- struct{}{}:
	default:
	}
}

func (c *connection) sendControlFrame(kind frameKind, payload []byte) {
	c.sendFrame(frame{kind: kind, payload: payload})
}

// sendFrame queues a frame on this connection, unless too many are pending.
func (c *connection) sendFrame(queued frame) {
	select {
	case c.controlFrames <- queued:
	default:
	}
}

// runWriter sends control frames and, while c is its connection, the queue of source.
func (c *connection) runWriter(source *link) {
	defer c.close()
	var frames []frame
	for {
		select {
		case <-c.ctx.Done():
			return
		case control := <-c.controlFrames:
			c.writeMutex.Lock()
			frames = append(frames[:0], control)
		case <-c.wakeup:
			c.writeMutex.Lock()
			frames = source.takeFrames(c, frames[:0])
		}
		if (len(frames) > 0 || c.socket.hasUnsentData()) && c.writeBatch(frames) != nil {
			return // writeMutex stays locked, so that nothing follows a partial write.
		}
		c.writeMutex.Unlock()
		releaseWrittenPayloads(frames)
		clear(frames)
	}
}

// writeBatch packs frames into full TLS records, and the records into few system calls.
func (c *connection) writeBatch(frames []frame) error {
	c.socket.beginBatch()
	return errors.Join(c.writeRecords(frames...), c.socket.endBatch())
}

func (c *connection) writeRecords(frames ...frame) error {
	c.isActive.Store(true)
	records := recordBuffers.Get().(*bufio.Writer)
	defer recordBuffers.Put(records)
	records.Reset(c.stream)
	return writeFrames(records, frames...)
}
