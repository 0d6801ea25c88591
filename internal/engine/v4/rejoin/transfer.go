package rejoin

import (
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/statesync"
)

// transfer is what a restore and a prefetch have in common: all of statesync.Transfer but Stop.
type transfer struct {
	service  *Service
	attempt  *statesync.Attempt
	download *download
}

func (s *Service) startTransfer(attempt *statesync.Attempt) statesync.Transfer {
	s.stopDownloads() // A repair could list a page of the pivot as garbage.
	if attempt.Prefetch != nil {
		return s.startPrefetch(attempt)
	}
	return s.startRestore(attempt)
}

func (s *Service) newTransfer(content job, attempt *statesync.Attempt) transfer {
	d := s.newDownload(content, attempt.Pivot.Header.Height, attempt.Sources)
	d.rank, d.refusal, d.progress = attempt.Rank, attempt.Refusal, attempt.Progress
	d.isOfPivot = true
	d.progress.TotalBytes, d.progress.DoneBytes, d.progress.ReusedBytes = 0, 0, 0
	return transfer{s, attempt, d}
}

func (t *transfer) announcePivot(proceed func()) {
	t.service.config.Loop.Post(func() {
		if t.download.isRunning {
			t.attempt.Announce(proceed)
		}
	})
}

func (t *transfer) getPivot() *protocol.Header { return &t.attempt.Pivot.Header }

// ListSources implements statesync.Transfer.
func (t *transfer) ListSources() (keys []protocol.PublicKey) {
	for _, holder := range t.download.sources.listHolders() {
		keys = append(keys, holder.key)
	}
	return keys
}

// AddSource implements statesync.Transfer.
func (t *transfer) AddSource(key protocol.PublicKey) {
	t.download.sources.addSource(key).hasPivot = true
	t.download.requestUnits()
}

// IsAwaitingPeers implements statesync.Transfer.
func (t *transfer) IsAwaitingPeers() bool {
	return t.download.isRunning && t.download.unfinishedCount > 0
}

// Abandon implements statesync.Transfer.
func (t *transfer) Abandon(err error) { t.download.fail(err) }
