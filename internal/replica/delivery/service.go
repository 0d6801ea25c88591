package delivery

import (
	"sync"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

// sourceBatch is the part of a certified batch that proves its messages.
type sourceBatch struct {
	certificate  *protocol.Certificate
	bundles      []protocol.Bundle
	bundleHashes []protocol.Hash
}

func newSourceBatch(batch *protocol.CertifiedBatch) sourceBatch {
	return sourceBatch{batch.Certificate, batch.Summary.Bundles, batch.Summary.BundleHashes}
}

// proveBundles returns the deliveries of b for the selected destinations.
func (b sourceBatch) proveBundles(isSelected func(protocol.PartitionID) bool) (deliveries []Delivery) {
	buildTree := sync.OnceValue(func() merkle.ListTree { return merkle.NewListTree(b.bundleHashes) })
	for start, end := 0, 0; start < len(b.bundles); start = end {
		destination := b.bundles[start].Destination
		for end < len(b.bundles) && end-start < maxDeliveryBundles && b.bundles[end].Destination == destination {
			end++
		}
		if isSelected(destination) {
			deliveries = append(deliveries, Delivery{Certificate: *b.certificate, Bundles: b.bundles[start:end], Path: buildTree().ProveRange(start, end)})
		}
	}
	return deliveries
}

// Service is both ends of delivery for one partition on one node.
type Service struct {
	config          Config
	network         *protocol.Network
	tip             *protocol.Certificate
	routes          []route
	recent          []sourceBatch
	inbox           inbox
	misdirected     misdirectedQueue
	backlog         backlog
	batchCache      batchCache
	counters        Status
	fetches         []*certificateFetch
	latestSelection *Selection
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
		inbox:   inbox{known: map[protocol.Hash]*inboxEntry{}},
		backlog: backlog{messages: map[protocol.Ack]pendingMessage{}, streams: make([]stream, network.PartitionCount), unreadSenders: senders},
	}
	for index := range s.backlog.streams {
		s.backlog.streams[index].silentSince = map[protocol.ChainID]time.Time{}
	}
	s.runRetryTick()
	return s
}

// Close ends all retries.
func (s *Service) Close() { s.closed = true }

// HandleBatch must be called for each batch once the ledger has applied it.
func (s *Service) HandleBatch(batch *protocol.CertifiedBatch) {
	s.tip = batch.Certificate
	s.updateBacklog(batch)
	expiry := s.tip.Header.Timestamp.Add(-s.config.Options.Retention)
	for len(s.recent) > 0 && s.recent[0].certificate.Header.Timestamp < expiry {
		s.recent[0], s.recent = sourceBatch{}, s.recent[1:]
	}
	for partition := range s.routes {
		s.updateReceiver(protocol.PartitionID(partition))
	}
	source := newSourceBatch(batch)
	s.recent = append(s.recent, source)
	s.sendBundles(source, s.isFirstSender)
}

// Status returns a snapshot of s.
func (s *Service) Status() Status {
	status := s.counters
	status.InboxDeliveries = len(s.inbox.entries)
	status.OldestUndelivered, status.OldestSender = s.findOldestOverdue()
	return status
}

// sendBundles sends the bundles of batch to the leaders of the selected destinations.
func (s *Service) sendBundles(batch sourceBatch, isSelected func(protocol.PartitionID) bool) {
	for _, delivery := range batch.proveBundles(isSelected) {
		destination := delivery.Bundles[0].Destination
		s.sendEnvelope(s.findLeader(destination), destination, &envelope{delivery: delivery})
	}
}

func (s *Service) sendEnvelope(to protocol.PublicKey, destination protocol.PartitionID, outgoing *envelope) {
	const typicalBytes = 4 << 10
	if !s.config.Faults.IsDeliveryHeld() {
		s.config.Send(to, destination, outgoing.AppendTo(append(make([]byte, 0, typicalBytes), kindDelivery)))
	}
}

// describeNextBatch returns the header fields that decide which epochs the
// next batch accepts, with the latest timestamp that it may have.
func (s *Service) describeNextBatch() *protocol.Header {
	latest := protocol.NewTimestamp(s.config.Loop.Now().Add(s.network.MaxClockSkew))
	epoch := s.tip.Header.NextEpoch()
	return &protocol.Header{
		Epoch: epoch, SwitchesEpoch: s.config.Verifier.LatestEpoch().Epoch > epoch,
		EpochStart: s.tip.Header.EpochStart, Timestamp: max(latest, s.tip.Header.Timestamp),
	}
}
