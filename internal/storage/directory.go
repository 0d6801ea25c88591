package storage

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// The entries of a data directory.
const (
	lockName         = "LOCK"
	identityName     = "IDENTITY"
	reserveName      = "RESERVE"
	storeName        = "store"
	historyIndexName = "history"
	logNameFormat    = "log-%d"
)

const (
	// formatVersion covers the batch logs and the store.
	formatVersion = 2
	// extentsLine is added to the identity file before the first extent, so that version 444d282 refuses the directory.
	extentsLine = "extents\n"
	// HistoryIndexVersion covers the history index of an archive.
	HistoryIndexVersion = 2
)

// Options holds the sizes of a Directory.
type Options struct {
	// SegmentBytes is the size at which a log starts a new file. A start rewrites one segment per log.
	SegmentBytes int
	// ReserveBytes is the disk space that a running node holds for its next start.
	ReserveBytes int64
	// PageCacheBytes bounds the PageCache. Below 32 MiB there is none.
	PageCacheBytes int
	// WriteBufferBytes is the size at which a partition writes to the engine before its savepoint.
	WriteBufferBytes int
	// BlockCacheBytes bounds Pebble's cache and memtables together.
	BlockCacheBytes int
	// StoreEngine, if set, replaces Pebble as the engine of the store.
	StoreEngine Engine
}

// DefaultOptions returns the sizes for a validator.
func DefaultOptions() Options {
	return Options{SegmentBytes: 16 << 20, ReserveBytes: 64 << 20, WriteBufferBytes: maxBufferedBytes, BlockCacheBytes: blockCacheBytes}
}

// Directory is a node's locked data directory.
type Directory struct {
	Store *Store

	files    vfs.FS
	path     string
	identity Identity
	options  Options
	// closersMutex orders concurrent calls of OpenLog.
	closersMutex sync.Mutex
	closers      []io.Closer
	// recoveriesMutex orders the writes to recoveriesName, which share one temporary file.
	recoveriesMutex sync.Mutex

	hasWriteError atomic.Bool
	// baseFiles is the file system below files, without faults, retries or the tracking of errors.
	baseFiles vfs.FS
	space     spaceState
}

// OpenDirectory locks or creates the data directory at path, releases its reserve and opens
// its store. It returns ErrIncompatible for data of another identity. faults may be nil.
func OpenDirectory(
	files vfs.FS, path string, identity Identity, options Options, faults *fault.Injector, logger *slog.Logger,
) (*Directory, error) {
	if err := createDirectory(files, path); err != nil {
		return nil, fmt.Errorf("create data directory: %w", err)
	}
	d := &Directory{path: path, identity: identity, options: options, baseFiles: files, space: spaceState{reservedBytes: map[string]int64{}}}
	d.files = &interceptedFS{descriptorRetryFS{files}, faults, func(error) { d.hasWriteError.Store(true) }}
	if err := d.acquireLock(); err != nil {
		return nil, err
	}
	engine, err := d.openStoreEngine(logger)
	if err != nil {
		return nil, errors.Join(err, d.Close())
	}
	d.Store = NewStore(engine, faults)
	d.Store.IsLowOnSpace = d.IsLowOnSpace
	d.Store.prepareSavepoints = d.prepareSavepoints
	d.Store.declareExtents = sync.OnceValue(func() error { return d.writeIdentity(extentsLine) })
	d.Store.PageCache, d.Store.writeBufferBytes = NewPageCache(options.PageCacheBytes), options.WriteBufferBytes
	d.closers = append(d.closers, d.Store.PageCache, engine)
	return d, nil
}

func (d *Directory) openStoreEngine(logger *slog.Logger) (Engine, error) {
	hasIdentityFile, err := d.checkIdentity()
	if err == nil {
		err = d.releaseSpace()
	}
	if err == nil && !hasIdentityFile {
		err = d.writeIdentity("")
	}
	if err != nil || d.options.StoreEngine != nil {
		return d.options.StoreEngine, err
	}
	path, err := d.preparePart(storeName)
	if err != nil {
		return nil, err
	}
	return openSizedEngine(d.files, path, d.options.BlockCacheBytes, logger)
}

func (d *Directory) acquireLock() error {
	lock, err := d.files.Lock(d.files.PathJoin(d.path, lockName))
	if errors.Is(err, syscall.EROFS) || errors.Is(err, fs.ErrPermission) && errors.As(err, new(*fs.PathError)) {
		return fmt.Errorf("%w: %s is not writable for this user: %w", ErrIncompatible, d.path, err)
	}
	if err != nil {
		return fmt.Errorf("%w: another process may be using %s: %w", ErrIncompatible, d.path, err)
	}
	d.closers = append(d.closers, lock)
	return nil
}

func formatIdentity(network protocol.Hash) string {
	return fmt.Sprintf("cairn format %d network %s\n", formatVersion, network)
}

func (d *Directory) writeIdentity(suffix string) error {
	return writeFile(d.files, d.files.PathJoin(d.path, identityName), []byte(formatIdentity(d.identity.Network)+suffix))
}

// CheckIdentity returns ErrIncompatible if OpenDirectory would refuse the data at path. It writes nothing.
func CheckIdentity(files vfs.FS, path string, identity Identity) error {
	_, err := (&Directory{files: files, path: path, identity: identity}).checkIdentity()
	return err
}

func (d *Directory) checkIdentity() (hasIdentityFile bool, err error) {
	path, expected := d.files.PathJoin(d.path, identityName), formatIdentity(d.identity.Network)
	switch stored, err := readFile(d.files, path); {
	case errors.Is(err, fs.ErrNotExist):
		return false, d.checkLabels()
	case err != nil:
		return false, err
	case string(stored) != expected && string(stored) != expected+extentsLine:
		return true, fmt.Errorf("%w: %s holds %q, expected %q", ErrIncompatible, path, stored, expected)
	}
	return true, d.checkLabels()
}

// OpenLog opens the batch log of partition. Close closes it. Different partitions can be opened concurrently.
func (d *Directory) OpenLog(partition protocol.PartitionID) (*Log, Recovered, error) {
	if err := d.removeImportMarker(partition); err != nil {
		return nil, Recovered{}, err
	}
	return d.recoverLog(partition)
}

func (d *Directory) recoverLog(partition protocol.PartitionID) (*Log, Recovered, error) {
	path, err := d.preparePart(fmt.Sprintf(logNameFormat, partition))
	if err != nil {
		return nil, Recovered{}, err
	}
	defer d.acquireRecoverySpace(path)()
	log, recovered, err := OpenLog(d.files, path, d.options.SegmentBytes, d.Store.faults)
	if err == nil {
		d.closersMutex.Lock()
		defer d.closersMutex.Unlock()
		d.closers = append(d.closers, log)
	}
	return log, recovered, err
}

// ListPartitions returns, in order, the partitions that have a log.
func (d *Directory) ListPartitions() (partitions []protocol.PartitionID, err error) {
	names, err := d.files.List(d.path)
	for _, name := range names {
		if partition, isLog := parseLogName(name); isLog {
			partitions = append(partitions, partition)
		}
	}
	slices.Sort(partitions)
	return partitions, err
}

func parseLogName(name string) (partition protocol.PartitionID, isLog bool) {
	var number uint16
	_, err := fmt.Sscanf(name, logNameFormat+"\n", &number)
	return protocol.PartitionID(number), err == nil
}

func (d *Directory) getLogPath(partition protocol.PartitionID) string {
	return d.files.PathJoin(d.path, fmt.Sprintf(logNameFormat, partition))
}

// HasFailedWrite reports whether any write to a log or the store has failed since OpenDirectory.
func (d *Directory) HasFailedWrite() bool {
	return d.hasWriteError.Load() || d.Store.faults.HasFailedWrite()
}

// Close closes the logs and the store, and then releases the lock.
func (d *Directory) Close() (err error) {
	for _, closer := range slices.Backward(d.closers) {
		err = errors.Join(err, closer.Close())
	}
	return err
}
