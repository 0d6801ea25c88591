package voterbench

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/consensus"
)

const (
	tickInterval = 10 * time.Millisecond
	// steadyHeight is a height after which every member has passed its fence, and the real node leads.
	steadyHeight = 4
)

// stubVoters runs the stub members of one partition during a recording. They accept every
// proposal, and time out every leader but the real node.
type stubVoters struct {
	committee *stubCommittee
	partition protocol.PartitionID
	machines  map[protocol.PublicKey]*consensus.Machine
	// The events of the member recordedKey go to stream.
	recordedKey     protocol.PublicKey
	stream          *streamWriter
	hasRecordedVote bool

	// now stands still while the real node leads, so that a slow batch causes no round change.
	now time.Time
	// arrivalTime is that of the message or tick that the members are handling.
	arrivalTime time.Time
	queue       []envelope
	// heldVotes waits until every member has voted, so that the recorded one misses no phase.
	heldVotes map[protocol.PublicKey][]byte
	// sentVotes has the votes of each member at its current height, to recognize retransmissions.
	sentVotes map[protocol.PublicKey][]string
}

func (s *stubVoters) runMembers(ctx context.Context) {
	for _, machine := range s.machines {
		machine.SetReady(s.now, true)
	}
	for ticks := time.Tick(tickInterval); ; {
		select {
		case <-ctx.Done():
			return
		case message := <-s.committee.inboxes[s.partition]:
			s.queue = append(s.queue, message)
		case <-ticks:
			s.advanceTime()
		}
		for ; len(s.queue) > 0; s.queue = s.queue[1:] {
			s.deliverMessage(s.queue[0])
		}
	}
}

func (s *stubVoters) isSteady(machine *consensus.Machine) bool {
	return machine.HighestCertificate().Header.Height >= steadyHeight && machine.Leader() == s.committee.realNode.Key
}

func (s *stubVoters) advanceTime() {
	if s.isSteady(s.machines[s.recordedKey]) {
		return
	}
	s.now, s.arrivalTime = s.now.Add(tickInterval), time.Now()
	for key, machine := range s.machines {
		if leader := machine.Leader(); leader != s.committee.realNode.Key {
			machine.HandleUnreachable(s.now, leader)
		}
		machine.Tick(s.now)
		s.processOutput(key)
	}
}

// shouldRecordMessage omits what the stub members send outside the batches whose votes a replay awaits. Each sender has
// its own connection, so a relayed certificate could overtake its proposal, and no stub serves the missing batch.
// The leader's own messages suffice there: a proposal carries the timeout certificate of its round.
func (s *stubVoters) shouldRecordMessage(message envelope) bool {
	if message.to != s.recordedKey || message.from == s.recordedKey {
		return false
	}
	return message.from == s.committee.realNode.Key || s.hasRecordedVote && s.isSteady(s.machines[s.recordedKey])
}

func (s *stubVoters) deliverMessage(message envelope) {
	s.arrivalTime = message.arrivalTime
	if s.shouldRecordMessage(message) {
		s.stream.appendEvent(event{Time: s.arrivalTime, From: message.from, Lane: message.lane, Payload: message.payload})
	}
	if message.lane == peer.LaneConsensus {
		_ = s.machines[message.to].HandleMessage(s.now, message.from, message.payload) // An invalid proposal stalls the load, which reports that.
		s.processOutput(message.to)
	}
}

func (s *stubVoters) processOutput(key protocol.PublicKey) {
	machine := s.machines[key]
	if machine.FindAwaitedHeader() != nil {
		machine.SupplyBody(s.now, nil, nil) // A stub accepts every body.
	}
	if headerHash, isPending := machine.FindPendingVote(); isPending {
		machine.CastVote(s.now, headerHash, nil)
	}
	output := machine.TakeOutput()
	for _, message := range output.ImmediateMessages {
		s.sendMessage(key, message)
	}
	for _, message := range output.Messages {
		if s.isSteady(machine) && slices.Equal(message.To, []protocol.PublicKey{s.committee.realNode.Key}) {
			s.holdVote(key, message.Payload)
		} else {
			s.sendMessage(key, message)
		}
	}
	for _, validation := range output.Validate {
		machine.HandleValidation(s.now, validation.HeaderHash, true)
	}
	for _, certified := range output.Certified {
		machine.Advance(s.now, certified.Certificate)
		delete(s.sentVotes, key)
	}
	if len(output.Validate)+len(output.Certified) > 0 {
		s.processOutput(key)
	}
}

func (s *stubVoters) holdVote(key protocol.PublicKey, payload []byte) {
	if slices.Contains(s.sentVotes[key], string(payload)) {
		return
	}
	s.sentVotes[key] = append(s.sentVotes[key], string(payload))
	s.heldVotes[key] = payload
	if key == s.recordedKey {
		s.stream.appendEvent(event{Time: s.arrivalTime, IsVote: true, Payload: payload})
		s.hasRecordedVote = true
	}
	if len(s.heldVotes) < len(s.machines) {
		return
	}
	for voter, vote := range s.heldVotes {
		s.sendMessage(voter, consensus.Message{To: []protocol.PublicKey{s.committee.realNode.Key}, Payload: vote})
	}
	clear(s.heldVotes)
}

func (s *stubVoters) sendMessage(from protocol.PublicKey, message consensus.Message) {
	realKey, recipients := s.committee.realNode.Key, message.To
	if message.Broadcast {
		recipients = slices.Collect(maps.Keys(s.machines))
		recipients[slices.Index(recipients, from)] = realKey
	}
	for _, to := range recipients {
		if to == realKey {
			s.committee.transports[from].Send(to, s.partition, peer.LaneConsensus, message.Payload)
		} else {
			s.queue = append(s.queue, envelope{from, to, peer.LaneConsensus, message.Payload, s.arrivalTime})
		}
	}
}
