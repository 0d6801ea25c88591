package delivery

import (
	"math"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// repairPass is a stream's walk over the pending batches below its head cursor, oldest first. It is the only way
// in which a message is sent late or again: after a leader change, a restore, a lost delivery or a lost ack.
type repairPass struct {
	cursor bundleCursor
	// Once cursor has reached endHeight, a new pass may start. Until then this one follows the head cursor.
	endHeight protocol.BatchHeight
	// loaded holds the batches that were read from the log for the cursor.
	loaded    map[protocol.BatchHeight]*sourceBatch
	isReading bool
	// senders is the work in the batches below cursor that only checkpoints can prove.
	senders senderQueue
}

func (p *repairPass) isFinished() bool {
	return p.cursor.height >= p.endHeight && !p.isReading && p.senders.isEmpty()
}

func (t *stream) startPass() {
	t.repair = repairPass{endHeight: t.head.height, isReading: t.repair.isReading}
}

// advanceRepair sends at most one delivery, and reports whether the pass moved. It
// subtracts the number of messages that it examines from scanBudget.
func (t *stream) advanceRepair(scanBudget *int) bool {
	pass, source := &t.repair, &t.service.batches
	if pass.isReading {
		return false
	}
	if pass.senders.isProving() {
		if t.service.proofs.isPaused {
			return false
		}
		t.sendCheckpointProof(scanBudget)
		return true
	}
	batches := t.queue.listBatchesFrom(pass.cursor.height)
	if len(batches) == 0 || batches[0].height >= t.head.height {
		pass.cursor, pass.loaded = bundleCursor{height: t.head.height}, nil
		return pass.senders.startProving()
	}
	pending := batches[0]
	if pending.height != pass.cursor.height {
		pass.cursor = bundleCursor{height: pending.height}
	}
	if pending.height <= source.unprovableHeight {
		t.collectSenders(pending, scanBudget)
		pass.cursor = bundleCursor{height: pending.height + 1}
		// A new session discards the pass, so its first delivery must not wait for the whole backlog.
		if pass.senders.messageCount >= maxCollectedMessages {
			pass.senders.startProving()
		}
		return true
	}
	// The messages of a provable batch may follow those of the collected senders.
	if pass.cursor.bundle == 0 && pass.senders.isEmpty() && !t.hasSendable(pending, scanBudget) {
		pass.cursor.height++
		return true
	}
	batch := source.findRecentFrom(pending.height)
	if batch == nil || batch.certificate.Header.Height != pending.height {
		batch = pass.loaded[pending.height]
	}
	switch {
	case batch == nil:
		t.readBatches(batches[:min(len(batches), maxReadBatches)])
		return false
	case !t.service.canProveFrom(batch.certificate):
		source.unprovableHeight = pending.height
	case !pass.senders.startProving():
		t.sendBundles(batch, &pass.cursor, false)
	}
	return true
}

// hasSendable remembers a negative result for the session. It also parks the messages for skipped recipients
// until one of those runs again, so that their backlog costs later sessions one step per batch.
func (t *stream) hasSendable(batch *pendingBatch, scanBudget *int) bool {
	*scanBudget--
	if batch.scannedGeneration == t.generation && batch.dueOffset > t.lostOffset {
		return false
	}
	if batch.parkedResumeCount != t.resumeCount {
		batch.parkedCount, batch.parkedResumeCount = 0, t.resumeCount
	}
	dueOffset := int64(math.MaxInt64)
	for index := batch.parkedCount; index < len(batch.identities); index++ {
		*scanBudget--
		identity := batch.identities[index]
		switch message, isSendable := t.findSendable(identity); {
		case isSendable:
			return true
		case message.height == 0 || t.isSkipped(identity.Recipient):
			batch.identities[index], batch.identities[batch.parkedCount] = batch.identities[batch.parkedCount], identity
			batch.parkedCount++
		default:
			dueOffset = min(dueOffset, message.sentOffset)
		}
	}
	batch.scannedGeneration, batch.dueOffset = t.generation, dueOffset
	return false
}

func (t *stream) collectSenders(batch *pendingBatch, scanBudget *int) {
	if !t.hasSendable(batch, scanBudget) {
		return
	}
	identities := batch.identities[batch.parkedCount:]
	*scanBudget -= len(identities)
	t.repair.senders.messageCount += len(identities)
	for _, identity := range identities {
		if _, isSendable := t.findSendable(identity); isSendable {
			t.repair.senders.addSender(identity.Sender)
		}
	}
}

// readBatches continues the pass once batches have been read from the log.
func (t *stream) readBatches(batches []*pendingBatch) {
	s := t.service
	heights, readers := make([]protocol.BatchHeight, len(batches)), make([]func() *sourceBatch, len(batches))
	for index, batch := range batches {
		heights[index], readers[index] = batch.height, s.getBatchReader(batch.height)
	}
	loaded := make(map[protocol.BatchHeight]*sourceBatch, len(batches))
	t.repair.isReading = true
	s.config.Loop.Offload(func() {
		for index, readBatch := range readers {
			loaded[heights[index]] = readBatch()
		}
	}, func() {
		t.repair.isReading = false
		for _, height := range heights {
			if recent := s.batches.findRecentFrom(height); loaded[height] == nil && (recent == nil || recent.certificate.Header.Height != height) {
				s.batches.unprovableHeight = max(s.batches.unprovableHeight, height)
			}
		}
		if t.isSubscribed() {
			t.repair.loaded = loaded
			t.sendDeliveries()
		}
	})
}
