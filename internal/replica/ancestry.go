package replica

import (
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/catchup"
)

// ancestryState authenticates the pivots and batches of earlier committees by parent hashes. A newer
// pivot would need a quorum, which may in turn need this node. See docs/internals/bootstrap.md#earlier-committees.
type ancestryState struct {
	*catchup.AncestryFetcher
	// pivotHeight is that of the lowest offered pivot that needs the chain, or nil.
	pivotHeight *protocol.BatchHeight
	// batchHeight is that of the latest fetched batch that has needed the chain, or 0.
	batchHeight protocol.BatchHeight
}

// isCommitteeCurrent reports whether the committee of header has not been retired for longer than the epoch grace.
func (r *Replica) isCommitteeCurrent(header *protocol.Header) bool {
	return header.Epoch+1 >= r.config.Verifier.LatestEpoch().Epoch && r.network.IsEpochAccepted(header.Epoch, &r.machine.HighestCertificate().Header)
}

// isPivotLinked reports whether parent hashes lead from a certificate of a current committee to pivot.
func (r *Replica) isPivotLinked(pivot *protocol.Header) bool {
	return r.ancestry.ContainsHeader(pivot) && r.isCommitteeCurrent(r.ancestry.Anchor)
}

// anchorAncestry reports whether the chain of ancestors starts at or above height, and at a current committee.
func (r *Replica) anchorAncestry(height protocol.BatchHeight) bool {
	isUsable := func(anchor *protocol.Header) bool {
		return anchor != nil && anchor.Height >= height && r.isCommitteeCurrent(anchor)
	}
	if highest := &r.machine.HighestCertificate().Header; !isUsable(r.ancestry.Anchor) && isUsable(highest) {
		r.ancestry.SetAnchor(highest)
	}
	return isUsable(r.ancestry.Anchor)
}

// linkPivots starts to authenticate those of pivots that were rejected only for their committee.
func (r *Replica) linkPivots(pivots []*protocol.Certificate) {
	r.ancestry.pivotHeight = nil
	for _, pivot := range pivots {
		header, lowest := &pivot.Header, r.ancestry.pivotHeight
		needsLink := !r.isCommitteeCurrent(header) || r.config.Verifier.IsBeforeTrustRoot(header.Epoch)
		if needsLink && r.canContinueFrom(pivot) && r.anchorAncestry(header.Height) && (lowest == nil || header.Height < *lowest) {
			r.ancestry.pivotHeight = new(header.Height)
		}
	}
}

// linkNextBatch starts to authenticate the batch that follows the log, which a peer
// claims to precede the trust root. It reports false if that is not expected to succeed.
func (r *Replica) linkNextBatch() bool {
	next, tip, anchor := r.log.NextHeight(), r.log.Tip(), r.ancestry.Anchor
	switch pivot := &r.startup.pivot.Header; {
	case r.config.Archive, tip != nil && !r.config.Verifier.IsBeforeTrustRoot(tip.Header.NextEpoch()):
		return false
	case anchor != nil && anchor.Height >= next:
	case pivot.Height >= next:
		r.ancestry.SetAnchor(pivot)
	case !r.anchorAncestry(next):
		return false
	}
	r.ancestry.batchHeight = next
	return !r.ancestry.HasFailed()
}

// isNextBatchUnlinked reports whether the log waits for the chain of ancestors to reach it.
func (r *Replica) isNextBatchUnlinked() bool {
	return r.ancestry.Anchor != nil && r.ancestry.batchHeight == r.log.NextHeight() && r.ancestry.batchHeight <= r.ancestry.Anchor.Height &&
		!r.ancestry.HasHeight(r.ancestry.batchHeight)
}

// fetchAncestors extends the chain of ancestors as far as it is needed, and discards it afterwards.
func (r *Replica) fetchAncestors() {
	anchor := r.ancestry.Anchor
	if anchor == nil {
		return
	}
	isTrusted := r.isCommitteeCurrent(anchor) || r.startup.pivot != nil && *anchor == r.startup.pivot.Header
	if !isTrusted || !r.startup.isRestoring && r.log.NextHeight() > anchor.Height {
		r.ancestry.SetAnchor(nil)
		return
	}
	height := anchor.Height
	if r.isNextBatchUnlinked() {
		height = r.ancestry.batchHeight
	}
	if r.ancestry.pivotHeight != nil && r.engine.IsSearching() {
		height = min(height, *r.ancestry.pivotHeight)
	}
	if source, heights, isDue := r.ancestry.StartRequest(height, r.config.Loop.Now()); isDue {
		peerSource{r, source}.requestRange(heights)
	}
}

// selectLinkedBatches removes from certificates, the verified batches that follow the log, those below the pivot
// that only a retired committee vouches for. It then starts to authenticate them by parent hashes.
// It does the same above the pivot for the first batches of a log, which authenticate the refill below them.
func (r *Replica) selectLinkedBatches(certificates []*protocol.Certificate) []*protocol.Certificate {
	next, pivot := r.log.NextHeight(), r.startup.pivot
	hasParent := r.log.Tip() != nil || next > r.log.FirstHeight()
	if len(certificates) == 0 || next > pivot.Header.Height && hasParent ||
		certificates[len(certificates)-1].Header.Epoch >= max(pivot.Header.Epoch, r.machine.HighestCertificate().Header.Epoch) {
		return certificates
	}
	for index, certificate := range slices.Backward(certificates) {
		if header := &certificate.Header; header.Height >= next && (*header == pivot.Header || r.ancestry.ContainsHeader(header)) {
			return certificates[:index+1]
		}
	}
	if next > pivot.Header.Height {
		r.anchorAncestry(next)
	} else if anchor := r.ancestry.Anchor; anchor == nil || anchor.Height < next {
		r.ancestry.SetAnchor(&pivot.Header)
	}
	r.ancestry.batchHeight = next
	return nil
}
