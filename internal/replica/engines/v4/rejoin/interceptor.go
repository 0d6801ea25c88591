package rejoin

import (
	"slices"
	"sync"

	"github.com/corvane-pay/cairn/internal/ledger/v4/pieces"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

// Interceptor is statesync.Interceptor for the messages of this package. It is safe for concurrent use.
type Interceptor struct {
	alterItem func(chain *protocol.ChainID, data []byte)
	// requests maps a requestKey to its *request.
	requests sync.Map
}

type requestKey struct {
	joiner    protocol.PublicKey
	partition protocol.PartitionID
	id        uint64
}

// NewInterceptor returns an Interceptor that passes each served snapshot, and each other answer that is not empty,
// to alterItem, which may modify it. chain is nil for data of no single chain.
func NewInterceptor(alterItem func(chain *protocol.ChainID, data []byte)) *Interceptor {
	return &Interceptor{alterItem: alterItem}
}

// RecordRequest retains a received payload, if it is a request for items, until its response.
func (i *Interceptor) RecordRequest(from protocol.PublicKey, partition protocol.PartitionID, payload []byte) {
	if len(payload) == 0 || payload[0] != kindRequest {
		return
	}
	if message, err := codec.Decode[request](payload[1:]); err == nil {
		i.requests.Store(requestKey{from, partition, message.id}, message)
	}
}

// AlterResponse returns an altered copy of payload if it answers a recorded request, and otherwise payload.
func (i *Interceptor) AlterResponse(to protocol.PublicKey, partition protocol.PartitionID, payload []byte) []byte {
	if payload[0] != kindResponse {
		return payload
	}
	recorded, found := i.requests.LoadAndDelete(requestKey{to, partition, codec.NewReader(payload[1:]).ReadUvarint()})
	if !found {
		return payload
	}
	altered, items := slices.Clone(payload), recorded.(*request).items
	var message response
	message.Decode(codec.NewReader(altered[1:])) // The answers alias altered.
	for index, answer := range message.answers[:min(len(message.answers), len(items))] {
		switch chain, hasChain := items[index].findChain(); {
		case len(answer) == 0:
		case hasChain:
			i.alterItem(&chain, answer)
		case items[index].kind == itemPiece:
			i.alterSnapshots(answer)
		default:
			i.alterItem(nil, answer)
		}
	}
	return altered
}

func (i *Interceptor) alterSnapshots(piece []byte) {
	for chain, size := pieces.MeasureEntry(piece); size > 0; chain, size = pieces.MeasureEntry(piece) {
		if pieces.GetKind(piece) != pieces.KindLeaf {
			i.alterItem(&chain, piece[:size])
		}
		piece = piece[size:]
	}
}
