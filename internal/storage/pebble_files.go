package storage

import (
	"bufio"
	"errors"
	"io"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// pebbleMarkerPrefix starts the name of the empty file that names Pebble's current manifest.
	pebbleMarkerPrefix = "marker."
	// tableWriteBytes replaces Pebble's 4 KiB writes, whose system calls dominate a restore.
	tableWriteBytes = 256 << 10
	// coldWrites marks a table that is unlikely to be read soon.
	coldWrites vfs.DiskWriteCategory = "cold"
)

// pebbleFS is the file system of one pebbleEngine. It keeps a failed engine,
// which cannot be closed, from interfering with the engine that is opened after it.
type pebbleFS struct {
	interceptedFS
	engine *pebbleEngine
}

func (f *pebbleFS) parkIfFailed() {
	if err := f.engine.Err(); err != nil {
		f.engine.failAndPark(err)
	}
}

func (f *pebbleFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f.parkIfFailed()
	// Pebble syncs the directory only after it has created a manifest and its marker.
	// A power loss in between could keep only the marker, and so lose the store.
	if strings.HasPrefix(f.PathBase(path), pebbleMarkerPrefix) {
		if err := syncDirectory(f, f.PathDir(path)); err != nil {
			return nil, err
		}
	}
	file, err := f.interceptedFS.Create(path, category)
	if isTable := strings.HasSuffix(path, ".sst") || strings.HasSuffix(path, ".blob"); err != nil || !isTable {
		return file, err
	}
	if category == coldWrites {
		return bypassCache(file), nil
	}
	writer := tableWriters.Get().(*bufio.Writer)
	writer.Reset(file)
	return &bufferedFile{file, writer}, nil
}

func (f *pebbleFS) Remove(path string) error {
	f.parkIfFailed()
	return f.FS.Remove(path)
}

// Lock takes no lock, since a failed engine could not release it.
func (f *pebbleFS) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

var tableWriters = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, tableWriteBytes) }}

// bufferedFile is a file that is written once, sequentially.
type bufferedFile struct {
	vfs.File
	writer *bufio.Writer
}

func (f *bufferedFile) Write(data []byte) (int, error) { return f.writer.Write(data) }

func (f *bufferedFile) Sync() error { return errors.Join(f.writer.Flush(), f.File.Sync()) }

func (f *bufferedFile) SyncData() error { return errors.Join(f.writer.Flush(), f.File.SyncData()) }

func (f *bufferedFile) SyncTo(length int64) (isFull bool, err error) {
	if err := f.writer.Flush(); err != nil {
		return false, err
	}
	return f.File.SyncTo(length)
}

func (f *bufferedFile) Close() error {
	err := errors.Join(f.writer.Flush(), f.File.Close())
	tableWriters.Put(f.writer)
	f.writer = nil
	return err
}
