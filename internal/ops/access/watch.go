package access

import (
	"errors"
	"io/fs"
	"os"
	"slices"
	"sync"
)

// fileWatch calls load when one of its files has been replaced, modified, created or deleted.
type fileWatch struct {
	paths []string
	load  func() error

	mutex sync.Mutex
	// versions describes the files at the latest load, with nil for a missing one.
	versions []os.FileInfo
	loadErr  error
}

func newFileWatch(load func() error, paths ...string) *fileWatch {
	return &fileWatch{paths: paths, load: load}
}

// reloadIfChanged returns the result of the latest load.
func (w *fileWatch) reloadIfChanged() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	versions := make([]os.FileInfo, len(w.paths))
	for index, path := range w.paths {
		versions[index], _ = os.Stat(path) // load reports the same failure.
	}
	// A failure to open a file can end without a change to it.
	_, hasFailedToOpen := errors.AsType[*fs.PathError](w.loadErr)
	if hasFailedToOpen || !slices.EqualFunc(versions, w.versions, isSameVersion) {
		w.versions, w.loadErr = versions, w.load()
	}
	return w.loadErr
}

func isSameVersion(a, b os.FileInfo) bool {
	if a == nil || b == nil {
		return a == b
	}
	return os.SameFile(a, b) && a.Size() == b.Size() && a.ModTime().Equal(b.ModTime())
}
