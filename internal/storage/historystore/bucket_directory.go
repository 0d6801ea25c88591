package historystore

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/google/renameio/v2"
)

const directoryMode, objectMode = 0o750, 0o640

// directoryBucket is the path of a directory with one file per object.
type directoryBucket string

func (b directoryBucket) getPath(name string) string { return filepath.Join(string(b), name) }

func (b directoryBucket) writeFile(ctx context.Context, name string, content io.Reader) error {
	path := b.getPath(name)
	directory := filepath.Dir(path)
	if err := os.MkdirAll(directory, directoryMode); err != nil {
		return err
	}
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(directory), renameio.WithPermissions(objectMode))
	if err != nil {
		return err
	}
	if _, err = io.Copy(file, content); err == nil {
		// A write that its caller has abandoned must not replace a later one.
		err = errors.Join(file.Sync(), ctx.Err())
	}
	if err == nil {
		err = file.CloseAtomicallyReplace()
	}
	// Another writer may have created an ancestor without syncing it yet.
	for ; err == nil && len(directory) > len(b); directory = filepath.Dir(directory) {
		err = syncDirectory(directory)
	}
	if err == nil {
		err = syncDirectory(string(b))
	}
	return errors.Join(err, file.Cleanup())
}

func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

func (b directoryBucket) readFileRange(name string, offset, length int64) ([]byte, error) {
	file, err := os.Open(b.getPath(name))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if offset < 0 {
		offset = max(0, info.Size()-length)
	}
	content := make([]byte, max(0, min(length, info.Size()-offset)))
	_, err = file.ReadAt(content, offset)
	return content, err
}

func (b directoryBucket) listFiles(directory string) (names []string, err error) {
	entries, err := os.ReadDir(b.getPath(directory))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		if isTemporary := strings.HasPrefix(entry.Name(), "."); !isTemporary {
			names = append(names, entry.Name())
		}
	}
	return names, err
}

func (b directoryBucket) deleteFile(name string) error {
	return errors.Join(os.Remove(b.getPath(name)), syncDirectory(filepath.Dir(b.getPath(name))))
}
