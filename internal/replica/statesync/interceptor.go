package statesync

import (
	"slices"
	"sync"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

// Interceptor lets a wrapper of the transport alter the items that a node serves. A response
// does not name its items, so it needs the requests too. It is safe for concurrent use.
type Interceptor struct {
	alterAnswer func(chain *protocol.ChainID, answer []byte)
	// requests maps a requestKey to its *chunkRequest.
	requests sync.Map
}

type requestKey struct {
	joiner    protocol.PublicKey
	partition protocol.PartitionID
	id        uint64
}

// NewInterceptor returns an Interceptor that passes each answer that is not empty to
// alterAnswer, which may modify it. chain is nil for a page of the manifest.
func NewInterceptor(alterAnswer func(chain *protocol.ChainID, answer []byte)) *Interceptor {
	return &Interceptor{alterAnswer: alterAnswer}
}

// RecordRequest retains a received payload, if it is a request for items, until its response.
func (i *Interceptor) RecordRequest(from protocol.PublicKey, partition protocol.PartitionID, payload []byte) {
	if len(payload) == 0 || payload[0] != kindChunkRequest {
		return
	}
	if request, err := codec.Decode[chunkRequest](payload[1:]); err == nil {
		i.requests.Store(requestKey{from, partition, request.id}, request)
	}
}

// AlterResponse returns an altered copy of payload if it answers a recorded request, and otherwise payload.
func (i *Interceptor) AlterResponse(to protocol.PublicKey, partition protocol.PartitionID, payload []byte) []byte {
	if payload[0] != kindChunkResponse {
		return payload
	}
	request, found := i.requests.LoadAndDelete(requestKey{to, partition, codec.NewReader(payload[1:]).ReadUvarint()})
	if !found {
		return payload
	}
	altered, items := slices.Clone(payload), request.(*chunkRequest).items
	var response chunkResponse
	response.Decode(codec.NewReader(altered[1:])) // The answers alias altered.
	// A joiner that restarts can repeat an ID with other items.
	for index, answer := range response.answers[:min(len(response.answers), len(items))] {
		switch {
		case len(answer) == 0:
		case items[index].kind == itemManifestPage:
			i.alterAnswer(nil, answer)
		default:
			i.alterAnswer(&items[index].chain, answer)
		}
	}
	return altered
}
