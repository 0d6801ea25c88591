package v3

import (
	"fmt"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/delivery"
)

// streams implements engine.StreamProvider and engine.CheckpointRequester.
type streams struct {
	*delivery.Service
	executor       *Executor
	tip            *protocol.Header
	isChainBlocked func(protocol.ChainID) bool
}

var _ engine.CheckpointRequester = (*streams)(nil)

// StartStreams implements engine.Executor.
func (x *Executor) StartStreams(callbacks engine.StreamConfig, tip *protocol.Certificate) engine.StreamProvider {
	x.PreloadChains()
	config := &x.engine.config
	service := delivery.Start(delivery.Config{
		Partition: config.Partition, Self: config.Self, Verifier: config.Verifier, Loop: config.Loop, Ledger: x.Ledger,
		Send: x.engine.sendStreamMessage, IsChainBlocked: callbacks.IsChainConfirmedBlocked, GetBatchLimit: callbacks.GetBatchLimit,
		MaxChannelBacklog: config.Options.MaxChannelBacklog, ReadBatch: x.engine.readBatch,
		Logger: config.Logger, Rand: config.Rand, Options: config.Options.Delivery,
	}, tip, x.ListSenders())
	x.streams = &streams{Service: service, executor: x, tip: &tip.Header, isChainBlocked: callbacks.IsChainBlocked}
	return x.streams
}

func (s *streams) HandleBatch(batch *engine.Batch) {
	s.tip = &batch.Certificate.Header
	s.Service.HandleBatch(batch.Body.(*body).addCertificate(batch.Certificate))
}

func (s *streams) Status() engine.StreamStatus {
	status := s.Service.Status()
	status.StalledEvents = s.SampleStalledEvents()
	return status
}

func (s *streams) AnnounceCertificate(certificate *protocol.Certificate, executed engine.Body) {
	s.Service.AnnounceCertificate(certificate, executed.(*body).summary.Bundles)
}

func (s *streams) HandleRepairedChain(id protocol.ChainID) { s.TrackSender(id) }

func (s *streams) FetchCertificates(leader protocol.PublicKey, headerHashes []protocol.Hash, done func(error)) {
	s.Service.FetchCertificates(leader, headerHashes, func(areCertified bool) {
		if areCertified {
			done(nil)
			return
		}
		timeout := s.executor.engine.config.Options.Delivery.RetryInterval
		done(fmt.Errorf("the votes of a source batch did not arrive within %s; the leader may be unreachable", timeout))
	})
}

// selection implements engine.Selection.
type selection struct{ *delivery.Selection }

func (s selection) CountItems() int                      { return len(s.Messages) + len(s.Acks) }
func (s selection) MinimumTimestamp() protocol.Timestamp { return s.Selection.MinimumTimestamp }

func (s *streams) Select(round protocol.Round, maxItems int, skip func(protocol.ChainID) bool) engine.Selection {
	return selection{s.Service.Select(round, maxItems, skip)}
}

func (s *streams) ConfirmSelection(selected engine.Selection, built engine.Body) {
	s.Service.ConfirmSelection(selected.(selection).Selection, built.(*body).decoded)
}

// ListCheckpointRequests expedites the checkpoints that undelivered messages need. It also names
// the first senders, because a request for all chains is slower, and is refused while one is blocked.
func (s *streams) ListCheckpointRequests(maxSenders int) (requests []engine.CheckpointRequest) {
	if height, senders := s.FindUnprovableMessages(maxSenders); height != 0 {
		request := engine.CheckpointRequest{CoverHeight: height}
		for _, id := range senders {
			if entry, _, err := s.executor.FindManifestEntry(id); err == nil && entry.BatchHeight <= height {
				request.Chains = append(request.Chains, id)
			}
		}
		requests = append(requests, request)
	}
	if s.hasUncoveredBatchBeforeTrustRoot() {
		requests = append(requests, engine.CheckpointRequest{CoverHeight: s.tip.Height})
	}
	return requests
}

// hasUncoveredBatchBeforeTrustRoot reports that messages may wait for a checkpoint, because the node cannot prove them from their batch.
func (s *streams) hasUncoveredBatchBeforeTrustRoot() bool {
	if _, isKnown := s.executor.engine.config.Verifier.FindEpoch(s.tip.Epoch - 1); s.tip.Epoch == 0 || isKnown {
		return false
	}
	oldest, found := s.executor.FindOldestUncovered(s.isChainBlocked)
	return found && oldest <= s.tip.EpochStart
}
