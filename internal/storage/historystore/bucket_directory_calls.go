package historystore

import (
	"context"
	"io"
	"os"
	"sync"
)

// maxFileCalls bounds the running calls of one directory. On a hung mount, each occupies a thread.
const maxFileCalls = 256

// fileCallSlots maps each directoryBucket to its semaphore.
var fileCallSlots sync.Map

// startFileCall runs call in a goroutine. A system call on a hung network file system cannot
// be interrupted, so nothing waits for that goroutine once ctx has ended.
func (b directoryBucket) startFileCall(ctx context.Context, call func()) error {
	if err := context.Cause(ctx); err != nil {
		return err
	}
	value, _ := fileCallSlots.LoadOrStore(b, make(chan struct{}, maxFileCalls))
	slots := value.(chan struct{})
	select {
	case slots <- struct{}{}:
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	go func() {
		defer func() { <-slots }()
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
