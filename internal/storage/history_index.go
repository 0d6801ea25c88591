package storage

import (
	"errors"
	"regexp"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// pebbleFilePattern matches the files of the first release's history index.
var pebbleFilePattern = regexp.MustCompile(`^(\d+\.(sst|log|blob)|MANIFEST-\d+|OPTIONS-\d+|marker\..+|CURRENT|LOCK|staging)$`)

// PrepareHistoryIndex returns the labelled directory of an archive's history index, from which it deletes an index
// of the first release. No chain depends on the index, so failures on files do not count for HasFailedWrite.
func (d *Directory) PrepareHistoryIndex() (files vfs.FS, path string, err error) {
	untracked := Directory{files: InjectFaults(d.files.Unwrap(), d.Store.faults), path: d.path, identity: d.identity}
	if path, err = untracked.preparePart(historyIndexName); err != nil {
		return nil, "", err
	}
	files = untracked.files
	names, err := files.List(path)
	for _, name := range names {
		if pebbleFilePattern.MatchString(name) {
			err = errors.Join(err, files.RemoveAll(files.PathJoin(path, name)))
		}
	}
	return files, path, err
}
