// Package streaming is the engine.StreamProvider of protocol version 4: it carries the deliveries of package stream
// between partitions, fetches gaps, and watches the leader. docs/internals/streams.md describes it.
//
// It takes time only from its event loop, and stores nothing. It may import engine, sources, inbox, stream and the packages below them.
package streaming

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"time"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/eventloop"
	"github.com/corvane-pay/cairn/internal/ledger/v4/inbox"
	"github.com/corvane-pay/cairn/internal/ledger/v4/stream"
	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
	"github.com/corvane-pay/cairn/internal/replica/sources"
)

// ticksPerInterval gives the period of all timers, as a part of Config.RetryInterval.
const ticksPerInterval = 10

// Config connects a Service to its partition. The state is that after the latest batch passed to the Service.
type Config struct {
	Partition protocol.PartitionID
	Self      protocol.PublicKey
	Verifier  *protocol.Verifier
	// Loop must not run a task while an execution reads Streams or Inbox.
	Loop    eventloop.Loop
	Streams *stream.Set
	Inbox   *inbox.Inbox
	// GetPeers returns v4.PartitionState.Peers, and GetCongestion the partition's own congested chains.
	GetPeers      func() []v4.Peer
	GetCongestion func() v4.Congestion
	// CanConsume reports whether recipient runs and can get a quorum. MustConsume is the same without trust in faulty leaders.
	CanConsume, MustConsume func(recipient protocol.ChainID) bool
	// HasSubscribers reports whether a message to recipient may cause events.
	HasSubscribers func(recipient protocol.ChainID) bool
	// NewHoldFilter is that of partition.Partition.
	NewHoldFilter func(recipient protocol.ChainID) func(*v4.Message) bool
	// GetBatchLimit is that of engine.StreamConfig.
	GetBatchLimit func() int
	// Send transmits payload on the delivery lane, to a validator's node for partition. The
	// receiving node offers it to its sources.Registry, and then to HandleMessage.
	Send   func(to protocol.PublicKey, partition protocol.PartitionID, payload []byte)
	Logger *slog.Logger
	Rand   *rand.Rand
	// RetryInterval is the time from which every timeout follows.
	RetryInterval time.Duration
}

// Service is both ends of delivery for one partition on one node.
type Service struct {
	*sources.Fetcher
	node       *node
	provider   *provider
	subscriber *subscriber
	repairer   *repairer
	watch      *watch
	room       *roomKeeper
	// hasParkedWork reports that this node leads, and that a chain can consume a parked message.
	hasParkedWork bool
	// mismatch is the latest one that a delivery or RecordMismatch has shown, or nil.
	mismatch *stream.MismatchError
	// coldStart is the argument of StartRetentionNotices, or 0.
	coldStart protocol.Timestamp
}

var _ engine.StreamProvider = (*Service)(nil)

// node is what the parts of a Service share.
type node struct {
	Config
	receiver  *stream.Receiver
	backlogs  backlogs
	tip       *protocol.Certificate
	leader    protocol.PublicKey
	tickCount int
	isClosed  bool
}

// Start returns a running Service for a state that is at tip.
func Start(config Config, tip *protocol.Certificate) *Service {
	shared := &node{Config: config, receiver: stream.NewReceiver(config.Streams, config.Verifier), tip: tip}
	shared.backlogs = make(backlogs, shared.countPartitions())
	s := &Service{
		Fetcher: sources.NewFetcher(sources.Config{
			Partition: config.Partition, Self: config.Self, Verifier: config.Verifier, Loop: config.Loop,
			Send: config.Send, Timeout: config.RetryInterval,
		}),
		node: shared, provider: newProvider(shared), subscriber: newSubscriber(shared), repairer: newRepairer(shared),
	}
	s.watch = newWatch(shared, s.subscriber.canOwnProviderDeliver)
	s.room = &roomKeeper{node: shared, credits: make([]int, shared.countPartitions())}
	s.node.backlogs.recordBatch(config.Streams.States(), shared.getBatchTime())
	s.runTick()
	return s
}

// Close implements engine.StreamProvider.
func (s *Service) Close() { s.node.isClosed = true }

func (s *Service) runTick() {
	if s.node.isClosed {
		return
	}
	s.subscriber.runTick()
	s.repairer.runTick()
	s.watch.runTick()
	s.updateParkedWork()
	s.node.tickCount++
	s.node.Loop.Schedule(s.node.RetryInterval/ticksPerInterval, s.runTick)
}

// HandleBatch implements engine.StreamProvider.
func (s *Service) HandleBatch(batch *engine.Batch) {
	s.node.tip = batch.Certificate
	s.sendRetentionNotice(&batch.Certificate.Header)
	s.provider.answerWaitingRequests()
	s.subscriber.renewRequests()
	body := &batch.Body.(version4Body).UnwrapVersion4().Body
	s.room.recordBatch(body)
	s.node.backlogs.recordBatch(s.node.Streams.States(), s.node.getBatchTime())
	s.watch.checkBatch(body)
	s.updateParkedWork()
}

// version4Body is the engine.Body of every batch that a Service gets.
type version4Body interface{ UnwrapVersion4() *v4.Batch }

func (s *Service) updateParkedWork() { s.hasParkedWork = s.node.isLeader() && s.room.hasParkedWork() }

// HandleMessage implements engine.StreamProvider. A certified mismatch goes to Status, and is no error of the sender.
func (s *Service) HandleMessage(from protocol.PublicKey, payload []byte) error {
	err := s.dispatchMessage(from, payload)
	if s.RecordMismatch(err) {
		return nil
	}
	return err
}

// RecordMismatch reports whether err wraps a *stream.MismatchError, which Status then has.
func (s *Service) RecordMismatch(err error) bool {
	mismatch, isMismatch := errors.AsType[*stream.MismatchError](err)
	if isMismatch {
		s.mismatch = mismatch
	}
	return isMismatch
}

// describeMismatch keeps a mismatch until a recovery discards the other partition's header. One that discards this
// partition's header replaces the Service.
func (s *Service) describeMismatch() *engine.StreamMismatch {
	if s.mismatch == nil || s.node.Verifier.CheckBatchRetained(&s.mismatch.Peer) != nil {
		return nil
	}
	return &engine.StreamMismatch{Peer: s.mismatch.Peer.Partition, Err: s.mismatch}
}

func (s *Service) dispatchMessage(from protocol.PublicKey, payload []byte) error {
	switch {
	case s.node.isClosed:
		return nil
	case len(payload) == 0 || len(payload) > maxPayloadBytes:
		return fmt.Errorf("stream payload has %d bytes, expected 1 to %d", len(payload), maxPayloadBytes)
	case sources.IsMessage(payload):
		return s.Fetcher.HandleMessage(from, payload)
	}
	switch kind, isOwn := messageKind(payload[0]), from == s.node.Self; {
	case kind == kindRequest && isOwn:
		return decodeAndHandle(from, payload, s.provider.handleRequest)
	case kind == kindRequest:
		return decodeAndHandle(from, payload, s.subscriber.relayRequest)
	case kind == kindDelivery:
		return decodeAndHandle(from, payload, s.subscriber.handleDelivery)
	case kind == kindRelayedDelivery && isOwn:
		s.subscriber.relayDelivery(payload)
		return nil
	case kind == kindComplaint:
		return decodeAndHandle(from, payload, s.subscriber.handleComplaint)
	case kind == kindRepairRequest:
		return decodeAndHandle(from, payload, s.repairer.handleRequest)
	case kind == kindRepair:
		return decodeAndHandle(from, payload, s.repairer.handleRepair)
	}
	return fmt.Errorf("stream payload kind %d is not accepted from validator %s", payload[0], from)
}

// SetLeader implements engine.StreamDestination. A new leader needs nothing from the previous one.
func (s *Service) SetLeader(leader protocol.PublicKey) {
	s.node.leader = leader
	s.subscriber.startTerm()
	s.watch.startTerm()
	s.updateParkedWork()
}

// HasMessages implements engine.StreamDestination. Parked messages count too.
func (s *Service) HasMessages() bool {
	return s.hasParkedWork || s.hasOffer(func(offer stream.Offer) bool { return offer.MessageCount > 0 })
}

// HasWork implements engine.StreamDestination.
func (s *Service) HasWork() bool {
	return s.hasParkedWork || s.hasOffer(stream.Offer.HasInput)
}

func (s *Service) hasOffer(accept func(stream.Offer) bool) bool {
	position := s.node.getPosition()
	for source := range s.node.countPartitions() {
		if accept(s.node.receiver.GetOffer(source, position)) {
			return true
		}
	}
	return false
}

// Select implements engine.StreamDestination, and returns a *stream.Selection. It includes the
// messages for skipped chains, which the batch parks. maxItems does not count acks, which change no chain.
func (s *Service) Select(_ protocol.Round, maxItems int, _ func(protocol.ChainID) bool) engine.Selection {
	selection := s.node.receiver.Select(maxItems, s.node.getPosition())
	selection.StreamRoom = s.room.listStreamRoom(selection.Acks)
	selection.ServesOldest = s.room.takePriority()
	s.SetProposal(selection.FindCertificate)
	return selection
}

// ConfirmSelection implements engine.StreamDestination. The consumed prefixes already say what a batch took.
func (s *Service) ConfirmSelection(engine.Selection, engine.Body) {}

// TakeSuspicion implements engine.StreamDestination.
func (s *Service) TakeSuspicion() bool { return s.watch.takeSuspicion() }

// HandleUnreachableProvider implements engine.StreamDestination.
func (s *Service) HandleUnreachableProvider(partition protocol.PartitionID) {
	s.subscriber.handleUnreachableProvider(partition)
}

// AnnounceCertificate implements engine.StreamSource. Any header can become the source of a batch.
func (s *Service) AnnounceCertificate(certificate *protocol.Certificate, _ engine.Body) {
	s.AnnounceHeader(&certificate.Header)
}

// HandleRepairedChain implements engine.StreamSource. The executor passes the chain's messages to stream.Set.RestoreMessages first.
func (s *Service) HandleRepairedChain(protocol.ChainID) { s.provider.answerWaitingRequests() }

// TakeProgress implements engine.StreamSource.
func (s *Service) TakeProgress(destination protocol.PartitionID) engine.StreamProgress {
	return s.node.backlogs[destination].takeProgress()
}

// FindRetentionFloor implements engine.StreamSource. Delivery never reads the log.
func (s *Service) FindRetentionFloor() protocol.BatchHeight { return math.MaxUint64 }

// Status implements engine.StreamProvider. InboxDeliveries counts the sources of which messages wait for a batch.
func (s *Service) Status() engine.StreamStatus {
	status := engine.StreamStatus{
		Substitutions: s.subscriber.substitutionCount, Suspicions: s.watch.suspicionCount, CertificateFetches: s.CountRequests(),
		GapMessages: s.repairer.gapMessageCount, Mismatch: s.describeMismatch(),
	}
	if status.GapMessages > 0 {
		status.FirstGap = s.repairer.reported.String()
	}
	overdueTime := protocol.NewTimestamp(s.node.Loop.Now().Add(-s.node.RetryInterval))
	for partition := range s.node.countPartitions() {
		status.InboxDeliveries += int(min(s.node.receiver.CountMessages(partition), 1))
		sendTime := s.node.backlogs[partition].getOldestTime()
		if sendTime != 0 && sendTime <= cmp.Or(status.OldestUndelivered, overdueTime) {
			oldest, _ := s.node.Streams.GetMessage(partition, protocol.Sequence(s.node.Streams.States()[partition].Acked.Length+1))
			status.OldestUndelivered, status.OldestSender = sendTime, oldest.Sender
		}
	}
	return status
}

func (n *node) isLeader() bool { return n.leader == n.Self }

func (n *node) countPartitions() protocol.PartitionID {
	return protocol.PartitionID(n.Verifier.Network().PartitionCount)
}

func (n *node) checkPartition(partition protocol.PartitionID) error {
	if partition >= n.countPartitions() {
		return fmt.Errorf("stream payload names partition %d, expected less than %d", partition, n.countPartitions())
	}
	return nil
}

// getBatchTime returns the timestamp of the tip, or the local time while that is ahead.
func (n *node) getBatchTime() protocol.Timestamp {
	return min(n.tip.Header.Timestamp, protocol.NewTimestamp(n.Loop.Now()))
}

// getMaxBatchAge returns the age up to which a batch is the latest of a running partition. An idle one has a batch every second.
func (n *node) getMaxBatchAge() time.Duration { return max(n.RetryInterval, time.Second) * 3 / 2 }

func (n *node) isRecent(header *protocol.Header) bool {
	return n.Loop.Now().Sub(header.Timestamp.Time()) < n.getMaxBatchAge()
}

// getPosition describes the next batch, with the latest timestamp that it may have.
func (n *node) getPosition() stream.Position {
	tip := &n.tip.Header
	next := &protocol.Header{
		Epoch: tip.NextEpoch(), EpochStart: tip.EpochStart,
		SwitchesEpoch: n.Verifier.LatestEpoch().Epoch > tip.NextEpoch(),
		Timestamp:     max(protocol.NewTimestamp(n.Loop.Now().Add(n.Verifier.Network().MaxClockSkew)), tip.Timestamp),
	}
	return stream.Position{Tip: tip, Peers: n.GetPeers(), Next: next}
}

// drawMember returns a random other member, if possible one of candidates, and else one that votes.
// found is false in a committee of one.
func (n *node) drawMember(candidates map[protocol.PublicKey]int) (key protocol.PublicKey, found bool) {
	var best []protocol.PublicKey
	bestRank := 0
	for index, member := range n.Verifier.LatestEpoch().Members {
		rank := 0
		if _, isCandidate := candidates[member.Key]; isCandidate {
			rank = 2
		} else if n.tip.Header.Leadership.Active.Contains(protocol.MemberIndex(index)) {
			rank = 1
		}
		switch {
		case member.Key == n.Self || rank < bestRank:
		case rank > bestRank:
			best, bestRank = []protocol.PublicKey{member.Key}, rank
		default:
			best = append(best, member.Key)
		}
	}
	if len(best) == 0 {
		return key, false
	}
	return best[n.Rand.IntN(len(best))], true
}
