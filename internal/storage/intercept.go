package storage

import (
	"os"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/corvane-pay/cairn/internal/fault"
)

// interceptedFS injects file system faults, and passes the error of every
// failed write, injected or real, to onWriteError.
type interceptedFS struct {
	vfs.FS
	faults       *fault.Injector
	onWriteError func(error)
}

// InjectFaults returns a file system that applies the faults of injector.
func InjectFaults(files vfs.FS, injector *fault.Injector) vfs.FS {
	return &interceptedFS{files, injector, func(error) {}}
}

func (f *interceptedFS) runWrite(path string, failureProbability float64, write func() error) (err error) {
	if latency := f.faults.Settings().FileSystem.Latency; latency > 0 {
		time.Sleep(latency)
	}
	switch {
	case f.faults.IsDiskFull():
		err = &os.PathError{Op: "write", Path: path, Err: syscall.ENOSPC}
	case f.faults.Draw(failureProbability):
		err = &os.PathError{Op: "write", Path: path, Err: syscall.EIO}
	default:
		err = write()
	}
	if err != nil {
		f.onWriteError(err)
	}
	return err
}

func (f *interceptedFS) wrapFile(path string, file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &interceptedFile{file, f, path}, nil
}

func (f *interceptedFS) Create(path string, category vfs.DiskWriteCategory) (file vfs.File, err error) {
	err = f.runWrite(path, 0, func() error {
		file, err = f.FS.Create(path, category)
		return err
	})
	return f.wrapFile(path, file, err)
}

func (f *interceptedFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(path, options...)
	return f.wrapFile(path, file, err)
}

func (f *interceptedFS) OpenDir(path string) (vfs.File, error) {
	file, err := f.FS.OpenDir(path)
	return f.wrapFile(path, file, err)
}

func (f *interceptedFS) Rename(oldPath, newPath string) error {
	return f.runWrite(newPath, 0, func() error { return f.FS.Rename(oldPath, newPath) })
}

func (f *interceptedFS) Unwrap() vfs.FS { return f.FS }

type interceptedFile struct {
	vfs.File
	files *interceptedFS
	path  string
}

func (f *interceptedFile) Write(data []byte) (count int, err error) {
	faults := f.files.faults
	settings := faults.Settings().FileSystem
	err = f.files.runWrite(f.path, settings.WriteError, func() error {
		if faults.Draw(settings.ShortWrite) {
			count, _ = f.File.Write(data[:faults.DrawIndex(len(data))])
			return &os.PathError{Op: "write", Path: f.path, Err: syscall.ENOSPC}
		}
		count, err = f.File.Write(data)
		return err
	})
	return count, err
}

func (f *interceptedFile) runSync(sync func() error) error {
	return f.files.runWrite(f.path, f.files.faults.Settings().FileSystem.SyncError, sync)
}

func (f *interceptedFile) Sync() error { return f.runSync(f.File.Sync) }

func (f *interceptedFile) SyncData() error { return f.runSync(f.File.SyncData) }

func (f *interceptedFile) SyncTo(length int64) (isFull bool, err error) {
	err = f.runSync(func() error {
		isFull, err = f.File.SyncTo(length)
		return err
	})
	return isFull, err
}

func (f *interceptedFile) ReadAt(data []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(data, offset)
	if faults := f.files.faults; count > 0 && faults.Draw(faults.Settings().FileSystem.CorruptRead) {
		data[faults.DrawIndex(count)] ^= 1
	}
	return count, err
}
