package delivery

import (
	"sync"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// batchRetry is a retry that waits for its batch to be read from the log.
type batchRetry struct {
	sentRetry
	height protocol.BatchHeight
	source sourceBatch
}

// batchCache lets the retries to all destinations share one read of a batch.
type batchCache struct {
	readers map[protocol.BatchHeight]func() sourceBatch
	useTime time.Time
}

// getBatchReader returns a function, to call outside the loop, that returns the batch
// at height. The result is zero if the log has no valid certificate for it.
func (s *Service) getBatchReader(height protocol.BatchHeight) func() sourceBatch {
	cache := &s.batchCache
	if cache.useTime = s.config.Loop.Now(); cache.readers[height] != nil {
		return cache.readers[height]
	}
	if cache.readers == nil || len(cache.readers) == maxCachedBatches {
		cache.readers = map[protocol.BatchHeight]func() sourceBatch{}
	}
	cache.readers[height] = sync.OnceValue(func() sourceBatch {
		// The log holds fetched certificates whose votes were never checked.
		batch, err := s.config.ReadBatch(height)
		if err != nil || s.config.Verifier.VerifyCertificate(batch.Certificate) != nil {
			return sourceBatch{}
		}
		return newSourceBatch(batch)
	})
	return cache.readers[height]
}

// prefersCheckpointProof reports whether batch cannot prove its messages, or is too large for a probe.
func (s *Service) prefersCheckpointProof(stream *stream, batch *pendingBatch, recipient protocol.ChainID) bool {
	return batch.height <= s.unprovableHeight ||
		s.isSilent(stream, recipient, s.config.Loop.Now()) && batch.height < s.tip.Header.ReplayFrom && len(batch.identities) > minRetryWeight
}

// planBatchRetry moves the pass beyond batch, of which a message must be due.
func (s *Service) planBatchRetry(stream *stream, batch *pendingBatch) batchRetry {
	retry, now := sentRetry{messages: make([]protocol.Ack, 0, batch.pendingCount), weight: max(batch.pendingCount, minRetryWeight)}, s.config.Loop.Now()
	for _, identity := range batch.identities {
		if s.isRetryDue(stream, identity) {
			retry.messages = append(retry.messages, identity)
			s.recordRetry(stream, identity.Recipient, now)
		}
	}
	stream.pass.nextHeight, stream.pass.nextIndex = batch.height+1, 0
	return batchRetry{sentRetry: retry, height: batch.height}
}

// retryFromLog reads and sends the batches of retries. If one is unusable as a proof,
// the pass returns to the first.
func (s *Service) retryFromLog(destination protocol.PartitionID, retries []batchRetry) {
	stream := &s.backlog.streams[destination]
	stream.isReading = true
	readers := make([]func() sourceBatch, len(retries))
	for index, retry := range retries {
		readers[index] = s.getBatchReader(retry.height)
	}
	s.config.Loop.Offload(func() {
		for index, readBatch := range readers {
			retries[index].source = readBatch()
		}
	}, func() {
		stream.isReading = false
		for _, retry := range retries {
			if certificate := retry.source.certificate; certificate == nil || !s.network.IsEpochAccepted(certificate.Header.Epoch, s.describeNextBatch()) {
				s.unprovableHeight = max(s.unprovableHeight, retry.height)
			}
		}
		if s.closed || retries[0].height <= s.unprovableHeight {
			stream.pass.cancelRetries(retries)
			return
		}
		for _, retry := range retries {
			target := s.chooseRetryTarget(destination)
			if target == s.config.Self {
				s.sendVerifiedCertificate(destination, retry.source.certificate)
			}
			for _, delivery := range retry.source.proveBundles(func(other protocol.PartitionID) bool { return other == destination }) {
				s.sendEnvelope(target, destination, &envelope{overdue: s.listOverdue(delivery.Bundles), delivery: delivery})
			}
			retry.sendTime = s.config.Loop.Now()
			stream.inFlight = append(stream.inFlight, retry.sentRetry)
			s.counters.BatchRetries++
		}
	})
}

// cancelRetries returns the pass to the first of retries, which were not sent and so were no probes.
func (p *retryPass) cancelRetries(retries []batchRetry) {
	p.nextHeight, p.nextIndex = retries[0].height, 0
	for _, retry := range retries {
		for _, identity := range retry.messages {
			delete(p.probedRecipients, identity.Recipient)
		}
	}
}

func (s *Service) listOverdue(bundles []protocol.Bundle) (identities []protocol.Ack) {
	for _, bundle := range bundles {
		for index := range bundle.Messages {
			if identity := identifyMessage(&bundle.Messages[index]); s.isOldestPending(identity) {
				identities = append(identities, identity)
			}
		}
	}
	return identities
}

// retryFromCheckpoint sends a checkpoint proof that starts at first, if its sender's
// checkpoint covers that message. It returns the retry's weight.
func (s *Service) retryFromCheckpoint(destination protocol.PartitionID, first protocol.Ack) (weight int) {
	stream := &s.backlog.streams[destination]
	version, block, err := s.config.Ledger.ReadCheckpoint(first.Sender)
	if err != nil {
		return 0 // The chain has no checkpoint yet, or is not running here.
	}
	proof := &CheckpointProof{Block: *block, First: protocol.EncodeOutboxKey(first.Recipient, first.Sequence)}
	outgoing, entryCount := envelope{delivery: Delivery{Certificate: *s.tip, Checkpoint: proof}}, 0
	retry := sentRetry{sendTime: s.config.Loop.Now()}
	err = version.IterateOutbox(first.Recipient, first.Sequence, func(entry *protocol.OutboxEntry) bool {
		identity := identifyMessage(&entry.Message)
		if entryCount == 0 && identity != first {
			return false
		}
		if entryCount++; s.network.PartitionOf(identity.Recipient) == destination && s.isRetryDue(stream, identity) {
			proof.Last, weight = protocol.EncodeOutboxKey(identity.Recipient, identity.Sequence), max(entryCount, minRetryWeight)
			s.backlog.messages[identity] = pendingMessage{height: entry.BatchHeight, provenPass: stream.pass.number}
			retry.messages = append(retry.messages, identity)
			if s.recordRetry(stream, identity.Recipient, retry.sendTime); s.isOldestPending(identity) {
				outgoing.overdue = append(outgoing.overdue, identity)
			}
		}
		return entryCount < maxProvenEntries
	})
	if err == nil && weight == 0 {
		return 0
	}
	if err == nil {
		proof.Unfinished, err = version.ProveOutbox(proof.First[:], proof.Last[:])
	}
	if key := protocol.EncodeManifestKey(first.Sender); err == nil {
		proof.Manifest, err = s.config.Ledger.Manifest().ProveRange(key, key)
	}
	if err != nil {
		s.config.Logger.Warn("cannot prove unfinished messages", "chain", first.Sender, "error", err)
		return minRetryWeight
	}
	s.sendEnvelope(s.chooseRetryTarget(destination), destination, &outgoing)
	retry.weight = weight
	stream.inFlight = append(stream.inFlight, retry)
	s.counters.CheckpointRetries++
	return weight
}
