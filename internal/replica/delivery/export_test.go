package delivery

import (
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

// IsDelivery reports whether payload has a Delivery.
func IsDelivery(payload []byte) bool { return messageKind(payload[0]) == kindDelivery }

// EncodeCertifiedAnswer returns the answer of a Registry that finds headerHash certified.
func EncodeCertifiedAnswer(headerHash protocol.Hash) []byte {
	const kindCertifiedAnswer, partition = 11, 0
	return codec.AppendArrays([]byte{kindCertifiedAnswer, partition}, []protocol.Hash{headerHash})
}

// OpenSubstitute makes the leader s subscribe to provider, and returns a function that renumbers a
// delivery or a status as the next message of that stream.
func (s *Service) OpenSubstitute(source protocol.PartitionID, provider protocol.PublicKey) (renumber func(payload []byte) []byte) {
	opened := s.openLane(source, provider)
	s.inbox.sources[source].substitute = opened
	return func(payload []byte) []byte {
		if len(payload) == 0 || !IsDelivery(payload) && messageKind(payload[0]) != kindStreamStatus {
			return payload
		}
		reader := codec.NewReader(payload[1:])
		new(streamHeader).Decode(reader)
		header := streamHeader{source, opened.session, opened.receivedOffset}
		return append(header.AppendTo([]byte{payload[0]}), payload[1+reader.Offset():]...)
	}
}
