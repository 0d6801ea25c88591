package delivery

import (
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// senderQueue holds chains whose messages need a checkpoint proof. They are collected first and
// then proven in chain order, so that neighbours share a certificate and the pages of the manifest.
type senderQueue struct {
	collected, remaining []protocol.ChainID
	// messageCount is the number of messages in the batches from which senders were collected.
	messageCount int
	// next is where the proofs of remaining[0] continue.
	next outboxPosition
}

type outboxPosition struct {
	recipient protocol.ChainID
	sequence  protocol.Sequence
}

func (q *senderQueue) isEmpty() bool   { return len(q.collected)+len(q.remaining) == 0 }
func (q *senderQueue) isProving() bool { return len(q.remaining) > 0 }

func (q *senderQueue) addSender(id protocol.ChainID) {
	if len(q.collected) == 0 || q.collected[len(q.collected)-1] != id {
		q.collected = append(q.collected, id)
	}
}

// startProving reports whether any sender was collected.
func (q *senderQueue) startProving() bool {
	slices.Sort(q.collected)
	*q = senderQueue{remaining: slices.Compact(q.collected)}
	return q.isProving()
}

// checkpointBuilder is a checkpoint proof under construction.
type checkpointBuilder struct {
	proof                  CheckpointProof
	mask                   messageMask
	entryCount, proofBytes int
}

// sendCheckpointProof proves the sendable messages of the next senders, as far as their checkpoints cover them.
// If a read fails, the messages count as sent, and loss detection or another provider repeats them.
func (t *stream) sendCheckpointProof(scanBudget *int) {
	s, queue := t.service, &t.repair.senders
	if !s.canProveFrom(s.tip) {
		*queue = senderQueue{}
		return
	}
	startTime := s.config.Loop.Now()
	defer s.recordProofTime(t.destination, startTime)
	var builder checkpointBuilder
	var err error
	for err == nil && queue.isProving() && *scanBudget > 0 && builder.canAddSender(s, queue.remaining[0]) {
		var isComplete bool
		isComplete, err = t.proveSender(&builder, scanBudget)
		if !isComplete && err == nil {
			break
		}
		queue.remaining, queue.next = queue.remaining[1:], outboxPosition{}
		if s.isProofSliceUsed(s.config.Loop.Now().Sub(startTime)) {
			break
		}
	}
	if err == nil && len(builder.proof.Senders) == 0 {
		return
	}
	if err == nil {
		builder.proof.Manifest, err = s.config.Ledger.Manifest().ProveRange(builder.proof.getManifestRange())
	}
	if err != nil {
		s.config.Logger.Warn("cannot prove unfinished messages", "destination", t.destination, "error", err)
		return
	}
	s.counters.CheckpointRetries++
	t.sendDelivery(Delivery{Certificate: *s.tip, Checkpoint: &builder.proof}, &builder.mask, 0, true)
}

func (b *checkpointBuilder) canAddSender(s *Service, id protocol.ChainID) bool {
	if len(b.proof.Senders) == 0 {
		return true
	}
	if len(b.proof.Senders) == maxProvenSenders || b.entryCount >= maxProvenEntries || b.proofBytes >= maxProvenBytes {
		return false
	}
	_, last := b.proof.getManifestRange()
	gap := 0
	err := s.config.Ledger.Manifest().IterateRange(last, protocol.EncodeManifestKey(id), func(_, _ []byte) bool {
		gap++
		return gap <= maxManifestGap
	})
	return err == nil && gap <= maxManifestGap
}

// proveSender adds one range of the first remaining sender's unfinished record to builder, and reports whether it reached the end.
func (t *stream) proveSender(builder *checkpointBuilder, scanBudget *int) (isComplete bool, err error) {
	queue := &t.repair.senders
	*scanBudget--
	version, block, readErr := t.service.config.Ledger.ReadCheckpoint(queue.remaining[0])
	if readErr != nil {
		return true, nil //nolint:nilerr // The chain has no checkpoint yet, or is not running here. A later pass tries again.
	}
	proof, isComplete := SenderProof{Block: *block}, true
	// The range starts and ends with a selected message. unselectedCount of the destination's follow the latest one.
	rangeCount, provenCount, unselectedCount := 0, 0, 0
	var channelStart protocol.Ack
	err = version.IterateOutbox(queue.next.recipient, queue.next.sequence, func(entry *protocol.OutboxEntry) bool {
		identity := identifyMessage(&entry.Message)
		if builder.entryCount+rangeCount >= maxProvenEntries || *scanBudget < -maxProvenEntries {
			queue.next, isComplete = outboxPosition{identity.Recipient, identity.Sequence}, false
			return false
		}
		*scanBudget--
		isForDestination := t.service.network.PartitionOf(identity.Recipient) == t.destination
		if channelStart.Sequence == 0 || identity.Recipient != channelStart.Recipient {
			channelStart = identity
		}
		if rangeCount == 0 && identity.Sequence >= channelStart.Sequence+seekThresholdMessages &&
			(!isForDestination || t.isSkipped(identity.Recipient)) {
			queue.next, isComplete = outboxPosition{recipient: identity.Recipient + 1}, false
			return false
		}
		var message pendingMessage
		isSendable := false
		if isForDestination {
			message, isSendable = t.findSendable(identity)
		}
		switch {
		case isSendable:
			proof.Last = protocol.EncodeOutboxKey(identity.Recipient, identity.Sequence)
			if rangeCount == 0 {
				proof.First = proof.Last
			}
			for ; unselectedCount > 0; unselectedCount-- {
				builder.mask.appendBit(false)
			}
			builder.mask.appendBit(true)
			t.markSent(identity, message)
			provenCount = rangeCount + 1
		case rangeCount == 0:
			return true
		case isForDestination:
			unselectedCount++
		}
		rangeCount++
		return true
	})
	if err != nil || provenCount == 0 {
		return isComplete, err
	}
	proof.Unfinished, err = version.ProveOutbox(proof.First[:], proof.Last[:])
	for _, page := range proof.Unfinished.Pages {
		builder.proofBytes += len(page)
	}
	builder.proof.Senders, builder.entryCount = append(builder.proof.Senders, proof), builder.entryCount+provenCount
	return isComplete, err
}
