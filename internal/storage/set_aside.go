package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// setAsidePrefix starts the name of each entry that holds unusable data. Only an operator deletes one.
const setAsidePrefix = "set-aside"

// listIfExists returns the entries of directory, or none if it does not exist.
func listIfExists(files vfs.FS, directory string) ([]string, error) {
	names, err := files.List(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return names, err
}

// setStoreAside moves the files of the store at path into a subdirectory, which it returns.
// The directory itself stays, because it may be a mount point or a symbolic link. The
// corruption marker moves last, so the next open completes an interrupted call.
func setStoreAside(files vfs.FS, path string) (target string, err error) {
	if err := markCorrupt(files, path); err != nil {
		return "", err
	}
	if target, err = createSetAsideDirectory(files, path); err != nil {
		return "", err
	}
	names, err := files.List(path)
	if err != nil {
		return "", err
	}
	names = slices.DeleteFunc(names, func(name string) bool { return name == corruptionMarkerName || name == labelName })
	if err := moveFiles(files, names, path, target); err != nil {
		return "", err
	}
	return target, moveFiles(files, []string{corruptionMarkerName}, path, target)
}

// createSetAsideDirectory returns the first numbered subdirectory of path that has no corruption marker yet.
func createSetAsideDirectory(files vfs.FS, path string) (string, error) {
	for number := 1; ; number++ {
		target := files.PathJoin(path, fmt.Sprintf("%s-%d", setAsidePrefix, number))
		if _, err := files.Stat(files.PathJoin(target, corruptionMarkerName)); errors.Is(err, fs.ErrNotExist) {
			return target, createDirectory(files, target)
		} else if err != nil {
			return "", err
		}
	}
}

// moveFiles durably moves those of names that are not directories from source to target.
func moveFiles(files vfs.FS, names []string, source, target string) error {
	for _, name := range names {
		info, err := files.Stat(files.PathJoin(source, name))
		if err == nil && !info.IsDir() {
			err = files.Rename(files.PathJoin(source, name), files.PathJoin(target, name))
		}
		if err != nil {
			return err
		}
	}
	if err := syncDirectory(files, target); err != nil {
		return err
	}
	return syncDirectory(files, source)
}

// ListSetAside returns, in order, the paths of the stores that were set aside.
func (d *Directory) ListSetAside() (paths []string, err error) {
	names, err := listIfExists(d.files, d.files.PathJoin(d.path, storeName))
	for _, name := range names {
		if strings.HasPrefix(name, setAsidePrefix) {
			paths = append(paths, d.files.PathJoin(d.path, storeName, name))
		}
	}
	slices.Sort(paths)
	return paths, err
}
