package replica

import (
	"fmt"
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/replica/consensus"
)

// recordCheckIntervals is the number of maintenance intervals for which a recordCheck can delay the signing fence.
const recordCheckIntervals = 6

// recordCheck finds out whether the partition's history contains the batch of the progress record with which the replica
// has started. The highest certificate shows that only up to one batch later. See docs/internals/consensus.md#progress-record.
type recordCheck struct {
	record consensus.ProgressRecord
	// isDone reports a result, or that every peer has answered without one. isReplaced is a result that has not been reported yet.
	isDone, isReplaced bool
	// queriedPeers lists the peers that have been asked for the batch in this pass. The last one may answer
	// until requestDeadline. The next pass omits answeredPeers.
	queriedPeers, answeredPeers []protocol.PublicKey
	requestDeadline             time.Time
	// fenceDeadline is zero until the fence has waited for the result.
	fenceDeadline time.Time
	// isOlder marks a record that is not later than the replica's own, and that the signing fence does not know.
	// It is a sibling's, unless isInherited: an earlier process of this node has then left its check unfinished, or a later record has superseded it.
	isOlder, isInherited bool
	// hasDelayedFence reports that the fence has had sufficient answers since the check has found a conflict.
	hasDelayedFence bool
	// next is the check of another such record, or nil.
	next *recordCheck
}

// startRecordCheck makes record the replica's own. An unfinished check of the previous one
// continues as an inherited one, because a later record does not show that the history has its batch.
func (r *Replica) startRecordCheck(record consensus.ProgressRecord) {
	previous := r.recordCheck
	r.recordCheck = recordCheck{record: record, isDone: record.Height == 0, next: previous.next}
	if previous.record.Height > 0 && previous.record.HeaderHash != record.HeaderHash && (!previous.isDone || previous.isReplaced) {
		previous.isOlder, previous.isInherited = true, true
		r.recordCheck.next = &previous
	}
	r.compareLog(&r.recordCheck)
}

// RestoreLateProgress supplies the valid record that Config.Progress lacks because its read has timed out. It has
// no effect once the replica may have written a record. It is safe for concurrent use.
func (r *Replica) RestoreLateProgress(late consensus.Progress) {
	r.config.Loop.Post(func() {
		r.runTask(func() {
			if r.machine.Fence() != consensus.FenceQuerying {
				return
			}
			if late.Record.Timestamp >= r.recordCheck.record.Timestamp {
				r.startRecordCheck(late.Record)
			} else {
				r.addOlderRecordCheck(late.Record, true)
			}
			r.continueUncheckedRecords(late.Record, true)
			r.machine.RestoreLateProgress(r.config.Loop.Now(), late)
		})
	})
}

// continueUncheckedRecords checks the Unchecked records of record, which is this node's if isInherited, or else a sibling's.
func (r *Replica) continueUncheckedRecords(record consensus.ProgressRecord, isInherited bool) {
	for _, unchecked := range record.Unchecked {
		r.addOlderRecordCheck(unchecked, isInherited)
	}
}

// listUncheckedRecords returns what the next progress record must carry, so that a restart ends no check.
// A sibling reports its older record at every start, and a conflict with one of an earlier epoch stops nothing.
func (r *Replica) listUncheckedRecords() (records []consensus.ProgressRecord) {
	for check := &r.recordCheck; check != nil && len(records) < consensus.MaxUncheckedRecords; check = check.next {
		record, isOpen := check.record, !check.isDone || check.isReplaced
		if isOpen && (!check.isOlder || check.isInherited) && record.Epoch >= r.config.Verifier.LatestEpoch().Epoch && !r.isRecordDiscarded(&record) {
			record.Certificate, record.Unchecked = nil, nil
			records = append(records, record)
		}
	}
	return records
}

// addOlderRecordCheck checks record once per process. The replica's own record can
// be later although the replica has extended a history that lacks the batch of record.
func (r *Replica) addOlderRecordCheck(record consensus.ProgressRecord, isInherited bool) {
	for check := &r.recordCheck; check != nil; check = check.next {
		if check.record.HeaderHash == record.HeaderHash {
			return
		}
	}
	r.recordCheck.next = &recordCheck{record: record, isDone: record.Height == 0, isOlder: true, isInherited: isInherited, next: r.recordCheck.next}
	r.compareLog(r.recordCheck.next)
}

// compareLog compares the record of check with the log, which an earlier process may have extended without passing its fence.
func (r *Replica) compareLog(check *recordCheck) {
	record := &check.record
	if first, last := r.config.Log.Bounds(); record.Height > 0 && last >= first {
		height := min(record.Height+1, last)
		if header, err := r.config.Log.ReadHeader(height); err == nil {
			check.compareHeader(header)
		}
	}
}

// compareHeader must receive only certified headers. A header of an earlier epoch could be forged by retired keys.
func (c *recordCheck) compareHeader(header *protocol.Header) {
	if c.isDone || header.Epoch < c.record.Epoch {
		return
	}
	c.isReplaced = c.record.ConflictsWithHeader(header)
	c.isDone = c.isReplaced || header.Height == c.record.Height+1
}

// isRecordCheckPending reports that the history has passed the recorded batch, and may have replaced it.
func (r *Replica) isRecordCheckPending(check *recordCheck, highest *protocol.Header) bool {
	check.compareHeader(highest)
	return !check.isDone && highest.Height > check.record.Height && !r.isRecordDiscarded(&check.record)
}

func (r *Replica) isRecordDiscarded(record *consensus.ProgressRecord) bool {
	return r.config.Verifier.IsBatchDiscarded(protocol.KnownBatch{Partition: r.config.Partition, Height: record.Height, Timestamp: record.Timestamp})
}

// describeFenceDelay is consensus.Config.DescribeFenceDelay.
func (r *Replica) describeFenceDelay(highest *protocol.Header, hasRunningMembers bool) string {
	now := r.config.Loop.Now()
	if partition, isAwaited := r.recovery.siblings.findAwaitedNode(); isAwaited && highest.Height > 0 && !hasRunningMembers {
		return fmt.Sprintf("every member has restarted, and this validator's node of partition %d may have hosted this partition later", partition)
	}
	for check := &r.recordCheck; check != nil; check = check.next {
		check.hasDelayedFence = check.isReplaced
		// An older record can stay for good, so its check must not delay every rolling restart.
		isPending := r.isRecordCheckPending(check, highest) && (!check.isOlder || !hasRunningMembers)
		if isPending && check.fenceDeadline.IsZero() {
			check.fenceDeadline = now.Add(recordCheckIntervals * r.options.MaintenanceInterval)
		}
		if check.isReplaced || isPending && now.Before(check.fenceDeadline) {
			return fmt.Sprintf("the node compares batch %d of its progress record with the history", check.record.Height)
		}
	}
	return ""
}

// continueRecordCheck runs after each task.
func (r *Replica) continueRecordCheck() {
	for check := &r.recordCheck; check != nil && r.failure == nil; check = check.next {
		r.advanceRecordCheck(check)
	}
}

// advanceRecordCheck asks one peer at a time for a recorded batch that the log will not receive.
func (r *Replica) advanceRecordCheck(check *recordCheck) {
	now := r.config.Loop.Now()
	isPending := r.isRecordCheckPending(check, &r.machine.HighestCertificate().Header)
	// A resume statement that discards an inherited record precedes the fence answers.
	if check.isReplaced && (!check.isInherited || check.hasDelayedFence || r.machine.Fence() != consensus.FenceQuerying) {
		r.reportReplacedRecord(check)
	}
	if !isPending || now.Before(check.requestDeadline) || !r.startup.isRestoring && r.log.NextHeight() <= check.record.Height+1 {
		return
	}
	peers := r.config.Sender.ListPeers()
	for _, isArchive := range []bool{true, false} {
		for _, info := range peers {
			if info.Archive == isArchive && !slices.Contains(check.queriedPeers, info.Key) {
				check.queriedPeers, check.requestDeadline = append(check.queriedPeers, info.Key), now.Add(r.options.MaintenanceInterval)
				peerSource{r, info.Key}.requestRange(protocol.BatchRange{First: check.record.Height, Last: check.record.Height})
				return
			}
		}
	}
	check.isDone = len(check.answeredPeers) == len(check.queriedPeers)
	check.queriedPeers = slices.Clone(check.answeredPeers)
	r.machine.Tick(now)
}

func (r *Replica) handleRecordResponse(from protocol.PublicKey, response *rangeResponse) {
	for check := &r.recordCheck; check != nil; check = check.next {
		r.compareResponse(check, from, response)
	}
}

func (r *Replica) compareResponse(check *recordCheck, from protocol.PublicKey, response *rangeResponse) {
	if check.isDone || response.last != check.record.Height || !slices.Contains(check.queriedPeers, from) || slices.Contains(check.answeredPeers, from) {
		return
	}
	check.answeredPeers = append(check.answeredPeers, from)
	if from == check.queriedPeers[len(check.queriedPeers)-1] {
		check.requestDeadline = time.Time{}
	}
	if len(response.batches) == 0 {
		return
	}
	certificate, err := codec.Decode[protocol.Certificate](response.batches[len(response.batches)-1].Certificate)
	if err != nil || certificate.Header.Partition != r.config.Partition {
		return
	}
	if certificate.Header.ComputeHash() == check.record.HeaderHash {
		check.isDone = true
		r.machine.Tick(r.config.Loop.Now())
	} else if certificate.Header.Height == check.record.Height && r.config.Verifier.VerifyCertificate(certificate) == nil {
		check.compareHeader(&certificate.Header)
	}
}

// reportReplacedRecord refuses the history, unless retired keys may have certified the recorded batch.
func (r *Replica) reportReplacedRecord(check *recordCheck) {
	record := &check.record
	check.isReplaced = false
	if r.isRecordDiscarded(record) {
		return
	}
	err := fmt.Errorf("this validator once logged batch %s in epoch %d, which the other nodes have replaced: audit the loss",
		protocol.KnownBatch{Height: record.Height, Timestamp: record.Timestamp}, record.Epoch)
	remedyErr := fmt.Errorf("%w, then delete this partition's progress file beside key_file and restart", err)
	switch {
	case check.isInherited && record.Epoch >= r.config.Verifier.LatestEpoch().Epoch:
		r.stopPartition(remedyErr)
	case check.isOlder && record.Epoch >= r.config.Verifier.LatestEpoch().Epoch:
		r.stopPartition(fmt.Errorf("%w, then delete this partition's progress file on the validator's other nodes, and restart those and this one", err))
	case r.machine.Fence() == consensus.FenceQuerying && record.Epoch >= r.config.Verifier.LatestEpoch().Epoch:
		r.machine.MarkRecordReplaced(r.config.Loop.Now())
	case record.Epoch >= r.config.Verifier.LatestEpoch().Epoch:
		// Later batches have overwritten the record, and the next start must find the conflict again.
		if r.config.RecordProgress != nil {
			r.log.PinProgress(*record)
		}
		r.log.RunWhenDurable(func() { r.stopPartition(remedyErr) })
	default:
		r.config.Logger.Error("the history lacks a batch of an earlier committee", "error", err)
	}
}
