package storage

import (
	"errors"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	temporaryName = "temporary"
	directoryMode = 0o700
)

func readFile(files vfs.FS, path string) ([]byte, error) {
	file, err := files.Open(path)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	content := make([]byte, info.Size())
	_, err = io.ReadFull(file, content)
	return content, errors.Join(err, file.Close())
}

// replaceFile atomically and durably sets the content of path, and returns the
// file, open for appending. It may modify content.
func replaceFile(files vfs.FS, path string, content []byte) (vfs.File, error) {
	temporaryPath := files.PathJoin(files.PathDir(path), temporaryName)
	file, err := files.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	file = bypassCache(file)
	if _, err = file.Write(content); err == nil {
		err = file.Sync()
	}
	if err == nil {
		err = files.Rename(temporaryPath, path)
	}
	if err == nil {
		err = syncDirectory(files, files.PathDir(path))
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// writeFile is replaceFile for a caller that does not keep the file open.
func writeFile(files vfs.FS, path string, content []byte) error {
	file, err := replaceFile(files, path, content)
	if err != nil {
		return err
	}
	return file.Close()
}

// createDirectory durably creates path and its missing ancestors.
func createDirectory(files vfs.FS, path string) error {
	if parent := files.PathDir(path); parent != path {
		if _, err := files.Stat(parent); errors.Is(err, fs.ErrNotExist) {
			if err := createDirectory(files, parent); err != nil {
				return err
			}
		}
	}
	if err := files.MkdirAll(path, directoryMode); err != nil {
		return err
	}
	return syncDirectory(files, files.PathDir(path))
}

func syncDirectory(files vfs.FS, path string) error {
	directory, err := files.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
