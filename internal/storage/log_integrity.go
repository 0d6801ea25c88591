package storage

import (
	"errors"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// Integrity divides the heights within the bounds of a Log into three sets.
type Integrity struct {
	// Intact holds the batches that the Log has written or verified, and not failed to read since.
	Intact protocol.BatchRanges
	// Missing holds the batches that are damaged or absent.
	Missing protocol.BatchRanges
	// Unverified holds the batches that ScrubSegment has yet to read.
	Unverified protocol.BatchRanges
}

// integrityState holds the heights that are not intact. The two sets are disjoint.
type integrityState struct {
	mutex               sync.Mutex
	missing, unverified protocol.BatchRanges
	// released is the result of ListReleasedRanges.
	released protocol.BatchRanges
	// skipped is the content of the file skippedName.
	skipped protocol.BatchRanges
}

// recordResult records that of the heights in verified, exactly those in intact are readable.
func (s *integrityState) recordResult(verified, intact protocol.BatchRanges) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.unverified = s.unverified.Subtract(verified)
	s.missing = s.missing.Subtract(verified).Union(verified.Subtract(intact))
}

// recordFailedRead makes height unverified, unless it is known to be missing.
func (s *integrityState) recordFailedRead(height protocol.BatchHeight) (isKnownMissing bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.missing.Contains(height) {
		return true
	}
	s.unverified = s.unverified.Union(protocol.NewBatchRanges(height, height))
	return false
}

// GetIntegrity returns what is known about the stored batches. It does no I/O.
func (l *Log) GetIntegrity() Integrity {
	l.integrity.mutex.Lock()
	defer l.integrity.mutex.Unlock()
	stored, missing, unverified := protocol.NewBatchRanges(l.Bounds()), l.integrity.missing, l.integrity.unverified
	return Integrity{stored.Subtract(missing).Subtract(unverified), missing.Intersect(stored), unverified.Intersect(stored)}
}

// ScrubSegment reads the segment of height from the disk, verifies every checksum and updates
// the Integrity. It returns the segment's first height and size. It writes nothing, and fails only
// with an error that IsTransient accepts. It does nothing for a height below the log's first.
func (l *Log) ScrubSegment(height protocol.BatchHeight) (first protocol.BatchHeight, fileBytes int, err error) {
	l.layoutMutex.Lock()
	defer l.layoutMutex.Unlock()
	id, heights, found := l.view.Load().findSegment(height)
	if !found {
		return height, 0, nil
	}
	var scan segmentScan
	file, err := l.files.Open(l.getPath(id))
	if err == nil {
		scan, fileBytes, err = scanFile(id.first, file)
		err = errors.Join(err, file.Close())
	}
	if IsTransient(err) {
		return id.first, 0, fmt.Errorf("scrub %s: %w", l.getPath(id), err)
	}
	verified, intact := protocol.MergeBatchRanges(heights), scan.listIntactRanges()
	if len(verified.Intersect(l.GetIntegrity().Missing)) > 0 {
		l.indexes.Remove(id) // A transient read error may have produced the index.
	}
	l.integrity.recordResult(verified, intact)
	return id.first, fileBytes, nil
}

// ScrubUnverified calls ScrubSegment, without pauses, until no batch is unverified.
func (l *Log) ScrubUnverified() (Integrity, error) {
	for {
		integrity := l.GetIntegrity()
		if len(integrity.Unverified) == 0 {
			return integrity, nil
		}
		if _, _, err := l.ScrubSegment(integrity.Unverified[0].First); err != nil {
			return Integrity{}, err
		}
	}
}

// scanFile bypasses the page cache, which can hold bytes that the disk has lost.
func scanFile(first protocol.BatchHeight, file vfs.File) (scan segmentScan, fileBytes int, err error) {
	info, err := file.Stat()
	if err != nil {
		return segmentScan{}, 0, err
	}
	scan, err = scanSegment(first, bypassCache(file), int(info.Size()))
	return scan, int(info.Size()), err
}
