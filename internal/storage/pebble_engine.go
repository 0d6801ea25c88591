package storage

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// stagingName is the directory for tables that wait for ingestion.
	stagingName = "staging"
	// corruptionMarkerName is a file whose presence makes the next open discard the store.
	corruptionMarkerName = "CORRUPT"
	// batchEntryOverheadBytes bounds the header of a Pebble batch, and the framing of one entry.
	batchEntryOverheadBytes = 12
)

// pebbleEngine is the production Engine. It has no write-ahead log, because the
// batch log can repeat every write; Sync flushes the memtable.
//
// Pebble cannot return write errors: it retries them forever or ends the
// process. So the first one cancels failure and parks the goroutine that met
// it, and callers wait for Pebble only until then.
type pebbleEngine struct {
	database *pebble.DB
	options  *pebble.Options
	path     string
	failure  context.Context
	fail     context.CancelCauseFunc
	// closeMutex is held for reading during each call into Pebble.
	closeMutex sync.RWMutex
	tableCount atomic.Uint64
	// openFiles has a key for each *trackedFile.
	openFiles sync.Map
}

// OpenPebbleEngine opens or creates the engine at path. It replaces a corrupt
// one with an empty one, which the node then fills from its peers. The caller
// must hold the lock of the enclosing Directory.
func OpenPebbleEngine(files vfs.FS, path string, logger *slog.Logger) (Engine, error) {
	if _, err := files.Stat(files.PathJoin(path, corruptionMarkerName)); errors.Is(err, fs.ErrNotExist) {
		engine, err := openPebble(files, path, newPebbleOptions(), logger)
		if !errors.Is(err, ErrCorrupt) {
			return engine, err
		}
		logger.Error("the checkpoint store cannot be opened", "error", err)
	} else if err != nil {
		return nil, fmt.Errorf("open checkpoint store: %w", err)
	}
	logger.Error("discarding the corrupt checkpoint store", "path", path)
	if err := files.RemoveAll(path); err != nil {
		return nil, fmt.Errorf("discard checkpoint store: %w", err)
	}
	return openPebble(files, path, newPebbleOptions(), logger)
}

func openPebble(files vfs.FS, path string, options *pebble.Options, logger *slog.Logger) (Engine, error) {
	e := &pebbleEngine{path: path, options: options}
	e.failure, e.fail = context.WithCancelCause(context.Background())
	options.FS = &pebbleFS{interceptedFS{FS: files, onWriteError: e.failAndPark}, e}
	options.Logger = pebbleLogger{logger, e}
	options.EventListener = &pebble.EventListener{
		BackgroundError: e.handleBackgroundError,
		DataCorruption: func(info pebble.DataCorruptionInfo) {
			if e.Err() == nil { // After a failure, path may already hold a new store.
				e.fail(errors.Join(fmt.Errorf("%w: %s: %w", ErrCorrupt, info.Path, info.Details), markCorrupt(files, path)))
			}
		},
	}
	options.EnsureDefaults()
	err := e.runUntilFailure(func() (err error) {
		if !options.ReadOnly {
			staging := files.PathJoin(path, stagingName)
			if err := errors.Join(createDirectory(files, path), files.RemoveAll(staging), files.MkdirAll(staging, directoryMode)); err != nil {
				return err
			}
		}
		// Write errors never return, so an error that no system call explains describes the content.
		e.database, err = pebble.Open(path, options)
		if _, isSystemError := errors.AsType[syscall.Errno](err); err != nil && (!isSystemError || errors.Is(err, fs.ErrNotExist)) {
			err = errors.Join(ErrCorrupt, err)
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("open checkpoint store %s: %w", path, err)
	}
	return e, nil
}

func markCorrupt(files vfs.FS, path string) error {
	marker, err := files.Create(files.PathJoin(path, corruptionMarkerName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(marker.Close(), syncDirectory(files, path))
}

// handleBackgroundError ends a flush or compaction that cannot read its input,
// which Pebble would otherwise retry in a busy loop.
func (e *pebbleEngine) handleBackgroundError(err error) {
	switch {
	case e.Err() != nil || errors.Is(err, syscall.EIO):
		e.failAndPark(err)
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
	done := make(chan struct{})
	go func() {
		defer close(done)
		if err := e.runIfUsable(write); err != nil {
			e.fail(err)
		}
	}()
	select {
	case <-done:
	case <-e.failure.Done():
	}
	return e.Err()
}

func (e *pebbleEngine) runIfUsable(call func() error) error {
	if err := e.Err(); err != nil {
		return err
	}
	e.closeMutex.RLock()
	defer e.closeMutex.RUnlock()
	if err := e.Err(); err != nil {
		return err
	}
	if err := call(); e.Err() == nil {
		return err
	}
	return e.Err()
}

func (e *pebbleEngine) Err() error { return context.Cause(e.failure) }

func (e *pebbleEngine) Get(key []byte) (value []byte, err error) {
	err = e.runIfUsable(func() error {
		cached, closer, err := e.database.Get(key)
		if errors.Is(err, pebble.ErrNotFound) {
			return ErrNotFound
		} else if err != nil {
			return err
		}
		value = slices.Clone(cached)
		return closer.Close()
	})
	return value, err
}

func (e *pebbleEngine) Scan(prefix []byte, visit func(key, value []byte) error) error {
	return e.runIfUsable(func() error {
		iterator, err := e.database.NewIter(&pebble.IterOptions{LowerBound: append([]byte(nil), prefix...), UpperBound: computeUpperBound(prefix)})
		if err != nil {
			return err
		}
		for iterator.First(); iterator.Valid() && err == nil; iterator.Next() {
			var value []byte
			if value, err = iterator.ValueAndErr(); err == nil {
				err = visit(iterator.Key(), value)
			}
		}
		return errors.Join(err, iterator.Close())
	})
}

func (e *pebbleEngine) Write(mutations []Mutation) error {
	return e.runUntilFailure(func() (err error) {
		batchBytes := batchEntryOverheadBytes
		for _, mutation := range mutations {
			batchBytes += len(mutation.Key) + len(mutation.Value) + batchEntryOverheadBytes
		}
		batch := e.database.NewBatchWithSize(batchBytes)
		for _, mutation := range mutations {
			if mutation.Value == nil {
				err = batch.Delete(mutation.Key, nil)
			} else {
				err = batch.Set(mutation.Key, mutation.Value, nil)
			}
			if err != nil {
				return err
			}
		}
		return errors.Join(batch.Commit(pebble.NoSync), batch.Close())
	})
}

func (e *pebbleEngine) Ingest(mutations []Mutation) error {
	return e.runUntilFailure(func() error {
		path := e.options.FS.PathJoin(e.path, stagingName, fmt.Sprintf("%d.sst", e.tableCount.Add(1)))
		category := vfs.WriteCategoryUnspecified
		if len(mutations) > 0 && keySpace(mutations[0].Key[0]) == spaceRecordPage {
			category = coldWrites
		}
		file, err := e.options.FS.Create(path, category)
		if err != nil {
			return err
		}
		writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), e.options.MakeWriterOptions(0, e.database.TableFormat()))
		for _, mutation := range mutations {
			if err := writer.Set(mutation.Key, mutation.Value); err != nil {
				return errors.Join(err, writer.Close())
			}
		}
		if err := writer.Close(); err != nil {
			return err
		}
		return e.database.Ingest(e.failure, []string{path})
	})
}

func (e *pebbleEngine) Sync() error { return e.runUntilFailure(e.database.Flush) }

// Close abandons a failed engine, whose parked goroutines would block it. It
// closes the tables, so that discarding the store frees their disk space.
func (e *pebbleEngine) Close() error {
	if e.Err() != nil {
		for file := range e.openFiles.Range {
			_ = file.(*trackedFile).Close()
		}
		return nil // The call that failed has reported the error.
	}
	go func() {
		e.closeMutex.Lock()
		defer e.closeMutex.Unlock()
		if err := e.database.Close(); err != nil {
			e.fail(err)
		}
		e.fail(fs.ErrClosed)
	}()
	if <-e.failure.Done(); errors.Is(e.Err(), fs.ErrClosed) {
		return nil
	}
	return e.Err()
}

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

func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	l.engine.failAndPark(fmt.Errorf(format, arguments...))
}
