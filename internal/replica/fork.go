package replica

import (
	"fmt"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/batchlog"
	"github.com/corvane-pay/cairn/internal/replica/catchup"
	"github.com/corvane-pay/cairn/internal/replica/consensus"
	"github.com/corvane-pay/cairn/internal/replica/engines/versions"
	"github.com/corvane-pay/cairn/internal/storage"
)

// forkSearchIntervals is the number of maintenance intervals without a source after which a validator gives up its whole refuted log.
const forkSearchIntervals = 20

// forkSearch finds the last batch that the log shares with the history of the current committee, after retired keys may have
// certified another. It follows parent hashes down from that committee's certificate. See docs/internals/bootstrap.md#forks.
type forkSearch struct {
	*catchup.AncestryFetcher
	// isActive is set while the log is compared with the chain, from nextHeight downward.
	isActive   bool
	nextHeight protocol.BatchHeight
	// isRefuted reports that the replica is known to hold a batch or a pivot of another history.
	isRefuted bool
	isReading bool
	// progressTime is the last time at which a source was left to ask.
	progressTime time.Time
	// sharedHeight is the result for a refuted replica.
	sharedHeight *protocol.BatchHeight
	// confirmedHeight, unless it is 0, is an archive's batch after sharedHeight that clients may have seen confirmed.
	confirmedHeight protocol.BatchHeight
}

// findRefutation returns a header of the current committee whose history cannot contain the replica's, or nil.
func (r *Replica) findRefutation() *protocol.Header {
	if header := r.machine.GetRefutation(); header != nil {
		return header
	}
	highest := &r.machine.HighestCertificate().Header
	for _, known := range [...]*protocol.Certificate{r.log.Tip(), r.startup.pivot} {
		if known != nil && highest.RefutesEarlierEpoch(&known.Header) && r.isCommitteeCurrent(highest) {
			return highest
		}
	}
	return nil
}

// suspectFork handles a certified batch that does not extend the log. It reports false
// unless the log ends in a retired epoch, so that either of the two may be forged.
func (r *Replica) suspectFork(header *protocol.Header) bool {
	tip, highest, search := r.log.Tip(), &r.machine.HighestCertificate().Header, &r.fork
	if tip == nil || header.Parent == tip.Header.ComputeHash() || tip.Header.Epoch >= highest.Epoch || !r.isCommitteeCurrent(highest) {
		return false
	}
	if !search.isActive && header.Epoch >= tip.Header.NextEpoch() {
		r.startForkSearch(highest)
	}
	return true
}

func (r *Replica) startForkSearch(anchor *protocol.Header) {
	search, last := &r.fork, r.log.NextHeight()-1
	if search.Anchor == nil || search.Anchor.Height < min(last, anchor.Height) || !r.isCommitteeCurrent(search.Anchor) {
		search.SetAnchor(anchor)
	}
	search.isActive, search.nextHeight, search.progressTime = true, min(last, search.Anchor.Height), r.config.Loop.Now()
}

// continueForkSearch runs after each task.
func (r *Replica) continueForkSearch() {
	search := &r.fork
	if search.sharedHeight != nil || search.isReading || r.committeeCheck.err != nil {
		return
	}
	if search.Anchor != nil && (!r.isCommitteeCurrent(search.Anchor) || !search.isRefuted && r.log.NextHeight() > search.Anchor.Height+1) {
		search.SetAnchor(nil)
		*search = forkSearch{AncestryFetcher: search.AncestryFetcher}
	}
	if refutation := r.findRefutation(); refutation != nil && !search.isRefuted {
		r.config.Logger.Error("retired keys have certified batches of this node; searching for the last shared batch",
			"epoch", refutation.Epoch, "height", refutation.Height)
		search.isRefuted = true
		search.SetAnchor(refutation)
		r.startForkSearch(refutation)
	}
	switch {
	case !search.isActive || r.log.IsResetting() || r.log.DurableHeight() < search.nextHeight:
	case search.nextHeight == 0 || !r.config.Archive && search.nextHeight < r.log.FirstHeight() || r.isForkSearchAbandoned():
		r.finishForkSearch(0)
	case search.HasHeight(search.nextHeight):
		r.compareLoggedBatches()
	default:
		lowest := search.nextHeight - min(search.nextHeight, catchup.MaxBatches)
		if source, heights, isDue := search.StartRequest(lowest, r.config.Loop.Now()); isDue {
			peerSource{r, source}.requestRange(heights)
		}
	}
}

// compareLoggedBatches compares the readable batches from nextHeight downward, as far as the chain reaches.
func (r *Replica) compareLoggedBatches() {
	search := &r.fork
	chain, height := search.HeaderChain, search.nextHeight
	var isShared, isDifferent, isInterrupted bool
	search.isReading = true
	r.offloadTask(func() {
		for ; height > 0 && chain.HasHeight(height); height-- {
			err := r.visitBatches(r.readUncheckedBatches, height, 1, func(certificate *protocol.Certificate, _ []byte) error {
				isShared = chain.ContainsHeader(&certificate.Header)
				isDifferent = isDifferent || !isShared
				return nil
			})
			if isShared || r.isReadRetryable(height, err) {
				isInterrupted = !isShared
				return
			}
		}
	}, func() {
		search.nextHeight, search.isRefuted = height, search.isRefuted || isDifferent
		if isInterrupted {
			r.config.Loop.Schedule(readRetryDelay, func() { search.isReading = false })
			return
		}
		search.isReading = false
		if isShared {
			r.finishForkSearch(height)
		}
	})
}

// isForkSearchAbandoned reports that no peer has the batches that would link a refuted validator's
// log, so that none of it can be trusted. An archive waits for them.
func (r *Replica) isForkSearchAbandoned() bool {
	search, now := &r.fork, r.config.Loop.Now()
	if !search.isRefuted || !search.HasFailed() {
		search.progressTime = now
	}
	return !r.config.Archive && now.Sub(search.progressTime) > forkSearchIntervals*r.options.MaintenanceInterval
}

func (r *Replica) finishForkSearch(sharedHeight protocol.BatchHeight) {
	r.fork.isActive = false
	switch {
	case !r.fork.isRefuted:
	case r.config.Archive:
		r.checkForkedBatches(sharedHeight)
	default:
		r.fork.sharedHeight = &sharedHeight
		r.publishStatus()
	}
}

// checkForkedBatches sets the result of an archive's search. A batch from before its committee retired is no proof
// of a forgery: the validators may have certified it, and then have lost it in a rollback.
func (r *Replica) checkForkedBatches(sharedHeight protocol.BatchHeight) {
	search := &r.fork
	anchor, last := search.Anchor, r.log.DurableHeight()
	var confirmedHeight protocol.BatchHeight
	var err error
	search.isReading = true
	r.offloadTask(func() { confirmedHeight, err = r.findConfirmedBatch(sharedHeight+1, last, anchor) }, func() {
		if err != nil {
			r.config.Loop.Schedule(readRetryDelay, func() { r.runTask(func() { r.checkForkedBatches(sharedHeight) }) })
			return
		}
		search.isReading, search.sharedHeight, search.confirmedHeight = false, &sharedHeight, confirmedHeight
		r.publishStatus()
	})
}

// findConfirmedBatch returns the first batch from first to last that has a block and whose committee was in office at its
// timestamp, according to the history of anchor, or 0. It blocks, and fails only if a later call may read more.
func (r *Replica) findConfirmedBatch(first, last protocol.BatchHeight, anchor *protocol.Header) (protocol.BatchHeight, error) {
	for height := first; height <= last; height++ {
		batch, err := r.readBatch(height)
		switch {
		case r.isReadRetryable(height, err):
			return 0, err
		case err != nil:
		case batch.Certificate.Header.Timestamp > anchor.EpochStart:
			return 0, nil
		case batch.Body.CountItems().Blocks > 0 && !r.isAfterRetirement(&batch.Certificate.Header):
			return height, nil
		}
	}
	return 0, nil
}

// isAfterRetirement reports that header is later than the change that has ended the next epoch. Every partition had reached that epoch by then.
func (r *Replica) isAfterRetirement(header *protocol.Header) bool {
	changes := r.config.Verifier.ListEpochChanges(header.Epoch + 1)
	return len(changes) > 0 && header.Timestamp > changes[0].Certificate.Header.Timestamp
}

// isReadRetryable reports whether the batch at height, whose read has returned err, is expected to become readable.
func (r *Replica) isReadRetryable(height protocol.BatchHeight, err error) bool {
	return storage.IsTransient(err) || err != nil && r.config.History != nil && r.config.History.ListStoredRanges().Contains(height)
}

// checkFork returns an error while the replica holds batches of another history.
func (r *Replica) checkFork() error {
	switch search := &r.fork; {
	case r.committeeCheck.err != nil:
		return r.committeeCheck.err
	case !search.isRefuted:
		return nil
	case search.sharedHeight == nil:
		return fmt.Errorf("partition %d holds batches that retired keys have certified, and needs batch %d from a peer to find the first",
			r.config.Partition, search.nextHeight+1)
	case search.confirmedHeight > 0:
		remedy := "replace the disk"
		if r.config.History != nil {
			remedy = fmt.Sprintf("stop the archive, move the objects with those batches out of partition-%d/ of each history store, "+
				"as docs/operating/recovery.md describes, and only then replace the disk", r.config.Partition)
		}
		return fmt.Errorf("%w: the current committee's history of partition %d lacks this archive's batches after %d, and batch %d has blocks from before "+
			"its committee retired: if the validators were rolled back, keep all of this archive's data; if retired keys have backdated that batch, %s",
			consensus.ErrConflictingCertificates, r.config.Partition, *search.sharedHeight, search.confirmedHeight, remedy)
	default:
		return fmt.Errorf("retired keys have certified the batches of partition %d after %d", r.config.Partition, *search.sharedHeight)
	}
}

// getForkHeight returns Status.ForkHeight.
func (r *Replica) getForkHeight() *protocol.BatchHeight {
	if r.fork.confirmedHeight > 0 {
		return nil
	}
	return r.fork.sharedHeight
}

// RemoveForkedBatches returns the log and the store of config to the batch that an earlier Replica has reported as Status.ForkHeight.
// It must follow their removal from any history store, and precede New and any other use of the two.
// The log changes last, so after a crash the next Replica finds the fork again.
func RemoveForkedBatches(config *Config, forkHeight protocol.BatchHeight) error {
	if err := versions.RemoveSavepointsFrom(config.Store, forkHeight+1); err != nil {
		return err
	}
	config.Recovered.VotingState = nil
	return batchlog.DiscardBatchesAfter(config.Log, forkHeight)
}
