package statesync

import (
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

// The first byte of a payload.
const (
	kindOfferRequest = iota + 1
	kindOffer
	kindChunkRequest
	kindChunkResponse
	kindLatePivotNotice
)

// leaseRequest takes or renews a lease on the pivot at height, if isSet. It is
// the whole of an offer request, and part of a chunk request.
type leaseRequest struct {
	isSet  bool
	height protocol.BatchHeight
}

func newLeaseRequest(pivot *protocol.Header) leaseRequest {
	if pivot == nil {
		return leaseRequest{}
	}
	return leaseRequest{true, pivot.Height}
}

func (m *leaseRequest) AppendTo(buffer []byte) []byte {
	return codec.AppendUvarint(codec.AppendBool(buffer, m.isSet), m.height)
}

func (m *leaseRequest) Decode(reader *codec.Reader) {
	m.isSet = reader.ReadBool()
	m.height = codec.ReadUnsigned[protocol.BatchHeight](reader)
}

type offer struct{ pivots []protocol.Certificate }

func (m *offer) AppendTo(buffer []byte) []byte { return codec.AppendList(buffer, m.pivots) }

func (m *offer) Decode(reader *codec.Reader) {
	m.pivots = codec.ReadList[protocol.Certificate](reader, maxOfferedPivots)
}

type chunkRequest struct {
	id    uint64
	lease leaseRequest
	items []item
}

func (m *chunkRequest) AppendTo(buffer []byte) []byte {
	const maxItemBytes = 64
	if len(m.items) > 0 && m.items[0].entry == nil {
		buffer = slices.Grow(buffer, maxItemBytes*len(m.items))
	}
	return codec.AppendList(m.lease.AppendTo(codec.AppendUvarint(buffer, m.id)), m.items)
}

func (m *chunkRequest) Decode(reader *codec.Reader) {
	m.id = reader.ReadUvarint()
	m.lease.Decode(reader)
	m.items = codec.ReadList[item](reader, maxChunkItems)
}

// chunkResponse answers a prefix of the requested items. Each answer is a
// sequence of length-prefixed pages, and is empty if the source lacks any of them.
type chunkResponse struct {
	id uint64
	// holdsPivot tells an expired pivot from a withheld item.
	holdsPivot bool
	answers    [][]byte
}

// Decode reads the fixed fields and then length-prefixed answers to the end of the input.
func (m *chunkResponse) Decode(reader *codec.Reader) {
	m.id = reader.ReadUvarint()
	m.holdsPivot = reader.ReadBool()
	answerCount := 0
	for lookahead := *reader; lookahead.Remaining() > 0 && answerCount < maxChunkItems; answerCount++ {
		lookahead.ReadBytes(2 * maxResponseBytes)
	}
	m.answers = make([][]byte, answerCount)
	for index := range m.answers {
		m.answers[index] = reader.ReadBytes(2 * maxResponseBytes)
	}
}
