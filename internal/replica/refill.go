package replica

import (
	"errors"
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/catchup"
	"github.com/corvane-pay/cairn/internal/storage"
)

// rangeSource supplies batches for a refill. It is not trusted. Its values must be comparable.
type rangeSource interface {
	// requestRange asks for consecutive batches that end at heights.Last. The source
	// answers, if at all, by calling logRefiller.handleResponse on the loop.
	requestRange(heights protocol.BatchRange)
}

// logRefiller fetches the batches that the log is missing. It fills each gap from its end, so that
// the parent hash of a stored batch authenticates each fetched one. Votes alone would not,
// because a retired committee can sign anything. If no source has that end, it probes below it.
type logRefiller struct {
	config *Config
	// listMissing returns the heights to refill.
	listMissing func() protocol.BatchRanges
	listSources func() []rangeSource
	// listReportedRanges and isHeaderAttested are the methods of Replica that probes use.
	listReportedRanges func() protocol.BatchRanges
	isHeaderAttested   func(*protocol.Header, []protocol.PublicKey) bool
	// getHighestCertificate authenticates the end of a gap that no stored batch follows.
	getHighestCertificate func() *protocol.Certificate
	// onStored follows each write to the log. An error is a failed write.
	onStored func(error)
	// storedVotes finds the readable batches that must be refilled too.
	storedVotes *storedVoteChecker

	// gap is the range that is being requested. untried lists the sources that have not been asked for it.
	gap     protocol.BatchRange
	untried []rangeSource
	// probeHashes is nil unless the request for gap is a probe. It holds the last header of each source's response.
	probeHashes map[rangeSource]protocol.Hash
	// source is the source that was asked last, and deadline the time of the next request.
	source   rangeSource
	deadline time.Time
	// transfer is set while source is a peer that has not answered.
	transfer *peer.Transfer
	// requested holds the sources whose next response may be verified, even if it is late.
	requested map[rangeSource]bool
	// isAccessingLog is set while the batch after gap is read, or a response is stored.
	isAccessingLog bool
	// isReadingStore reports that a storeSource has yet to answer.
	isReadingStore bool
	// sawRefusal reports that a source has answered that it lacks the end of gap.
	sawRefusal bool
	// unavailable holds the gaps for which every source was asked, and at least one answered, without success.
	unavailable protocol.BatchRanges
	// blockedReadCount counts the ledger's consecutive attempts to read an unavailable batch.
	blockedReadCount int
}

// continueRefill sends the next request if one is due.
func (f *logRefiller) continueRefill() {
	f.storedVotes.continueCheck()
	now := f.config.Loop.Now()
	if f.isAccessingLog || now.Before(f.deadline) {
		return
	}
	flow := f.config.RestoreBudget.GetFlowController()
	if f.transfer != nil && flow.CheckProgress(f.transfer, now) {
		f.deadline = now.Add(flow.ComputeTimeout(f.config.Options.FetchTimeout))
		return
	}
	f.transfer = nil
	missing := f.listMissing()
	if len(f.untried) == 0 && f.sawRefusal {
		f.unavailable, f.sawRefusal = f.unavailable.Union(protocol.BatchRanges{f.gap}), false
	}
	f.unavailable = f.unavailable.Intersect(missing)
	if len(missing) == 0 {
		return
	}
	if len(f.untried) == 0 || f.gap.First > f.gap.Last || !missing.Contains(f.gap.Last) || f.probeHashes == nil && missing.Contains(f.gap.Last+1) {
		f.selectNextGap(missing)
		f.checkChildBatch()
	} else {
		f.requestFromNextSource()
	}
}

// checkChildBatch reads the batch after gap before the first request. If that batch is damaged too, no
// response can be authenticated, so the pass is skipped until the scrub has added the batch to the gap.
func (f *logRefiller) checkChildBatch() {
	if f.probeHashes != nil {
		f.requestFromNextSource()
		return
	}
	child := f.gap.Last + 1
	var err error
	f.isAccessingLog = true
	f.config.Loop.Offload(func() { _, err = f.config.Log.ReadHeader(child) }, func() {
		f.isAccessingLog = false
		if errors.Is(err, storage.ErrCorrupt) && f.config.Log.GetIntegrity().Unverified.Contains(child) || f.listMissing().Contains(child) {
			f.untried = nil
		}
		f.requestFromNextSource()
	})
}

func (f *logRefiller) requestFromNextSource() {
	if len(f.untried) == 0 {
		return
	}
	now, flow := f.config.Loop.Now(), f.config.RestoreBudget.GetFlowController()
	f.source, f.untried = f.untried[0], f.untried[1:]
	f.deadline, f.requested[f.source] = now.Add(flow.ComputeTimeout(f.config.Options.FetchTimeout)), true
	if source, isPeer := f.source.(peerSource); isPeer {
		f.transfer = new(flow.StartTransfer(source.key, now))
	}
	f.source.requestRange(f.gap)
}

// selectNextGap takes the gaps in turn, so that one which no source has does not block the others.
// A gap whose end is unavailable takes two turns: a probe, and then a request for that end.
func (f *logRefiller) selectNextGap(missing protocol.BatchRanges) {
	index := slices.IndexFunc(missing, func(gap protocol.BatchRange) bool { return gap.Last > f.gap.Last })
	f.gap, f.untried, f.sawRefusal = missing[max(index, 0)], f.listSources(), false
	if f.probeHashes == nil && f.gap.First < f.gap.Last && f.unavailable.Contains(f.gap.Last) {
		f.gap.Last, f.probeHashes = f.selectProbeHeight(f.gap), map[rangeSource]protocol.Hash{}
	} else {
		f.probeHashes = nil
	}
	f.config.Rand.Shuffle(len(f.untried), func(i, j int) { f.untried[i], f.untried[j] = f.untried[j], f.untried[i] })
}

// handleResponse takes the consecutive batches that end at last. Without any, source lacks that batch.
func (f *logRefiller) handleResponse(source rangeSource, last protocol.BatchHeight, batches []catchup.Batch) {
	if source == f.source {
		f.transfer = nil
	}
	if !f.requested[source] || f.isAccessingLog || last != f.gap.Last || f.gap.First+protocol.BatchHeight(len(batches)) > last+1 {
		return
	}
	delete(f.requested, source)
	if len(batches) == 0 {
		f.abandonSource(source)
		return
	}
	highest := f.getHighestCertificate()
	var verifyErr, storeErr error
	if f.probeHashes != nil && f.listMissing().Contains(last+1) {
		if highest, verifyErr = f.attestProbe(source, batches[len(batches)-1]); verifyErr != nil {
			f.config.Logger.Debug("cannot refill the batch log with the response to a probe", "error", verifyErr)
			f.abandonSource(source)
			return
		}
	}
	storeEntries := f.config.Log.Refill
	if f.config.Archive && (f.config.History == nil || !f.config.History.IsLogCache()) {
		storeEntries = f.config.Log.RefillUnpruned
	}
	if !f.config.Verifier.HasAllEarlierChanges() {
		f.storedVotes.addUnchecked(last+1-protocol.BatchHeight(len(batches)), last)
	}
	f.isAccessingLog = true
	f.config.Loop.Offload(func() {
		var entries []storage.Entry
		if entries, verifyErr = authenticateRange(f.config, highest, last, batches); verifyErr == nil {
			storeErr = storeEntries(entries)
		}
	}, func() {
		f.isAccessingLog = false
		switch {
		case verifyErr != nil || isLogReadError(storeErr):
			f.config.Logger.Warn("cannot refill the batch log with a response", "last_height", last, "error", errors.Join(verifyErr, storeErr))
			f.abandonSource(source)
		case storeErr != nil:
			f.onStored(storeErr)
		default:
			f.recordProgress(source, len(batches))
		}
	})
}

// abandonSource asks the next source at once. After the last one, the deadline is the pause before the next pass.
func (f *logRefiller) abandonSource(source rangeSource) {
	f.sawRefusal = true
	if source == f.source && len(f.untried) > 0 {
		f.deadline = time.Time{}
		f.continueRefill()
	}
}

// recordProgress asks source, and then every source, for the rest of the gap.
func (f *logRefiller) recordProgress(source rangeSource, batchCount int) {
	first := f.gap.Last + 1 - protocol.BatchHeight(batchCount)
	f.config.Logger.Info("refilled the batch log", "first_height", first, "last_height", f.gap.Last)
	f.storedVotes.recordRefill(first, f.gap.Last)
	f.gap.Last, f.deadline, f.transfer, f.sawRefusal = first-1, time.Time{}, nil, false
	f.untried, f.probeHashes = append([]rangeSource{source}, f.listSources()...), nil
	f.onStored(nil)
	f.continueRefill()
}

// isLogReadError reports whether err is a failure to read the log, after which the log stays usable.
func isLogReadError(err error) bool {
	return storage.IsTransient(err) || errors.Is(err, storage.ErrCorrupt) || errors.Is(err, storage.ErrPruned) || errors.Is(err, storage.ErrNotFound)
}
