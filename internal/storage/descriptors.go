package storage

import (
	"errors"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	descriptorRetryInterval = 20 * time.Millisecond
	// descriptorTimeout lets a process whose limit is too low for its own files report that.
	descriptorTimeout = time.Minute
)

// descriptorRetryFS repeats each call that finds no free file descriptor. Such a call
// has read and written nothing, so its callers see only a slow disk.
type descriptorRetryFS struct{ vfs.FS }

func waitForDescriptor[T any](open func() (T, error)) (T, error) {
	for waited := time.Duration(0); ; waited += descriptorRetryInterval {
		result, err := open()
		if !errors.Is(err, syscall.EMFILE) && !errors.Is(err, syscall.ENFILE) || waited >= descriptorTimeout {
			return result, err
		}
		time.Sleep(descriptorRetryInterval)
	}
}

func (f descriptorRetryFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return waitForDescriptor(func() (vfs.File, error) { return f.FS.Create(path, category) })
}

func (f descriptorRetryFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	return waitForDescriptor(func() (vfs.File, error) { return f.FS.Open(path, options...) })
}

func (f descriptorRetryFS) OpenDir(path string) (vfs.File, error) {
	return waitForDescriptor(func() (vfs.File, error) { return f.FS.OpenDir(path) })
}

func (f descriptorRetryFS) List(path string) ([]string, error) {
	return waitForDescriptor(func() ([]string, error) { return f.FS.List(path) })
}

func (f descriptorRetryFS) Unwrap() vfs.FS { return f.FS }
