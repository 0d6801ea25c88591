package statesync

import (
	"fmt"
	"math"
	"slices"

	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// pendingRequest is a chunk request without a response.
type pendingRequest struct {
	id       uint64
	download *download
	chunk    *chunk
	source   *source
	transfer peer.Transfer
	// estimatedBytes is the expected size of the response. pendingBytes is Budget.pendingBytes once it was added.
	estimatedBytes, pendingBytes int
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
	config.Budget.downloads.acquireSlot(d.chooseSlotRank(), func() {
		config.Loop.Post(func() {
			d.queue = slices.DeleteFunc(d.queue, func(queued *chunk) bool { return queued.isAnswered })
			d.isAwaitingSlot = false
			if d.isActive() && d.sendRequest() {
				d.requestChunks()
			} else {
				config.Budget.downloads.releaseSlot()
			}
		})
	})
}

// chooseSlotRank gives the last chunk of a round priority on a distant node. The short rounds
// at the start of a partition then overlap the download of an earlier one, instead of idling the link after it.
//
// Repairs come last, because a restore keeps a whole partition from voting.
func (d *download) chooseSlotRank() int {
	if d.pivot == nil {
		return math.MaxInt
	}
	if len(d.queue) == 1 && d.service.config.Budget.flow.ComputeRequestLimits().PrioritizesLastRequest {
		return 0
	}
	return d.service.downloadRank
}

// sendRequest requests the first queued chunk for which a source is free.
func (d *download) sendRequest() bool {
	s := d.service
	for index, queued := range d.queue {
		chosen := d.chooseSource(queued)
		if chosen == nil {
			continue
		}
		budget := s.config.Budget
		remainder, estimatedBytes := queued.splitAt(budget.flow.ComputeRequestLimits().RequestBytes)
		if remainder == nil {
			d.queue = slices.Delete(d.queue, index, index+1)
		} else {
			d.queue[index] = remainder
			d.unfinishedCount++
		}
		request := &pendingRequest{
			id: s.config.Rand.Uint64(), download: d, chunk: queued, source: chosen, transfer: budget.flow.StartTransfer(chosen.key, s.config.Loop.Now()),
			estimatedBytes: estimatedBytes, pendingBytes: int(budget.pendingBytes.Add(int64(estimatedBytes))),
		}
		s.requests = append(s.requests, request)
		chosen.requestCount++
		message := chunkRequest{id: request.id, lease: d.getLease(), items: queued.items}
		s.sendPayload(chosen.key, message.AppendTo([]byte{kindChunkRequest}))
		request.cancelTimer = s.config.Loop.Schedule(budget.flow.ComputeTimeout(minChunkTimeout), func() { d.checkTimeout(request) })
		return true
	}
	return false
}

// splitAt keeps the first items of c, about maxBytes and at least one, and returns a chunk with the others, or nil.
// A chunk below twice that size stays whole, because a short remainder would cost a request and a table.
func (c *chunk) splitAt(maxBytes int) (remainder *chunk, keptBytes int) {
	keptCount, totalBytes := 0, 0
	for index := range c.items {
		if totalBytes >= 2*maxBytes && keptCount < index {
			remainder, c.items = &chunk{items: c.items[keptCount:], failedSources: c.failedSources}, c.items[:keptCount]
			return remainder, keptBytes
		}
		totalBytes += c.items[index].estimateBytes()
		if keptCount == 0 || keptBytes < maxBytes {
			keptCount, keptBytes = index+1, totalBytes
		}
	}
	return nil, totalBytes
}

// checkTimeout expires request, unless the timeout has grown or its source is still sending.
func (d *download) checkTimeout(request *pendingRequest) {
	config, flow := &d.service.config, d.service.config.Budget.flow
	now, timeout := config.Loop.Now(), flow.ComputeTimeout(minChunkTimeout)
	remaining := request.transfer.StartTime.Add(timeout).Sub(now)
	if remaining <= 0 || remaining > timeout {
		if !flow.CheckProgress(&request.transfer, now) {
			flow.ResizeWindow(0, request.estimatedBytes, 2*timeout)
			d.penalizeSource(request.source, timeout, demotionTimeouts*minChunkTimeout)
			d.expireRequest(request)
			return
		}
		remaining = timeout
	}
	request.cancelTimer = config.Loop.Schedule(remaining, func() { d.checkTimeout(request) })
}

// endWait stops counting request, which is answered or expired, against its source and the window.
func (r *pendingRequest) endWait() {
	r.source.requestCount--
	r.download.service.config.Budget.pendingBytes.Add(-int64(r.estimatedBytes))
}

// HandleUnreachable ends the wait for the chunks that were requested from key.
func (s *Service) HandleUnreachable(key protocol.PublicKey) {
	for _, request := range slices.Clone(s.requests) {
		if request.source.key == key && !request.isExpired {
			// Another attempt costs only a refused connection, and the peer may be restarting.
			request.download.penalizeSource(request.source, offerInterval, minChunkTimeout)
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
	stallTimeout := stallTimeouts * config.Budget.flow.ComputeTimeout(minChunkTimeout)
	request.cancelTimer()
	request.cancelTimer = config.Loop.Schedule(stallTimeout, func() { d.service.removeRequest(request) })
	request.isExpired, request.source.isSilent = true, true
	request.endWait()
	config.Budget.downloads.releaseSlot()
	switch expired, idleTime := request.chunk, request.transfer.StartTime.Sub(d.stallStart); {
	case expired.isAnswered:
	case !d.stallStart.IsZero() && idleTime > stallTimeout:
		d.finishFetch(fmt.Errorf("%w: no valid answer for %s", ErrNoSource, idleTime))
	default:
		if d.stallStart.IsZero() {
			d.stallStart = request.transfer.StartTime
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
