package storage

import (
	"fmt"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// savepointsPrefix and a partition are the name of the part that package savepoint owns.
const savepointsPrefix = "savepoints-"

func isSavepointsName(name string) bool { return strings.HasPrefix(name, savepointsPrefix) }

// Files is the files of one directory, which are named without a path.
type Files struct {
	FS   vfs.FS
	Path string
}

// PrepareSavepoints returns the directory of the partition's savepoint files, which a store that is open for
// writing creates if it is missing. A store without a data directory keeps them in memory.
func (p *PartitionStore) PrepareSavepoints() (Files, error) { return p.prepareSavepoints(p.partition) }

func (d *Directory) locateSavepoints(partition protocol.PartitionID) Files {
	return Files{d.files, d.files.PathJoin(d.path, fmt.Sprint(savepointsPrefix, partition))}
}

func (d *Directory) prepareSavepoints(partition protocol.PartitionID) (Files, error) {
	files := d.locateSavepoints(partition)
	_, err := d.preparePart(d.files.PathBase(files.Path))
	return files, err
}

// SetSavepointsRoot makes a store without a data directory keep its savepoint files below root. It must precede OpenPartition.
func (s *Store) SetSavepointsRoot(root Files) { s.prepareSavepoints = root.prepareSavepoints }

func newMemorySavepoints(memory vfs.FS) func(protocol.PartitionID) (Files, error) {
	return Files{memory, "/"}.prepareSavepoints
}

func (f Files) prepareSavepoints(partition protocol.PartitionID) (Files, error) {
	files := Files{f.FS, f.GetPath(fmt.Sprint(savepointsPrefix, partition))}
	if err := f.FS.MkdirAll(files.Path, directoryMode); err != nil {
		return files, err
	}
	return files, f.SyncNames()
}

// GetPath returns the path of the file name.
func (f Files) GetPath(name string) string { return f.FS.PathJoin(f.Path, name) }

// ListNames returns the names of all files, in any order.
func (f Files) ListNames() ([]string, error) { return listIfExists(f.FS, f.Path) }

// ReadFile returns the content of a file.
func (f Files) ReadFile(name string) ([]byte, error) { return readFile(f.FS, f.GetPath(name)) }

// WriteFile atomically and durably sets the content of a file. It may modify content. Calls must not be concurrent.
func (f Files) WriteFile(name string, content []byte) error {
	return writeFile(f.FS, f.GetPath(name), content)
}

// CreateDirect creates a file that is only appended to and bypasses the page cache. Only synced data is in the file.
func (f Files) CreateDirect(name string) (vfs.File, error) {
	file, err := f.FS.Create(f.GetPath(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	return bypassCache(file), nil
}

// OpenDirect opens a file that is only read with ReadAt and bypasses the page cache.
func (f Files) OpenDirect(name string) (vfs.File, error) {
	file, err := f.FS.Open(f.GetPath(name))
	if err != nil {
		return nil, err
	}
	return bypassCache(file), nil
}

// RemoveFile removes a file if it exists.
func (f Files) RemoveFile(name string) error { return f.FS.RemoveAll(f.GetPath(name)) }

// SyncNames makes the earlier creations and removals durable.
func (f Files) SyncNames() error { return syncDirectory(f.FS, f.Path) }
