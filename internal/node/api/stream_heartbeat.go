package api

import (
	"context"
	"sync"
	"time"

	"github.com/corvane-pay/cairn/internal/async"
)

// maxStepTime is how long a stream without progress keeps its client. The client then tries
// another node, which may have on its disk what this one expects from a hung history store.
const maxStepTime = 10 * time.Second

// streamHeartbeat keeps a stream alive while its handler waits for a history store.
type streamHeartbeat struct {
	mutex              sync.Mutex
	sentAt, progressAt time.Time
}

// runStep records progress, and calls step while no heartbeat is being sent. isMessage tells that step sends one.
func (h *streamHeartbeat) runStep(isMessage bool, step func() error) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	err := step()
	h.progressAt = time.Now()
	if isMessage {
		h.sentAt = h.progressAt
	}
	return err
}

// startSending calls send from a goroutine whenever the stream has been silent for cursorInterval. stop waits for that goroutine.
func (h *streamHeartbeat) startSending(ctx context.Context, send func() error) (stop func()) {
	h.progressAt = time.Now()
	ctx, cancel := context.WithCancel(ctx)
	var sender sync.WaitGroup
	sender.Go(func() {
		for err := error(nil); err == nil && async.Sleep(ctx, cursorInterval) == nil; {
			h.mutex.Lock()
			if time.Since(h.sentAt) >= cursorInterval && time.Since(h.progressAt) < maxStepTime {
				h.sentAt, err = time.Now(), send() // The handler's next message fails too.
			}
			h.mutex.Unlock()
		}
	})
	return func() {
		cancel()
		sender.Wait()
	}
}
