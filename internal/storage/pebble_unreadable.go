package storage

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"
	"syscall"
	"time"
)

// An empty file with the name of a table between these strings makes the next open read that table.
const unreadableMarkerPrefix, unreadableMarkerSuffix = "UNREADABLE-", ".marker"

var errUnconfirmedDamage = errors.New("the table is unreadable, and is read again when the store is reopened")

// reportUnreadableTable fails the engine. Unlike reportCorruption, it keeps the store if the error is transient.
func (e *pebbleEngine) reportUnreadableTable(path string, cause error) {
	if e.Err() == nil { // After a failure, e.path may already hold a new store.
		markerErr := createMarker(e.files, e.path, unreadableMarkerPrefix+e.files.PathBase(path)+unreadableMarkerSuffix)
		e.fail(errors.Join(fmt.Errorf("%w: %s: %w: %w", ErrCorrupt, path, errUnconfirmedDamage, cause), markerErr))
	}
}

// checkUnreadableTables returns ErrCorrupt if a table with a marker in names is still unreadable. It removes the other markers.
func (e *pebbleEngine) checkUnreadableTables(names []string) error {
	for _, name := range names {
		table, isMarker := strings.CutPrefix(strings.TrimSuffix(name, unreadableMarkerSuffix), unreadableMarkerPrefix)
		if !isMarker || e.options.ReadOnly {
			continue
		}
		time.Sleep(failedReadDelay)
		file, err := e.files.Open(e.files.PathJoin(e.path, table))
		if err == nil {
			_, err = io.Copy(io.Discard, file)
			err = errors.Join(err, file.Close())
		}
		if errors.Is(err, syscall.EIO) {
			return fmt.Errorf("%w: table %s: %w", ErrCorrupt, table, err)
		}
		if err == nil || errors.Is(err, fs.ErrNotExist) {
			err = e.files.Remove(e.files.PathJoin(e.path, name))
		}
		if err != nil {
			return err
		}
	}
	return nil
}
