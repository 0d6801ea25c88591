package historystore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path"
	"time"
)

// maxUploadTimeout bounds the growth of the time for which an upload may show no progress.
const maxUploadTimeout = 2 * time.Hour

var errStalled = errors.New("the transfer made no progress")

// idleTimer ends ctx when a transfer has waited for the store for timeout. A transfer that moves has no time limit.
type idleTimer struct {
	ctx     context.Context
	cancel  context.CancelCauseFunc
	timer   *time.Timer
	timeout time.Duration
}

func startIdleTimer(ctx context.Context, timeout time.Duration) *idleTimer {
	t := &idleTimer{timeout: timeout}
	t.ctx, t.cancel = context.WithCancelCause(context.WithValue(ctx, idleTimerKey{}, t))
	t.timer = time.AfterFunc(timeout, func() { t.cancel(fmt.Errorf("%w for %v", errStalled, timeout)) })
	return t
}

type idleTimerKey struct{}

// reportProgress restarts the idleTimer of ctx, if it has one.
func reportProgress(ctx context.Context) {
	if t, isTimed := ctx.Value(idleTimerKey{}).(*idleTimer); isTimed {
		t.resetTimer()
	}
}

func (t *idleTimer) pauseTimer() { t.timer.Stop() }

func (t *idleTimer) resetTimer() { t.timer.Reset(t.timeout) }

func (t *idleTimer) endTransfer() {
	t.timer.Stop()
	t.cancel(nil)
}

// explainError replaces the error of a transfer that t has canceled.
func (t *idleTimer) explainError(err error) error {
	if cause := context.Cause(t.ctx); err != nil && errors.Is(cause, errStalled) {
		return cause
	}
	return err
}

// download runs its timer only inside Read, so a slow consumer causes no timeout.
type download struct {
	content io.ReadCloser
	timer   *idleTimer
}

func (d download) Read(buffer []byte) (int, error) {
	d.timer.resetTimer()
	defer d.timer.pauseTimer()
	count, err := d.content.Read(buffer)
	return count, d.timer.explainError(err)
}

func (d download) Close() error {
	defer d.timer.endTransfer()
	return d.content.Close()
}

// startDownload is bucket.openObject for a transfer that fails once the store sends nothing for requestTimeout.
func (s *Store) startDownload(ctx context.Context, key string) (io.ReadCloser, error) {
	timer := startIdleTimer(ctx, requestTimeout)
	content, err := s.bucket.openObject(timer.ctx, key)
	if err != nil {
		timer.endTransfer()
		return nil, timer.explainError(err)
	}
	timer.pauseTimer()
	return download{content, timer}, nil
}

// uploadSource runs its timer only outside Read, so a slow producer causes no timeout.
type uploadSource struct {
	content io.Reader
	timer   *idleTimer
}

func (u uploadSource) Read(buffer []byte) (int, error) {
	u.timer.pauseTimer()
	defer u.timer.resetTimer()
	return u.content.Read(buffer)
}

// uploadObject is bucket.putObject for a transfer that fails once it shows no progress. Socket buffers and proxies hide
// the progress of the last megabytes, so each expiry doubles the timeout of the next attempt.
func (s *Store) uploadObject(ctx context.Context, key string, content io.Reader, size int64) error {
	retryKey, timeout := key, requestTimeout
	if size < 0 {
		retryKey = path.Dir(key) // The retry of a snapshot has a later pivot, and so another name.
	}
	if extended, found := s.uploadTimeouts.Load(retryKey); found {
		timeout = extended.(time.Duration)
	}
	timer := startIdleTimer(ctx, timeout)
	defer timer.endTransfer()
	err := timer.explainError(s.bucket.putObject(timer.ctx, key, uploadSource{content, timer}, size))
	if errors.Is(err, errStalled) {
		s.uploadTimeouts.Store(retryKey, min(2*timeout, maxUploadTimeout))
	} else if err == nil {
		s.uploadTimeouts.Delete(retryKey)
	}
	return err
}
