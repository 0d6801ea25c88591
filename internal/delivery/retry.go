package delivery

import (
	"maps"
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// retrySchedule visits each chain whose outbox may be non-empty once per retry
// interval, for as long as it is. Every node scans, so that all report a stall.
// The leader, and one member at a time in rotation, also send.
type retrySchedule struct {
	queue   []scheduledVisit
	tracked map[protocol.ChainID]bool
	overdue map[protocol.ChainID]*scanProgress
	// batches holds the batches that are to be sent again.
	batches map[protocol.BatchHeight]*batchRetry
	// byteBudget is what retries may still send. An excess carries over to later ticks.
	byteBudget int
	isReading  bool
	counters   Status
}

type batchRetry struct {
	destinations [protocol.MaxPartitions]bool
	overdue      map[protocol.Ack]bool
}

// retriedEntry is an outbox entry to send again. isOldest marks the first of its channel.
type retriedEntry struct {
	*protocol.OutboxEntry
	isOldest bool
}

type scheduledVisit struct {
	chain protocol.ChainID
	due   time.Time
}

// scanProgress follows an outbox with overdue entries, which may take several visits to read.
type scanProgress struct {
	nextRecipient protocol.ChainID
	// oldest is the oldest overdue timestamp of the previous pass and the current one.
	oldest, oldestInPass protocol.Timestamp
}

func newRetrySchedule() retrySchedule {
	return retrySchedule{
		tracked: map[protocol.ChainID]bool{}, overdue: map[protocol.ChainID]*scanProgress{},
		batches: map[protocol.BatchHeight]*batchRetry{},
	}
}

func (r *retrySchedule) trackSender(id protocol.ChainID, due time.Time) {
	if !r.tracked[id] {
		r.tracked[id] = true
		r.queue = append(r.queue, scheduledVisit{id, due})
	}
}

func (r *retrySchedule) isVisitDue(now time.Time) bool {
	return len(r.queue) > 0 && !r.queue[0].due.After(now)
}

// TrackSender starts retries for a chain whose outbox was rebuilt.
func (s *Service) TrackSender(id protocol.ChainID) { s.retries.trackSender(id, s.config.Loop.Now()) }

func (s *Service) runRetryTick() {
	if s.closed {
		return
	}
	retries, now, interval := &s.retries, s.config.Loop.Now(), s.config.Options.RetryInterval
	isSending := s.isRetryTurn(now) && !s.config.Faults.IsDeliveryHeld()
	retries.byteBudget = min(retries.byteBudget, 0) + maxRetryTickBytes
	s.probes.advanceWindow(now, interval)
	s.misdirected.dropOldest(now.Add(-s.config.Options.Retention))
	for scanned := 0; scanned < maxScannedEntries && retries.byteBudget > 0 && retries.isVisitDue(now); {
		scanned += 1 + s.visitNextSender(now, isSending)
	}
	s.retryBatches()
	s.config.Loop.Schedule(interval/ticksPerRetryInterval, s.runRetryTick)
}

// visitNextSender scans the chain at the head of the queue, which stays there
// until its whole outbox has been read. It returns the number of entries read.
func (s *Service) visitNextSender(now time.Time, isSending bool) (count int) {
	retries, interval := &s.retries, s.config.Options.RetryInterval
	id := retries.queue[0].chain
	switch sender, err := s.config.Ledger.ReadChainOrPlaceholder(id); {
	case err != nil: // The chain is not running here. Other validators retry for it.
	case sender.OutboxCount() == 0:
		delete(retries.tracked, id)
		delete(retries.overdue, id)
		retries.queue = retries.queue[1:]
		return 0
	default:
		var entries []*protocol.OutboxEntry
		if entries, count = s.scanOutbox(sender, protocol.NewTimestamp(now.Add(-interval))); isSending {
			s.retryEntries(id, s.limitEntries(entries, now))
		}
	}
	if count < maxScannedChainEntries {
		retries.queue = append(retries.queue[1:], scheduledVisit{id, now.Add(interval)})
	}
	return count
}

func (s *Service) isRetryTurn(now time.Time) bool {
	// A turn lasts two intervals, so that it includes a visit of every chain.
	turn := now.UnixNano()/int64(2*s.config.Options.RetryInterval) + int64(s.config.Partition)
	members := s.config.Verifier.LatestEpoch().Members
	return s.isLeader() || members[turn%int64(len(members))].Key == s.config.Self
}

// chooseRetryTarget alternates at random between the known leader and a
// forwarder, so that delivery does not depend on a correct route.
func (s *Service) chooseRetryTarget(partition protocol.PartitionID) protocol.PublicKey {
	const forwarderOdds = 4
	if s.config.Rand.IntN(forwarderOdds) == 0 {
		return s.chooseForwarder(partition)
	}
	return s.findLeader(partition)
}

// scanOutbox continues the pass over an outbox. It returns the entries of the
// channels whose first entry is not newer than deadline, and how many it read.
func (s *Service) scanOutbox(sender *chain.Chain, deadline protocol.Timestamp) (entries []*protocol.OutboxEntry, count int) {
	progress := s.retries.overdue[sender.ID()]
	if progress == nil {
		progress = &scanProgress{}
	}
	var first *protocol.OutboxEntry
	err := sender.IterateOutbox(progress.nextRecipient, 0, func(entry *protocol.OutboxEntry) bool {
		if first == nil || first.Message.Recipient != entry.Message.Recipient {
			first = entry
		}
		if first.Timestamp <= deadline {
			entries = append(entries, entry)
			progress.oldestInPass = selectOlder(progress.oldestInPass, first.Timestamp)
		}
		count++
		return count < maxScannedChainEntries
	})
	if err != nil {
		s.config.Logger.Warn("cannot read outbox", "chain", sender.ID(), "error", err)
	}
	if count == maxScannedChainEntries {
		// The rest of this channel cannot be consumed before the entries just read.
		progress.nextRecipient, progress.oldest = first.Message.Recipient+1, selectOlder(progress.oldest, progress.oldestInPass)
	} else {
		*progress = scanProgress{oldest: progress.oldestInPass}
	}
	if s.retries.overdue[sender.ID()] = progress; *progress == (scanProgress{}) {
		delete(s.retries.overdue, sender.ID())
	}
	return entries, count
}

// selectOlder returns the older of two timestamps, of which 0 means none.
func selectOlder(a, b protocol.Timestamp) protocol.Timestamp {
	if a == 0 || b == 0 {
		return max(a, b)
	}
	return min(a, b)
}

// limitEntries chooses which overdue entries of one outbox to send. A channel's
// first retry is complete. Later ones are subject to the probeLimiter.
func (s *Service) limitEntries(entries []*protocol.OutboxEntry, now time.Time) (limited []retriedEntry) {
	firstRetryStart := protocol.NewTimestamp(now.Add(-2 * s.config.Options.RetryInterval))
	remainingCount := 0
	for index, entry := range entries {
		recipient := entry.Message.Recipient
		isOldest := index == 0 || entries[index-1].Message.Recipient != recipient
		if isOldest && entry.Timestamp > firstRetryStart {
			remainingCount = maxScannedChainEntries
		} else if isOldest {
			remainingCount = s.probes.reserveEntries(recipient, s.network.PartitionOf(recipient), s.config.Rand)
		}
		if remainingCount > 0 {
			limited, remainingCount = append(limited, retriedEntry{entry, isOldest}), remainingCount-1
		}
	}
	return limited
}

// retryEntries proves each entry through its batch while every log must hold
// that batch, and through the sender's checkpoint afterwards.
func (s *Service) retryEntries(sender protocol.ChainID, entries []retriedEntry) {
	var covered []retriedEntry
	for _, entry := range entries {
		if entry.BatchHeight < s.tip.Header.ReplayFrom || entry.BatchHeight <= s.unprovableHeight {
			covered = append(covered, entry)
			continue
		}
		retry := s.retries.batches[entry.BatchHeight]
		if retry == nil {
			retry = &batchRetry{overdue: map[protocol.Ack]bool{}}
			s.retries.batches[entry.BatchHeight] = retry
		}
		retry.destinations[s.network.PartitionOf(entry.Message.Recipient)] = true
		if entry.isOldest {
			retry.overdue[identifyMessage(&entry.Message)] = true
		}
	}
	if len(covered) == 0 {
		return
	}
	if err := s.sendCheckpointProofs(sender, covered); err != nil {
		s.config.Logger.Warn("cannot prove unfinished messages", "chain", sender, "error", err)
	}
}

// sendCheckpointProofs sends proofs of the ranges of the unfinished record that
// hold entries, which must be in key order.
func (s *Service) sendCheckpointProofs(sender protocol.ChainID, entries []retriedEntry) error {
	version, block, err := s.config.Ledger.ReadCheckpoint(sender)
	if err != nil {
		return err
	}
	proof := CheckpointProof{Block: *block}
	manifestKey := protocol.EncodeManifestKey(sender)
	if proof.Manifest, err = s.config.Ledger.Manifest().ProveRange(manifestKey, manifestKey); err != nil {
		return err
	}
	entries = slices.DeleteFunc(entries, func(entry retriedEntry) bool { return entry.BlockHeight > block.Height })
	for len(entries) > 0 {
		// The record also holds entries that were acknowledged since, so it decides where a range ends.
		proof.First = encodeEntryKey(entries[0].OutboxEntry)
		limit, count := proof.First, 0
		err := version.IterateOutbox(entries[0].Message.Recipient, entries[0].Message.Sequence, func(entry *protocol.OutboxEntry) bool {
			limit, count = encodeEntryKey(entry), count+1
			return count < maxProvenEntries
		})
		if err != nil {
			return err
		}
		end := 1
		for proof.Last = proof.First; end < len(entries); end++ {
			key := encodeEntryKey(entries[end].OutboxEntry)
			if slices.Compare(key[:], limit[:]) > 0 {
				break
			}
			proof.Last = key
		}
		if proof.Unfinished, err = version.ProveOutbox(proof.First[:], proof.Last[:]); err != nil {
			return err
		}
		s.sendCheckpointProof(&proof, entries[:end])
		entries = entries[end:]
	}
	return nil
}

// sendCheckpointProof sends proof to the partition of each of the entries that it covers.
func (s *Service) sendCheckpointProof(proof *CheckpointProof, entries []retriedEntry) {
	overdue := map[protocol.PartitionID][]protocol.Ack{}
	for _, entry := range entries {
		destination := s.network.PartitionOf(entry.Message.Recipient)
		identities := overdue[destination]
		if entry.isOldest {
			identities = append(identities, identifyMessage(&entry.Message))
		}
		overdue[destination] = identities
	}
	for _, destination := range slices.Sorted(maps.Keys(overdue)) {
		outgoing := envelope{overdue: overdue[destination], delivery: Delivery{Certificate: *s.tip, Checkpoint: proof}}
		s.retries.byteBudget -= s.sendEnvelope(s.chooseRetryTarget(destination), destination, &outgoing)
		s.retries.counters.CheckpointRetries++
	}
}

func encodeEntryKey(entry *protocol.OutboxEntry) [16]byte {
	return protocol.EncodeOutboxKey(entry.Message.Recipient, entry.Message.Sequence)
}

// retryBatches reads the oldest requested batches from the log and sends them again.
func (s *Service) retryBatches() {
	retries := &s.retries
	if retries.isReading || len(retries.batches) == 0 {
		return
	}
	heights := slices.Sorted(maps.Keys(retries.batches))
	heights = heights[:min(len(heights), maxRetriedBatches)]
	sources := make([]sourceBatch, len(heights))
	retries.isReading = true
	s.config.Loop.Offload(func() {
		for index, height := range heights {
			// The log holds fetched certificates whose votes were never checked.
			batch, err := s.config.ReadBatch(height)
			if err == nil && s.config.Verifier.VerifyCertificate(batch.Certificate) == nil {
				sources[index] = newSourceBatch(batch)
			}
		}
	}, func() {
		retries.isReading = false
		for index, height := range heights {
			// The first is sent whatever the budget, so checkpoint proofs cannot starve batches.
			if index > 0 && retries.byteBudget <= 0 {
				break
			}
			s.resendBatch(height, sources[index], retries.batches[height])
			delete(retries.batches, height)
		}
	})
}

func (s *Service) resendBatch(height protocol.BatchHeight, source sourceBatch, retry *batchRetry) {
	switch {
	case s.closed:
	case source.certificate == nil || !s.network.IsEpochAccepted(source.certificate.Header.Epoch, s.describeNextBatch()):
		s.unprovableHeight = max(s.unprovableHeight, height)
	default:
		isSelected := func(destination protocol.PartitionID) bool { return retry.destinations[destination] }
		s.retries.byteBudget -= s.sendBundles(source, isSelected, s.chooseRetryTarget, retry.overdue)
		s.retries.counters.BatchRetries++
	}
}
