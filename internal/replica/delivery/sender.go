package delivery

import (
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

// Every validator holds every batch, so the leader of a destination gets its
// deliveries from its own validator's node for the source. That spreads a batch's
// sends over the committee, and needs no connection between leaders. The source
// leader sends only to a leader whose validator is not voting in the source.
// Retries cover a wrong choice. See journal/scale-out.md.

// isFirstSender reports whether this node sends each new batch to destination.
func (s *Service) isFirstSender(destination protocol.PartitionID) bool {
	return s.isAssignedSender(destination) || s.isLeader() && s.config.Loop.Now().Before(s.routes[destination].directSendEnd)
}

// isAssignedSender reports whether this node is the one that serves the leader of destination.
func (s *Service) isAssignedSender(destination protocol.PartitionID) bool {
	leader := s.routes[destination].leader
	return leader == s.config.Self || s.isLeader() && !s.isVoting(leader)
}

// repairFirstSenders reacts, on a leader, to a delivery that shows a gap. One from
// another validator may mean that the own node missed the leader notice. A retry may
// mean that acks are lost, and those have no retries, so this node sends them too.
func (s *Service) repairFirstSenders(from protocol.PublicKey, received *envelope) {
	source := received.delivery.Certificate.Header.Partition
	if int(source) >= len(s.routes) {
		return
	}
	route, now := &s.routes[source], s.config.Loop.Now()
	if len(received.overdue) > 0 {
		route.directSendEnd = now.Add(s.config.Options.RetryInterval)
	}
	if from != s.config.Self && !now.Before(route.nextSubscription) {
		route.nextSubscription = now.Add(s.config.Options.RetryInterval)
		s.subscribeToSource(source)
	}
}

// isVoting reports whether the latest header lists validator as active.
func (s *Service) isVoting(validator protocol.PublicKey) bool {
	record, known := s.config.Verifier.FindEpoch(s.tip.Header.NextEpoch())
	if !known {
		return false
	}
	member, isMember := record.FindMember(validator)
	return isMember && s.tip.Header.Leadership.Active.Contains(member)
}

// updateReceiver sends the latest batches to the leader of destination if this
// node has just become its first sender. The previous one may have stopped earlier.
func (s *Service) updateReceiver(destination protocol.PartitionID) {
	route := &s.routes[destination]
	previous := route.receiver
	if route.receiver = route.leader; !s.isFirstSender(destination) {
		route.receiver = protocol.PublicKey{}
	} else if route.receiver != previous {
		s.resendRecent(destination, s.computeResendStart())
	}
}

// computeResendStart returns the timestamp from which a change of leader or of sender may have lost batches.
func (s *Service) computeResendStart() protocol.Timestamp {
	return s.tip.Header.Timestamp.Add(-s.config.Options.RetryInterval / 4)
}

// resendRecent sends the retained batches from since to the leader of destination.
func (s *Service) resendRecent(destination protocol.PartitionID, since protocol.Timestamp) {
	isSibling := destination != s.config.Partition && s.routes[destination].leader == s.config.Self
	for _, batch := range s.recent {
		if batch.certificate.Header.Timestamp < since || len(batch.bundles) == 0 {
			continue
		}
		// A new leader would otherwise verify the recent certificates of every partition at once.
		if isSibling && s.config.Verifier.VerifyCertificate(batch.certificate) == nil {
			s.sendVerifiedCertificate(destination, batch.certificate)
		}
		s.sendBundles(batch, func(other protocol.PartitionID) bool { return other == destination })
	}
}

// sendVerifiedCertificate tells this validator's node for destination that the votes of certificate are valid.
func (s *Service) sendVerifiedCertificate(destination protocol.PartitionID, certificate *protocol.Certificate) {
	s.config.Send(s.config.Self, destination, codec.AppendList([]byte{kindCertificates}, []protocol.Certificate{*certificate}))
}

// subscribeToSource tells this validator's node for source that this node is a leader.
func (s *Service) subscribeToSource(source protocol.PartitionID) {
	if source != s.config.Partition {
		notice := leaderNotice{partition: s.config.Partition, leader: s.config.Self}
		s.config.Send(s.config.Self, source, notice.AppendTo([]byte{kindLeaderNotice}))
	}
}
