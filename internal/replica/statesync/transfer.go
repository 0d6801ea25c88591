package statesync

import (
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/storage"
)

// The choice of a pivot, leases and the pacing of a source do not depend on the format of a snapshot.
// This file has what another format needs to use them.

// Transfer is the download of one pivot. Its methods run on the loop.
type Transfer interface {
	// ListSources returns the peers that have offered the pivot.
	ListSources() []protocol.PublicKey
	// AddSource can repeat a peer.
	AddSource(key protocol.PublicKey)
	// IsAwaitingPeers reports whether a peer could be delaying the current step.
	IsAwaitingPeers() bool
	// Abandon finishes the transfer with err, which wraps ErrNoSource.
	Abandon(err error)
	// Stop ends the transfer without finishing it.
	Stop()
}

// Attempt is the argument of Config.NewTransfer.
type Attempt struct {
	// Pivot is authentic.
	Pivot   *protocol.Certificate
	Sources []protocol.PublicKey
	Refusal RefusalRule
	// Rank is the argument of Budget.AcquireDownloadSlot.
	Rank int
	// Progress is for the transfer to update, on the loop.
	Progress *Progress
	// Announce reports the pivot to the replica, and calls proceed once the transfer may write to the store.
	Announce func(proceed func())
	// Finish reports that the pivot is the store's savepoint, or an error. ErrNoSource starts another search.
	Finish func(error)
}

// RefusalRule says when a transfer may continue without the chains that no source serves.
type RefusalRule struct {
	CanRefuse  bool
	MinSources int
	// MaxSilentSources silent sources do not prevent a refusal, even if the others are no majority.
	MaxSilentSources int
}

// AllowsRefusal reports whether a transfer with sourceCount sources may refuse a chain.
func (r RefusalRule) AllowsRefusal(sourceCount int) bool {
	return r.CanRefuse && sourceCount >= r.MinSources
}

// HaveEnoughFailed reports whether to abandon what failedCount sources did not serve, if all the others are silent.
func (r RefusalRule) HaveEnoughFailed(failedCount, sourceCount int) bool {
	return 2*failedCount > sourceCount || failedCount > 0 && sourceCount-failedCount <= r.MaxSilentSources
}

func (s *Service) mayUseLatePivot() bool {
	return len(s.config.Store.ListSavepoints()) == 0
}

// hasOtherFormat reports whether Config.NewTransfer downloads pivot.
func (s *Service) hasOtherFormat(pivot *protocol.Header) bool {
	return s.config.NewTransfer != nil && pivot.HasVersion(s.config.FirstTransferVersion)
}

// expectsOtherFormat predicts hasOtherFormat for the pivot that a search will find.
func (s *Service) expectsOtherFormat() bool {
	return s.config.NewTransfer != nil && s.config.Verifier.LatestEpoch().HasVersion(s.config.FirstTransferVersion)
}

// startTransfer downloads pivot from sources. mostSources is the number of peers with any one pivot.
func (s *Service) startTransfer(attempt *restore, pivot *protocol.Certificate, sources []protocol.PublicKey, rule RefusalRule, mostSources int) {
	if !s.hasOtherFormat(&pivot.Header) {
		d := s.newDownload(attempt.pivot, sources)
		d.refusal = rule
		attempt.transfer, attempt.download, s.latestDownload = d, d, d
		s.downloadPivot(attempt, pivot, attempt.mayDefer && s.mayDeferPivot(&pivot.Header, mostSources))
		return
	}
	s.config.Budget.preliminary.removePartition(s.config.Partition)
	attempt.transfer = s.config.NewTransfer(&Attempt{
		Pivot: pivot, Sources: sources, Refusal: rule, Rank: s.downloadRank, Progress: &s.progress,
		Announce: func(proceed func()) { attempt.callbacks.OnPivot(pivot, proceed) },
		Finish:   func(err error) { s.finishRestore(attempt, err) },
	})
}

// RequestLeases asks every peer for its offers, and to keep the savepoint at pivot, which may be nil.
func (s *Service) RequestLeases(pivot *protocol.Header) {
	request := newLeaseRequest(pivot)
	s.broadcastPayload(request.AppendTo([]byte{kindOfferRequest}))
}

// RenewLease keeps the savepoint at height for holder, and returns it, or nil if the store does not have it.
func (s *Service) RenewLease(holder protocol.PublicKey, height protocol.BatchHeight) *storage.Savepoint {
	return s.renewLease(holder, leaseRequest{true, height})
}

// GetRenewalInterval returns the period at which a holder should renew its leases.
func (o *Options) GetRenewalInterval() time.Duration { return o.leaseDuration / 5 }

// ListSources implements Transfer.
func (d *download) ListSources() (keys []protocol.PublicKey) {
	for _, known := range d.sources {
		keys = append(keys, known.key)
	}
	return keys
}

// IsAwaitingPeers implements Transfer.
func (d *download) IsAwaitingPeers() bool { return d.isActive() && d.unfinishedCount > 0 }

// Abandon implements Transfer.
func (d *download) Abandon(err error) { d.finishFetch(err) }

// Stop implements Transfer.
func (d *download) Stop() { d.isStopped = true }

// GetProgress returns Attempt.Progress, in which a repair counts its downloads too.
func (s *Service) GetProgress() *Progress { return &s.progress }
