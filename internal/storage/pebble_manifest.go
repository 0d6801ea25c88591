package storage

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"
)

// Pebble takes any invalid record of its MANIFEST for the end of the file, opens the version
// before it, and deletes the later tables. This file detects such damage first.

// A chunk of a record has its type at chunkTypeOffset. Types 1 and 2 start a record.
const chunkTypeOffset, fullChunkType, firstChunkType = 6, 1, 2

// closedMarkerPrefix precedes, in the name of an empty file, the MANIFEST's name and size at the latest clean close.
const closedMarkerPrefix = "CLOSED-"

// verifyManifest checks each record of the current MANIFEST. isWriteIncomplete reports, from the
// file's size, whether an invalid last record may be the result of an incomplete write.
func (e *pebbleEngine) verifyManifest(isWriteIncomplete func(fileBytes int) bool) (path string, err error) {
	name, err := atomicfs.ReadMarker(e.files, e.path, "manifest")
	if err != nil || name == "" {
		return e.path, err
	}
	path = e.files.PathJoin(e.path, name)
	content, err := readFile(e.files, path)
	if err != nil {
		return path, err
	}
	for records := record.NewReader(bytes.NewReader(content), 0); ; {
		offset := records.Offset()
		next, err := records.Next()
		if err == nil {
			_, err = io.Copy(io.Discard, next)
		}
		switch {
		case err == nil:
		case errors.Is(err, io.EOF), isWriteIncomplete(len(content)) && !hasSecondRecord(content[offset:]):
			return path, nil
		default:
			return path, fmt.Errorf("the record at offset %d is invalid: %w", offset, err)
		}
	}
}

// hasSecondRecord reports whether a valid record starts in tail after its first one, which zeros may precede.
func hasSecondRecord(tail []byte) bool {
	for offset := chunkTypeOffset + 1; offset+chunkTypeOffset < len(tail); offset++ {
		if chunkType := tail[offset+chunkTypeOffset]; chunkType != fullChunkType && chunkType != firstChunkType {
			continue
		}
		if _, err := record.NewReader(bytes.NewReader(tail[offset:]), 0).Next(); err == nil {
			return true
		}
	}
	return false
}

// measureManifest returns the name and the size of the current MANIFEST. The name is empty if there is none.
func (e *pebbleEngine) measureManifest() (name string, fileBytes int64, err error) {
	if name, err = atomicfs.ReadMarker(e.files, e.path, "manifest"); err != nil || name == "" {
		return "", 0, err
	}
	info, err := e.files.Stat(e.files.PathJoin(e.path, name))
	if err != nil {
		return "", 0, err
	}
	return name, info.Size(), nil
}

// recordCleanClose must follow a successful DB.Close. Each open writes a new MANIFEST, which outdates the marker.
func (e *pebbleEngine) recordCleanClose() error {
	name, fileBytes, err := e.measureManifest()
	if err != nil {
		return err
	}
	names, err := e.files.List(e.path)
	for _, outdated := range names {
		if strings.HasPrefix(outdated, closedMarkerPrefix) {
			err = errors.Join(err, e.files.Remove(e.files.PathJoin(e.path, outdated)))
		}
	}
	return errors.Join(err, writeFile(e.files, e.files.PathJoin(e.path, fmt.Sprintf("%s%s-%d", closedMarkerPrefix, name, fileBytes)), nil))
}

// verifyClosedManifest accepts an invalid last record, which a crash can leave, unless the engine was closed cleanly.
// names lists the store's directory.
func (e *pebbleEngine) verifyClosedManifest(names []string, logger *slog.Logger) error {
	name, fileBytes, err := e.measureManifest()
	if err != nil || name == "" {
		return err
	}
	prefix := closedMarkerPrefix + name + "-"
	index := slices.IndexFunc(names, func(candidate string) bool { return strings.HasPrefix(candidate, prefix) })
	isClean := index >= 0
	if isClean && names[index] != prefix+strconv.FormatInt(fileBytes, 10) {
		return fmt.Errorf("%s has %d bytes, expected the %s that it had when the store was closed", name, fileBytes, names[index][len(prefix):])
	}
	hasInvalidTail := false
	path, err := e.verifyManifest(func(int) bool {
		hasInvalidTail = true
		return !isClean
	})
	if err == nil && hasInvalidTail {
		logger.Warn("the last record of the MANIFEST is incomplete or damaged after an unclean stop; opening the store without it", "path", path)
	}
	return err
}

// checkClosedManifest repeats verifyClosedManifest after a read error, and classifies the result.
func (e *pebbleEngine) checkClosedManifest(names []string, logger *slog.Logger) error {
	err := e.verifyClosedManifest(names, logger)
	if errors.Is(err, syscall.EIO) {
		time.Sleep(failedReadDelay)
		err = e.verifyClosedManifest(names, logger)
	}
	if errors.Is(err, syscall.EIO) {
		return errors.Join(ErrCorrupt, err)
	}
	return classifyReadError(err)
}

// scrubManifest tolerates a write in progress, which extends the file by whole pages.
// A failure counts only if it repeats, because Pebble may be replacing the file.
func (e *pebbleEngine) scrubManifest() error {
	isWriteIncomplete := func(fileBytes int) bool { return fileBytes%blockBytes == 0 }
	path, err := e.verifyManifest(isWriteIncomplete)
	if err != nil {
		path, err = e.verifyManifest(isWriteIncomplete)
	}
	if err == nil {
		return nil
	}
	return e.reportScrubFailure(path, err)
}
