package delivery

import (
	"fmt"
	"slices"

	"github.com/corvane-pay/cairn/internal/codec"
	"github.com/corvane-pay/cairn/internal/merkle"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// The first byte of a payload.
const (
	kindDelivery = iota + 1
	// kindForwardedDelivery is not forwarded again, so routing cannot loop.
	kindForwardedDelivery
	kindLeaderNotice
)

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

// route is where deliveries for one partition go.
type route struct {
	leader protocol.PublicKey
	// forwarder is the member that received the latest retry.
	forwarder protocol.PublicKey
}

// sourceBatch is the part of a certified batch that proves its messages.
type sourceBatch struct {
	certificate  *protocol.Certificate
	bundles      []protocol.Bundle
	bundleHashes []protocol.Hash
}

func newSourceBatch(batch *protocol.CertifiedBatch) sourceBatch {
	return sourceBatch{batch.Certificate, batch.Summary.Bundles, batch.Summary.BundleHashes}
}

// Service is both ends of delivery for one partition on one node.
type Service struct {
	config  Config
	network *protocol.Network
	tip     *protocol.Certificate
	routes  []route
	recent  []sourceBatch
	inbox   inbox
	retries retrySchedule
	// unprovableHeight is the highest batch found to be unusable as a proof.
	unprovableHeight protocol.BatchHeight
	closed           bool
}

// Start returns a running Service for a ledger that is at tip. senders lists
// the chains whose outboxes are not empty.
func Start(config Config, tip *protocol.Certificate, senders []protocol.ChainID) *Service {
	network := config.Verifier.Network()
	s := &Service{
		config: config, network: network, tip: tip, routes: make([]route, network.PartitionCount),
		inbox: inbox{known: map[protocol.Hash]*inboxEntry{}}, retries: newRetrySchedule(),
	}
	for _, sender := range senders {
		s.TrackSender(sender)
	}
	s.runRetryTick()
	return s
}

// Close ends all retries.
func (s *Service) Close() { s.closed = true }

// HandleBatch must be called for each batch once the ledger has applied it.
func (s *Service) HandleBatch(batch *protocol.CertifiedBatch) {
	s.tip = batch.Certificate
	due := s.config.Loop.Now().Add(s.config.Options.RetryInterval)
	for index := range batch.Body.Blocks {
		if block := &batch.Body.Blocks[index]; len(block.Outgoing) > 0 {
			s.retries.trackSender(block.Chain, due)
		}
	}
	expiry := s.tip.Header.Timestamp.Add(-s.config.Options.Retention)
	s.recent = slices.DeleteFunc(s.recent, func(old sourceBatch) bool { return old.certificate.Header.Timestamp < expiry })
	s.recent = append(s.recent, newSourceBatch(batch))
	if s.isLeader() {
		s.sendBundles(newSourceBatch(batch), selectEveryPartition, s.findLeader)
	}
}

// SetLeader records this partition's leader. afterTimeout tells that the
// previous one failed, and may have lost its inbox and its latest sends.
func (s *Service) SetLeader(leader protocol.PublicKey, afterTimeout bool) {
	s.routes[s.config.Partition].leader = leader
	notice := leaderNotice{partition: s.config.Partition, leader: leader}
	if afterTimeout {
		notice.lostSince = s.tip.Header.Timestamp.Add(-s.config.Options.RetryInterval / 4)
	}
	payload := notice.AppendTo([]byte{kindLeaderNotice})
	for partition := range s.routes {
		s.config.Send(s.config.Self, protocol.PartitionID(partition), payload)
	}
	if !s.isLeader() {
		for _, entry := range s.inbox.takeEntries() {
			s.config.Send(leader, s.config.Partition, append([]byte{kindForwardedDelivery}, entry.encoded...))
		}
	} else if afterTimeout {
		s.resendRecent(notice.lostSince, selectEveryPartition)
	}
}

// HandleMessage processes a payload from another Service and retains it.
func (s *Service) HandleMessage(from protocol.PublicKey, payload []byte) error {
	if len(payload) == 0 || len(payload) > maxDeliveryBytes {
		return fmt.Errorf("%w: payload has %d bytes, expected 1 to %d", ErrInvalidDelivery, len(payload), maxDeliveryBytes)
	}
	switch kind, encoded := payload[0], payload[1:]; kind {
	case kindLeaderNotice:
		return s.handleLeaderNotice(from, encoded)
	case kindDelivery, kindForwardedDelivery:
		delivery, err := codec.Decode[Delivery](encoded)
		if err != nil || s.config.Faults.IsDeliveryHeld() {
			return err
		}
		// A forwarded delivery is kept, because this node may be about to lead.
		if s.isLeader() || kind == kindForwardedDelivery {
			return s.admitDelivery(delivery, encoded)
		}
		notice := leaderNotice{partition: s.config.Partition, leader: s.findLeader(s.config.Partition)}
		s.config.Send(notice.leader, notice.partition, append([]byte{kindForwardedDelivery}, encoded...))
		if source := delivery.Certificate.Header.Partition; int(source) < len(s.routes) {
			s.config.Send(from, source, notice.AppendTo([]byte{kindLeaderNotice}))
		}
		return nil
	default:
		return fmt.Errorf("%w: unknown payload kind %d", ErrInvalidDelivery, kind)
	}
}

func (s *Service) handleLeaderNotice(from protocol.PublicKey, encoded []byte) error {
	notice, err := codec.Decode[leaderNotice](encoded)
	if err != nil {
		return err
	}
	if int(notice.partition) >= len(s.routes) {
		return fmt.Errorf("%w: leader notice names partition %d", ErrInvalidDelivery, notice.partition)
	}
	// Only a peer that was asked can redirect, so a Byzantine one cannot do so at will.
	route := &s.routes[notice.partition]
	if notice.partition != s.config.Partition && (from == s.config.Self || from == route.leader || from == route.forwarder) {
		route.leader = notice.leader
	}
	if notice.lostSince != 0 && from == s.config.Self && s.isLeader() {
		s.resendRecent(notice.lostSince, func(destination protocol.PartitionID) bool { return destination == notice.partition })
	}
	return nil
}

// Status returns a snapshot of s.
func (s *Service) Status() Status {
	status := s.retries.counters
	status.InboxDeliveries = len(s.inbox.entries)
	for id, progress := range s.retries.overdue {
		isOlder := progress.oldest < status.OldestUndelivered || progress.oldest == status.OldestUndelivered && id < status.OldestSender
		if progress.oldest != 0 && (status.OldestUndelivered == 0 || isOlder) {
			status.OldestUndelivered, status.OldestSender = progress.oldest, id
		}
	}
	return status
}

func selectEveryPartition(protocol.PartitionID) bool { return true }

func (s *Service) resendRecent(since protocol.Timestamp, isSelected func(protocol.PartitionID) bool) {
	for _, batch := range s.recent {
		if batch.certificate.Header.Timestamp >= since {
			s.sendBundles(batch, isSelected, s.findLeader)
		}
	}
}

func (s *Service) sendBundles(
	batch sourceBatch, isSelected func(protocol.PartitionID) bool, chooseTarget func(protocol.PartitionID) protocol.PublicKey,
) {
	tree := merkle.NewListTree(batch.bundleHashes)
	for start, end := 0, 0; start < len(batch.bundles); start = end {
		destination := batch.bundles[start].Destination
		for end < len(batch.bundles) && end-start < maxDeliveryBundles && batch.bundles[end].Destination == destination {
			end++
		}
		if isSelected(destination) {
			delivery := Delivery{Certificate: *batch.certificate, Bundles: batch.bundles[start:end], Path: tree.ProveRange(start, end)}
			s.sendDelivery(chooseTarget(destination), destination, &delivery)
		}
	}
}

func (s *Service) sendDelivery(to protocol.PublicKey, destination protocol.PartitionID, delivery *Delivery) {
	const typicalBytes = 4 << 10
	if !s.config.Faults.IsDeliveryHeld() {
		s.config.Send(to, destination, delivery.AppendTo(append(make([]byte, 0, typicalBytes), kindDelivery)))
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

// describeNextBatch returns the header fields that decide which epochs the
// next batch accepts, with the latest timestamp that it may have.
func (s *Service) describeNextBatch() *protocol.Header {
	latest := protocol.NewTimestamp(s.config.Loop.Now().Add(s.network.MaxClockSkew))
	next := &protocol.Header{Epoch: s.tip.Header.NextEpoch(), EpochStart: s.tip.Header.EpochStart, Timestamp: max(latest, s.tip.Header.Timestamp)}
	if s.tip.Header.SwitchesEpoch {
		next.EpochStart = s.tip.Header.Timestamp
	}
	return next
}
