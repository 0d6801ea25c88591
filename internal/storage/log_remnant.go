package storage

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// remnantNameFormat holds a batch height and a sequence number. A remnant is a file with
// bytes that the log cannot use, but that may be the only copy of batches up to that height.
const remnantNameFormat = "remnant-%020d-%d"

// findRemnantPath returns an unused path for a remnant of the batches up to last.
func (l *Log) findRemnantPath(last protocol.BatchHeight) (string, error) {
	for sequence := 0; ; sequence++ {
		path := l.files.PathJoin(l.directory, fmt.Sprintf(remnantNameFormat, last, sequence))
		if _, err := l.files.Stat(path); errors.Is(err, fs.ErrNotExist) {
			return path, nil
		} else if err != nil {
			return "", err
		}
	}
}

func (l *Log) writeRemnant(content []byte, last protocol.BatchHeight) error {
	path, err := l.findRemnantPath(last)
	if err != nil {
		return err
	}
	return writeFile(l.files, path, content)
}

// linkToRemnant keeps a segment that cannot be copied and is about to be replaced.
func (l *Log) linkToRemnant(segmentPath string, last protocol.BatchHeight) error {
	path, err := l.findRemnantPath(last)
	if err != nil {
		return err
	}
	if err := l.files.Link(segmentPath, path); err != nil {
		return err
	}
	return syncDirectory(l.files, l.directory)
}

func (l *Log) renameToRemnant(segmentPath string, last protocol.BatchHeight) error {
	path, err := l.findRemnantPath(last)
	if err != nil {
		return err
	}
	if err := l.files.Rename(segmentPath, path); err != nil {
		return err
	}
	// The new name must be durable before another file takes the old one.
	return syncDirectory(l.files, l.directory)
}

// removeRemnants deletes the remnants that hold only batches below height.
func (l *Log) removeRemnants(height protocol.BatchHeight) error {
	names, err := l.files.List(l.directory)
	for _, name := range names {
		var last protocol.BatchHeight
		if _, parseErr := fmt.Sscanf(name, remnantNameFormat, &last, new(int)); parseErr == nil && last < height {
			err = errors.Join(err, l.files.Remove(l.files.PathJoin(l.directory, name)))
		}
	}
	return err
}
