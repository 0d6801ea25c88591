package node

import (
	"bytes"
	"context"
	"log/slog"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// blockingHandler blocks the report of the warning about resources, as a hung disk blocks their measurement.
type blockingHandler struct {
	slog.Handler
	ctx                              context.Context
	isBlocked, hasCredentialsWarning atomic.Bool
}

func (h *blockingHandler) Handle(_ context.Context, record slog.Record) error {
	for attribute := range record.Attrs {
		switch attribute.Value.String() {
		case warningNames[warningResources]:
			h.isBlocked.Store(true)
			<-h.ctx.Done()
		case warningNames[warningCredentials]:
			h.hasCredentialsWarning.Store(true)
		}
	}
	return nil
}

func TestCredentialsAreReloadedWhileTheDiskProbeHangs(t *testing.T) {
	n := createNode(t, 1)
	n.config.Testing.InternalOptions.Set("runtime.max_live_heap_bytes", "1")
	runtime.GC() // The live heap is known only after a collection.
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	handler := &blockingHandler{Handler: slog.NewTextHandler(&bytes.Buffer{}, nil), ctx: ctx}
	running.Go(func() { _ = Run(ctx, n.config, slog.New(handler)) })
	require.Eventually(t, handler.isBlocked.Load, testTimeout, 10*time.Millisecond)
	require.NoError(t, os.WriteFile(n.config.CredentialsFile, []byte("invalid"), 0o600))
	require.Eventually(t, handler.hasCredentialsWarning.Load, testTimeout, 10*time.Millisecond)
}
