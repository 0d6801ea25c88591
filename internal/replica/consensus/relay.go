package consensus

import (
	"crypto/sha256"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// A large proposal of round 0 travels through a tree of two levels. The leader
// sends it to a few relays, and each relay forwards the same bytes to its leaves.
// The leader sends each leaf a notice with the hash of those bytes. A leaf accepts
// only a matching copy, and asks the leader for the proposal if none comes in time.

// leafState is the state of a node that gets the round's proposal from a relay.
type leafState struct {
	notice     *relayNotice
	noticeTime time.Time
	// copies holds the latest copy from each member, since a copy may precede the notice.
	copies    map[protocol.MemberIndex]*proposalMessage
	requested bool
}

// countRelays minimizes the sum of the copies that the leader and one relay send.
func (c *committee) countRelays() int { return int(math.Sqrt(float64(len(c.keys)))) }

// listLeaves returns the members that get the proposal of leader from relays[relayIndex].
func (c *committee) listLeaves(leader protocol.PublicKey, relays []protocol.MemberIndex, relayIndex int) []protocol.PublicKey {
	var leaves []protocol.PublicKey
	leafIndex := 0
	for member, key := range c.keys {
		if key == leader || slices.Contains(relays, protocol.MemberIndex(member)) {
			continue
		}
		if leafIndex%len(relays) == relayIndex {
			leaves = append(leaves, key)
		}
		leafIndex++
	}
	return leaves
}

// selectRelays returns the relays for a proposal of proposalBytes, or nil to send
// it directly. Relays change with the height, and have voted on the previous batch.
func (m *Machine) selectRelays(proposalBytes int) []protocol.MemberIndex {
	c, minTotalBytes := m.committee, m.config.Proposals.RelayMinTotalBytes
	if minTotalBytes == 0 || proposalBytes*len(c.otherKeys) < minTotalBytes || m.position.Round > 0 {
		return nil
	}
	var relays []protocol.MemberIndex
	order, relayCount := newRotation(len(c.keys)), c.countRelays()
	for step := range order.size {
		member := order.getSuccessor(c.self, uint64(m.position.Height)*uint64(relayCount)+step)
		if member == c.self || m.isUnreachable(member) || c.members[member].lastVoteHeight < m.tip.Header.Height {
			continue
		}
		// Through a relay near the leader, a copy crosses a long distance at most once.
		if m.getRoundTrip(member) > m.config.Proposals.RelayWait/relayRoundTripDivisor {
			continue
		}
		if relays = append(relays, member); len(relays) == relayCount {
			return relays
		}
	}
	return nil
}

// sendThroughRelays sends the round's proposal to relays and a notice to their leaves.
func (m *Machine) sendThroughRelays(relays []protocol.MemberIndex) {
	m.counters.RelayedProposals++
	payload := m.round.proposalPayload
	for _, relay := range relays {
		m.sendPayload(payload, m.committee.keys[relay])
	}
	notice := &relayNotice{height: m.position.Height, payloadBytes: uint32(len(payload)), payloadHash: sha256.Sum256(payload)}
	for relayIndex, relay := range relays {
		notice.relay = relay
		m.sendImmediately(notice, m.committee.listLeaves(m.key, relays, relayIndex)...)
	}
}

// forwardProposal passes message on if its leader has made this node a relay, at
// most once per height. It does not wait until the node has applied the parent batch.
func (m *Machine) forwardProposal(from protocol.PublicKey, message *proposalMessage) {
	c, position := m.committee, message.getPosition()
	relayIndex := slices.Index(message.relays, c.self)
	if relayIndex < 0 || !c.isMember || len(message.relays) != c.countRelays() || message.header.Epoch != c.epoch {
		return
	}
	if position == m.getKnownPosition() && position.Round == 0 && position.Height > m.forwardedHeight && from == m.Leader() {
		m.forwardedHeight = position.Height
		m.sendPayload(message.payload, c.listLeaves(from, message.relays, relayIndex)...)
	}
}

func (m *Machine) handleRelayNotice(member protocol.MemberIndex, notice *relayNotice, receiveTime time.Time) error {
	leaf := &m.round.leaf
	if notice.getPosition() != m.position || member != m.round.leader || leaf.notice != nil {
		return nil
	}
	if int(notice.relay) >= len(m.committee.keys) {
		return fmt.Errorf("relay notice names unknown member %d", notice.relay)
	}
	leaf.notice, leaf.noticeTime = notice, receiveTime
	return m.acceptRelayedCopy()
}

func (m *Machine) handleRelayedCopy(member protocol.MemberIndex, message *proposalMessage) error {
	leaf := &m.round.leaf
	isAnnounced := leaf.notice != nil && leaf.notice.relay == member
	if !isAnnounced && !m.mayRetainMessage(m.committee.keys[member], len(message.payload)) {
		return nil
	}
	if leaf.copies == nil {
		leaf.copies = map[protocol.MemberIndex]*proposalMessage{}
	}
	leaf.copies[member] = message
	return m.acceptRelayedCopy()
}

// acceptRelayedCopy handles the relay's copy as the leader's own message, once the
// notice has authenticated it.
func (m *Machine) acceptRelayedCopy() error {
	leaf := &m.round.leaf
	if leaf.notice == nil || leaf.copies[leaf.notice.relay] == nil {
		return nil
	}
	message := leaf.copies[leaf.notice.relay]
	leaf.copies = nil
	if sha256.Sum256(message.payload) != leaf.notice.payloadHash {
		m.requestDirectProposal()
		return fmt.Errorf("proposal from relay %d differs from the notice of leader %d", leaf.notice.relay, m.round.leader)
	}
	return m.handleProposal(m.round.leader, message, leaf.noticeTime)
}

// checkRelayTimeout falls back to the leader if the relay is unreachable or late.
func (m *Machine) checkRelayTimeout() {
	leaf := &m.round.leaf
	if leaf.notice == nil || !m.awaitsRelay() {
		return
	}
	wait := m.config.Proposals.RelayWait
	wait += wait * time.Duration(leaf.notice.payloadBytes) / relayWaitBytes
	wait += relayWaitRoundTrips * m.getRoundTrip(leaf.notice.relay)
	if m.isUnreachable(leaf.notice.relay) || m.isDue(leaf.noticeTime.Add(wait)) {
		m.requestDirectProposal()
	}
}

func (m *Machine) awaitsRelay() bool {
	return !m.round.leaf.requested && m.round.proposalHash == protocol.Hash{} && !m.round.timedOut && m.isCurrent()
}

// requestDirectProposal asks once. If the request is lost, remindVoters prompts another.
func (m *Machine) requestDirectProposal() {
	if m.awaitsRelay() {
		m.round.leaf.requested = true
		m.counters.RelayFallbacks++
		m.sendPosition(purposeProposalRequest, m.committee.keys[m.round.leader])
	}
}
