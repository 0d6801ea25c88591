package deploy

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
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
