package historystore

import (
	"context"
	"io"
	"os"
	"sync"
	"time"
)

const (
	// maxFileCalls bounds the running calls of one directory. On a hung mount, each occupies a thread.
	maxFileCalls = 256
	// maxTotalFileCalls also counts the calls on the directory's earlier mounts, which may never return.
	maxTotalFileCalls = 8 * maxFileCalls
	// While no slot is free, one more call starts after probeDelay, and probeDelayStep later for each that hangs too.
	probeDelay, probeDelayStep = 5 * time.Second, 2 * time.Second
)

// fileCallLimiters maps each directoryBucket to its *fileCallLimiter.
var fileCallLimiters sync.Map

// fileCallLimiter is a semaphore. It gets new slots when a probe returns, because the hung calls are then those of a detached mount.
type fileCallLimiter struct {
	mutex                  sync.Mutex
	slots                  chan struct{}
	totalCount, probeCount int
	// startedAt is the time of the latest call.
	startedAt time.Time
}

// acquireSlot waits until a call may start. The caller must call release when that has returned.
func (l *fileCallLimiter) acquireSlot(ctx context.Context) (release func(), _ error) {
	for ctx.Err() == nil {
		l.mutex.Lock()
		slots := l.slots
		l.mutex.Unlock()
		select {
		case slots <- struct{}{}:
			l.updateState(func() { l.totalCount, l.startedAt = l.totalCount+1, time.Now() })
			return func() {
				l.updateState(func() { l.totalCount-- })
				<-slots
			}, nil
		case <-time.After(retryDelay / 2):
			if l.startProbe() {
				return func() { l.finishProbe(slots) }, nil
			}
		case <-ctx.Done():
		}
	}
	return nil, context.Cause(ctx)
}

func (l *fileCallLimiter) updateState(update func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	update()
}

// startProbe reports whether a call may start without a slot.
func (l *fileCallLimiter) startProbe() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.totalCount+maxFileCalls >= maxTotalFileCalls || time.Since(l.startedAt) < probeDelay+time.Duration(l.probeCount)*probeDelayStep {
		return false
	}
	l.totalCount, l.probeCount, l.startedAt = l.totalCount+1, l.probeCount+1, time.Now()
	return true
}

// finishProbe replaces exhaustedSlots, unless another probe has done so.
func (l *fileCallLimiter) finishProbe(exhaustedSlots chan struct{}) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.totalCount--
	if l.slots == exhaustedSlots {
		l.slots, l.probeCount = make(chan struct{}, maxFileCalls), 0
	}
}

// startFileCall runs call in a goroutine. A system call on a hung network file system cannot
// be interrupted, so nothing waits for that goroutine once ctx has ended.
func (b directoryBucket) startFileCall(ctx context.Context, call func()) error {
	limiter, _ := fileCallLimiters.LoadOrStore(b, &fileCallLimiter{slots: make(chan struct{}, maxFileCalls)})
	release, err := limiter.(*fileCallLimiter).acquireSlot(ctx)
	if err != nil {
		return err
	}
	go func() {
		defer release()
		call()
	}()
	return nil
}

func waitForResult(ctx context.Context, result <-chan error) error {
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// runFileCall returns the result of call, unless ctx ends first.
func runFileCall[T any](ctx context.Context, b directoryBucket, call func() (T, error)) (zero T, _ error) {
	var value T
	result := make(chan error, 1)
	err := b.startFileCall(ctx, func() {
		var err error
		value, err = call()
		result <- err
	})
	if err == nil {
		err = waitForResult(ctx, result)
	}
	if err != nil {
		return zero, err
	}
	return value, nil
}

// putObject passes content through a pipe, so that an abandoned call never reads it.
func (b directoryBucket) putObject(ctx context.Context, name string, content io.Reader, _ int64) error {
	reader, writer := io.Pipe()
	defer context.AfterFunc(ctx, func() { reader.CloseWithError(context.Cause(ctx)) })()
	result := make(chan error, 1)
	err := b.startFileCall(ctx, func() {
		err := b.writeFile(ctx, name, reader)
		reader.CloseWithError(err)
		result <- err
	})
	if err != nil {
		return err
	}
	_, err = io.Copy(writer, content)
	writer.CloseWithError(err)
	return waitForResult(ctx, result)
}

func (b directoryBucket) openObject(ctx context.Context, name string) (io.ReadCloser, error) {
	reader, writer := io.Pipe()
	opened := make(chan error, 1)
	err := b.startFileCall(ctx, func() {
		defer context.AfterFunc(ctx, func() { writer.CloseWithError(context.Cause(ctx)) })()
		file, err := os.Open(b.getPath(name))
		opened <- err
		if err == nil {
			defer file.Close()
			_, err = io.Copy(writer, file)
			writer.CloseWithError(err)
		}
	})
	if err == nil {
		err = waitForResult(ctx, opened)
	}
	if err != nil {
		return nil, err
	}
	return reader, nil
}

func (b directoryBucket) readRange(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	return runFileCall(ctx, b, func() ([]byte, error) { return b.readFileRange(name, offset, length) })
}

func (b directoryBucket) listNames(ctx context.Context, directory string) ([]string, error) {
	return runFileCall(ctx, b, func() ([]string, error) { return b.listFiles(directory) })
}

func (b directoryBucket) deleteObject(ctx context.Context, name string) error {
	_, err := runFileCall(ctx, b, func() (struct{}, error) { return struct{}{}, b.deleteFile(name) })
	return err
}
