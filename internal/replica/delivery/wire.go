package delivery

import (
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

// The first byte of a payload.
const (
	kindDelivery = iota + 1
	// kindForwardedDelivery precedes the number of times that the delivery was forwarded. From
	// maxForwardCount on, it travels again only at a leader change, so routing cannot loop.
	kindForwardedDelivery
	kindLeaderNotice
	// kindCertifiedNotice and kindCertificateRequest precede a list of header hashes.
	kindCertifiedNotice
	kindCertificateRequest
	kindCertificates
)

// envelope is a Delivery in transit.
type envelope struct {
	// overdue identifies the messages in delivery that are the oldest of their
	// channel in the sender's outbox. Only these are acknowledged again if they
	// are duplicates: a proof usually covers many that were acknowledged long ago.
	overdue  []protocol.Ack
	delivery Delivery
	// encodedDelivery is set by Decode.
	encodedDelivery []byte
}

func (e *envelope) AppendTo(buffer []byte) []byte {
	return e.delivery.AppendTo(codec.AppendList(buffer, e.overdue))
}

func (e *envelope) Decode(reader *codec.Reader) {
	e.overdue = codec.ReadList[protocol.Ack](reader, max(maxDeliveryBundles*protocol.MaxBundleItems, maxProvenEntries))
	start := reader.Offset()
	e.delivery.Decode(reader)
	e.encodedDelivery = reader.SliceFrom(start)
}

// leaderNotice names the leader of a partition. It is only a routing hint.
type leaderNotice struct {
	partition protocol.PartitionID
	leader    protocol.PublicKey
	// lostSince, unless 0, is the time from which a failed leader may have lost deliveries.
	lostSince protocol.Timestamp
}

func (n *leaderNotice) AppendTo(buffer []byte) []byte {
	return codec.AppendInt64(append(codec.AppendUvarint(buffer, n.partition), n.leader[:]...), n.lostSince)
}

func (n *leaderNotice) Decode(reader *codec.Reader) {
	n.partition = codec.ReadUnsigned[protocol.PartitionID](reader)
	reader.ReadFixed(n.leader[:])
	n.lostSince = protocol.Timestamp(reader.ReadInt64())
}
