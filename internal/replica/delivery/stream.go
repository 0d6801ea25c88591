package delivery

import (
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// stream is the provider's end of the traffic to one destination. It talks only to its own validator's node
// for the destination, which leads there or is a proxy for the leader.
//
// Two cursors share the window equally. The head cursor follows the new batches, with their acks and each
// sender's share of messages. The repair cursor sends every other message that is due. So a backlog delays only
// its own channels, and never starves.
type stream struct {
	service     *Service
	destination protocol.PartitionID
	queue       *messageQueue

	// session is 0 without a subscriber.
	session     uint64
	renewalTick int
	// generation changes with the session and with skippedRecipients.
	generation int
	// skippedRecipients outlasts the session. resumeCount counts the subscriptions that removed a chain from it.
	skippedRecipients []protocol.ChainID
	resumeCount       int
	// isStepScheduled is set while the repair loop waits for its next scan budget.
	isStepScheduled bool

	// These offsets ascend across sessions. The subscriber's are lower by baseOffset.
	baseOffset, sentOffset, releasedOffset, limitOffset int64
	// A pending message is due if its sentOffset is at most lostOffset, which is at least startOffset.
	startOffset, lostOffset int64
	lossSample              lossSample

	head   bundleCursor
	repair repairPass
	// headLead is the weight that the head cursor has sent beyond the repair cursor while both had work.
	headLead int64
}

// bundleCursor is a position in the bundles for one destination.
type bundleCursor struct {
	height protocol.BatchHeight
	// bundle counts from the destination's first one.
	bundle int
}

// lossSample is the state of a stream at a certified time.
type lossSample struct {
	time                        protocol.Timestamp
	releasedOffset, ackedOffset int64
}

func (t *stream) isSubscribed() bool { return t.session != 0 && !t.service.isClosed }

func (s *Service) handleSubscription(request *subscription) {
	t := &s.streams[request.partition]
	if request.session == 0 {
		t.endSession()
		return
	}
	if request.session != t.session {
		t.startSession(request)
	}
	if !slices.Equal(request.skippedRecipients, t.skippedRecipients) {
		previous := t.skippedRecipients
		t.skippedRecipients = request.skippedRecipients
		t.generation++
		if slices.ContainsFunc(previous, func(id protocol.ChainID) bool { return !t.isSkipped(id) }) {
			t.resumeCount++
		}
	}
	t.renewalTick = s.tickCount
	t.releasedOffset = min(max(t.releasedOffset, t.baseOffset+request.releasedOffset), t.sentOffset)
	t.limitOffset = min(max(t.limitOffset, t.baseOffset+request.limitOffset), t.releasedOffset+maxWindow)
	t.sendDeliveries()
	s.sendMessage(s.config.Self, t.destination, kindStreamStatus, &streamStatus{
		streamHeader: t.newHeader(), hasBacklog: t.sentOffset >= t.limitOffset || t.repair.isReading || s.proofs.isPaused && t.repair.senders.isProving(),
		isStale: t.destination != s.config.Partition && (!s.hasRecentBatch() || !s.isVoting(s.config.Self)),
	})
}

// startSession continues the subscriber's numbering, so a restarted provider needs no new session.
func (t *stream) startSession(request *subscription) {
	t.session, t.baseOffset, t.headLead, t.lossSample = request.session, t.sentOffset-request.offset, 0, lossSample{time: t.service.tip.Header.Timestamp}
	t.startOffset, t.lostOffset, t.releasedOffset, t.limitOffset = t.sentOffset, t.sentOffset, t.sentOffset, t.sentOffset
	t.generation++
	t.head = bundleCursor{height: t.service.tip.Header.Height + 1}
	if first := t.service.batches.findRecent(func(header *protocol.Header) bool { return header.Timestamp >= request.ackCursor }); first != nil {
		t.head.height = first.certificate.Header.Height
	}
	// A recent message that the previous session did not deliver must not fall behind a backlog.
	if oldest := t.service.batches.findRecentFrom(0); oldest != nil {
		if recent := t.queue.listBatchesFrom(oldest.certificate.Header.Height); len(recent) > 0 && len(recent) < len(t.queue.batches) {
			t.head.height = min(t.head.height, recent[0].height)
		}
	}
	t.startPass()
}

func (t *stream) endSession() {
	t.session = 0
	t.startPass()
}

func (t *stream) newHeader() streamHeader {
	return streamHeader{t.service.config.Partition, t.session, t.sentOffset - t.baseOffset}
}

func (t *stream) runTick() {
	switch tickCount := t.service.tickCount; {
	case !t.isSubscribed():
	case tickCount-t.renewalTick > leaseTicks:
		t.endSession()
	default:
		if tickCount%renewalTicks == 0 && t.repair.isFinished() {
			t.startPass()
		}
		t.sendDeliveries()
	}
}

// detectLoss raises lostOffset once per interval of certified time. The destination takes deliveries in order and acks
// return in order, so while acks arrive, only messages sent before an acknowledged one are lost. The rest are queued.
func (t *stream) detectLoss() {
	now, sample := t.service.tip.Header.Timestamp, t.lossSample
	if now.Sub(sample.time) < t.service.config.Options.RetryInterval {
		return
	}
	lostOffset := sample.releasedOffset
	if t.queue.ackTime > sample.time {
		lostOffset = min(lostOffset, sample.ackedOffset)
	}
	t.lostOffset, t.lossSample = max(t.lostOffset, lostOffset), lossSample{now, t.releasedOffset, t.queue.ackedOffset}
	if t.repair.isFinished() {
		t.startPass()
	}
}

// sendDeliveries advances both cursors as far as the window allows.
func (t *stream) sendDeliveries() {
	scanBudget := maxScannedMessages
	for canAdvanceHead, canRepair := true, true; t.sentOffset < t.limitOffset && (canAdvanceHead || canRepair); {
		previousOffset := t.sentOffset
		if canRepair && (!canAdvanceHead || t.headLead >= 0) {
			canRepair = scanBudget > 0 && t.advanceRepair(&scanBudget)
			t.headLead -= t.sentOffset - previousOffset
		} else {
			canAdvanceHead = t.advanceHead()
			canRepair = canRepair || canAdvanceHead
			t.headLead += t.sentOffset - previousOffset
		}
		if !canAdvanceHead || !canRepair {
			t.headLead = 0
		}
	}
	if scanBudget <= 0 && !t.isStepScheduled {
		t.isStepScheduled = true
		t.service.config.Loop.Schedule(t.service.config.Options.RetryInterval/stepsPerInterval, t.runScheduledStep)
	}
}

func (t *stream) runScheduledStep() {
	t.isStepScheduled = false
	if t.isSubscribed() {
		t.sendDeliveries()
	}
}

// advanceHead sends at most one delivery, and reports whether the cursor moved.
// Batches that have left memory are skipped: the repair cursor covers their messages, and so their acks.
func (t *stream) advanceHead() bool {
	batch := t.service.batches.findRecentFrom(t.head.height)
	if batch == nil {
		return false
	}
	if height := batch.certificate.Header.Height; height != t.head.height {
		t.head = bundleCursor{height: height}
	}
	if start, end := batch.findBundles(t.destination); start == end || !t.service.canProveFrom(batch.certificate) {
		t.head = bundleCursor{height: t.head.height + 1}
	} else {
		t.sendBundles(batch, &t.head, true)
	}
	return true
}

// sendBundles sends the next run of bundles that have something due, and moves cursor beyond it.
func (t *stream) sendBundles(batch *sourceBatch, cursor *bundleCursor, isHead bool) {
	first, end := batch.findBundles(t.destination)
	var mask messageMask
	start, stop, ackCount, latestOffset := first+cursor.bundle, first+cursor.bundle, 0, int64(0)
	for ; stop < end && stop-start < maxDeliveryBundles; stop++ {
		bundle := &batch.bundles[stop]
		for index := range bundle.Messages {
			identity := identifyMessage(&bundle.Messages[index])
			message, isDue := t.findSendable(identity)
			isDue = isDue && (!isHead || !message.isExcess)
			mask.appendBit(isDue)
			if isDue {
				latestOffset = max(latestOffset, message.sentOffset)
				t.markSent(identity, message)
			}
		}
		ackCount += len(bundle.Acks)
		if mask.selectedCount == 0 && (!isHead || ackCount == 0) {
			start, ackCount, mask = stop+1, 0, messageMask{bits: mask.bits[:0]}
		}
	}
	cursor.bundle = stop - first
	if stop == end {
		*cursor = bundleCursor{height: cursor.height + 1}
	}
	if latestOffset > 0 {
		t.service.counters.BatchRetries++
	}
	if start < stop {
		t.sendDelivery(batch.proveBundles(start, stop), &mask, ackCount, latestOffset > t.startOffset || t.isPassedOver(&batch.certificate.Header))
	}
}

// isPassedOver reports that the acks for a batch, if it was consumed, are not merely on their way.
func (t *stream) isPassedOver(header *protocol.Header) bool {
	now, interval := t.service.tip.Header.Timestamp, t.service.config.Options.RetryInterval
	return now.Sub(header.Timestamp) >= interval/2 && (header.Height < t.queue.getServedHeight() || now.Sub(t.queue.ackTime) >= interval)
}

func (t *stream) sendDelivery(delivery Delivery, mask *messageMask, ackCount int, repeatsAcks bool) {
	const fixedBytes, typicalMessageBytes, typicalAckBytes = 3 << 10, 48, 10
	payload := append(make([]byte, 0, fixedBytes+typicalMessageBytes*mask.totalCount+typicalAckBytes*ackCount), byte(kindDelivery))
	payload = (&envelope{t.newHeader(), repeatsAcks, mask.bits, delivery}).AppendTo(payload)
	t.sentOffset += computeWeight(mask.selectedCount+ackCount, len(payload))
	t.service.config.Send(t.service.config.Self, t.destination, payload)
}

// markSent records that the next delivery has the message.
func (t *stream) markSent(identity protocol.Ack, message pendingMessage) {
	message.sentOffset = t.sentOffset + 1
	t.service.backlog.messages[identity] = message
}

func (t *stream) isSkipped(recipient protocol.ChainID) bool {
	_, found := slices.BinarySearch(t.skippedRecipients, recipient)
	return found
}

// findSendable reports whether a message is due, and the destination can consume it after what the stream has sent.
func (t *stream) findSendable(identity protocol.Ack) (message pendingMessage, isSendable bool) {
	message, isPending := t.service.backlog.messages[identity]
	if !isPending || message.sentOffset > t.lostOffset || t.isSkipped(identity.Recipient) {
		return message, false
	}
	if message.sentOffset > t.startOffset && !t.service.config.Ledger.IsRunning(identity.Sender) {
		return message, false // It may be pending only because its sender takes no ack.
	}
	identity.Sequence--
	previous, isPending := t.service.backlog.messages[identity]
	return message, !isPending || previous.sentOffset > t.lostOffset
}
