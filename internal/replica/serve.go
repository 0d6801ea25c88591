package replica

import (
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/node/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// batchServer answers one request per peer at a time.
type batchServer struct {
	// waiting holds each peer's latest request that is not being read yet.
	waiting []waitingRequest
	reading []protocol.PublicKey
}

type waitingRequest struct {
	peer protocol.PublicKey
	batchRequest
}

func (r *Replica) handleBatchRequest(requester protocol.PublicKey, received *batchRequest) {
	r.server.waiting = slices.DeleteFunc(r.server.waiting, func(request waitingRequest) bool { return request.peer == requester })
	r.server.waiting = append(r.server.waiting, waitingRequest{requester, *received})
	r.serveWaitingRequests()
}

// serveWaitingRequests delays a request only for a batch that is queued for the log.
func (r *Replica) serveWaitingRequests() {
	server := &r.server
	server.waiting = slices.DeleteFunc(server.waiting, func(request waitingRequest) bool {
		if r.log.DurableHeight() < request.from && request.from < r.log.NextHeight() || slices.Contains(server.reading, request.peer) {
			return false
		}
		r.serveBatches(request.peer, func() []byte { return r.encodeBatchResponse(request.from, int(request.maxBytes)) })
		return true
	})
}

// serveBatches sends requester the payload that readPayload builds outside the loop.
func (r *Replica) serveBatches(requester protocol.PublicKey, readPayload func() []byte) {
	server := &r.server
	server.reading = append(server.reading, requester)
	var payload []byte
	r.offloadTask(func() { payload = readPayload() }, func() {
		server.reading = slices.DeleteFunc(server.reading, func(key protocol.PublicKey) bool { return key == requester })
		r.sendMessage(requester, peer.LaneBatches, payload)
		r.serveWaitingRequests()
	})
}

// encodeBatchResponse reports an unreadable batch as pruned: the peer must look elsewhere.
func (r *Replica) encodeBatchResponse(from protocol.BatchHeight, maxBytes int) []byte {
	const framingBytes = 16
	maxBytes = min(max(maxBytes, framingBytes+1), distantFetchFactor*r.options.FetchBytes)
	response, size := &batchResponse{from: from}, framingBytes
	_, last := r.config.Log.Bounds()
	for height := from; height <= last && size < maxBytes && len(response.batches) < maxFetchedBatches; {
		batches, err := r.config.Log.ReadBatches(height, maxFetchedBatches-len(response.batches), maxBytes-size)
		if err != nil {
			batches, err = r.config.Log.ReadBatches(height, 1, 0) // A bad sector in a later batch fails the whole read.
		}
		if err != nil {
			response.pruned = height == from
			break
		}
		for _, batch := range batches {
			response.batches = append(response.batches, encodedBatch{batch.Certificate, batch.Body})
			height, size = height+1, size+len(batch.Certificate)+len(batch.Body)+framingBytes
		}
	}
	return response.AppendTo(append(make([]byte, 0, size), byte(kindBatchResponse)))
}

// serveJoiners follows each applied batch. The work for joiners yields to slow batches, except on
// a node that is slow because it restores, and that other joiners need as a source.
func (r *Replica) serveJoiners(batchDuration time.Duration) {
	targetDuration := r.policy.GetTargetDuration()
	if !r.isNodeRejoining() {
		r.stateSync.RecordBatch(batchDuration > targetDuration/2)
	}
	r.addRequestedSavepoint(batchDuration > targetDuration)
}

func (r *Replica) isNodeRejoining() bool {
	return r.config.IsRejoining != nil && r.config.IsRejoining()
}
