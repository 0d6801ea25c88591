package storage

import (
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

// MeasureSize returns the total size of the log's files in bytes.
func (l *Log) MeasureSize() (size uint64, err error) {
	view := l.view.Load()
	for _, first := range view.firsts {
		info, err := l.files.Stat(l.getPath(segmentID{view.generation, first}))
		if err == nil {
			size += uint64(info.Size())
		} else if !errors.Is(err, fs.ErrNotExist) {
			return 0, err
		}
	}
	return size, nil
}

// Bounds returns the first and last durable heights. An empty log has last = first - 1.
// GetIntegrity tells which of the batches between them are readable.
func (l *Log) Bounds() (first, last protocol.BatchHeight) {
	view := l.view.Load()
	return view.firsts[0], view.firsts[len(view.firsts)-1] + protocol.BatchHeight(len(view.batches)) - 1
}

// LoggedBatch is an encoded certificate and its body.
type LoggedBatch struct{ Certificate, Body []byte }

// ReadBatch returns the encoded certificate and body at height. The error wraps
// ErrPruned, ErrNotFound or ErrCorrupt, unless IsTransient accepts it.
func (l *Log) ReadBatch(height protocol.BatchHeight) (certificate, body []byte, err error) {
	err = l.useSegment(height, func(file io.ReaderAt, batches []batchExtents) error {
		batch, err := batches[0].parseBatch(height, func(record extent) ([]byte, error) { return record.readContent(file, nil) })
		certificate, body = batch.Certificate, batch.Body
		return err
	})
	return certificate, body, err
}

// ReadHeader is ReadBatch for only the decoded header. It checks no vote.
func (l *Log) ReadHeader(height protocol.BatchHeight) (*protocol.Header, error) {
	encoded, _, err := l.ReadBatch(height)
	if err != nil {
		return nil, err
	}
	certificate, err := codec.Decode[protocol.Certificate](encoded)
	if err != nil {
		return nil, err
	}
	return &certificate.Header, nil
}

// ReadBatches returns the batch at height, or an error like that of ReadBatch. It
// adds the valid batches that follow in the same segment, up to maxCount batches
// and maxBytes of the file. It takes one read, and the results share one buffer.
func (l *Log) ReadBatches(height protocol.BatchHeight, maxCount, maxBytes int) ([]LoggedBatch, error) {
	return l.readBatchesInto(nil, height, maxCount, maxBytes)
}

// VisitBatch is ReadBatch into a reused buffer, which is valid only until visit returns.
func (l *Log) VisitBatch(height protocol.BatchHeight, visit func(LoggedBatch) error) error {
	buffer := acquireBuffer()
	defer releaseBuffer(buffer)
	logged, err := l.readBatchesInto(buffer, height, 1, 0)
	if err != nil {
		return err
	}
	return visit(logged[0])
}

func (l *Log) readBatchesInto(buffer []byte, height protocol.BatchHeight, maxCount, maxBytes int) (logged []LoggedBatch, err error) {
	err = l.useSegment(height, func(file io.ReaderAt, batches []batchExtents) (err error) {
		logged, err = readExtents(file, height, batches[:min(len(batches), maxCount)], maxBytes, buffer)
		return err
	})
	return logged, err
}

// segmentReader reads from a segment. batches locates the requested batch and all that follow it there.
type segmentReader func(file io.ReaderAt, batches []batchExtents) error

func (l *Log) useSegment(height protocol.BatchHeight, read segmentReader) error {
	view := l.view.Load()
	id, heights, found := view.findSegment(height)
	err := ErrNotFound
	if found && height <= heights.Last {
		err = l.readSegment(view, heights, height, read)
	}
	switch first, _ := l.Bounds(); {
	case err == nil:
		return nil
	case height < max(first, view.firsts[0]):
		err = ErrPruned
	case !errors.Is(err, ErrNotFound) && !IsTransient(err):
		if isKnownMissing := l.integrity.recordFailedRead(height); !isKnownMissing {
			l.indexes.Remove(id) // A transient read error may have produced the index.
		}
		if !errors.Is(err, ErrCorrupt) {
			err = fmt.Errorf("%w: %w", ErrCorrupt, err)
		}
		if l.ListReleasedRanges().Contains(height) {
			err = fmt.Errorf("%w: %w", ErrReleased, err)
		}
	}
	return fmt.Errorf("read batch %d of %s: %w", height, l.files.PathBase(l.directory), err)
}

// readSegment calls read for height, which is one of the heights of a segment of view.
func (l *Log) readSegment(view *logView, heights protocol.BatchRange, height protocol.BatchHeight, read segmentReader) (err error) {
	id, batches := segmentID{view.generation, heights.First}, view.batches
	file, err := l.files.Open(l.getPath(id))
	if err != nil {
		return err
	}
	file = bypassCache(file)
	defer func() { err = errors.Join(err, file.Close()) }()
	index, batchCount := int(height-id.first), int(heights.Last-id.first+1)
	if id != view.getLastSegment() {
		if batches, err = l.loadIndex(id, file, batchCount); err != nil {
			return err
		}
	}
	if index >= len(batches) || batches[index].isMissing() {
		return ErrCorrupt
	}
	return read(file, batches[index:min(len(batches), batchCount)])
}

// loadIndex scans the whole segment only if its record headers locate fewer than batchCount batches.
func (l *Log) loadIndex(id segmentID, file vfs.File, batchCount int) ([]batchExtents, error) {
	if batches, found := l.indexes.Get(id); found {
		return batches, nil
	}
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	batches, err := locateBatches(id.first, file, int(info.Size()))
	if err != nil || len(batches) < batchCount {
		scan, _, err := scanFile(id.first, file)
		if err != nil {
			return nil, err
		}
		batches = scan.batches
	}
	l.indexes.Add(id, batches)
	return batches, nil
}
