package replica

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/recovery"
	"github.com/corvane-pay/cairn/internal/replica/consensus"
)

// maxFailedPasses is the number of passes over all peers after which a missing batch is reported.
const maxFailedPasses = 20

// Status is a snapshot of a Replica, taken after each batch and each MaintenanceInterval.
type Status struct {
	Partition protocol.PartitionID
	Phase     Phase
	// Serving reports that the replica answers reads.
	Serving bool
	// Applied is the certificate of the ledger's latest batch, or nil before the pivot.
	Applied     *protocol.Certificate
	appliedTime time.Time
	// certifiedUncovered is the ledger's own OldestUncovered. See clampOldestUncovered.
	certifiedUncovered protocol.Timestamp
	// Lag is the certified time from Applied to the highest known certificate. It is 0 outside PhaseReplaying.
	Lag time.Duration
	// Staleness, if not nil, says why a serving replica's state is not current.
	Staleness error
	// AppliedHeight also advances during the replay below the pivot.
	AppliedHeight protocol.BatchHeight
	// FirstLogHeight and LastLogHeight bound the batches on disk.
	FirstLogHeight, LastLogHeight protocol.BatchHeight
	// IntactRanges holds the batches that count as a copy of history. MissingRanges
	// holds those that the log must have and cannot read. The rest are not verified yet.
	IntactRanges, MissingRanges protocol.BatchRanges
	// UnverifiedRanges holds the batches of the log whose checksums or votes have yet to be checked.
	UnverifiedRanges protocol.BatchRanges
	// ConfirmedRanges holds the batches that were read back from a history store.
	ConfirmedRanges protocol.BatchRanges
	// ArchiveCount is the number of configured archives.
	ArchiveCount int
	// StoredHeight is the last batch that is known to be in a history store. It is nil without a store.
	StoredHeight *protocol.BatchHeight
	// ArchivedHeight is the height up to which the log is not needed as history.
	ArchivedHeight protocol.BatchHeight
	// ForkHeight, if not nil, is the last batch before those that retired keys have certified. See RemoveForkedBatches.
	ForkHeight        *protocol.BatchHeight
	PendingOperations int
	// ForgedProposals counts the proposals rejected for an invalid signature of an operation.
	ForgedProposals uint64
	// Equivocations counts the conflicting proposals and votes received.
	Equivocations     uint64
	UnavailableChains []engine.UnavailableChain

	Consensus consensus.Status
	Ledger    engine.Status
	// Inbox is zero before protocol version 4. Delivery.OldestUndelivered covers its overdue messages too.
	Inbox    engine.InboxStatus
	Delivery engine.StreamStatus
	Restore  engine.RestoreProgress
	Traffic  Traffic
	// TypicalBatch is zero unless the replica participates.
	TypicalBatch TypicalBatch

	// RecoveryCause is the result of the recovery rule: for this partition in consensus.FenceQuerying, and then for all.
	RecoveryCause recovery.Cause
	// Suspension, if not nil, says why a member casts no vote although its own signing fence has a result.
	Suspension error
	// Err says why the partition is stopped, or cannot proceed without an operator.
	Err error
}

// Status returns the latest snapshot, with the Staleness at the time of the call. The caller must not modify it.
func (r *Replica) Status() *Status {
	status := r.status.Load()
	// The replica can start to serve between two snapshots.
	if !status.Serving && (status.Applied == nil || r.servingLedger.Load() == nil) {
		return status
	}
	err := r.checkFreshness(status)
	if err == nil {
		return status
	}
	stale := *status
	stale.Staleness = err
	if stale.Phase == PhaseReady {
		stale.Phase = PhaseStale
	}
	return &stale
}

func (r *Replica) publishStatus() {
	status := &Status{
		Partition: r.config.Partition, Phase: r.getPhase(), Serving: r.isServing(), Applied: r.follower.applied,
		PendingOperations: r.mempool.CountOperations(), Equivocations: r.equivocationCount, Traffic: r.traffic,
		ForgedProposals: r.signatures.forgedProposalCount,
		Consensus:       r.machine.Status(), Restore: r.engine.Progress(), Err: cmp.Or(r.failure, r.checkFork(), r.machine.Err(), r.checkNextBatchAvailable()),
		ForkHeight: r.getForkHeight(),
	}
	status.FirstLogHeight, status.LastLogHeight = r.config.Log.Bounds()
	status.IntactRanges, status.MissingRanges = r.listLogRanges()
	if r.config.Archive && r.isTipInRetiredEpoch() || r.fork.isRefuted {
		status.IntactRanges = nil
	} else {
		status.UnverifiedRanges = r.refiller.storedVotes.getIntegrity().Unverified
	}
	status.StoredHeight, status.ArchiveCount = r.findStoredHeight(), r.retention.archiveCount
	if r.config.History != nil {
		status.ConfirmedRanges = r.config.History.ListCopiedRanges()
	}
	status.ArchivedHeight = min(r.findArchivedHeight(), status.LastLogHeight)
	if r.ledger != nil {
		status.Ledger, status.AppliedHeight, status.UnavailableChains = r.ledger.Status(), r.ledger.NextHeight()-1, r.unavailableChains
		status.clampOldestUncovered(r.status.Load(), r.config.Loop.Now())
	} else if r.stage == stageClosed {
		status.UnavailableChains = slices.DeleteFunc(slices.Clone(r.unavailableChains), func(chain engine.UnavailableChain) bool { return chain.State != engine.StateStopped })
	}
	if r.isParticipating() {
		status.Delivery, status.TypicalBatch = r.delivery.Status(), r.policy.GetTypicalBatch()
	}
	if streams, hasStreams := r.ledger.(engine.StreamReader); hasStreams {
		status.setInbox(streams.DescribeInbox())
	}
	if status.Err == nil && r.fetcher.FailedPasses() >= maxFailedPasses {
		status.Err = fmt.Errorf("partition %d is halted: batch %d is certified, but no reachable peer has it", r.config.Partition, r.log.NextHeight())
	}
	if status.Err == nil {
		status.Err = cmp.Or(r.checkTrustRootProven(), r.checkConversion())
	}
	r.recovery.describeSuspension(status)
	r.recordProgress(status, r.status.Load())
	r.status.Store(status)
}

// setInbox counts a parked message as undelivered, because its ack has only moved it from the outbox to the inbox.
func (s *Status) setInbox(inbox engine.InboxStatus) {
	s.Inbox = inbox
	if len(inbox.Overdue) == 0 {
		return
	}
	if oldest := inbox.Overdue[0]; s.Delivery.OldestUndelivered == 0 || oldest.OldestTime < s.Delivery.OldestUndelivered {
		s.Delivery.OldestUndelivered, s.Delivery.OldestSender = oldest.OldestTime, oldest.OldestSender
	}
}

// clampOldestUncovered replaces a certified time that is ahead with the local time at which it became the oldest. previous may be nil.
func (s *Status) clampOldestUncovered(previous *Status, now time.Time) {
	s.certifiedUncovered = s.Ledger.OldestUncovered
	if previous != nil && previous.certifiedUncovered == s.certifiedUncovered {
		s.Ledger.OldestUncovered = previous.Ledger.OldestUncovered
	}
	s.Ledger.OldestUncovered = min(s.Ledger.OldestUncovered, protocol.NewTimestamp(now))
}
