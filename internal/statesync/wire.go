package statesync

import (
	"github.com/corvane-pay/cairn/internal/codec"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// The first byte of a payload.
const (
	kindOfferRequest = iota + 1
	kindOffer
	kindChunkRequest
	kindChunkResponse
)

// offerRequest asks which pivots a peer serves, and takes or renews a lease on one.
type offerRequest struct {
	hasLease    bool
	leaseHeight protocol.BatchHeight
}

func (m *offerRequest) AppendTo(buffer []byte) []byte {
	return codec.AppendUvarint(codec.AppendBool(buffer, m.hasLease), m.leaseHeight)
}

func (m *offerRequest) Decode(reader *codec.Reader) {
	m.hasLease = reader.ReadBool()
	m.leaseHeight = codec.ReadUnsigned[protocol.BatchHeight](reader)
}

type offer struct{ pivots []protocol.Certificate }

func (m *offer) AppendTo(buffer []byte) []byte { return codec.AppendList(buffer, m.pivots) }

func (m *offer) Decode(reader *codec.Reader) {
	m.pivots = codec.ReadList[protocol.Certificate](reader, maxOfferedPivots)
}

type chunkRequest struct {
	id    uint64
	items []item
}

func (m *chunkRequest) AppendTo(buffer []byte) []byte {
	return codec.AppendList(codec.AppendUvarint(buffer, m.id), m.items)
}

func (m *chunkRequest) Decode(reader *codec.Reader) {
	m.id = reader.ReadUvarint()
	m.items = codec.ReadList[item](reader, maxChunkItems)
}

// chunkResponse answers a prefix of the requested items. Each answer is a
// sequence of length-prefixed pages, and is empty if the source lacks any of them.
type chunkResponse struct {
	id      uint64
	answers [][]byte
}

// Decode reads the request ID and then length-prefixed answers to the end of the input.
func (m *chunkResponse) Decode(reader *codec.Reader) {
	m.id = reader.ReadUvarint()
	for reader.Remaining() > 0 && len(m.answers) < maxChunkItems {
		m.answers = append(m.answers, reader.ReadBytes(2*maxResponseBytes))
	}
}
