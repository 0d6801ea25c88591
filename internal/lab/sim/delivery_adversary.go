package sim

import (
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

const (
	eventReplayedDelivery = "Byzantine replay of a delivery payload"
	eventWithheldDelivery = "Byzantine withheld delivery payload"
	eventFloodedOperation = "Byzantine flood of operations"

	// maxCapturedPayloads bounds the payloads of each partition that an adversary keeps. It prefers large ones.
	maxCapturedPayloads = 16
	// A flood moves money between the last two open chains, so that it never runs out.
	firstFloodChain = openChainCount - 2
	// wireOperations is the first byte of a payload with forwarded operations.
	wireOperations = 1
	// wireDelivery is the first byte of a payload with messages or acks.
	wireDelivery = 3
)

// deliveryAdversary attacks delivery and admission on behalf of all Byzantine members. It reads the
// whole network, since a member could build any such payload from its own log. It never stops.
type deliveryAdversary struct {
	simulation *simulation
	members    []*node

	// replays sends old payloads of the delivery lane to every node, once per interval.
	replays bool
	// withholds keeps messages and acks out of the members' own proposals, and provides none to others.
	withholds bool
	// throttles lets the members' own proposals take one delivery per stream and interval, the oldest.
	throttles bool
	// forges alters the deliveries and repairs of protocol version 4 that the members send, and complains about every source.
	forges bool
	// floodCount valid transfers, each with floodLegCount legs, go to every node per interval until the heal.
	floodCount, floodLegCount int
	interval                  time.Duration

	// captured is indexed by partition.
	captured [][]envelope
	// servedStreams have had their delivery of the current interval.
	servedStreams map[streamID]bool
}

type streamID struct{ source, destination protocol.PartitionID }

// drawDeliveryAdversary adds random attacks on delivery to the behaviors of the Byzantine members.
func (s *simulation) drawDeliveryAdversary() {
	members := s.listNodes(func(n *node) bool { return !n.isHonest() })
	if len(members) > 0 && !s.scenario.onlyForgesSignatures && s.scenario.falseVoucherTime == 0 {
		s.startDeliveryAdversary(&deliveryAdversary{
			members: members, replays: s.drawBool(0.35), withholds: s.drawBool(0.35),
			floodCount: drawElement(s.random, 0, 0, 4), floodLegCount: 8, interval: 500 * time.Millisecond,
			forges: s.usesStreams() && s.drawBool(0.35), throttles: s.usesStreams() && s.drawBool(0.2),
		})
	}
}

func (s *simulation) startDeliveryAdversary(a *deliveryAdversary) {
	a.simulation, a.captured, s.interceptSend = s, make([][]envelope, s.network.PartitionCount), a.interceptMessage
	a.attackRepeatedly()
}

func (a *deliveryAdversary) interceptMessage(message envelope) bool {
	if message.lane != peer.LaneDelivery {
		return false
	}
	if a.replays {
		a.capturePayload(message)
	}
	isFromMember, isToMember := slices.Contains(a.members, message.from), slices.Contains(a.members, message.to)
	switch {
	case a.withholds && (isFromMember || isToMember), a.throttles && isToMember && a.throttleDelivery(message):
		a.simulation.counters[eventWithheldDelivery]++
		return true
	case a.forges && isFromMember && message.to.isHonest():
		message.payload = a.forgePayload(message)
	case a.throttles && isFromMember && message.payload[0] == wireStreamRequest:
		message.payload = limitRequest(message.payload)
	default:
		return false
	}
	a.simulation.transmitMessage(message)
	return true
}

// throttleDelivery reports whether to drop message. The gap makes the leader start a new session, which begins with the oldest message.
func (a *deliveryAdversary) throttleDelivery(message envelope) (isWithheld bool) {
	reader, id := codec.NewReader(message.payload), streamID{destination: message.partition}
	switch reader.ReadUint8() {
	case wireDelivery:
		id.source = codec.ReadUnsigned[protocol.PartitionID](reader)
		reader.ReadUvarint() // session
		if offset := reader.ReadUvarint(); offset > 0 {
			return true
		}
	case wireStreamDelivery:
		var source protocol.Certificate
		source.Decode(reader)
		id.source = source.Header.Partition
	default:
		return false
	}
	if a.servedStreams[id] {
		return true
	}
	a.servedStreams[id] = true
	return false
}

// capturePayload keeps the largest payloads in the first half of its list, and random ones in the second.
func (a *deliveryAdversary) capturePayload(message envelope) {
	captured := a.captured[message.partition]
	if len(captured) < maxCapturedPayloads {
		a.captured[message.partition] = append(captured, message)
		return
	}
	largest := captured[:maxCapturedPayloads/2]
	slices.SortStableFunc(largest, func(a, b envelope) int { return len(a.payload) - len(b.payload) })
	if len(message.payload) > len(largest[0].payload) {
		largest[0] = message
	} else {
		captured[len(largest)+a.simulation.random.IntN(len(largest))] = message
	}
}

func (a *deliveryAdversary) attackRepeatedly() {
	s := a.simulation
	s.scheduler.Schedule(a.interval, a.attackRepeatedly)
	a.servedStreams = map[streamID]bool{}
	for _, member := range a.members {
		for _, old := range slices.Concat(a.captured...) {
			a.broadcastPayload(member, old.partition, old.lane, old.payload)
			s.counters[eventReplayedDelivery]++
		}
		for partition := 0; a.forges && partition < s.network.PartitionCount; partition++ {
			complaint := []byte{wireStreamComplaint, byte(s.random.IntN(s.network.PartitionCount))}
			a.broadcastPayload(member, protocol.PartitionID(partition), peer.LaneDelivery, complaint)
		}
		if a.floodCount > 0 && !s.isHealed {
			a.floodOperations(member, firstFloodChain, firstFloodChain+1)
			a.floodOperations(member, firstFloodChain+1, firstFloodChain)
		}
	}
}

func (a *deliveryAdversary) floodOperations(member *node, sender, recipient protocol.ChainID) {
	s, operations := a.simulation, make([]protocol.Operation, a.floodCount)
	for index := range operations {
		legs := slices.Repeat([]protocol.Leg{{Recipient: recipient, Amount: 1}}, a.floodLegCount)
		operations[index] = *s.signOperation(protocol.Operation{Chain: sender, Kind: protocol.OperationTransfer, Legs: legs})
	}
	a.broadcastPayload(member, s.network.PartitionOf(sender), peer.LaneReplica, codec.AppendList([]byte{wireOperations}, operations))
	s.counters[eventFloodedOperation] += len(operations)
}

func (a *deliveryAdversary) broadcastPayload(from *node, partition protocol.PartitionID, lane peer.Lane, payload []byte) {
	for _, to := range a.simulation.listNodes((*node).isHonestAndRunning) {
		a.simulation.transmitMessage(envelope{from, to, partition, lane, payload})
	}
}
