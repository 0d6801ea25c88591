package peer

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"github.com/corvane-pay/cairn/internal/hostdial"
)

// probeAttempts bounds the dials that try to find out why a connection ended. The
// first can reach the listener of a process that is still being torn down.
const probeAttempts = 4

// remote is another process, with one link for small messages and one for bulk data.
type remote struct {
	endpoint
	control, bulk link
	dialer        hostdial.Dialer
	// isFailing reports that a dial has failed since the last connection was established.
	isFailing atomic.Bool
}

func newRemote(transport *Transport, address endpoint) *remote {
	r := &remote{endpoint: address}
	r.control = link{transport: transport, remote: r, carriesVotes: address.sharesPartition(&transport.self.endpoint)}
	r.bulk = link{transport: transport, remote: r, bulk: true}
	r.control.failureLog.Interval, r.bulk.failureLog.Interval = failureLogInterval, failureLogInterval
	return r
}

func (r *remote) selectLink(bulk bool) *link {
	if bulk {
		return &r.bulk
	}
	return &r.control
}

// link queues the messages to a remote and sends them on its newest connection,
// whichever side opened it. It dials only when it has something to do.
type link struct {
	transport    *Transport
	remote       *remote
	bulk         bool
	carriesVotes bool
	// roundTrip is a time.Duration. It outlasts the connection that measured it.
	roundTrip atomic.Int64

	mutex      sync.Mutex
	lanes      [LaneCount]laneQueue
	connection *connection
	isDialing  bool
	// remainingProbes is how many more dials to try although nothing is queued.
	remainingProbes int

	// Only the running dialer uses these.
	redialDelay time.Duration
	failureLog  rate.Sometimes
}

type laneQueue struct {
	frames []frame
	bytes  int
}

func (l *link) enqueueFrame(queued frame) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	queue := &l.lanes[queued.kind]
	if queue.bytes >= l.transport.options.QueueBytes {
		l.transport.counters[queued.kind].dropped.Add(1)
		return
	}
	queue.frames = append(queue.frames, queued)
	queue.bytes += len(queued.payload) + frameOverheadBytes
	if l.connection != nil {
		l.connection.wakeWriter()
	} else {
		l.startDialing()
	}
}

// writeDirectly writes a small frame without blocking, or reports false if it must wait for the connection's writer.
func (l *link) writeDirectly(direct frame) bool {
	l.mutex.Lock()
	c := l.connection
	isIdle := c != nil && len(direct.payload) <= maxDirectBytes && !l.hasFrames() && c.writeMutex.TryLock()
	l.mutex.Unlock()
	if !isIdle {
		return false
	}
	defer c.writeMutex.Unlock()
	if c.socket.hasUnsentData() {
		return false
	}
	l.transport.counters[direct.kind].sent.add(1, len(direct.payload))
	if c.writeRecords(direct) != nil {
		c.close()
	}
	return true
}

// takeFrames moves about writeBatchBytes from the queue to frames, lower lanes first.
func (l *link) takeFrames(writer *connection, frames []frame) []frame {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.connection != writer {
		return frames
	}
	takenBytes := 0
	for lane := range l.lanes {
		queue, count, laneBytes := &l.lanes[lane], 0, 0
		for ; count < len(queue.frames) && takenBytes+laneBytes < writeBatchBytes; count++ {
			laneBytes += len(queue.frames[count].payload)
		}
		if count > 0 {
			frames = append(frames, queue.frames[:count]...)
			queue.frames = slices.Delete(queue.frames, 0, count)
			queue.bytes -= laneBytes + count*frameOverheadBytes
			takenBytes += laneBytes
			l.transport.counters[lane].sent.add(count, laneBytes)
		}
	}
	if l.hasFrames() {
		writer.wakeWriter()
	}
	return frames
}

func (l *link) hasFrames() bool {
	return slices.ContainsFunc(l.lanes[:], func(queue laneQueue) bool { return len(queue.frames) > 0 })
}

func (l *link) attachConnection(attached *connection) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	attached.socket.stopBlocking(attached.wakeWriter)
	l.connection, l.remainingProbes = attached, 0
	l.remote.isFailing.Store(false)
	l.remote.dialer.SetFallback(l.remote.address, attached.socket.RemoteAddr())
	attached.wakeWriter()
}

func (l *link) isConnected() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.connection != nil
}

func (l *link) updateRoundTrip(c *connection) {
	if roundTrip, err := readRoundTrip(c.socket.Conn); err == nil {
		l.roundTrip.Store(int64(roundTrip))
	}
}

func (l *link) detachConnection(detached *connection) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.connection != detached {
		return
	}
	l.connection = nil
	if l.carriesVotes {
		l.remainingProbes = probeAttempts
	}
	l.startDialing()
}

// isPersistent reports whether candidate must stay open while it is idle. Votes and
// deliveries use only such connections, so a leader change waits for no handshake.
func (l *link) isPersistent(candidate *connection) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	isToSibling := !l.bulk && l.remote.key == l.transport.self.key
	return (l.carriesVotes || isToSibling) && l.connection == candidate
}

func (l *link) startDialing() {
	if !l.isDialing {
		l.isDialing = l.transport.startTask(l.runDialer)
	}
}

func (l *link) runDialer() {
	t := l.transport
	for l.continueDialing() {
		if err := l.dialRemote(); err == nil {
			l.redialDelay = 0
		} else if t.ctx.Err() == nil {
			l.handleDialFailure(err)
		}
		// A delay also follows a success, in case the peer closes the connection at once.
		l.redialDelay = max(minRedialDelay, min(2*l.redialDelay, t.options.MaxRedialDelay))
		select {
		case <-t.ctx.Done():
			return
		case <-time.After(l.redialDelay):
		}
	}
}

func (l *link) continueDialing() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isDialing = l.connection == nil && (l.hasFrames() || l.remainingProbes > 0)
	if l.remainingProbes == probeAttempts {
		l.redialDelay = 0
	}
	l.remainingProbes--
	return l.isDialing
}

func (l *link) dialRemote() error {
	t := l.transport
	ctx, cancel := context.WithTimeout(t.ctx, t.options.DialTimeout)
	defer cancel()
	socket, err := l.remote.dialer.DialContext(ctx, "tcp", l.remote.address)
	if err != nil {
		return err
	}
	established, err := t.performHandshake(socket, l)
	if err != nil {
		return err
	}
	return t.addConnection(established, l)
}

// handleDialFailure drops the queue: senders repeat what still matters.
func (l *link) handleDialFailure(cause error) {
	t, isRefused := l.transport, errors.Is(cause, syscall.ECONNREFUSED)
	l.mutex.Lock()
	if l.connection != nil {
		l.mutex.Unlock()
		return
	}
	for lane, queue := range l.lanes {
		t.counters[lane].dropped.Add(uint64(len(queue.frames)))
	}
	clear(l.lanes[:])
	l.remote.isFailing.Store(true)
	if isRefused {
		l.remainingProbes = 0
	}
	l.mutex.Unlock()

	t.dialFailures.Add(1)
	t.hasFailedRoute.Store(true)
	l.failureLog.Do(func() { t.logger.Warn("cannot connect to peer", "peer", t.describePeer(l.remote.key), "error", cause) })
	for _, partition := range l.remote.partitions {
		if isRefused && t.findRemote(route{l.remote.key, partition}) == l.remote {
			t.receiver.HandleUnreachable(l.remote.key, partition)
		}
	}
	t.replaceFailedRoutes(l.remote)
}
