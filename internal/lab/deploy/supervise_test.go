package deploy

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// recordCounter signals each log record.
type recordCounter struct {
	slog.Handler
	records chan struct{}
}

func (recordCounter) Enabled(context.Context, slog.Level) bool { return true }

func (c recordCounter) Handle(context.Context, slog.Record) error {
	select {
	case c.records <- struct{}{}:
	default:
	}
	return nil
}

func TestFailedStartIsRetried(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	counter, result := recordCounter{slog.DiscardHandler, make(chan struct{}, 2)}, make(chan error, 1)
	process := &nodeProcess{executable: "true", directory: filepath.Join(t.TempDir(), "absent"), logger: slog.New(counter)}
	go func() { result <- process.superviseNode(ctx) }()
	for range 2 { // The start and its failure.
		select {
		case err := <-result:
			require.Fail(t, "the supervisor has exited", "%v", err)
		case <-counter.records:
		}
	}
	require.NoError(t, os.Mkdir(process.directory, 0o700))
	require.Eventually(t, func() bool {
		_, err := os.Stat(filepath.Join(process.directory, ProcessIDFile))
		return err == nil
	}, time.Minute, 10*time.Millisecond)
	cancel()
	require.NoError(t, <-result)
}

func TestSignalReachesOnlyARunningNode(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	directory, result := t.TempDir(), make(chan error, 1)
	process := &nodeProcess{
		executable: filepath.Join(directory, "node"), directory: directory, logger: slog.New(slog.DiscardHandler), requests: make(chan stateRequest),
	}
	require.NoError(t, os.WriteFile(process.executable, []byte("#!/bin/sh\nexec cat\n"), 0o700))
	go func() { result <- process.superviseNode(ctx) }()
	require.NoError(t, process.requestState(ctx, stateRequest{shouldRun: true}))
	processID := process.processID.Load()

	require.NoError(t, process.requestState(ctx, stateRequest{signal: syscall.SIGSTOP}))
	require.NoError(t, process.requestState(ctx, stateRequest{signal: syscall.SIGCONT}))
	require.Equal(t, processID, process.processID.Load())

	require.NoError(t, process.requestState(ctx, stateRequest{}))
	require.ErrorContains(t, process.requestState(ctx, stateRequest{signal: syscall.SIGSTOP}), "not running")
	cancel()
	require.NoError(t, <-result)
}
