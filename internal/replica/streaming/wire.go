package streaming

import (
	"fmt"

	"github.com/corvane-pay/cairn/internal/ledger/v4/stream"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

// maxPayloadBytes leaves room beside a range for a certificate and the congested chains.
const maxPayloadBytes = protocol.MaxEvidenceBytes / 2

// messageKind is the first byte of a payload. The values below these belong to the earlier versions and to package sources.
type messageKind uint8

const (
	kindRequest messageKind = iota + 32
	kindDelivery
	// kindRelayedDelivery is a delivery that a substitute passes on to its leader, as kindDelivery.
	kindRelayedDelivery
	kindComplaint
	kindRepairRequest
	kindRepair
)

// IsRepairMessage reports whether payload belongs to the fetch of a gap, which delivers nothing.
func IsRepairMessage(payload []byte) bool {
	return len(payload) > 0 && (messageKind(payload[0]) == kindRepairRequest || messageKind(payload[0]) == kindRepair)
}

// request is a stream.Request with its route.
type request struct {
	stream.Request
	// partition is the destination, in a request to the validator's own provider. From a leader to a substitute, it is the source.
	partition protocol.PartitionID
	// isPoll asks for an answer at once, and shouldWait for one as soon as there is news. isRelayed asks for kindRelayedDelivery.
	isPoll, shouldWait, isRelayed bool
}

func (r *request) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendUvarint(r.Request.AppendTo(buffer), r.partition)
	return codec.AppendBool(codec.AppendBool(codec.AppendBool(buffer, r.isPoll), r.shouldWait), r.isRelayed)
}

func (r *request) Decode(reader *codec.Reader) {
	r.Request.Decode(reader)
	r.partition = codec.ReadUnsigned[protocol.PartitionID](reader)
	r.isPoll = reader.ReadBool()
	r.shouldWait = reader.ReadBool()
	r.isRelayed = reader.ReadBool()
}

// complaint tells the leader that its batches lack a range or an ack of source, which the sender could provide.
type complaint struct{ source protocol.PartitionID }

func (c *complaint) AppendTo(buffer []byte) []byte { return codec.AppendUvarint(buffer, c.source) }

func (c *complaint) Decode(reader *codec.Reader) {
	c.source = codec.ReadUnsigned[protocol.PartitionID](reader)
}

func (n *node) sendMessage(to protocol.PublicKey, partition protocol.PartitionID, kind messageKind, content codec.Encoder) {
	n.Send(to, partition, content.AppendTo([]byte{byte(kind)}))
}

func decodeAndHandle[T any, P codec.DecoderPointer[T]](from protocol.PublicKey, payload []byte, handle func(protocol.PublicKey, *T) error) error {
	decoded, err := codec.Decode[T, P](payload[1:])
	if err != nil {
		return fmt.Errorf("stream payload of kind %d: %w", payload[0], err)
	}
	return handle(from, decoded)
}
