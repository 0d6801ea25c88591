package storage

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"runtime"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// classifyReadError adds ErrCorrupt to an error that describes the content of
// a store: a missing file, or one that no system call explains.
func classifyReadError(err error) error {
	if _, isSystemError := errors.AsType[syscall.Errno](err); err != nil && (!isSystemError || errors.Is(err, fs.ErrNotExist)) {
		return errors.Join(ErrCorrupt, err)
	}
	return err
}

// reportCorruption fails the engine, and makes the next open set its files aside.
func (e *pebbleEngine) reportCorruption(filePath string, cause error) {
	if e.Err() == nil { // After a failure, e.path may already hold a new store.
		e.fail(errors.Join(fmt.Errorf("%w: %s: %w", ErrCorrupt, filePath, cause), markCorrupt(e.files, e.path)))
	}
}

func markCorrupt(files vfs.FS, path string) error {
	return createMarker(files, path, corruptionMarkerName)
}

func createMarker(files vfs.FS, path, name string) error {
	marker, err := files.Create(files.PathJoin(path, name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(marker.Close(), syncDirectory(files, path))
}

// handleBackgroundError fails the engine if a compaction cannot read its input.
// It runs under DB.mu, so it must not block.
func (e *pebbleEngine) handleBackgroundError(err error) {
	switch {
	case e.Err() != nil || errors.Is(err, syscall.EIO):
		e.fail(err)
	case !errors.Is(err, pebble.ErrCancelledCompaction):
		e.options.Logger.Errorf("checkpoint store background error: %v", err)
	}
}

func (e *pebbleEngine) failAndPark(err error) {
	e.fail(err)
	select {}
}

// runUntilFailure waits until write returns or the engine fails. An error of write fails the engine.
func (e *pebbleEngine) runUntilFailure(write func() error) error {
	result := make(chan error, 1)
	go func() {
		result <- e.runIfUsable(func() error {
			err := write()
			if err != nil {
				e.fail(err)
			}
			return err
		})
	}()
	select {
	case err := <-result:
		return err
	case <-e.failure.Done():
		return e.Err()
	}
}

func (e *pebbleEngine) runIfUsable(call func() error) error {
	if err := e.Err(); err != nil {
		return err
	}
	// A Close that waits for a parked call never releases the lock.
	if !e.closeMutex.TryRLock() {
		return fs.ErrClosed
	}
	defer e.closeMutex.RUnlock()
	if err := e.Err(); err != nil {
		return err
	}
	err := call()
	if e.Err() == nil {
		return err
	}
	return e.Err()
}

func (e *pebbleEngine) Err() error { return context.Cause(e.failure) }

type pebbleLogger struct {
	logger *slog.Logger
	engine *pebbleEngine
}

func (l pebbleLogger) Infof(format string, arguments ...any) {
	l.logger.Debug(fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.logger.Error(fmt.Sprintf(format, arguments...))
}

// Fatalf must not return. Ending the goroutine runs Pebble's deferred calls, which release DB.mu.
func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	l.engine.fail(fmt.Errorf(format, arguments...))
	runtime.Goexit()
}
