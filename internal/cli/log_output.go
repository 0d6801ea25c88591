package cli

import (
	"fmt"
	"io"
	"os"
	"os/signal"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/spf13/cobra"
)

const (
	// logWriteTimeout bounds the wait for one line. After it, no line is waited for until the queue is empty.
	logWriteTimeout = 100 * time.Millisecond
	maxQueuedLines  = 4096
)

// logOutput keeps a slow, blocked or closed standard error from stopping a long-running command.
// While the reader keeps up, each Write returns after its line is written, so a killed process loses none.
type logOutput struct {
	queue        chan logLine
	isBehind     atomic.Bool
	droppedCount atomic.Int64
}

type logLine struct {
	content []byte
	written chan struct{}
}

// protectErrorOutput puts a logOutput before the standard error of command, for the rest of the process.
func protectErrorOutput(command *cobra.Command) {
	// A write to a closed pipe then returns an error. Unlike signal.Ignore, this is not inherited by child processes.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	output := &logOutput{queue: make(chan logLine, maxQueuedLines)}
	go output.writeLines(command.ErrOrStderr()) // A blocked write cannot be interrupted, so this goroutine ends with the process.
	command.SetErr(output)
}

// Write never fails.
func (o *logOutput) Write(content []byte) (int, error) {
	line := logLine{slices.Clone(content), make(chan struct{})}
	select {
	case o.queue <- line:
	default:
		o.droppedCount.Add(1)
		return len(content), nil
	}
	if !o.isBehind.Load() {
		select {
		case <-line.written:
		case <-time.After(logWriteTimeout):
			o.isBehind.Store(true)
		}
	}
	return len(content), nil
}

func (o *logOutput) writeLines(destination io.Writer) {
	for line := range o.queue {
		_, _ = destination.Write(line.content) // A failure has no other place to be reported.
		close(line.written)
		if len(o.queue) > 0 {
			continue
		}
		if count := o.droppedCount.Swap(0); count > 0 {
			fmt.Fprintf(destination, "time=%s level=WARN msg=\"dropped log lines, because standard error was blocked\" count=%d\n", time.Now().Format(time.RFC3339), count)
		}
		o.isBehind.Store(false)
	}
}
