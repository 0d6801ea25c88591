package delivery

import (
	"fmt"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/replica/sources"
)

// HandleMessage processes a payload from another Service and retains it.
func (s *Service) HandleMessage(from protocol.PublicKey, payload []byte) error {
	if len(payload) < 2 || len(payload) > maxDeliveryBytes {
		return fmt.Errorf("%w: payload has %d bytes, expected 2 to %d", ErrInvalidDelivery, len(payload), maxDeliveryBytes)
	}
	kind, encoded := messageKind(payload[0]), payload[1:]
	if sources.IsMessage(payload) {
		if err := s.fetcher.HandleMessage(from, payload); err != nil {
			return fmt.Errorf("%w: %w", ErrInvalidDelivery, err)
		}
		return nil
	}
	// Every other message starts with a partition.
	partition := codec.NewReader(encoded).ReadUvarint()
	if partition >= uint64(s.network.PartitionCount) {
		return fmt.Errorf("%w: payload names partition %d, expected less than %d", ErrInvalidDelivery, partition, s.network.PartitionCount)
	}
	switch {
	case kind == kindDelivery || kind == kindStreamStatus:
		return s.handleStreamMessage(from, payload)
	case kind == kindProxiedSubscription:
		return decodeAndApply(encoded, func(request *subscription) { s.proxySubscription(from, request) })
	case kind == kindComplaint:
		s.handleComplaint(from, protocol.PartitionID(partition))
		return nil
	case from != s.config.Self:
		return fmt.Errorf("%w: payload kind %d is not accepted from another validator, %s", ErrInvalidDelivery, kind, from)
	case kind == kindSubscription:
		return decodeAndApply(encoded, s.handleSubscription)
	case kind == kindOverdueReport:
		return decodeAndApply(encoded, s.handleOverdueReport)
	case kind == kindQueuedReport:
		return decodeAndApply(encoded, s.handleQueuedReport)
	case kind == kindRecipientBlocked || kind == kindAckEmitted:
		return decodeAndApply(encoded, func(answer *overdueNotice) { s.handleOverdueAnswer(answer, kind == kindAckEmitted) })
	}
	return fmt.Errorf("%w: unknown payload kind %d", ErrInvalidDelivery, kind)
}

type decodable[T any] interface {
	*T
	Decode(reader *codec.Reader)
}

func decodeAndHandle[T any, P decodable[T]](encoded []byte, handle func(*T) error) error {
	decoded, err := codec.Decode[T, P](encoded)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidDelivery, err)
	}
	return handle(decoded)
}

func decodeAndApply[T any, P decodable[T]](encoded []byte, apply func(*T)) error {
	return decodeAndHandle[T, P](encoded, func(decoded *T) error {
		apply(decoded)
		return nil
	})
}

func (s *Service) sendMessage(to protocol.PublicKey, partition protocol.PartitionID, kind messageKind, content codec.Encoder) {
	s.config.Send(to, partition, content.AppendTo([]byte{byte(kind)}))
}
