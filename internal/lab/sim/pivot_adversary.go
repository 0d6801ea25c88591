package sim

import (
	"encoding/binary"
	"time"

	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

const (
	eventPrivatePivot = "Byzantine offer of a private pivot"

	// correctOfferDelay exceeds a joiner's first poll, and chunkResponseDelay stays below its timeout.
	correctOfferDelay, chunkResponseDelay = 150 * time.Millisecond, 800 * time.Millisecond
)

// pivotAdversary tries to make member a joiner's only source. The member offers a valid certificate that no correct node
// offers, and answers each chunk request late and with one item. The offers of correct nodes are slow. It never stops.
type pivotAdversary struct {
	simulation *simulation
	member     *node
	// next is the previous simulation.interceptSend, or nil.
	next func(envelope) bool
}

// drawPivotAdversary uses bits of an adversary's sides, so that it changes no other draw of a seed.
func (s *simulation) drawPivotAdversary() {
	for _, member := range s.listNodes(func(n *node) bool { return !n.isHonest() }) {
		if !s.scenario.onlyForgesSignatures && member.adversary.sides>>60&3 == 3 {
			s.startPivotAdversary(member)
		}
	}
}

func (s *simulation) startPivotAdversary(member *node) {
	s.interceptSend = (&pivotAdversary{simulation: s, member: member, next: s.interceptSend}).interceptMessage
}

func (a *pivotAdversary) interceptMessage(message envelope) bool {
	s, delay := a.simulation, time.Duration(0)
	switch isMember := message.from == a.member; {
	case message.lane != peer.LaneSnapshots:
		return a.next != nil && a.next(message)
	case message.payload[0] == wireOffer && isMember:
		message.payload = a.replaceOffer(message)
	case message.payload[0] == wireOffer && message.from.isHonest():
		delay = correctOfferDelay
	case (message.payload[0] == wireChunkResponse || message.payload[0] == wirePieceResponse) && isMember:
		reader := codec.NewReader(message.payload[1:])
		reader.ReadUvarint()
		reader.ReadBool()
		if message.payload[0] == wireChunkResponse {
			reader.ReadBytes(len(message.payload))
		} else if reader.Remaining() > 0 {
			reader.ReadRaw(int(binary.BigEndian.Uint32(reader.ReadRaw(4))))
		}
		message.payload, delay = message.payload[:len(message.payload)-reader.Remaining()], chunkResponseDelay
	default:
		return a.next != nil && a.next(message)
	}
	s.scheduler.Schedule(delay, func() { s.transmitMessage(message) })
	return true
}

// replaceOffer names the child of an offered savepoint, if that has the same manifest, which the member can therefore serve.
func (a *pivotAdversary) replaceOffer(message envelope) []byte {
	if a.member.process == nil {
		return message.payload
	}
	hosted := a.member.process.host.ListReplicas()[message.partition]
	for _, pivot := range codec.ReadList[protocol.Certificate](codec.NewReader(message.payload[1:]), len(message.payload)) {
		if child, err := hosted.ReadBatch(pivot.Header.Height + 1); err == nil && child.Certificate.Header.ManifestRoot == pivot.Header.ManifestRoot {
			a.simulation.counters[eventPrivatePivot]++
			return codec.AppendList([]byte{wireOffer}, []protocol.Certificate{*child.Certificate})
		}
	}
	return message.payload
}
