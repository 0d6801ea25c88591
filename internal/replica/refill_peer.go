package replica

import (
	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/replica/catchup"
)

// rangeRequest asks for as many of the last batches of heights as one response holds.
type rangeRequest struct {
	heights protocol.BatchRange
}

func (m *rangeRequest) AppendTo(buffer []byte) []byte { return m.heights.AppendTo(buffer) }

func (m *rangeRequest) Decode(reader *codec.Reader) { m.heights.Decode(reader) }

// rangeResponse answers a rangeRequest with consecutive batches that end at last, or with none.
type rangeResponse struct {
	last    protocol.BatchHeight
	batches []catchup.Batch
}

func (m *rangeResponse) AppendTo(buffer []byte) []byte {
	return codec.AppendList(codec.AppendUvarint(buffer, m.last), m.batches)
}

func (m *rangeResponse) Decode(reader *codec.Reader) {
	m.last = codec.ReadUnsigned[protocol.BatchHeight](reader)
	m.batches = codec.ReadList[catchup.Batch](reader, catchup.MaxBatches)
}

// peerSource is the log of a validator or an archive as a rangeSource.
type peerSource struct {
	replica *Replica
	key     protocol.PublicKey
}

func (s peerSource) requestRange(heights protocol.BatchRange) {
	s.replica.sendMessage(s.key, peer.LaneReplica, encodeMessage(kindRangeRequest, &rangeRequest{heights}))
}

// handleRangeRequest ignores a request that arrives while another of the same peer is being read.
func (r *Replica) handleRangeRequest(requester protocol.PublicKey, heights protocol.BatchRange) {
	r.server.ServePayload(requester, func() []byte {
		return encodeMessage(kindRangeResponse, &rangeResponse{heights.Last, r.readRange(heights)})
	})
}
