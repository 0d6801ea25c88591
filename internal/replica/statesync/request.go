package statesync

import (
	"fmt"
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// pendingRequest is a chunk request without a response.
type pendingRequest struct {
	id       uint64
	download *download
	chunk    *chunk
	source   *source
	sendTime time.Time
	// An expired request holds no slot of the budget, but its answer is still used.
	isExpired   bool
	cancelTimer func()
}

// requestChunks sends one request for each slot that it gets.
func (d *download) requestChunks() {
	if !d.isActive() || d.isAwaitingSlot || len(d.queue) == 0 {
		return
	}
	config := &d.service.config
	d.isAwaitingSlot = true
	config.Budget.downloads.acquireSlot(d.service.downloadRank, func() {
		config.Loop.Post(func() {
			d.queue = slices.DeleteFunc(d.queue, func(queued *chunk) bool { return queued.isAnswered })
			if d.isAwaitingSlot = false; d.isActive() && d.sendRequest() {
				d.requestChunks()
			} else {
				config.Budget.downloads.releaseSlot()
			}
		})
	})
}

// sendRequest requests the first queued chunk for which a source is free.
func (d *download) sendRequest() bool {
	s := d.service
	for index, queued := range d.queue {
		chosen := d.chooseSource(queued)
		if chosen == nil {
			continue
		}
		d.queue = slices.Delete(d.queue, index, index+1)
		request := &pendingRequest{id: s.config.Rand.Uint64(), download: d, chunk: queued, source: chosen, sendTime: s.config.Loop.Now()}
		s.requests = append(s.requests, request)
		chosen.requestCount++
		message := chunkRequest{id: request.id, lease: newLeaseRequest(d.pivot), items: queued.items}
		s.sendPayload(chosen.key, message.AppendTo([]byte{kindChunkRequest}))
		timeout := s.config.Budget.history.computeTimeout(s.config.Options.ChunkTimeout)
		request.cancelTimer = s.config.Loop.Schedule(timeout, func() { d.checkTimeout(request) })
		return true
	}
	return false
}

// checkTimeout expires request, or checks again when the current timeout ends.
func (d *download) checkTimeout(request *pendingRequest) {
	config := &d.service.config
	timeout := config.Budget.history.computeTimeout(config.Options.ChunkTimeout)
	if remaining := request.sendTime.Add(timeout).Sub(config.Loop.Now()); remaining > 0 && remaining <= timeout {
		request.cancelTimer = config.Loop.Schedule(remaining, func() { d.checkTimeout(request) })
		return
	}
	d.penalizeSource(request.source, timeout, demotionTimeouts*config.Options.ChunkTimeout)
	d.expireRequest(request)
}

// HandleUnreachable ends the wait for the chunks that were requested from key.
func (s *Service) HandleUnreachable(key protocol.PublicKey) {
	for _, request := range slices.Clone(s.requests) {
		if request.source.key == key && !request.isExpired {
			// Another attempt costs only a refused connection, and the peer may be restarting.
			request.download.penalizeSource(request.source, s.config.Options.OfferInterval, s.config.Options.ChunkTimeout)
			request.download.expireRequest(request)
			s.removeRequest(request)
		}
	}
}

func (s *Service) removeRequest(request *pendingRequest) {
	request.cancelTimer()
	s.requests = slices.DeleteFunc(s.requests, func(other *pendingRequest) bool { return other == request })
}

// expireRequest offers the chunk of request to the other sources.
func (d *download) expireRequest(request *pendingRequest) {
	config := &d.service.config
	stallTimeout := stallTimeouts * config.Budget.history.computeTimeout(config.Options.ChunkTimeout)
	request.cancelTimer()
	request.cancelTimer = config.Loop.Schedule(stallTimeout, func() { d.service.removeRequest(request) })
	request.isExpired, request.source.isSilent = true, true
	request.source.requestCount--
	config.Budget.downloads.releaseSlot()
	switch expired, idleTime := request.chunk, request.sendTime.Sub(d.stallStart); {
	case expired.isAnswered:
	case !d.stallStart.IsZero() && idleTime > stallTimeout:
		d.finishFetch(fmt.Errorf("%w: no valid answer for %s", ErrNoSource, idleTime))
	default:
		if d.stallStart.IsZero() {
			d.stallStart = request.sendTime
		}
		d.queue = slices.Insert(d.queue, 0, expired)
	}
	d.abandonExhaustedChunks()
	d.requestChunks()
}

// abandonExhaustedChunks removes the queued chunks that only silent sources could still serve.
func (d *download) abandonExhaustedChunks() {
	for _, queued := range d.queue {
		if !queued.isAnswered && d.areSourcesExhausted(queued.failedSources) {
			queued.isAnswered = true
			d.retryItems(queued.items, queued.failedSources)
			d.finishChunk()
		}
	}
}
