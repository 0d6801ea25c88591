package storage

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// MeasureSize returns the total size of the log's files in bytes.
func (l *Log) MeasureSize() (size uint64, err error) {
	view := l.view.Load()
	for _, first := range view.firsts {
		info, err := l.files.Stat(l.getPath(segmentID{view.generation, first}))
		if err != nil {
			return 0, err
		}
		size += uint64(info.Size())
	}
	return size, nil
}

// Bounds returns the first and last durable heights. An empty log has last = first - 1.
func (l *Log) Bounds() (first, last protocol.BatchHeight) {
	view := l.view.Load()
	return view.firsts[0], view.firsts[len(view.firsts)-1] + protocol.BatchHeight(len(view.batches)) - 1
}

// LoggedBatch is an encoded certificate and its body.
type LoggedBatch struct{ Certificate, Body []byte }

// ReadBatch returns the encoded certificate and body at height. The error wraps
// ErrPruned, ErrNotFound or ErrCorrupt, unless the file system fails.
func (l *Log) ReadBatch(height protocol.BatchHeight) (certificate, body []byte, err error) {
	err = l.useSegment(height, func(file io.ReaderAt, batches []batchExtents) error {
		batch, err := batches[0].parseBatch(height, func(record extent) ([]byte, error) { return record.readContent(file, nil) })
		certificate, body = batch.Certificate, batch.Body
		return err
	})
	return certificate, body, err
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
	err := l.useSegmentInView(l.view.Load(), height, read)
	if err == nil {
		return nil
	}
	if first, _ := l.Bounds(); height < first {
		err = ErrPruned
	} else if errors.Is(err, fs.ErrNotExist) {
		err = errors.Join(ErrCorrupt, err)
	}
	return fmt.Errorf("read batch %d of %s: %w", height, l.files.PathBase(l.directory), err)
}

func (l *Log) useSegmentInView(view *logView, height protocol.BatchHeight, read segmentReader) (err error) {
	segmentCount, _ := slices.BinarySearch(view.firsts, height+1)
	if segmentCount == 0 {
		return ErrNotFound
	}
	id, batches := segmentID{view.generation, view.firsts[segmentCount-1]}, view.batches
	isClosed := segmentCount < len(view.firsts)
	if !isClosed && height-id.first >= protocol.BatchHeight(len(batches)) {
		return ErrNotFound
	}
	file, err := l.files.Open(l.getPath(id))
	if err != nil {
		return err
	}
	defer func() {
		if err = errors.Join(err, file.Close()); err != nil {
			l.indexes.Remove(id) // A transient read error may have produced the index.
		}
	}()
	if isClosed {
		if batches, err = l.loadIndex(id, file); err != nil {
			return err
		}
	}
	if height-id.first >= protocol.BatchHeight(len(batches)) {
		return ErrCorrupt
	}
	// The many small reads that build an index use the page cache; the batches do not.
	return read(bypassCache(file), batches[height-id.first:])
}

func (l *Log) loadIndex(id segmentID, file vfs.File) ([]batchExtents, error) {
	if batches, found := l.indexes.Get(id); found {
		return batches, nil
	}
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	batches, err := locateBatches(id.first, file, int(info.Size()))
	if err == nil {
		l.indexes.Add(id, batches)
	}
	return batches, err
}
