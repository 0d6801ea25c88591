package storage

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"
)

const (
	// stagingName is the directory for tables that wait for ingestion.
	stagingName = "staging"
	// corruptionMarkerName is a file whose presence makes the next open set the store aside.
	corruptionMarkerName = "CORRUPT"
	// batchEntryOverheadBytes bounds the header of a Pebble batch, and the framing of one entry.
	batchEntryOverheadBytes = 12
)

// pebbleEngine is the production Engine. It has no write-ahead log, because the
// batch log can repeat every write; Sync flushes the memtable.
//
// Pebble cannot return write errors: it retries them forever or ends the
// process. So the first one cancels failure and parks the goroutine that met
// it, and callers wait for Pebble only until then. Only file system calls park.
// Pebble's event and log callbacks can run under DB.mu, which readers also take.
type pebbleEngine struct {
	database *pebble.DB
	options  *pebble.Options
	// files is the file system below options.FS. Its calls never park.
	files   vfs.FS
	path    string
	failure context.Context
	fail    context.CancelCauseFunc
	// closeMutex is held for reading during each call into Pebble.
	closeMutex sync.RWMutex
	tableCount atomic.Uint64
	// writeCount counts the completed writes. At least the first syncedCount are durable.
	writeCount, syncedCount atomic.Uint64
	// openFiles has a key for each *trackedFile.
	openFiles sync.Map
	pacer     *compactionPacer
}

// OpenPebbleEngine opens or creates the engine at path. It sets a corrupt one
// aside and creates an empty one, which the node then fills from its peers. The
// caller must hold the lock of the enclosing Directory.
func OpenPebbleEngine(files vfs.FS, path string, logger *slog.Logger) (Engine, error) {
	return openSizedEngine(files, path, blockCacheBytes, logger)
}

func openSizedEngine(files vfs.FS, path string, cacheBytes int, logger *slog.Logger) (Engine, error) {
	openEngine := func() (Engine, error) {
		options := newPebbleOptions()
		options.CacheSize = int64(cacheBytes)
		return openPebble(files, path, options, logger)
	}
	engine, cause := openEngine()
	if errors.Is(cause, errUnconfirmedDamage) {
		engine, cause = openEngine()
	}
	if !errors.Is(cause, ErrCorrupt) {
		return engine, cause
	}
	target, err := setStoreAside(files, path)
	if err != nil {
		return nil, fmt.Errorf("set aside the corrupt store %s: %w", path, err)
	}
	logger.Error("discarding the corrupt checkpoint store", "path", path, "files_kept_in", target, "error", cause)
	return openEngine()
}

func openPebble(files vfs.FS, path string, options *pebble.Options, logger *slog.Logger) (Engine, error) {
	e := &pebbleEngine{files: files, path: path, options: options}
	e.failure, e.fail = context.WithCancelCause(context.Background())
	options.FS = &pebbleFS{interceptedFS{FS: files, onWriteError: e.failAndPark}, e}
	options.Logger = pebbleLogger{logger, e}
	options.EventListener = &pebble.EventListener{
		BackgroundError: e.handleBackgroundError,
		DataCorruption:  func(info pebble.DataCorruptionInfo) { e.reportCorruption(info.Path, info.Details) },
	}
	options.EnsureDefaults()
	e.pacer = newCompactionPacer(e.failure, options)
	err := e.runUntilFailure(func() (err error) {
		if err := e.checkExistingFiles(logger); err != nil {
			return err
		}
		if !options.ReadOnly {
			staging := files.PathJoin(path, stagingName)
			if err := errors.Join(createDirectory(files, path), files.RemoveAll(staging), files.MkdirAll(staging, directoryMode)); err != nil {
				return err
			}
		}
		e.database, err = pebble.Open(path, options)
		return classifyReadError(err)
	})
	if err != nil {
		return nil, fmt.Errorf("open checkpoint store %s: %w", path, err)
	}
	e.pacer.database.Store(e.database)
	return e, nil
}

// checkExistingFiles returns an error for a store that pebble.Open must not see.
func (e *pebbleEngine) checkExistingFiles(logger *slog.Logger) error {
	names, err := listIfExists(e.files, e.path)
	if err != nil || len(names) == 0 {
		return err
	}
	format, formatErr := atomicfs.ReadMarker(e.files, e.path, "format-version")
	manifest, manifestErr := atomicfs.ReadMarker(e.files, e.path, "manifest")
	if err := errors.Join(formatErr, manifestErr); err != nil {
		return classifyReadError(err)
	}
	switch version, err := strconv.ParseUint(format, 10, 64); {
	case err == nil && version > uint64(pebble.FormatNewest):
		return fmt.Errorf("%w: %s has Pebble format %d, expected at most %d: run the version of cairn that wrote it",
			ErrIncompatible, e.path, version, pebble.FormatNewest)
	case e.options.ReadOnly:
	case slices.Contains(names, corruptionMarkerName):
		return fmt.Errorf("%w: it has the file %s", ErrCorrupt, corruptionMarkerName)
	case manifest == "" && slices.ContainsFunc(names, isTable):
		// Pebble would create a new store and delete the tables as obsolete.
		return fmt.Errorf("%w: it has tables, but no manifest marker", ErrCorrupt)
	}
	if err := e.checkUnreadableTables(names); err != nil {
		return err
	}
	return e.checkClosedManifest(names, logger)
}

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
		defer e.writeCount.Add(1)
		return errors.Join(batch.Commit(pebble.NoSync), batch.Close())
	})
}

// DeleteRanges releases the disk space in the background, after the next Sync.
func (e *pebbleEngine) DeleteRanges(ranges []KeyRange) error {
	return e.runUntilFailure(func() error {
		batch := e.database.NewBatch()
		for _, deleted := range ranges {
			if err := batch.DeleteRange(deleted.Start, deleted.End, nil); err != nil {
				return err
			}
		}
		defer e.writeCount.Add(1)
		return errors.Join(batch.Commit(pebble.NoSync), batch.Close())
	})
}

func (e *pebbleEngine) Sync() error {
	writeCount := e.writeCount.Load()
	if e.syncedCount.Load() == writeCount {
		return e.Err()
	}
	if err := e.runUntilFailure(e.database.Flush); err != nil {
		return err
	}
	e.syncedCount.Store(writeCount)
	return nil
}

// Close abandons a failed engine, whose parked goroutines would block it. It
// closes the tables, so that deleting them frees their disk space.
func (e *pebbleEngine) Close() error {
	e.pacer.stopPacing()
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
		} else if !e.options.ReadOnly {
			_ = e.recordCleanClose() // Without the marker, the next open treats this close as a crash.
		}
		e.fail(fs.ErrClosed)
	}()
	<-e.failure.Done()
	if errors.Is(e.Err(), fs.ErrClosed) {
		return nil
	}
	return e.Err()
}
