package delivery

import (
	"fmt"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

// route is where deliveries for one partition go.
type route struct {
	leader    protocol.PublicKey
	updatedAt protocol.Timestamp
	// forwarder is the member that received the latest retry.
	forwarder protocol.PublicKey
	// receiver is the leader to which this node sends each new batch, or zero.
	receiver protocol.PublicKey
	// arrivedHeight and arrivedBundle locate the newest delivery from the partition.
	arrivedHeight protocol.BatchHeight
	arrivedBundle int
	// See repairFirstSenders.
	nextSubscription, directSendEnd time.Time
}

// misdirectedQueue holds the unverified payloads that arrived while this node
// was not the leader. Nodes learn of a leader change at different times, so the
// next leader may have forwarded them to the previous one.
type misdirectedQueue struct {
	payloads []timedPayload
	bytes    int
}

type timedPayload struct {
	payload    []byte
	receivedAt time.Time
}

// dropOldest removes payloads from before expiry and beyond maxMisdirectedBytes.
func (q *misdirectedQueue) dropOldest(expiry time.Time) {
	for len(q.payloads) > 0 && (q.bytes > maxMisdirectedBytes || q.payloads[0].receivedAt.Before(expiry)) {
		q.bytes -= len(q.payloads[0].payload)
		q.payloads[0], q.payloads = timedPayload{}, q.payloads[1:]
	}
}

// SetLeader records this partition's leader. afterTimeout tells that the
// previous one failed, and may have lost its inbox and its latest sends.
func (s *Service) SetLeader(leader protocol.PublicKey, afterTimeout bool) {
	own := &s.routes[s.config.Partition]
	own.leader, own.updatedAt = leader, protocol.NewTimestamp(s.config.Loop.Now())
	notice := leaderNotice{partition: s.config.Partition, leader: leader}
	if afterTimeout {
		notice.lostSince = s.computeResendStart()
	}
	payload := notice.AppendTo([]byte{kindLeaderNotice})
	for partition := range s.routes {
		s.config.Send(s.config.Self, protocol.PartitionID(partition), payload)
	}
	// The new leader verifies each of these before it can attend to votes. Retries pace the rest.
	maxCount := 2 * computeMaxProofCount(len(s.routes), 1)
	for _, misdirected := range s.misdirected.payloads[:min(len(s.misdirected.payloads), maxCount)] {
		s.config.Send(leader, s.config.Partition, misdirected.payload)
	}
	s.misdirected = misdirectedQueue{}
	if !s.isLeader() {
		entries := s.inbox.takeEntries()
		for _, entry := range entries[:min(len(entries), maxCount)] {
			s.config.Send(leader, s.config.Partition, entry.AppendTo([]byte{kindForwardedDelivery, 1}))
		}
	} else if afterTimeout {
		for partition := range s.routes {
			s.resendRecent(protocol.PartitionID(partition), notice.lostSince)
		}
	}
	s.updateReceiver(s.config.Partition)
}

// HandleMessage processes a payload from another Service and retains it.
func (s *Service) HandleMessage(from protocol.PublicKey, payload []byte) error {
	if len(payload) < 2 || len(payload) > maxDeliveryBytes {
		return fmt.Errorf("%w: payload has %d bytes, expected 2 to %d", ErrInvalidDelivery, len(payload), maxDeliveryBytes)
	}
	switch kind := payload[0]; kind {
	case kindLeaderNotice:
		return s.handleLeaderNotice(from, payload[1:])
	case kindDelivery:
		return s.handleEnvelope(from, payload[1:], 0)
	case kindForwardedDelivery:
		return s.handleEnvelope(from, payload[2:], min(payload[1], maxForwardCount))
	case kindCertifiedNotice:
		return s.handleCertifiedNotice(from, payload[1:])
	case kindCertificateRequest:
		return s.handleCertificateRequest(from, payload[1:])
	case kindCertificates:
		return s.handleCertificates(from, payload[1:])
	default:
		return fmt.Errorf("%w: unknown payload kind %d", ErrInvalidDelivery, kind)
	}
}

func (s *Service) handleEnvelope(from protocol.PublicKey, encoded []byte, forwardCount uint8) error {
	received, err := codec.Decode[envelope](encoded)
	switch {
	case err != nil:
		return fmt.Errorf("%w: %w", ErrInvalidDelivery, err)
	case s.config.Faults.IsDeliveryHeld():
		return nil
	case s.isLeader():
		s.repairFirstSenders(from, received)
		return s.admitEnvelope(received)
	}
	payload, now := append([]byte{kindForwardedDelivery, forwardCount + 1}, encoded...), s.config.Loop.Now()
	s.misdirected.payloads = append(s.misdirected.payloads, timedPayload{payload, now})
	s.misdirected.bytes += len(payload)
	s.misdirected.dropOldest(now.Add(-s.config.Options.Retention))
	if forwardCount == maxForwardCount {
		return nil
	}
	notice := leaderNotice{partition: s.config.Partition, leader: s.findLeader(s.config.Partition)}
	s.config.Send(notice.leader, notice.partition, payload)
	if source := received.delivery.Certificate.Header.Partition; forwardCount == 0 && int(source) < len(s.routes) {
		s.config.Send(from, source, notice.AppendTo([]byte{kindLeaderNotice}))
	}
	return nil
}

func (s *Service) handleLeaderNotice(from protocol.PublicKey, encoded []byte) error {
	notice, err := codec.Decode[leaderNotice](encoded)
	if err != nil {
		return fmt.Errorf("%w: leader notice: %w", ErrInvalidDelivery, err)
	}
	if int(notice.partition) >= len(s.routes) {
		return fmt.Errorf("%w: leader notice names partition %d", ErrInvalidDelivery, notice.partition)
	}
	// Only a peer that was asked can redirect, so a Byzantine one cannot do so at will.
	route := &s.routes[notice.partition]
	if notice.partition != s.config.Partition && (from == s.config.Self || from == route.leader || from == route.forwarder) {
		route.leader, route.updatedAt = notice.leader, protocol.NewTimestamp(s.config.Loop.Now())
		route.forwarder = protocol.PublicKey{}
	}
	if from != s.config.Self {
		return nil
	}
	if notice.lostSince != 0 && (s.isLeader() && !s.isVoting(notice.leader) || notice.leader == s.config.Self) {
		route.receiver = route.leader
		s.resendRecent(notice.partition, notice.lostSince)
	}
	s.updateReceiver(notice.partition)
	// The notice may be the first of a restarted node. An answer names this validator, so it gets none.
	if s.isLeader() && notice.leader != s.config.Self {
		s.subscribeToSource(notice.partition)
	}
	return nil
}

// learnRoute takes a partition's leader from a verified header. That repairs a
// route while this validator's own node for the partition is down. A header that
// is not clearly newer than the route may name a leader that has since failed.
func (s *Service) learnRoute(header *protocol.Header) {
	route := &s.routes[header.Partition]
	if header.Partition == s.config.Partition || header.Timestamp <= route.updatedAt.Add(s.config.Options.RetryInterval/4) {
		return
	}
	if record, known := s.config.Verifier.FindEpoch(header.NextEpoch()); known && int(header.Leadership.Leader) < len(record.Members) {
		route.leader, route.updatedAt = record.Members[header.Leadership.Leader].Key, header.Timestamp
	}
}

func (s *Service) isLeader() bool { return s.routes[s.config.Partition].leader == s.config.Self }

func (s *Service) findLeader(partition protocol.PartitionID) protocol.PublicKey {
	if leader := s.routes[partition].leader; !leader.IsZero() {
		return leader
	}
	return s.chooseForwarder(partition)
}

// chooseForwarder draws a member, which passes a delivery to its leader.
func (s *Service) chooseForwarder(partition protocol.PartitionID) protocol.PublicKey {
	members := s.config.Verifier.LatestEpoch().Members
	s.routes[partition].forwarder = members[s.config.Rand.IntN(len(members))].Key
	return s.routes[partition].forwarder
}
