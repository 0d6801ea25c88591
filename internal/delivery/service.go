package delivery

import (
	"slices"
	"sync"

	"github.com/corvane-pay/cairn/internal/merkle"
	"github.com/corvane-pay/cairn/internal/protocol"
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

// Service is both ends of delivery for one partition on one node.
type Service struct {
	config          Config
	network         *protocol.Network
	tip             *protocol.Certificate
	routes          []route
	recent          []sourceBatch
	inbox           inbox
	misdirected     misdirectedQueue
	retries         retrySchedule
	probes          probeLimiter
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
		inbox: inbox{known: map[protocol.Hash]*inboxEntry{}}, retries: newRetrySchedule(),
		probes: probeLimiter{recipients: map[protocol.ChainID]recipientState{}},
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
	for _, ack := range batch.Body.IncomingAcks {
		s.probes.recordAck(ack.Recipient, s.network.PartitionOf(ack.Recipient))
	}
	expiry := s.tip.Header.Timestamp.Add(-s.config.Options.Retention)
	s.recent = slices.DeleteFunc(s.recent, func(old sourceBatch) bool { return old.certificate.Header.Timestamp < expiry })
	for partition := range s.routes {
		s.updateReceiver(protocol.PartitionID(partition))
	}
	s.recent = append(s.recent, newSourceBatch(batch))
	s.sendBundles(newSourceBatch(batch), s.isFirstSender, s.findLeader, nil)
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

// sendBundles sends the bundles of batch to the selected destinations. overdue
// identifies the messages whose acks are requested again.
func (s *Service) sendBundles(
	batch sourceBatch, isSelected func(protocol.PartitionID) bool, chooseTarget func(protocol.PartitionID) protocol.PublicKey,
	overdue map[protocol.Ack]bool,
) (sentBytes int) {
	buildTree := sync.OnceValue(func() merkle.ListTree { return merkle.NewListTree(batch.bundleHashes) })
	for start, end := 0, 0; start < len(batch.bundles); start = end {
		destination := batch.bundles[start].Destination
		for end < len(batch.bundles) && end-start < maxDeliveryBundles && batch.bundles[end].Destination == destination {
			end++
		}
		if isSelected(destination) {
			delivery := Delivery{Certificate: *batch.certificate, Bundles: batch.bundles[start:end], Path: buildTree().ProveRange(start, end)}
			sentBytes += s.sendEnvelope(chooseTarget(destination), destination,
				&envelope{overdue: listOverdue(delivery.Bundles, overdue), delivery: delivery})
		}
	}
	return sentBytes
}

func listOverdue(bundles []protocol.Bundle, overdue map[protocol.Ack]bool) (identities []protocol.Ack) {
	for _, bundle := range bundles {
		for index := range bundle.Messages {
			if identity := identifyMessage(&bundle.Messages[index]); overdue[identity] {
				identities = append(identities, identity)
			}
		}
	}
	return identities
}

func (s *Service) sendEnvelope(to protocol.PublicKey, destination protocol.PartitionID, outgoing *envelope) (sentBytes int) {
	const typicalBytes = 4 << 10
	if s.config.Faults.IsDeliveryHeld() {
		return 0
	}
	payload := outgoing.AppendTo(append(make([]byte, 0, typicalBytes), kindDelivery))
	s.config.Send(to, destination, payload)
	return len(payload)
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
