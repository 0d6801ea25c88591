package storage

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/corvane-pay/cairn/internal/lab/fault"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// The entries of a data directory.
const (
	lockName      = "LOCK"
	identityName  = "IDENTITY"
	reserveName   = "RESERVE"
	storeName     = "store"
	logNameFormat = "log-%d"
)

// formatVersion covers every file of a data directory.
const formatVersion = 2

// Options holds the sizes of a Directory.
type Options struct {
	// SegmentBytes is the size at which a log starts a new file. A start rewrites one segment per log.
	SegmentBytes int
	// ReserveBytes is the disk space that a running node holds for its next start.
	ReserveBytes int64
	// PageCacheBytes bounds the PageCache. Below 32 MiB there is none.
	PageCacheBytes int
}

// DefaultOptions returns the sizes for a validator.
func DefaultOptions() Options { return Options{SegmentBytes: 16 << 20, ReserveBytes: 64 << 20} }

// Directory is a node's locked data directory.
type Directory struct {
	Store *Store

	files   vfs.FS
	path    string
	options Options
	closers []io.Closer

	hasWriteError atomic.Bool
}

// OpenDirectory locks or creates the data directory of network at path, releases
// its reserve and opens its store. faults may be nil.
func OpenDirectory(
	files vfs.FS, path string, network protocol.Hash, options Options, faults *fault.Injector, logger *slog.Logger,
) (*Directory, error) {
	if err := createDirectory(files, path); err != nil {
		return nil, fmt.Errorf("create data directory: %w", err)
	}
	d := &Directory{path: path, options: options}
	d.files = &interceptedFS{files, faults, func(error) { d.hasWriteError.Store(true) }}
	if err := d.acquireLock(); err != nil {
		return nil, err
	}
	if err := errors.Join(files.RemoveAll(files.PathJoin(path, reserveName)), d.ensureIdentity(network)); err != nil {
		return nil, errors.Join(err, d.Close())
	}
	engine, err := OpenPebbleEngine(d.files, files.PathJoin(path, storeName), logger)
	if err != nil {
		return nil, errors.Join(err, d.Close())
	}
	d.Store = NewStore(engine, faults)
	d.Store.PageCache = NewPageCache(options.PageCacheBytes)
	d.closers = append(d.closers, d.Store.PageCache, engine)
	return d, nil
}

func (d *Directory) acquireLock() error {
	lock, err := d.files.Lock(d.files.PathJoin(d.path, lockName))
	if err != nil {
		return fmt.Errorf("%w: another process may be using %s: %w", ErrIncompatible, d.path, err)
	}
	d.closers = append(d.closers, lock)
	return nil
}

func formatIdentity(network protocol.Hash) string {
	return fmt.Sprintf("cairn format %d network %s\n", formatVersion, network)
}

func (d *Directory) checkIdentity(network protocol.Hash) error {
	path := d.files.PathJoin(d.path, identityName)
	stored, err := readFile(d.files, path)
	if expected := formatIdentity(network); err == nil && string(stored) != expected {
		return fmt.Errorf("%w: %s holds %q, expected %q", ErrIncompatible, path, stored, expected)
	}
	return err
}

func (d *Directory) ensureIdentity(network protocol.Hash) error {
	if err := d.checkIdentity(network); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	file, err := replaceFile(d.files, d.files.PathJoin(d.path, identityName), []byte(formatIdentity(network)))
	if err != nil {
		return err
	}
	return file.Close()
}

// OpenLog opens the batch log of partition. Close closes it. It is not safe for concurrent use.
func (d *Directory) OpenLog(partition protocol.PartitionID) (*Log, Recovered, error) {
	log, recovered, err := OpenLog(d.files, d.getLogPath(partition), d.options.SegmentBytes, d.Store.faults)
	if err == nil {
		d.closers = append(d.closers, log)
	}
	return log, recovered, err
}

// ListPartitions returns, in order, the partitions that have a log.
func (d *Directory) ListPartitions() (partitions []protocol.PartitionID, err error) {
	names, err := d.files.List(d.path)
	for _, name := range names {
		var partition uint16
		if _, parseErr := fmt.Sscanf(name, logNameFormat+"\n", &partition); parseErr == nil {
			partitions = append(partitions, protocol.PartitionID(partition))
		}
	}
	slices.Sort(partitions)
	return partitions, err
}

func (d *Directory) getLogPath(partition protocol.PartitionID) string {
	return d.files.PathJoin(d.path, fmt.Sprintf(logNameFormat, partition))
}

// AllocateReserve takes the reserve again once every log is open, using at most
// a quarter of the free space.
func (d *Directory) AllocateReserve() error {
	usage, err := d.MeasureUsage()
	reserveBytes := min(d.options.ReserveBytes, int64(usage.AvailBytes/4))
	if err != nil || reserveBytes == 0 {
		return err
	}
	file, err := d.files.Create(d.files.PathJoin(d.path, reserveName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return fmt.Errorf("allocate disk reserve: %w", err)
	}
	return errors.Join(file.Preallocate(0, reserveBytes), file.Close())
}

// HasFailedWrite reports whether any write to a log or the store has failed since OpenDirectory.
func (d *Directory) HasFailedWrite() bool {
	return d.hasWriteError.Load() || d.Store.faults.HasFailedWrite()
}

// MeasureUsage returns the size and free space of the directory's file system.
func (d *Directory) MeasureUsage() (vfs.DiskUsage, error) { return d.files.GetDiskUsage(d.path) }

// Close closes the logs and the store, and then releases the lock.
func (d *Directory) Close() (err error) {
	for _, closer := range slices.Backward(d.closers) {
		err = errors.Join(err, closer.Close())
	}
	return err
}
