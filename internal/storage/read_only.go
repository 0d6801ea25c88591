package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/corvane-pay/cairn/internal/protocol"
)

var errReadOnly = errors.New("the batch log is open for reading only")

// ReadOnlyDirectory is an existing data directory that is neither recovered nor
// written to, so it is usable on a full disk.
type ReadOnlyDirectory struct{ directory Directory }

// OpenReadOnlyDirectory checks that path is a data directory of identity. It takes
// no lock: the logs of a running node can be read until it prunes them.
func OpenReadOnlyDirectory(files vfs.FS, path string, identity Identity) (*ReadOnlyDirectory, error) {
	r := &ReadOnlyDirectory{Directory{files: files, path: path, identity: identity}}
	hasIdentityFile, err := r.directory.checkIdentity()
	if err == nil && !hasIdentityFile {
		err = fmt.Errorf("%s: %w", files.PathJoin(path, identityName), fs.ErrNotExist)
	}
	if err != nil {
		return nil, fmt.Errorf("open data directory: %w", err)
	}
	return r, nil
}

// OpenStore locks the directory until Close, and opens its store.
func (r *ReadOnlyDirectory) OpenStore() (*Store, error) {
	d := &r.directory
	if err := d.acquireLock(); err != nil {
		return nil, err
	}
	options := newPebbleOptions()
	options.ReadOnly = true
	engine, err := openPebble(d.files, d.files.PathJoin(d.path, storeName), options, slog.New(slog.DiscardHandler))
	if err != nil {
		return nil, err
	}
	d.closers = append(d.closers, engine)
	store := NewStore(engine, nil)
	store.prepareSavepoints = func(partition protocol.PartitionID) (Files, error) { return d.locateSavepoints(partition), nil }
	return store, nil
}

// OpenLog returns the batches that the log of partition has now. Append, Reset
// and Prune fail on it, and it need not be closed.
func (r *ReadOnlyDirectory) OpenLog(partition protocol.PartitionID) (*Log, Recovered, error) {
	log, err := newLog(r.directory.files, r.directory.getLogPath(partition))
	if err != nil {
		return nil, Recovered{}, err
	}
	view, _, err := log.listSegments()
	if err == nil && len(view.firsts) == 0 {
		err = fs.ErrNotExist
	}
	var recovered Recovered
	if err == nil {
		view.batches, recovered, err = log.readLiveSegment(view.getLastSegment())
	}
	if err != nil {
		return nil, Recovered{}, fmt.Errorf("open batch log %s: %w", log.directory, err)
	}
	log.err = errReadOnly
	log.view.Store(&view)
	return log, recovered, nil
}

// ListPartitions is Directory.ListPartitions.
func (r *ReadOnlyDirectory) ListPartitions() ([]protocol.PartitionID, error) {
	return r.directory.ListPartitions()
}

// Close closes the store and releases the lock.
func (r *ReadOnlyDirectory) Close() error { return r.directory.Close() }
