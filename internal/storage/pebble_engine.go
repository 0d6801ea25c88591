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

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	memTableBytes   = 32 << 20
	blockCacheBytes = 32 << 20
	tableBlockBytes = 8 << 10
	tableFileBytes  = 8 << 20
	maxOpenTables   = 2048
	// stagingName is the directory for tables that wait for ingestion.
	stagingName = "staging"
	// corruptionMarkerName is a file whose presence makes the next open discard the store.
	corruptionMarkerName = "CORRUPT"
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
}

// OpenPebbleEngine opens or creates the engine at path. It replaces a corrupt
// one with an empty one, which the node then fills from its peers.
func OpenPebbleEngine(files vfs.FS, path string, logger *slog.Logger) (Engine, error) {
	if _, err := files.Stat(files.PathJoin(path, corruptionMarkerName)); errors.Is(err, fs.ErrNotExist) {
		engine, err := openPebble(files, path, logger)
		if !errors.Is(err, ErrCorrupt) {
			return engine, err
		}
	}
	logger.Error("discarding the corrupt checkpoint store", "path", path)
	if err := files.RemoveAll(path); err != nil {
		return nil, fmt.Errorf("discard checkpoint store: %w", err)
	}
	return openPebble(files, path, logger)
}

func openPebble(files vfs.FS, path string, logger *slog.Logger) (Engine, error) {
	e := &pebbleEngine{path: path}
	e.failure, e.fail = context.WithCancelCause(context.Background())
	e.options = &pebble.Options{
		FS:                 &interceptedFS{FS: files, onWriteError: e.failAndPark},
		Logger:             pebbleLogger{logger, e},
		FormatMajorVersion: pebble.FormatValueSeparation,
		DisableWAL:         true,
		MemTableSize:       memTableBytes,
		CacheSize:          blockCacheBytes,
		MaxOpenFiles:       maxOpenTables,
		// Most heads die within a minute, so a deep level 0 drops them before compaction copies them.
		L0CompactionThreshold:       8,
		L0StopWritesThreshold:       1000,
		LBaseMaxBytes:               1 << 30,
		MemTableStopWritesThreshold: 4,
		EventListener: &pebble.EventListener{DataCorruption: func(info pebble.DataCorruptionInfo) {
			marker, err := files.Create(files.PathJoin(path, corruptionMarkerName), vfs.WriteCategoryUnspecified)
			if err == nil {
				err = marker.Close()
			}
			e.fail(errors.Join(fmt.Errorf("%w: %s: %w", ErrCorrupt, info.Path, info.Details), err))
		}},
	}
	e.options.TargetFileSizes[0] = tableFileBytes
	e.options.Levels[0].BlockSize = tableBlockBytes
	e.options.Experimental.DisableIngestAsFlushable = func() bool { return true }
	e.options.Experimental.ReadSamplingMultiplier = -1
	e.options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	e.options.EnsureDefaults()
	err := e.runUntilFailure(func() (err error) {
		staging := files.PathJoin(path, stagingName)
		if err := errors.Join(files.RemoveAll(staging), createDirectory(files, path), files.MkdirAll(staging, directoryMode)); err != nil {
			return err
		}
		// Write errors never return, so an error that no system call explains describes the content.
		e.database, err = pebble.Open(path, e.options)
		if _, isSystemError := errors.AsType[*fs.PathError](err); err != nil && (!isSystemError || errors.Is(err, fs.ErrNotExist)) {
			err = errors.Join(ErrCorrupt, err)
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("open checkpoint store %s: %w", path, err)
	}
	return e, nil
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
		upperBound := append(slices.Clip(prefix), slices.Repeat([]byte{0xff}, len(Key{}))...)
		iterator, err := e.database.NewIter(&pebble.IterOptions{LowerBound: prefix, UpperBound: upperBound})
		if err != nil {
			return err
		}
		for iterator.First(); iterator.Valid() && err == nil; iterator.Next() {
			err = visit(iterator.Key(), iterator.Value())
		}
		return errors.Join(err, iterator.Close())
	})
}

func (e *pebbleEngine) Write(mutations []Mutation) error {
	return e.runUntilFailure(func() (err error) {
		batch := e.database.NewBatch()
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
		file, err := e.options.FS.Create(path, vfs.WriteCategoryUnspecified)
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

// Close abandons a failed engine, whose parked goroutines would block it.
func (e *pebbleEngine) Close() error {
	if e.Err() != nil {
		return nil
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
