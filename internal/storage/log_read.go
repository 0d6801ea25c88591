package storage

import (
	"errors"
	"fmt"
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

// ReadBatch returns the encoded certificate and body at height. The error wraps
// ErrPruned, ErrNotFound or ErrCorrupt, unless the file system fails.
func (l *Log) ReadBatch(height protocol.BatchHeight) (certificate, body []byte, err error) {
	if certificate, body, err = l.readBatchInView(l.view.Load(), height); err == nil {
		return certificate, body, nil
	}
	if first, _ := l.Bounds(); height < first {
		err = ErrPruned
	} else if errors.Is(err, fs.ErrNotExist) {
		err = errors.Join(ErrCorrupt, err)
	}
	return nil, nil, fmt.Errorf("read batch %d of %s: %w", height, l.files.PathBase(l.directory), err)
}

func (l *Log) readBatchInView(view *logView, height protocol.BatchHeight) (certificate, body []byte, err error) {
	segmentCount, _ := slices.BinarySearch(view.firsts, height+1)
	if segmentCount == 0 {
		return nil, nil, ErrNotFound
	}
	id, batches := segmentID{view.generation, view.firsts[segmentCount-1]}, view.batches
	isClosed := segmentCount < len(view.firsts)
	if !isClosed && height-id.first >= protocol.BatchHeight(len(batches)) {
		return nil, nil, ErrNotFound
	}
	file, err := l.files.Open(l.getPath(id))
	if err != nil {
		return nil, nil, err
	}
	defer func() {
		if err = errors.Join(err, file.Close()); err != nil {
			l.indexes.Remove(id) // A transient read error may have produced the index.
		}
	}()
	if isClosed {
		if batches, err = l.loadIndex(id, file); err != nil {
			return nil, nil, err
		}
	}
	if height-id.first >= protocol.BatchHeight(len(batches)) {
		return nil, nil, ErrCorrupt
	}
	// The many small reads that build an index use the page cache; the batch does not.
	file = bypassCache(file)
	extents := batches[height-id.first]
	certificate, certificateErr := extents.certificate.readData(file, EntryCertificate, height)
	body, bodyErr := extents.body.readData(file, EntryBody, height)
	return certificate, body, errors.Join(certificateErr, bodyErr)
}

func (l *Log) loadIndex(id segmentID, file vfs.File) ([]batchExtents, error) {
	if batches, found := l.indexes.Get(id); found {
		return batches, nil
	}
	batches, err := locateBatches(id.first, file)
	if err == nil {
		l.indexes.Add(id, batches)
	}
	return batches, err
}
