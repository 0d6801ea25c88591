package storage

import (
	"errors"
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

const (
	// releasedName is the file of a log that lists the batches which ReleaseSegments has deleted.
	releasedName      = "RELEASED"
	maxReleasedRanges = 1 << 16
)

// ListReleasedRanges returns the batches that ReleaseSegments has deleted. They are missing on purpose. It does no I/O.
func (l *Log) ListReleasedRanges() protocol.BatchRanges {
	l.integrity.mutex.Lock()
	defer l.integrity.mutex.Unlock()
	return l.integrity.released
}

// loadRanges ignores a file that is absent or damaged. Released batches then count as lost, and are refilled.
func (l *Log) loadRanges(name string) protocol.BatchRanges {
	content, _ := readFile(l.files, l.files.PathJoin(l.directory, name))
	if entry, isValid := parseRecord(content); isValid {
		reader := codec.NewReader(entry.Data)
		if ranges := codec.ReadList[protocol.BatchRange](reader, maxReleasedRanges); reader.Finish() == nil {
			return protocol.MergeBatchRanges(ranges...)
		}
	}
	return nil
}

func (l *Log) saveRanges(name string, ranges protocol.BatchRanges) error {
	record := appendRecord(nil, Entry{Kind: entryMarker, Data: codec.AppendList(nil, ranges)})
	return writeFile(l.files, l.files.PathJoin(l.directory, name), record)
}

// ReleaseSegments is Prune for batches that follow one which the log must keep. It deletes each segment,
// except the first, that holds only batches of heights. Those become missing.
func (l *Log) ReleaseSegments(heights protocol.BatchRanges) error {
	l.layoutMutex.Lock()
	defer l.layoutMutex.Unlock()
	var obsolete []segmentID
	err := l.runWrite(func() error {
		heights = heights.Intersect(protocol.NewBatchRanges(1, max(l.active.getNextHeight(), 2)-2))
		if len(heights) > 0 && l.active.first <= heights[len(heights)-1].Last {
			if err := l.rotateSegment(); err != nil {
				return err
			}
		}
		ids, deleted := l.findReleasableSegments(heights)
		if len(ids) == 0 {
			return nil
		}
		if err := l.recordRelease(deleted); err != nil {
			return err
		}
		obsolete = ids
		return nil
	})
	return errors.Join(err, l.removeSegments(obsolete))
}

// DeleteReleasedSegments is ReleaseSegments for the logs of DeleteSegments. It deletes before it
// writes, because the disk may be full. After a crash in between, the batches count as lost, and are refilled.
func (l *Log) DeleteReleasedSegments(heights protocol.BatchRanges) error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	_, last := l.Bounds()
	ids, deleted := l.findReleasableSegments(heights.Intersect(protocol.NewBatchRanges(1, max(last, 1)-1)))
	if err := l.removeSegments(ids); err != nil || len(ids) == 0 {
		return err
	}
	return l.recordRelease(deleted)
}

// findReleasableSegments returns the segments between the first and the last that hold only batches of heights, and those batches.
func (l *Log) findReleasableSegments(heights protocol.BatchRanges) (ids []segmentID, batches protocol.BatchRanges) {
	view := l.view.Load()
	for index := 1; index+1 < len(view.firsts); index++ {
		if held := protocol.NewBatchRanges(view.firsts[index], view.firsts[index+1]-1); len(held.Subtract(heights)) == 0 {
			ids, batches = append(ids, segmentID{view.generation, view.firsts[index]}), batches.Union(held)
		}
	}
	return ids, batches
}

// recordRelease durably adds deleted to ListReleasedRanges, and hides its segments from readers.
func (l *Log) recordRelease(deleted protocol.BatchRanges) error {
	view := *l.view.Load()
	released := l.ListReleasedRanges().Union(deleted).Subtract(protocol.NewBatchRanges(1, view.firsts[0]-1))
	if err := l.saveRanges(releasedName, released); err != nil {
		return err
	}
	l.integrity.mutex.Lock()
	l.integrity.released = released
	l.integrity.mutex.Unlock()
	l.integrity.recordResult(deleted, nil)
	view.firsts = slices.DeleteFunc(slices.Clone(view.firsts), deleted.Contains)
	l.view.Store(&view)
	return nil
}
