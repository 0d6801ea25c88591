package replica

import (
	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

// A tip notice tells another node of the same validator who leads a partition. Nodes handle
// it, not their replicas. It needs a recipient with peer.WireVersion4.

// EncodeTipNotice returns a payload for peer.LaneReplica.
func EncodeTipNotice(tip *protocol.Header) []byte { return encodeMessage(kindTipNotice, tip) }

// DecodeTipNotice returns the header of a well-formed tip notice, and nil for any other message.
func DecodeTipNotice(lane peer.Lane, payload []byte) *protocol.Header {
	if lane != peer.LaneReplica || len(payload) == 0 || messageKind(payload[0]) != kindTipNotice {
		return nil
	}
	tip, err := codec.Decode[protocol.Header](payload[1:])
	if err != nil {
		return nil
	}
	return tip
}
