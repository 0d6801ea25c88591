package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/protocol"
)

const (
	// segmentNameFormat holds the generation and the first height. Only the latest generation counts.
	segmentNameFormat = "%08d-%020d.log"
	cachedIndexCount  = 64
	// appendBufferBytes is the size at which Append passes encoded entries to the file.
	appendBufferBytes = 256 << 10
)

// segmentID names a segment file.
type segmentID struct {
	generation uint64
	first      protocol.BatchHeight
}

// logView is an immutable list of the durable batches, for readers.
type logView struct {
	generation uint64
	// firsts holds the first height of each segment; batches indexes the last segment.
	firsts  []protocol.BatchHeight
	batches []batchExtents
}

func (v *logView) getLastSegment() segmentID {
	return segmentID{v.generation, v.firsts[len(v.firsts)-1]}
}

// findSegment returns the last segment that starts at or below height, and the heights that are read from it.
func (v *logView) findSegment(height protocol.BatchHeight) (id segmentID, heights protocol.BatchRange, found bool) {
	count, _ := slices.BinarySearch(v.firsts, height+1)
	if count == 0 {
		return segmentID{}, protocol.BatchRange{}, false
	}
	first := v.firsts[count-1]
	next := first + protocol.BatchHeight(len(v.batches))
	if count < len(v.firsts) {
		next = v.firsts[count]
	}
	return segmentID{v.generation, first}, protocol.BatchRange{First: first, Last: next - 1}, true
}

// Log is the batch log of one partition. Batches are appended at its end, and refilled where they are missing.
type Log struct {
	files        vfs.FS
	directory    string
	segmentBytes int
	faults       *fault.Injector
	view         atomic.Pointer[logView]
	indexes      *lru.Cache[segmentID, []batchExtents]
	integrity    integrityState

	// layoutMutex keeps the closed segments unchanged, and does not block Append. It is taken before writeMutex.
	layoutMutex sync.Mutex

	writeMutex sync.Mutex
	file       vfs.File
	active     segmentIndex
	buffer     []byte
	err        error
}

func (l *Log) getPath(id segmentID) string {
	return l.files.PathJoin(l.directory, fmt.Sprintf(segmentNameFormat, id.generation, id.first))
}

// startSegment atomically creates or replaces the last segment of view.
func (l *Log) startSegment(view logView, entries []Entry) error {
	l.active = segmentIndex{first: view.firsts[len(view.firsts)-1]}
	size := 0
	for _, entry := range entries {
		size += recordHeaderBytes + len(entry.Data)
	}
	content, err := l.active.encodeEntries(make([]byte, 0, size), entries)
	if err != nil {
		return err
	}
	file, err := replaceFile(l.files, l.getPath(segmentID{view.generation, l.active.first}), content)
	if err != nil {
		return err
	}
	if l.file != nil {
		err = l.file.Close()
	}
	l.file, view.batches = file, l.active.batches
	l.view.Store(&view)
	return err
}

func (l *Log) rotateSegment() error {
	view := *l.view.Load()
	if len(view.batches) > 0 {
		l.indexes.Add(segmentID{view.generation, l.active.first}, view.batches)
		view.firsts = append(view.firsts, l.active.getNextHeight())
	}
	return l.startSegment(view, l.active.listCarriedEntries())
}

// runWrite runs write unless an earlier one failed, and makes its failure permanent.
func (l *Log) runWrite(write func() error) error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	if l.err != nil {
		return l.err
	}
	if err := applyWrite(l.faults.DrawWrite(), write); err != nil {
		l.err = fmt.Errorf("write batch log %s: %w", l.directory, err)
	}
	return l.err
}

// Append makes entries durable with one fsync. It retains the
// data of the voting state and of uncertified bodies.
func (l *Log) Append(entries []Entry) error {
	return l.runWrite(func() error {
		if l.active.size >= l.segmentBytes && len(l.active.batches) > 0 {
			if err := l.rotateSegment(); err != nil {
				return err
			}
		}
		if err := l.writeEntries(append([]Entry{{Kind: entryMarker}}, entries...)); err != nil {
			return err
		}
		if err := l.file.SyncData(); err != nil {
			return err
		}
		view := *l.view.Load()
		view.batches = l.active.batches
		l.view.Store(&view)
		return nil
	})
}

// writeEntries copies the data, because a write may modify its argument. It does so in
// parts, so that the capacity of l.buffer does not depend on the largest batch.
func (l *Log) writeEntries(entries []Entry) error {
	for _, entry := range entries {
		if err := l.active.addNewEntry(&entry); err != nil {
			return err
		}
		l.buffer = appendRecordHeader(l.buffer, entry)
		data := entry.Data
		for len(l.buffer)+len(data) >= appendBufferBytes {
			freeBytes := max(0, appendBufferBytes-len(l.buffer))
			l.buffer, data = append(l.buffer, data[:freeBytes]...), data[freeBytes:]
			if err := l.flushBuffer(); err != nil {
				return err
			}
		}
		l.buffer = append(l.buffer, data...)
	}
	return l.flushBuffer()
}

func (l *Log) flushBuffer() error {
	if len(l.buffer) == 0 {
		return nil
	}
	_, err := l.file.Write(l.buffer)
	l.buffer = l.buffer[:0]
	return err
}

// Prune deletes the segments that hold only batches below height, except the
// last batch. It closes a segment that holds some, so that a later call can.
func (l *Log) Prune(height protocol.BatchHeight) error {
	l.layoutMutex.Lock()
	defer l.layoutMutex.Unlock()
	var obsolete []segmentID
	err := l.runWrite(func() error {
		height = min(height, l.active.getNextHeight()-1)
		if l.active.first < height {
			if err := l.rotateSegment(); err != nil {
				return err
			}
		}
		obsolete = l.detachSegments(height)
		return nil
	})
	// Deleting can be slow, so it does not block Append.
	return errors.Join(err, l.removePrunedFiles(obsolete))
}

// DeleteSegments is Prune without closing a segment. It writes nothing, so it
// also works on a read-only log, whose directory the caller must have locked.
func (l *Log) DeleteSegments(height protocol.BatchHeight) error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	_, last := l.Bounds()
	return l.removePrunedFiles(l.detachSegments(min(height, last)))
}

// detachSegments hides from readers, and returns, the segments that hold only batches below height.
func (l *Log) detachSegments(height protocol.BatchHeight) (obsolete []segmentID) {
	view := *l.view.Load()
	for ; len(view.firsts) > 1 && view.firsts[1] <= height; view.firsts = view.firsts[1:] {
		obsolete = append(obsolete, segmentID{view.generation, view.firsts[0]})
	}
	l.view.Store(&view)
	return obsolete
}

// removePrunedFiles deletes the detached segments ids, and the remnants below the log's first batch.
func (l *Log) removePrunedFiles(ids []segmentID) error {
	if err := l.removeSegments(ids); err != nil || len(ids) == 0 {
		return err
	}
	first, _ := l.Bounds()
	return l.removeRemnants(first)
}

// removeSegments stops at the first error, so that the remaining heights have no gap.
func (l *Log) removeSegments(ids []segmentID) error {
	for _, id := range ids {
		l.indexes.Remove(id)
		if err := l.files.Remove(l.getPath(id)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// Close closes the log's file.
func (l *Log) Close() error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	l.err = fs.ErrClosed
	if l.file == nil {
		return nil
	}
	return l.file.Close()
}
