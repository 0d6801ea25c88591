package statesync

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/storage"
)

// RestoreCallbacks connect a restore to the replica. They run on the loop.
type RestoreCallbacks struct {
	// IsAcceptable reports whether the replica can continue from pivot, which may not be verified yet.
	IsAcceptable func(pivot *protocol.Certificate) bool
	// OnPivot reports the chosen pivot, and again each one that replaces an
	// expired one. It must call proceed once nothing else writes to the store.
	OnPivot func(pivot *protocol.Certificate, proceed func())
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
	// download is nil during the search.
	download *download
	// isRetry makes the search last a full poll even if every peer has answered.
	isRetry        bool
	isAwaitingSlot bool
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
	s.restore = &restore{callbacks: callbacks, isAwaitingSlot: true}
	s.waitForRestoreSlot(s.restore)
}

// IsAwaitingSlot reports whether a restore waits for those of the node's other partitions.
func (s *Service) IsAwaitingSlot() bool { return s.restore != nil && s.restore.isAwaitingSlot }

// CancelRestore ends the current restore, if any, without a callback.
func (s *Service) CancelRestore() {
	if s.restore != nil && s.restore.download != nil {
		s.restore.download.isStopped = true
	}
	s.restore = nil
}

// pollOffers asks all peers for offers, with a delay that doubles up to the
// period of lease renewal. Once a pivot is chosen, offers name new sources,
// such as joiners that have finished it.
func (s *Service) pollOffers(attempt *restore, delay time.Duration) {
	if s.restore != attempt {
		return
	}
	if attempt.download == nil {
		s.choosePivot(attempt)
	}
	var request leaseRequest
	if attempt.download != nil {
		request = newLeaseRequest(attempt.download.pivot)
	}
	payload := request.AppendTo([]byte{kindOfferRequest})
	for _, info := range s.config.Sender.ListPeers() {
		s.sendPayload(info.Key, payload)
	}
	s.config.Loop.Schedule(delay, func() { s.pollOffers(attempt, min(2*delay, s.config.Options.leaseDuration/5)) })
}

func (s *Service) handleOffer(from protocol.PublicKey, offered *offer) {
	if s.restore == nil || s.restore.isAwaitingSlot {
		return
	}
	if !slices.Contains(s.restore.responders, from) {
		s.restore.responders = append(s.restore.responders, from)
	}
	for index := range offered.pivots {
		switch pivot, d := &offered.pivots[index], s.restore.download; {
		case pivot.Header.Partition != s.config.Partition:
		case d == nil:
			s.restore.addCandidate(from, pivot)
		case pivot.Header == *d.pivot:
			d.addSource(from)
			s.progress.SourceCount = len(d.sources)
		}
	}
	if attempt := s.restore; attempt.download == nil && !attempt.isRetry && len(attempt.responders) >= len(s.config.Sender.ListPeers()) {
		s.choosePivot(attempt)
	}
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

// choosePivot takes the newest valid pivot that has more than half as many
// sources as the most widely held one, so that a few peers cannot force theirs.
func (s *Service) choosePivot(attempt *restore) {
	candidates := slices.DeleteFunc(attempt.candidates, func(offered *candidate) bool {
		return !attempt.callbacks.IsAcceptable(offered.certificates[0])
	})
	// A third of the peers may be faulty, so their answers alone do not refuse a chain.
	canRefuse := len(attempt.responders) > len(s.config.Sender.ListPeers())/3
	attempt.candidates, attempt.responders = nil, nil
	mostSources := 0
	for _, offered := range candidates {
		mostSources = max(mostSources, len(offered.sources))
	}
	slices.SortStableFunc(candidates, func(a, b *candidate) int {
		threshold := mostSources/2 + 1
		return cmp.Or(min(len(b.sources), threshold)-min(len(a.sources), threshold), cmp.Compare(b.header.Height, a.header.Height))
	})
	for _, offered := range candidates {
		for _, pivot := range offered.certificates {
			if s.config.Verifier.VerifyCertificate(pivot) == nil {
				attempt.download = s.newDownload(&offered.header, offered.sources)
				attempt.download.canRefuse, s.latestDownload = canRefuse, attempt.download
				s.stopRepairs()
				s.progress.PivotHeight, s.progress.SourceCount = pivot.Header.Height, len(offered.sources)
				attempt.callbacks.OnPivot(pivot, func() { s.downloadPivot(attempt, pivot) })
				return
			}
		}
	}
}

// downloadPivot fetches the manifest, then every chain, and then commits the savepoint.
func (s *Service) downloadPivot(attempt *restore, pivot *protocol.Certificate) {
	d, root := attempt.download, pivot.Header.ManifestRoot
	listManifest := func() ([]item, error) {
		if err := d.planner.loadLocalKeys(); err != nil || root.IsZero() {
			return nil, err
		}
		return []item{{kind: itemManifestPage, ref: root}}, nil
	}
	listHeads := func() ([]item, error) {
		heads, totalBytes, err := d.planner.listHeads(root)
		s.config.Budget.latestPivotBytes.Store(totalBytes + root.Bytes)
		s.config.Loop.Post(func() { s.progress.TotalBytes = totalBytes + root.Bytes })
		return heads, err
	}
	d.fetchItems(listManifest, func(err error) {
		if err != nil {
			s.finishRestore(attempt, err)
			return
		}
		d.fetchItems(listHeads, func(err error) {
			if err != nil {
				s.finishRestore(attempt, err)
				return
			}
			s.commitPivot(attempt, pivot)
		})
	})
}

func (s *Service) commitPivot(attempt *restore, pivot *protocol.Certificate) {
	d, savepoint := attempt.download, &storage.Savepoint{Certificate: pivot}
	slices.Sort(d.refused)
	for _, id := range slices.Compact(d.refused) {
		savepoint.Unsaved = append(savepoint.Unsaved, storage.UnsavedChain{Chain: id})
	}
	if count := len(savepoint.Unsaved); count > max(maxRefusedChains, int(pivot.Header.ManifestRoot.Count/2)) {
		s.finishRestore(attempt, fmt.Errorf("%w of %d chains", ErrNoSource, count))
		return
	}
	var err error
	s.config.Loop.Offload(func() { err = s.config.Store.CommitRestore(savepoint, d.planner.listUnreferenced()) },
		func() { s.finishRestore(attempt, err) })
}

func (s *Service) finishRestore(attempt *restore, err error) {
	switch {
	case s.restore != attempt:
	case errors.Is(err, ErrNoSource):
		s.config.Logger.Warn("choosing another pivot", "pivot", attempt.download.pivot.Height, "error", err)
		// The longer wait lets more peers answer, and bounds the rate of attempts.
		s.restore = &restore{callbacks: attempt.callbacks, isRetry: true}
		s.pollOffers(s.restore, minChunkTimeout)
	default:
		s.restore = nil
		attempt.callbacks.OnDone(err)
	}
}
