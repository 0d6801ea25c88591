package storage

import (
	"errors"
	"io"
	"io/fs"
	"syscall"
	"time"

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

// readAvailableBlocks is readFile for a file that may have unreadable blocks, which read as zeros.
// It fails if none of several blocks is readable, because that is a failure of the device.
func readAvailableBlocks(files vfs.FS, path string) (content []byte, unreadableCount int, err error) {
	content, cause := readFile(files, path)
	if !errors.Is(cause, syscall.EIO) || len(content) == 0 {
		return content, 0, cause
	}
	time.Sleep(failedReadDelay)
	file, err := files.Open(path)
	if err != nil {
		return nil, 0, err
	}
	file = bypassCache(file) // The page cache can fail a read for a neighboring block.
	defer func() { err = errors.Join(err, file.Close()) }()
	for offset := 0; offset < len(content); offset += blockBytes {
		block := content[offset:min(offset+blockBytes, len(content))]
		if count, err := file.ReadAt(block, int64(offset)); errors.Is(err, syscall.EIO) {
			clear(block)
			unreadableCount++
		} else if count < len(block) {
			return nil, 0, err
		}
	}
	if unreadableCount > 1 && unreadableCount*blockBytes >= len(content) {
		return nil, 0, cause
	}
	return content, unreadableCount, nil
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
	if err != nil {
		return nil, errors.Join(err, file.Close(), files.RemoveAll(temporaryPath))
	}
	if err := syncDirectory(files, files.PathDir(path)); err != nil {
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
