package replica

import (
	"sync"

	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// Limits on the peer messages that wait for the loop.
const (
	maxQueuedMessageBytes = 256 << 20
	// A peer with maxQueuedPeerBytes waiting can add nothing. One with less than
	// reservedPeerBytes can add that much to a full queue, so its votes always arrive.
	maxQueuedPeerBytes = 32 << 20
	reservedPeerBytes  = 256 << 10
	// Other validators' deliveries are dropped much earlier, so that they cannot delay
	// the votes that would consume them. Notices are smaller than minDeliveryBytes.
	maxQueuedDeliveryBytes = 8 << 20
	minDeliveryBytes       = 256
	// messageOverheadBytes is what a message counts for beside its payload.
	messageOverheadBytes = 256
	// maxPostedPeerMessages bounds how many of one peer's consensus messages, or of its epoch requests and responses,
	// can precede another peer's in the loop's queue. Each can cost the signature checks or the encoding of certificates.
	maxPostedPeerMessages = 8
	// maxPostedLaneMessages is that bound for its other messages on one lane. It must cover those that arrive during an execution.
	maxPostedLaneMessages = 256
)

// messageQueue counts the bytes that wait for the loop. It is safe for concurrent use.
type messageQueue struct {
	mutex      sync.Mutex
	totalBytes int
	peerBytes  map[protocol.PublicKey]int
	backlogs   map[peerLane]*peerBacklog
}

type peerLane struct {
	peer protocol.PublicKey
	lane peer.Lane
	// maxPostedCount also separates the epoch messages from the others of their lane.
	maxPostedCount int
}

// peerBacklog holds the tasks of one peerLane that wait for their turn to be posted.
type peerBacklog struct {
	postedCount int
	tasks       []func()
}

// postInTurn passes task to post once fewer than from.maxPostedCount of the tasks of from
// wait there. It keeps their order. post must not run a task before it returns.
func (q *messageQueue) postInTurn(from peerLane, post func(func()), task func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	backlog := q.backlogs[from]
	if backlog == nil {
		if q.backlogs == nil {
			q.backlogs = map[peerLane]*peerBacklog{}
		}
		backlog = &peerBacklog{}
		q.backlogs[from] = backlog
	}
	runTask := func() {
		q.postNextTask(backlog, post)
		task()
	}
	if backlog.postedCount == from.maxPostedCount {
		backlog.tasks = append(backlog.tasks, runTask)
		return
	}
	backlog.postedCount++
	post(runTask)
}

func (q *messageQueue) postNextTask(backlog *peerBacklog, post func(func())) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(backlog.tasks) == 0 {
		backlog.postedCount, backlog.tasks = backlog.postedCount-1, nil
		return
	}
	post(backlog.tasks[0])
	backlog.tasks[0], backlog.tasks = nil, backlog.tasks[1:]
}

// reserveBytes reports whether size more bytes from a peer fit within totalLimit, or within its reserve.
func (q *messageQueue) reserveBytes(from protocol.PublicKey, size, totalLimit int) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	queued := q.peerBytes[from]
	if queued >= maxQueuedPeerBytes || q.totalBytes+size > totalLimit && queued+size > reservedPeerBytes {
		return false
	}
	q.peerBytes[from], q.totalBytes = queued+size, q.totalBytes+size
	return true
}

func (q *messageQueue) releaseBytes(from protocol.PublicKey, size int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.totalBytes -= size
	q.peerBytes[from] -= size
	if q.peerBytes[from] == 0 {
		delete(q.peerBytes, from)
	}
}

func (q *messageQueue) countBytes() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.totalBytes
}

func isEpochMessage(lane peer.Lane, payload []byte) bool {
	return lane != peer.LaneSnapshots && lane != peer.LaneDelivery && len(payload) > 0 &&
		(messageKind(payload[0]) == kindEpochRequest || messageKind(payload[0]) == kindEpochResponse)
}

// HandleMessage processes a payload from an authenticated peer and retains it.
func (r *Replica) HandleMessage(from protocol.PublicKey, lane peer.Lane, payload []byte) {
	size, limit := len(payload)+messageOverheadBytes, maxQueuedMessageBytes
	if lane == peer.LaneDelivery && r.engine.InterceptStreamMessage(from, payload) {
		return
	}
	if lane == peer.LaneDelivery && from != r.self && len(payload) >= minDeliveryBytes {
		limit = maxQueuedDeliveryBytes
	}
	if !r.queue.reserveBytes(from, size, limit) {
		return
	}
	loop, runTask := r.config.Loop, r.runTask
	if lane == peer.LaneConsensus {
		loop, runTask = r.gate.Loop, r.runVotingTask
	}
	task := func() {
		r.queue.releaseBytes(from, size)
		runTask(func() {
			if err := r.dispatchMessage(from, lane, payload); err != nil {
				r.reportInvalidMessage(from, err)
			}
		})
	}
	switch {
	case lane == peer.LaneConsensus || isEpochMessage(lane, payload):
		r.queue.postInTurn(peerLane{from, lane, maxPostedPeerMessages}, loop.Post, task)
	case from != r.self:
		r.queue.postInTurn(peerLane{from, lane, maxPostedLaneMessages}, loop.Post, task)
	default:
		loop.Post(task)
	}
}
