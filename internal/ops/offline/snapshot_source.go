package offline

import (
	"bufio"
	"cmp"
	"context"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/engines/versions"
	"github.com/corvane-pay/cairn/internal/storage"
)

const (
	// tasksPerCore exceeds 1 because a task also waits for the disk.
	tasksPerCore = 4
	// maxUnwrittenBytes is how much an export task reads ahead of its turn to write.
	maxUnwrittenBytes = 1 << 20
)

// frameSource runs the tasks that verify a partition. Tasks are started in the order
// of their frames in a snapshot file. An error of a start is an earlier task's or its own.
type frameSource interface {
	// readState verifies the frames of the state at pivot.
	readState(ctx context.Context, verifier *protocol.Verifier, pivot *protocol.Certificate) (unfinishedMessages uint64, err error)
	startBatchTask(tasks *taskGroup, height protocol.BatchHeight, verify func(batchReader) error) error
}

// taskGroup is a bounded set of goroutines that ends at its first error.
type taskGroup struct {
	*errgroup.Group
	ctx context.Context
}

// runTasks calls start and waits for the tasks that it has started.
func runTasks(ctx context.Context, start func(*taskGroup) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(tasksPerCore * runtime.GOMAXPROCS(0))
	err := start(&taskGroup{group, ctx})
	return cmp.Or(group.Wait(), err)
}

func (g *taskGroup) startTask(task func() error) error {
	g.Go(task)
	return context.Cause(g.ctx)
}

// fileSource reads frames in order, and verifies batches concurrently.
type fileSource struct {
	readFrame func() ([]byte, error)
	readBatch batchReader
	// store, if not nil, receives the state, which readState then leaves uncommitted in imported.
	store    *storage.PartitionStore
	imported engine.ImportedState
}

func (s *fileSource) readState(_ context.Context, verifier *protocol.Verifier, pivot *protocol.Certificate) (_ uint64, err error) {
	s.imported, err = versions.ImportState(verifier, s.store, pivot, s.readFrame)
	return s.imported.UnfinishedMessages, err
}

func (s *fileSource) startBatchTask(tasks *taskGroup, height protocol.BatchHeight, verify func(batchReader) error) error {
	certificate, body, err := s.readBatch(height)
	return cmp.Or(tasks.startTask(func() error {
		return verify(func(protocol.BatchHeight) ([]byte, []byte, error) { return certificate, body, err })
	}), err)
}

// exportSource reads a stored partition concurrently, and writes what it reads in order.
type exportSource struct {
	partition *storedPartition
	output    *bufio.Writer
	// lastTaskDone is closed when the latest task has written its frames. It starts as nil.
	lastTaskDone chan struct{}
}

func (s *exportSource) readState(ctx context.Context, verifier *protocol.Verifier, pivot *protocol.Certificate) (uint64, error) {
	return versions.ExportState(verifier, s.partition.store, &pivot.Header, func(tasks []engine.FrameTask) error {
		return runTasks(ctx, func(group *taskGroup) error {
			for _, task := range tasks {
				if err := s.startTask(group, func(writer *orderedWriter) error { return task(writer.addFrame) }); err != nil {
					return err
				}
			}
			return nil
		})
	})
}

func (s *exportSource) startBatchTask(tasks *taskGroup, _ protocol.BatchHeight, verify func(batchReader) error) error {
	return s.startTask(tasks, func(writer *orderedWriter) error {
		return verify(func(height protocol.BatchHeight) (certificate, body []byte, err error) {
			certificate, body, err = s.partition.log.ReadBatch(height)
			return certificate, body, cmp.Or(err, writer.addFrame(certificate), writer.addFrame(body))
		})
	})
}

func (s *exportSource) startTask(tasks *taskGroup, task func(*orderedWriter) error) error {
	writer, done := &orderedWriter{ctx: tasks.ctx, output: s.output, previousTaskDone: s.lastTaskDone}, make(chan struct{})
	s.lastTaskDone = done
	return tasks.startTask(func() error {
		err := task(writer)
		if err == nil {
			err = writer.flushFrames()
		}
		if err == nil {
			close(done)
		}
		return err
	})
}

// orderedWriter holds one task's frames until the previous task has written all of its own.
type orderedWriter struct {
	ctx              context.Context
	output           *bufio.Writer
	previousTaskDone <-chan struct{}
	frames           [][]byte
	byteCount        int
}

func (w *orderedWriter) addFrame(data []byte) error {
	w.frames = append(w.frames, data)
	if w.byteCount += len(data); w.byteCount < maxUnwrittenBytes {
		return nil
	}
	return w.flushFrames()
}

func (w *orderedWriter) flushFrames() error {
	if w.previousTaskDone != nil {
		select {
		case <-w.previousTaskDone:
		case <-w.ctx.Done():
		}
	}
	err := context.Cause(w.ctx)
	for index := 0; err == nil && index < len(w.frames); index++ {
		err = writeFrame(w.output, w.frames[index])
	}
	w.frames, w.byteCount = nil, 0
	return err
}
