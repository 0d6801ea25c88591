package storage

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// pebbleMarkerPrefix starts the name of the empty file that names Pebble's current manifest.
	pebbleMarkerPrefix = "marker."
	// tableWriteBytes replaces Pebble's 4 KiB writes, whose system calls dominate a restore.
	tableWriteBytes = 256 << 10
	// coldWrites marks a table that is unlikely to be read soon.
	coldWrites vfs.DiskWriteCategory = "cold"
	// failedReadDelay paces the compactions of a failed engine, which Pebble retries without a backoff.
	// It also precedes the read that confirms an EIO.
	failedReadDelay = 250 * time.Millisecond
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

// checkReadable returns the error of a failed engine after failedReadDelay.
func (e *pebbleEngine) checkReadable() error {
	err := e.Err()
	if err != nil {
		time.Sleep(failedReadDelay)
	}
	return err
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
	if err != nil || !isTable(path) {
		return file, err
	}
	switch category {
	case coldWrites:
		return bypassCache(file), nil
	case compactionWrites:
		file = f.engine.pacer.paceFile(file)
	}
	writer := tableWriters.Get().(*bufio.Writer)
	writer.Reset(file)
	return &bufferedFile{file, writer}, nil
}

func (f *pebbleFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	if err := f.engine.checkReadable(); err != nil {
		return nil, err
	}
	file, err := f.interceptedFS.Open(path, options...)
	if err != nil && isTable(path) && !errors.Is(err, fs.ErrNotExist) {
		time.Sleep(failedReadDelay) // Pebble's background tasks log the error and retry at once.
	}
	if err != nil || !isTable(path) {
		return file, err
	}
	tracked := &trackedFile{File: footerCheckedFile{file}, engine: f.engine, path: path}
	f.engine.openFiles.Store(tracked, nil)
	return tracked, nil
}

func (f *pebbleFS) Link(oldPath, newPath string) error {
	f.parkIfFailed()
	return f.FS.Link(oldPath, newPath)
}

func (f *pebbleFS) Remove(path string) error {
	f.parkIfFailed()
	return f.FS.Remove(path)
}

// Lock takes no lock, since a failed engine could not release it.
func (f *pebbleFS) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

func isTable(path string) bool {
	return strings.HasSuffix(path, ".sst") || strings.HasSuffix(path, ".blob")
}

// trackedFile is a read-only table that a failed engine may close while Pebble still reads it.
type trackedFile struct {
	vfs.File
	engine   *pebbleEngine
	path     string
	mutex    sync.RWMutex
	isClosed bool
}

func (f *trackedFile) runIfOpen(call func() error) error {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	if f.isClosed {
		return fs.ErrClosed
	}
	return call()
}

func (f *trackedFile) ReadAt(data []byte, offset int64) (count int, err error) {
	if err := f.engine.checkReadable(); err != nil {
		return 0, err
	}
	read := func() error {
		count, err = f.File.ReadAt(data, offset)
		return err
	}
	if err = f.runIfOpen(read); errors.Is(err, syscall.EIO) {
		err = f.runIfOpen(read)
	}
	if errors.Is(err, syscall.EIO) && !f.engine.options.ReadOnly {
		f.engine.reportUnreadableTable(f.path, err)
		return count, f.engine.Err()
	}
	// Pebble reads only within the size of a table, but does not count EOF as corruption.
	if count < len(data) && errors.Is(err, io.EOF) {
		f.engine.reportCorruption(f.path, fmt.Errorf("the table is truncated: read %d bytes at offset %d, expected %d", count, offset, len(data)))
		return count, f.engine.Err()
	}
	return count, err
}

func (f *trackedFile) Stat() (info vfs.FileInfo, err error) {
	err = f.runIfOpen(func() error {
		info, err = f.File.Stat()
		return err
	})
	return info, err
}

func (f *trackedFile) Prefetch(offset, length int64) error {
	return f.runIfOpen(func() error { return f.File.Prefetch(offset, length) })
}

func (f *trackedFile) Close() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isClosed {
		return nil
	}
	f.isClosed = true
	f.engine.openFiles.Delete(f)
	return f.File.Close()
}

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
