package statesync

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// RestoreCallbacks connect a restore to the replica. All but OnHead run on the loop.
type RestoreCallbacks struct {
	// IsAcceptable reports whether the replica can continue from pivot, which may not be verified yet.
	IsAcceptable func(pivot *protocol.Certificate) bool
	// IsLinked, if set, reports that parent hashes authenticate pivot, so that votes from before the trust root need not.
	IsLinked func(pivot *protocol.Header) bool
	// OnRejected, if set, receives the unverified pivots of a poll from which none was chosen.
	OnRejected func(pivots []*protocol.Certificate)
	// OnPivot reports the chosen pivot, and again each one that replaces an
	// expired one. It must call proceed once nothing else writes to the store.
	OnPivot func(pivot *protocol.Certificate, proceed func())
	// OnHead, if set, receives each verified head of that pivot, from any goroutine. It must not retain the head.
	OnHead func(*chain.Head)
	// OnDone reports that the pivot is the store's durable savepoint, or a failed write.
	OnDone func(error)
	// CountUnreplayed returns the number of batches up to the pivot that an open ledger has yet to apply.
	CountUnreplayed func() uint64
}

// restore is one attempt to download one pivot.
type restore struct {
	callbacks  RestoreCallbacks
	candidates []*candidate
	// responders lists the peers that answered the latest poll of the search, even with no pivot.
	responders []protocol.PublicKey
	// pivot and transfer are nil during the search. download is transfer, unless Config.NewTransfer has made that.
	pivot    *protocol.Header
	transfer Transfer
	download *download
	// isRetry makes the search last a full poll even if every peer has answered.
	isRetry        bool
	isAwaitingSlot bool
	// mayDefer is set for the first attempt of a partition without a savepoint.
	mayDefer bool
	// isAnnounced reports that OnPivot has been called, so the pivot is not preliminary.
	isAnnounced bool
	// preliminary is set for a late pivot.
	preliminary *preliminaryState
	// history passes from each failed attempt to the next. pivotTime is when this one chose its pivot.
	history   sourceHistory
	pivotTime time.Time
}

// candidate is an offered pivot and the peers that hold it.
type candidate struct {
	header protocol.Header
	// certificates holds each source's copy, since only some may have valid votes.
	certificates []*protocol.Certificate
	sources      []protocol.PublicKey
}

// Restore waits for a slot of the Budget, searches for a pivot until it finds one, and downloads it.
func (s *Service) Restore(callbacks RestoreCallbacks) {
	if s.restore == nil {
		s.progress.StartTime = s.config.Loop.Now()
	}
	s.restore = &restore{callbacks: callbacks, isAwaitingSlot: true, mayDefer: s.mayUseLatePivot()}
	if s.restore.mayDefer {
		s.config.Budget.preliminary.addPartition(s.config.Partition)
		if !s.isSendingNotices {
			s.sendNotices()
		}
	}
	s.waitForRestoreSlot(s.restore)
}

// IsAwaitingSlot reports whether a restore waits for those of the node's other partitions.
func (s *Service) IsAwaitingSlot() bool { return s.restore != nil && s.restore.isAwaitingSlot }

// IsSearching reports whether a restore has yet to choose its pivot.
func (s *Service) IsSearching() bool { return s.restore != nil && s.restore.transfer == nil }

// CancelRestore ends the current restore, if any, without a callback.
func (s *Service) CancelRestore() {
	if s.restore != nil && s.restore.transfer != nil {
		s.restore.transfer.Stop()
	}
	s.restore = nil
	s.config.Budget.preliminary.removePartition(s.config.Partition)
}

// pollOffers asks all peers for offers, with a delay that doubles up to the
// period of lease renewal. Once a pivot is chosen, offers name new sources,
// such as joiners that have finished it.
func (s *Service) pollOffers(attempt *restore, delay time.Duration) {
	if s.restore != attempt {
		return
	}
	if attempt.transfer == nil {
		s.choosePivot(attempt)
	} else if s.abandonMinorityPivot(attempt) {
		return
	}
	s.RequestLeases(attempt.pivot)
	s.config.Loop.Schedule(delay, func() { s.pollOffers(attempt, min(2*delay, s.config.Options.GetRenewalInterval())) })
}

func (s *Service) handleOffer(from protocol.PublicKey, offered *offer) {
	if s.restore == nil || s.restore.isAwaitingSlot {
		return
	}
	if !slices.Contains(s.restore.responders, from) {
		s.restore.responders = append(s.restore.responders, from)
	}
	for index := range offered.pivots {
		switch pivot, d := &offered.pivots[index], s.restore.transfer; {
		case pivot.Header.Partition != s.config.Partition:
		case d == nil || pivot.Header != *s.restore.pivot:
			s.restore.addCandidate(from, pivot)
		default:
			d.AddSource(from)
			s.progress.SourceCount = len(d.ListSources())
		}
	}
	if attempt := s.restore; attempt.transfer == nil && !attempt.isRetry && attempt.hasEnoughOffers(len(s.config.Sender.ListPeers())) {
		s.choosePivot(attempt)
	}
}

// hasEnoughOffers reports that all peers have answered, or that more than two thirds hold the newest pivot, which the others cannot outrank.
// The download of earlier versions is frozen, and waits for all.
func (r *restore) hasEnoughOffers(peerCount int) bool {
	if len(r.responders) >= peerCount || len(r.candidates) == 0 {
		return len(r.responders) >= peerCount
	}
	newest := slices.MaxFunc(r.candidates, func(a, b *candidate) int { return cmp.Compare(a.header.Height, b.header.Height) })
	return newest.header.HasVersion(protocol.Version4) && 3*len(newest.sources) > 2*peerCount
}

func (r *restore) addCandidate(from protocol.PublicKey, pivot *protocol.Certificate) {
	index := slices.IndexFunc(r.candidates, func(known *candidate) bool { return known.header == pivot.Header })
	if index < 0 {
		if r.countOffers(from) >= maxOfferedPivots {
			return
		}
		index, r.candidates = len(r.candidates), append(r.candidates, &candidate{header: pivot.Header})
	}
	if known := r.candidates[index]; !slices.Contains(known.sources, from) {
		known.sources, known.certificates = append(known.sources, from), append(known.certificates, pivot)
	}
}

func (r *restore) countOffers(source protocol.PublicKey) (count int) {
	for _, known := range r.candidates {
		if slices.Contains(known.sources, source) {
			count++
		}
	}
	return count
}

// getFaultLimit returns the number of peers that may be faulty.
func (s *Service) getFaultLimit() int { return len(s.config.Sender.ListPeers()) / 3 }

// GetCommitteeFaultLimit is getFaultLimit without the effect of retired members and archives,
// with which a third of the peers can be more than the correct holders.
func (s *Service) GetCommitteeFaultLimit() int {
	return min(s.getFaultLimit(), s.config.Verifier.LatestEpoch().FaultLimit())
}

// computeSourceThreshold returns the number of sources with which a pivot ranks like one that has mostSources:
// more than half as many, and more than may be faulty if that one has. So a few peers cannot force theirs.
func (s *Service) computeSourceThreshold(mostSources int) int {
	return max(mostSources/2+1, min(mostSources, s.getFaultLimit()+1))
}

// abandonMinorityPivot starts another search, and reports so, if the offers since the previous poll would have outranked
// the pivot. The first offers can all come from faulty peers, which could then serve as slowly as they like.
// Correct holders can be too few to outrank it, so after a timeout any other peer's offer suffices.
func (s *Service) abandonMinorityPivot(attempt *restore) bool {
	sources, candidates := attempt.transfer.ListSources(), attempt.candidates
	attempt.candidates = nil
	if !attempt.transfer.IsAwaitingPeers() {
		return false
	}
	isAuthentic := func(pivot *protocol.Certificate) bool { return s.isPivotAuthentic(attempt, pivot) }
	timeout := attempt.history.computeTimeout(sources)
	isTimedOut := s.mayAllBeFaulty(len(sources)) && s.config.Loop.Now().Sub(attempt.pivotTime) >= timeout
	for _, offered := range candidates {
		count := len(offered.sources)
		isOutranked := count > s.GetCommitteeFaultLimit() && len(sources) < s.computeSourceThreshold(count)
		hasOtherSource := slices.ContainsFunc(offered.sources, func(key protocol.PublicKey) bool { return !slices.Contains(sources, key) })
		if (isOutranked || isTimedOut && hasOtherSource) &&
			attempt.callbacks.IsAcceptable(offered.certificates[0]) && slices.ContainsFunc(offered.certificates, isAuthentic) {
			err := fmt.Errorf("%w: the pivot has %d sources, and batch %d has %d", ErrNoSource, len(sources), offered.header.Height, count)
			if isTimedOut {
				attempt.history.recordTimeout(sources, s.config.Loop.Now())
				err = fmt.Errorf("%w; the download has exceeded its timeout of %s", err, timeout)
			}
			attempt.transfer.Abandon(err)
			return true
		}
	}
	return false
}

// choosePivot takes the newest valid pivot that reaches computeSourceThreshold. After a failure,
// the pivots whose sources may all be faulty take turns.
func (s *Service) choosePivot(attempt *restore) {
	var pivots []*protocol.Certificate
	for _, offered := range attempt.candidates {
		pivots = append(pivots, offered.certificates[0])
	}
	candidates := slices.DeleteFunc(attempt.candidates, func(offered *candidate) bool {
		return !attempt.callbacks.IsAcceptable(offered.certificates[0])
	})
	// A third of the peers may be faulty, so their answers alone do not refuse a chain.
	canRefuse := len(attempt.responders) > s.getFaultLimit()
	attempt.candidates, attempt.responders = nil, nil
	mostSources := 0
	for _, offered := range candidates {
		mostSources = max(mostSources, len(offered.sources))
	}
	threshold := s.computeSourceThreshold(mostSources)
	slices.SortStableFunc(candidates, func(a, b *candidate) int {
		return cmp.Or(min(len(b.sources), threshold)-min(len(a.sources), threshold), cmp.Compare(b.header.Height, a.header.Height))
	})
	ranked := slices.Clone(candidates)
	slices.SortStableFunc(candidates, func(a, b *candidate) int { return s.getFailureRank(attempt, a) - s.getFailureRank(attempt, b) })
	for index, offered := range candidates {
		for _, pivot := range offered.certificates {
			if s.isPivotAuthentic(attempt, pivot) {
				rule := RefusalRule{CanRefuse: canRefuse}
				attempt.pivot, attempt.pivotTime = &offered.header, s.config.Loop.Now()
				// A full poll may find a pivot with more sources, and a pivot that was passed over may have every chain.
				hasPassedOver := slices.ContainsFunc(candidates[index+1:], func(other *candidate) bool {
					return slices.Index(ranked, other) < slices.Index(ranked, offered) && attempt.history.hasAwaitedSource(other.sources)
				})
				if !attempt.isRetry || hasPassedOver || attempt.history.hasRecentTimeout(attempt.pivotTime) {
					rule.MinSources = s.getFaultLimit() + 1
				}
				if !attempt.history.hasAwaitedSource(offered.sources) {
					rule.MaxSilentSources = max(s.GetCommitteeFaultLimit(), 1)
				}
				s.stopRepairs()
				s.progress.PivotHeight, s.progress.SourceCount = pivot.Header.Height, len(offered.sources)
				s.startTransfer(attempt, pivot, offered.sources, rule, mostSources)
				return
			}
		}
	}
	if attempt.callbacks.OnRejected != nil && len(pivots) > 0 {
		attempt.callbacks.OnRejected(pivots)
	}
}

func (s *Service) isPivotAuthentic(attempt *restore, pivot *protocol.Certificate) bool {
	verifier, isLinked := s.config.Verifier, attempt.callbacks.IsLinked
	return verifier.VerifyCertificate(pivot) == nil || verifier.IsBeforeTrustRoot(pivot.Header.Epoch) && isLinked != nil && isLinked(&pivot.Header)
}

// downloadPivot fetches the manifest, then every chain, and then commits the savepoint. If
// mayDefer is set, the manifest decides whether pivot is only preliminary.
func (s *Service) downloadPivot(attempt *restore, pivot *protocol.Certificate, mayDefer bool) {
	if !mayDefer {
		s.announcePivot(attempt, pivot, func() { s.fetchManifest(attempt, func(heads []item) { s.fetchChains(attempt, pivot, heads) }) })
		return
	}
	s.fetchManifest(attempt, func(heads []item) {
		if s.shouldDeferPivot(attempt.download) {
			s.fetchPreliminaryState(attempt, heads)
		} else {
			s.announcePivot(attempt, pivot, func() { s.fetchChains(attempt, pivot, heads) })
		}
	})
}

func (s *Service) announcePivot(attempt *restore, pivot *protocol.Certificate, proceed func()) {
	attempt.isAnnounced, attempt.download.planner.walker.onHead = true, attempt.callbacks.OnHead
	s.progress.UsedLatePivot = attempt.preliminary != nil
	s.config.Budget.preliminary.removePartition(s.config.Partition)
	attempt.callbacks.OnPivot(pivot, proceed)
}

// fetchOrFinish is download.fetchItems, and ends attempt after an error.
func (s *Service) fetchOrFinish(attempt *restore, listItems func() ([]item, error), onSuccess func()) {
	attempt.download.fetchItems(listItems, func(err error) {
		if err != nil {
			s.finishRestore(attempt, err)
		} else {
			onSuccess()
		}
	})
}

// fetchManifest stores the manifest, and passes onSuccess the heads that it names.
func (s *Service) fetchManifest(attempt *restore, onSuccess func(heads []item)) {
	d, root := attempt.download, attempt.download.pivot.ManifestRoot
	loadLocalKeys := d.planner.loadLocalKeys
	if state := attempt.preliminary; state != nil {
		d.planner.areLocalKeysVerified, d.fetchedBytes = true, state.doneBytes
		loadLocalKeys = func() error { return d.planner.addVerifiedSubtrees([]item{state.manifest}) }
	}
	listManifest := func() ([]item, error) {
		if err := loadLocalKeys(); err != nil || root.IsZero() {
			return nil, err
		}
		return []item{{kind: itemManifestPage, ref: root}}, nil
	}
	var heads []item
	var totalBytes uint64
	listHeads := func() (_ []item, err error) {
		heads, totalBytes, err = d.planner.listHeads(root)
		return nil, err
	}
	s.fetchOrFinish(attempt, listManifest, func() {
		s.fetchOrFinish(attempt, listHeads, func() {
			s.progress.TotalBytes = totalBytes + root.Bytes
			s.config.Budget.latestPivotBytes.Store(s.progress.TotalBytes)
			onSuccess(heads)
		})
	})
}

func (s *Service) fetchChains(attempt *restore, pivot *protocol.Certificate, heads []item) {
	if d, state := attempt.download, attempt.preliminary; state != nil {
		d.filterRoots = func(roots []item) ([]item, error) { return d.planner.reusePreliminaryRoots(state, roots) }
	}
	s.fetchOrFinish(attempt, func() ([]item, error) { return heads, nil }, func() { s.commitPivot(attempt, pivot) })
}

func (s *Service) commitPivot(attempt *restore, pivot *protocol.Certificate) {
	d := attempt.download
	slices.Sort(d.refused)
	refused := slices.Compact(d.refused)
	if count := len(refused); count > max(maxRefusedChains, int(pivot.Header.ManifestRoot.Count/2)) {
		s.finishRestore(attempt, fmt.Errorf("%w of %d chains", ErrNoSource, count))
		return
	}
	var err error
	s.config.Loop.Offload(func() { err = d.planner.commitSavepoint(pivot, refused) }, func() { s.finishRestore(attempt, err) })
}

func (s *Service) finishRestore(attempt *restore, err error) {
	if s.restore != attempt {
		return
	}
	s.config.Budget.preliminary.removePartition(s.config.Partition)
	switch {
	case errors.Is(err, ErrNoSource):
		s.config.Logger.Warn("choosing another pivot", "pivot", attempt.pivot.Height, "error", err)
		// The longer wait lets more peers answer, and bounds the rate of attempts.
		attempt.history.recordFailure(attempt.transfer.ListSources())
		s.restore = &restore{callbacks: attempt.callbacks, isRetry: true, history: attempt.history}
		s.pollOffers(s.restore, minChunkTimeout)
	default:
		s.progress, s.latestDownload = s.Progress(), nil
		s.restore = nil
		s.broadcastPayload(s.encodeOffer(nil)) // Other joiners would learn of this source only with their next poll.
		attempt.callbacks.OnDone(err)
	}
}
