package storage

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"
)

// Pebble takes any invalid record of its MANIFEST for the end of the file, opens the version
// before it, and deletes the later tables. This file detects such damage first.

// A chunk of a record has its type at chunkTypeOffset. Types 1 and 2 start a record.
const chunkTypeOffset, fullChunkType, firstChunkType = 6, 1, 2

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

// checkClosedManifest accepts an invalid last record, which a crash can leave.
func (e *pebbleEngine) checkClosedManifest() error {
	isWriteIncomplete := func(int) bool { return true }
	_, err := e.verifyManifest(isWriteIncomplete)
	if errors.Is(err, syscall.EIO) {
		time.Sleep(failedReadDelay)
		_, err = e.verifyManifest(isWriteIncomplete)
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
