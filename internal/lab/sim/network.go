package sim

import (
	"time"

	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// envelope is one message on the network.
type envelope struct {
	from, to  *node
	partition protocol.PartitionID
	lane      peer.Lane
	payload   []byte
}

// link is one direction between two nodes.
type link struct{ from, to *node }

// networkConditions are the probabilities that apply to each message between two nodes.
type networkConditions struct{ loss, duplication, longDelay float64 }

// maxLongDelay exceeds the round timeout, so that messages arrive in later rounds.
const maxLongDelay = 2 * time.Second

// ListPeers implements peer.Sender. Retired nodes stay listed, as in a stale address book.
func (p *process) ListPeers() []peer.Info {
	peers := make([]peer.Info, 0, len(p.simulation.nodes))
	for _, n := range p.simulation.nodes {
		if n.Key != p.node.Key && n == p.simulation.nodesByKey[n.Key] {
			peers = append(peers, n.Info)
		}
	}
	return peers
}

// distantRoundTrip makes up to 12 members broadcast their votes, and still lets them forward proposals.
const distantRoundTrip = 12 * time.Millisecond

func (p *process) getRoundTrip(protocol.PublicKey) time.Duration {
	if p.node.index < p.simulation.scenario.distantCount {
		return distantRoundTrip
	}
	return 0
}

// Send implements peer.Sender.
func (p *process) Send(to protocol.PublicKey, partition protocol.PartitionID, lane peer.Lane, payload []byte) {
	s := p.simulation
	p.recordOwnSavepoint(partition)
	message := envelope{p.node, s.findNode(to, partition), partition, lane, payload}
	switch {
	case message.to == nil || s.interceptSend != nil && s.interceptSend(message):
	case message.to == p.node:
		s.checker.observeMessage(message)
		p.host.HandleMessage(to, partition, lane, payload)
	case p.node.adversary != nil:
		p.node.adversary.interceptOutgoing(p, message)
	default:
		s.transmitMessage(message)
	}
}

// transmitMessage delivers message after a random delay, which reorders messages.
func (s *simulation) transmitMessage(message envelope) {
	s.checker.observeMessage(message)
	if s.cutLinks[link{message.from, message.to}] > 0 || s.drawBool(s.conditions.loss) {
		return
	}
	for copyCount := 0; copyCount == 0 || s.drawBool(s.conditions.duplication); copyCount++ {
		maxDelay := s.scenario.maxNetworkDelay
		if s.drawBool(s.conditions.longDelay) {
			maxDelay = maxLongDelay
		}
		s.scheduler.Schedule(s.drawDuration(maxDelay), func() { s.deliverMessage(message) })
	}
}

func (s *simulation) deliverMessage(message envelope) {
	receiver := message.to.process
	if adversary := message.to.adversary; adversary != nil && receiver != nil && !adversary.interceptIncoming(message) {
		return
	}
	if receiver != nil {
		receiver.host.HandleMessage(message.from.Key, message.partition, message.lane, message.payload)
	} else if sender := message.from.process; sender != nil && s.drawBool(s.scenario.refusalProbability) {
		sender.host.HandleUnreachable(message.to.Key, message.partition)
	}
}
