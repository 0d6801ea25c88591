package api

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// slowLink is both directions of a call. It fails once the server has set a deadline.
type slowLink struct {
	httptest.ResponseRecorder
	bytesPerSecond int
	hasExpired     atomic.Bool
}

func (l *slowLink) SetReadDeadline(time.Time) error {
	l.hasExpired.Store(true)
	return nil
}

func (l *slowLink) SetWriteDeadline(deadline time.Time) error { return l.SetReadDeadline(deadline) }

func (l *slowLink) Read(buffer []byte) (int, error) { return l.Write(buffer) }

func (l *slowLink) Write(data []byte) (int, error) {
	time.Sleep(time.Duration(len(data)) * time.Second / time.Duration(l.bytesPerSecond))
	if l.hasExpired.Load() {
		return 0, os.ErrDeadlineExceeded
	}
	return len(data), nil
}

func TestLargeMessagePassesAShareOfASlowLink(t *testing.T) {
	const messageBytes = 2 << 20
	for bytesPerSecond, expected := range map[int]error{8 << 10: nil, 1 << 10: os.ErrDeadlineExceeded} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancelCause(t.Context())
			defer cancel(nil)
			link := &slowLink{bytesPerSecond: bytesPerSecond}
			request := httptest.NewRequestWithContext(ctx, http.MethodPost, "/", link)
			request.ContentLength = messageBytes
			c := newCall(ctx, cancel, newBudgets(Limits{MemoryBytes: 4 << 30}, false), link, request)
			body := newRequestBody(c, request, false)
			_, readErr := io.Copy(io.Discard, body)
			body.release()
			link.hasExpired.Store(false)
			_, writeErr := c.writer.Write(make([]byte, messageBytes))
			require.Equal(t, []error{expected, expected}, []error{readErr, writeErr})
		})
	}
}
