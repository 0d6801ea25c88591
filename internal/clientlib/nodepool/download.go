package nodepool

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/corvane-pay/cairn/internal/async"
)

const (
	// A probe may last for 1/probeTimeDivisor of the time since the first call, and at least minProbeTime.
	// The next one starts probeDelayFactor times that time later. Both grow, so faulty nodes cannot hold the link forever.
	minProbeTime     = time.Second
	probeTimeDivisor = 8
	probeDelayFactor = 2
	// probeSpeedFactor is how much faster a probe must be to replace a download.
	probeSpeedFactor      = 2
	admissionPollInterval = 50 * time.Millisecond
)

var errSuperseded = errors.New("another download has the link")

// download is one running call.
type download struct {
	cancel context.CancelCauseFunc
	// progressCount counts the units of progressBytes since the latest probe began, and progressAt is the time of the last.
	progressCount int
	progressAt    time.Time
	// probeStart is when the call began to receive without being selected, or zero.
	probeStart time.Time
}

// downloadLimiter is the state of LimitDownloads.
type downloadLimiter struct {
	limit     int
	startedAt time.Time

	mutex sync.Mutex
	// selected holds at most limit downloads, which may continue.
	selected    []*download
	nextProbeAt time.Time
}

// LimitDownloads wraps invoke for one hedged call with large responses, which must be safe to repeat. All connections of a client
// may share one slow link, on which each hedge delays the others. So while limit calls are receiving, a further one is only
// a probe: unless it finishes soon or is much faster, it is canceled, and waits for its next turn.
func LimitDownloads[T any](limit int, invoke func(context.Context, *Endpoint) (T, error)) func(context.Context, *Endpoint) (T, error) {
	limiter := &downloadLimiter{limit: limit, startedAt: time.Now()}
	return func(ctx context.Context, endpoint *Endpoint) (value T, err error) {
		for {
			if err := async.PollUntil(ctx, admissionPollInterval, func() (bool, error) { return limiter.admitCall(), nil }); err != nil {
				return value, err
			}
			attemptContext, cancel := context.WithCancelCause(ctx)
			current := &download{cancel: cancel}
			value, err = invoke(WithProgress(attemptContext, func() { limiter.recordProgress(current) }), endpoint)
			isSuperseded := err != nil && errors.Is(context.Cause(attemptContext), errSuperseded)
			cancel(nil)
			limiter.finishCall(current, isSuperseded)
			if !isSuperseded {
				return value, err
			}
		}
	}
}

// isFull reports whether limit downloads are receiving. It deselects the silent ones.
func (l *downloadLimiter) isFull(now time.Time) bool {
	l.selected = slices.DeleteFunc(l.selected, func(each *download) bool { return now.Sub(each.progressAt) > streamIdleTimeout })
	return len(l.selected) >= l.limit
}

func (l *downloadLimiter) admitCall() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Now()
	if !l.isFull(now) {
		return true
	}
	if now.Before(l.nextProbeAt) {
		return false
	}
	l.delayProbes(now)
	return true
}

func (l *downloadLimiter) delayProbes(now time.Time) {
	l.nextProbeAt = now.Add(probeDelayFactor * now.Sub(l.startedAt))
}

func (l *downloadLimiter) recordProgress(current *download) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Now()
	current.progressCount, current.progressAt = current.progressCount+1, now
	switch isFull := l.isFull(now); {
	case slices.Contains(l.selected, current):
	case !isFull:
		l.selected, current.probeStart = append(l.selected, current), time.Time{}
	case current.probeStart.IsZero():
		current.probeStart, current.progressCount = now, 0
		for _, each := range l.selected {
			each.progressCount = 0
		}
	case now.Sub(current.probeStart) >= max(minProbeTime, now.Sub(l.startedAt)/probeTimeDivisor):
		loser, slowest := current, slices.MinFunc(l.selected, func(a, b *download) int { return a.progressCount - b.progressCount })
		if current.progressCount > probeSpeedFactor*(slowest.progressCount+1) {
			l.selected[slices.Index(l.selected, slowest)], loser, current.probeStart = current, slowest, time.Time{}
		}
		loser.cancel(errSuperseded)
		l.delayProbes(now)
	}
}

func (l *downloadLimiter) finishCall(current *download, isSuperseded bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.selected = slices.DeleteFunc(l.selected, func(each *download) bool { return each == current })
	if !isSuperseded {
		l.nextProbeAt = time.Time{}
	}
}
