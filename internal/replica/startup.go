package replica

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/batchlog"
	"github.com/corvane-pay/cairn/internal/replica/consensus"
	"github.com/corvane-pay/cairn/internal/replica/engines/versions"
	"github.com/corvane-pay/cairn/internal/storage"
)

// startupState is the progress toward an open ledger. Every start takes one
// path: get a savepoint (from the disk, from peers, or from the genesis accounts
// at first launch), open it, and apply the log from its ReplayFrom.
type startupState struct {
	// pivot is the certificate of the savepoint that is open or being downloaded.
	pivot  *protocol.Certificate
	replay replayState
	// restoredLogEnd is the log's next height when the open savepoint was restored, or 0 for a local one.
	// The ledger waits for the refill of the batches below it, since another restore would choose the same pivot.
	restoredLogEnd protocol.BatchHeight
	// isRestoring covers the search for a pivot and its download.
	isRestoring     bool
	isImporting     bool
	hasTriedGenesis bool
	archive         archiveStart
	standby         standby
	storeLoop       countingLoop
	fenceReporter   fenceReporter
	// quorumDurations is how long a quorum has run each stopped chain without interruption.
	quorumDurations map[protocol.ChainID]time.Duration
}

// recoverLog initializes the follower and the consensus machine from the disk.
func (r *Replica) recoverLog() error {
	config, follower := &r.config, &r.follower
	first, last := config.Log.Bounds()
	r.startup.archive.isPending = config.Archive && (config.Recovered.Empty || len(versions.ListSavepoints(config.Store)) == 0)
	follower.decoded = map[protocol.BatchHeight]*engine.Batch{}
	if config.Recovered.Damaged {
		config.Logger.Error("the batch log is damaged; fetching the lost batches from peers", "last_height", last)
	}
	var err error
	r.log, err = batchlog.Open(batchlog.Config{
		Storage: config.Log, Offload: r.timing.MeasureWrites(r.offloadVotingTask), Send: r.sendConsensusMessages,
		OnDurable: r.handleDurableBatch, RecordProgress: config.RecordProgress,
	}, config.Recovered.VotingState)
	if err != nil {
		return err
	}
	known := []*protocol.Certificate{config.Genesis.Certificate(config.Partition), r.log.Floor()}
	for _, savepoint := range versions.ListSavepoints(config.Store) {
		known = append(known, savepoint.Certificate)
	}
	if last >= first {
		switch batch, err := r.readBatch(last); {
		case errors.Is(err, storage.ErrCorrupt):
			// With a floor, a restore has skipped the batch, and the log has lost nothing.
			config.Recovered.Damaged = config.Recovered.Damaged || r.log.Floor() == nil
		case err != nil:
			return err
		default:
			known = append(known, batch.Certificate)
			r.learnEpochs(batch)
		}
	}
	r.log.RecoverTip(known)
	follower.machineTip = selectHighest(known...)

	r.startRecordCheck(config.Progress.Record)
	r.continueUncheckedRecords(config.Progress.Record, true)
	launchDeadline := config.Genesis.LaunchDeadline
	if config.HasLaunched && protocol.NewTimestamp(config.Loop.Now()) <= launchDeadline {
		launchDeadline = 0
	}
	var nonce consensus.Nonce
	binary.BigEndian.PutUint64(nonce[:], config.Rand.Uint64())
	binary.BigEndian.PutUint64(nonce[8:], config.Rand.Uint64())
	r.machine, err = consensus.New(consensus.Config{
		Partition: config.Partition, Signer: config.Signer, Verifier: config.Verifier, ListArchives: config.ListArchives,
		ListValidators: config.ListValidators, DescribeFenceDelay: r.describeFenceDelay, LaunchDeadline: launchDeadline,
		Nonce: nonce, Timing: r.options.Consensus, Proposals: r.options.Proposals,
		GetRoundTrip: config.GetRoundTrip, ListHostedTips: config.ListHostedTips, ObserveVotes: config.Observer != nil,
		GetSpareCores: config.GetSpareCores,
		HasCurrentWireVersion: func(member protocol.PublicKey) bool {
			return config.GetWireVersion != nil && config.GetWireVersion(member) >= peer.WireVersion4
		},
	}, consensus.Recovered{
		Tip: follower.machineTip, VotingState: r.log.VotingState(), Bodies: config.Recovered.Bodies,
		Empty: config.Recovered.Empty, Damaged: config.Recovered.Damaged, Progress: config.Progress,
	}, config.Loop.Now())
	return err
}

// canLogReplay reports whether the log holds, or continues with, the first batch that pivot needs.
// An archive refills the batches below its first.
func (r *Replica) canLogReplay(pivot *protocol.Certificate) bool {
	return (r.config.Archive || r.log.FirstHeight() <= pivot.Header.ReplayFrom) && pivot.Header.ReplayFrom <= r.log.NextHeight()
}

// needsRefill reports whether the log must be kept and extended downward for pivot, because it has later batches.
// The unfinished restore of a later pivot, which one faulty peer can offer, leaves such a log.
func (r *Replica) needsRefill(pivot *protocol.Certificate) bool {
	return pivot.Header.Height+1 < r.log.NextHeight() && !r.canLogReplay(pivot) && !r.isLogAtCut()
}

// continueStartup chooses where a replica without a ledger gets its savepoint.
func (r *Replica) continueStartup() {
	startup := &r.startup
	switch {
	case r.ledger != nil:
		r.startDelivery()
	case r.continueArchiveStart():
	case startup.isRestoring && !startup.archive.isSearching || startup.isImporting:
	case r.config.Archive && !r.isGapAbandoned():
		r.stopArchiveSearch()
		r.importGenesis()
	case r.machine.HighestCertificate().Header.Height > 0 || startup.hasTriedGenesis:
		r.startRestore()
	case r.machine.Fence() != consensus.FenceQuerying && r.machine.Err() == nil:
		r.importGenesis()
	}
}

func (r *Replica) importGenesis() {
	r.startup.isImporting, r.startup.hasTriedGenesis = true, true
	var err error
	r.offloadTask(func() { err = r.config.ImportGenesis() }, func() {
		r.startup.isImporting = false
		if err == nil {
			err = r.openLedger()
		}
		if err != nil && r.config.Archive {
			r.stopPartition(fmt.Errorf("an archive executes from genesis: %w", err))
		} else if err != nil {
			r.config.Logger.Warn("cannot import the genesis accounts; downloading them from peers", "error", err)
		}
	})
}

func (r *Replica) openLocalSavepoint() {
	if len(versions.ListSavepoints(r.config.Store)) == 0 {
		return
	}
	if err := r.openLedger(); err != nil {
		r.config.Logger.Warn("the local savepoint is unusable", "error", err)
	}
}

// startRestore searches for a pivot. An open ledger keeps running until one is found.
func (r *Replica) startRestore() {
	if r.startup.isRestoring {
		return
	}
	r.startup.isRestoring = true
	r.engine.Restore(engine.RestoreCallbacks{
		IsAcceptable: r.isPivotAcceptable, CountUnreplayed: r.countUnreplayedBatches,
		IsLinked: r.isPivotLinked, OnRejected: r.linkPivots,
		OnPivot: func(pivot *protocol.Certificate, proceed func()) {
			r.runTask(func() {
				r.config.Logger.Info("restoring from peers", "pivot", pivot.Header.Height, "replay_from", pivot.Header.ReplayFrom,
					"late", r.engine.Progress().UsedLatePivot)
				r.closeLedger(ErrNotReady)
				r.startup.pivot, r.startup.archive = pivot, archiveStart{}
				if !r.canLogReplay(pivot) && !r.needsRefill(pivot) {
					r.resetLog()
				}
				r.fetcher.Reset()
				r.startup.storeLoop.runAfterPending(proceed)
			})
		},
		OnDone: func(err error) {
			r.runTask(func() {
				r.publishStatus()
				r.startup.isRestoring = false
				if err == nil {
					r.startup.restoredLogEnd = r.log.NextHeight()
					r.startup.standby.startIfUseful()
					err = r.openLedger()
				}
				if errors.Is(err, engine.ErrCorruptSavepoint) {
					r.config.Logger.Warn("the restored savepoint is corrupt; restoring again", "error", err)
				} else if err != nil {
					r.stopPartition(err)
				}
			})
		},
	})
}

func (r *Replica) countUnreplayedBatches() uint64 {
	if r.ledger == nil {
		return 0
	}
	end := r.startup.pivot.Header.Height + 1
	return uint64(end - min(r.ledger.NextHeight(), end))
}

// isPivotAcceptable rejects a pivot that only a retired committee, which can sign anything, vouches for.
func (r *Replica) isPivotAcceptable(pivot *protocol.Certificate) bool {
	return (r.isCommitteeCurrent(&pivot.Header) || r.isPivotLinked(&pivot.Header)) && r.canContinueFrom(pivot)
}

// canContinueFrom reports whether pivot gives up no certified batch of the log.
func (r *Replica) canContinueFrom(pivot *protocol.Certificate) bool {
	height := pivot.Header.Height
	switch {
	case r.startup.archive.isSearching:
		// One faulty peer could otherwise offer a pivot that is older than the stored snapshot.
		return r.isArchiveFarBehind() && !r.isFarBelowTarget(&pivot.Header)
	case r.ledger != nil:
		return height >= r.log.NextHeight() && height > r.startup.pivot.Header.Height
	case r.needsRefill(pivot):
		// The refill may fail, so pivot must not replace a later savepoint.
		savepoints := versions.ListSavepoints(r.config.Store)
		return len(savepoints) == 0 || savepoints[len(savepoints)-1].Header.Height <= height
	default:
		return true
	}
}

// discardLog replaces forged batches, and all others from the pivot's ReplayFrom, with those of peers.
func (r *Replica) discardLog(cause error) {
	if r.config.Archive {
		r.stopPartition(cause)
		return
	}
	r.config.Logger.Error("discarding the tail of the batch log; fetching it from peers", "error", cause)
	r.resetLog()
	if r.ledger != nil {
		r.closeLedger(ErrNotReady)
	}
}
