package sim

import (
	"slices"

	"github.com/corvane-pay/cairn/internal/ledger/v4/stream"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/accumulator"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

const eventForgedDelivery = "Byzantine forged delivery or repair"

// The first bytes of protocol version 4's payloads on peer.LaneDelivery.
const (
	wireStreamRequest   = 32
	wireStreamDelivery  = 33
	wireStreamComplaint = 35
	wireStreamRepair    = 37
)

// limitRequest makes a request ask for at most one payment.
func limitRequest(payload []byte) []byte {
	const maxCreditBytes = 40
	var request stream.Request
	reader := codec.NewReader(payload[1:])
	request.Decode(reader)
	request.MaxBytes = min(request.MaxBytes, maxCreditBytes)
	return append(request.AppendTo([]byte{wireStreamRequest}), payload[1+reader.Offset():]...)
}

// forgePayload returns a well-formed forgery of a delivery or a repair, or any other payload unchanged.
func (a *deliveryAdversary) forgePayload(message envelope) []byte {
	s := a.simulation
	switch message.payload[0] {
	case wireStreamDelivery:
		if delivery, err := codec.Decode[stream.Delivery](slices.Clone(message.payload[1:])); err == nil {
			s.counters[eventForgedDelivery]++
			a.forgeDelivery(delivery, message.partition)
			return delivery.AppendTo([]byte{wireStreamDelivery})
		}
	case wireStreamRepair:
		if repair, err := codec.Decode[stream.Repair](slices.Clone(message.payload[1:])); err == nil {
			s.counters[eventForgedDelivery]++
			repair.Range.Contents = raiseFirstAmount(repair.Range.Contents)
			return repair.AppendTo([]byte{wireStreamRepair})
		}
	}
	return message.payload
}

func (a *deliveryAdversary) forgeDelivery(delivery *stream.Delivery, destination protocol.PartitionID) {
	s := a.simulation
	switch s.random.IntN(4) {
	case 0:
		delivery.Range.Contents = raiseFirstAmount(delivery.Range.Contents)
	case 1:
		delivery.Congestion.Recipients = []protocol.ChainID{s.drawChain()}
	case 2:
		// A later header in which the streams are empty would be a mismatch, if its votes were valid.
		header := &delivery.Certificate.Header
		delivery.State, delivery.Range = v4.StreamState{}, stream.ProvenRange{}
		delivery.Consumed = accumulator.Frontier{}
		header.MessagesRoot, delivery.Path = proveStreamState(s.network, destination, delivery.State)
		header.Height, header.Timestamp = header.Height+1, header.Timestamp.Add(s.network.MaxClockSkew/2)
	default:
		// The header is certified, and the range is valid and empty.
		if frontier := delivery.Range.Start; len(delivery.Range.Contents) > 0 && len(delivery.Range.Cover) == 0 {
			frontier.AppendLeaves(computeLeaves(delivery.Range.Contents))
			delivery.Range = stream.ProvenRange{Start: frontier}
		}
	}
}

func computeLeaves(contents []byte) (leaves []v4.Hash) {
	for reader := codec.NewReader(contents); reader.Remaining() > 0 && reader.Err() == nil; {
		var message v4.Message
		message.DecodeContent(reader)
		leaves = append(leaves, computeLeaf(&message))
	}
	return leaves
}

func raiseFirstAmount(contents []byte) []byte {
	var message v4.Message
	reader := codec.NewReader(contents)
	if message.DecodeContent(reader); reader.Err() != nil {
		return contents
	}
	message.Amount++
	return append(message.AppendContent(nil), contents[reader.Offset():]...)
}
