package storage

import (
	"math"
	"slices"
	"sort"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// skippedName is the file of a log that lists the gaps which a reset has left above batches of a retired epoch.
const skippedName = "SKIPPED"

// ListSkippedRanges returns the gaps that ResetInEpoch has listed and that are not known to be refilled. Unlike
// Integrity.Missing, it is complete before the first scrub. It does no I/O.
func (l *Log) ListSkippedRanges() protocol.BatchRanges {
	return l.getSkippedRanges().Subtract(l.GetIntegrity().Intact)
}

func (l *Log) getSkippedRanges() protocol.BatchRanges {
	l.integrity.mutex.Lock()
	defer l.integrity.mutex.Unlock()
	return l.integrity.skipped
}

// saveSkippedRanges writes nothing if skipped is unchanged.
func (l *Log) saveSkippedRanges(skipped protocol.BatchRanges) error {
	if slices.Equal(skipped, l.getSkippedRanges()) {
		return nil
	}
	if err := l.saveRanges(skippedName, skipped); err != nil {
		return err
	}
	l.integrity.mutex.Lock()
	defer l.integrity.mutex.Unlock()
	l.integrity.skipped = skipped
	return nil
}

// Reset makes next the height of the next batch. It discards the batches from next, and keeps
// those below. If the log has batches and ends below next - 1, the heights between become missing.
func (l *Log) Reset(next protocol.BatchHeight) error { return l.ResetInEpoch(next, math.MaxInt64) }

// findLastHeader returns the header of the last readable batch, or nil. Segments can be empty, or end before a gap.
func (l *Log) findLastHeader() *protocol.Header {
	_, last := l.Bounds()
	for _, first := range slices.Backward(l.view.Load().firsts) {
		var header *protocol.Header
		sort.Search(int(last+1-first), func(offset int) bool {
			read, err := l.ReadHeader(first + protocol.BatchHeight(offset))
			if err == nil {
				header = read
			}
			return err != nil
		})
		if header != nil {
			return header
		}
		last = first - 1
	}
	return nil
}

// ResetInEpoch is Reset that omits the gap from ListSkippedRanges if the log ends in latestEpoch, whose keys are not retired.
func (l *Log) ResetInEpoch(next protocol.BatchHeight, latestEpoch protocol.Epoch) error {
	header := l.findLastHeader()
	isRetired := header == nil || header.Epoch < latestEpoch
	l.layoutMutex.Lock()
	defer l.layoutMutex.Unlock()
	return l.runWrite(func() error {
		view, previousNext := *l.view.Load(), l.active.getNextHeight()
		if last := view.getLastSegment(); len(view.firsts) == 1 && len(view.batches) == 0 && last.first < next {
			// Otherwise the log of a new node would start with a gap.
			if err := l.files.Rename(l.getPath(last), l.getPath(segmentID{view.generation, next})); err != nil {
				return err
			}
			view.firsts = nil
		} else if isRetired {
			if err := l.saveSkippedRanges(l.getSkippedRanges().Union(protocol.NewBatchRanges(previousNext, next-1))); err != nil {
				return err
			}
		}
		keptCount, _ := slices.BinarySearch(view.firsts, next)
		firstObsolete, _ := slices.BinarySearch(view.firsts, next+1)
		obsolete := view.firsts[firstObsolete:]
		view.firsts = append(slices.Clone(view.firsts[:keptCount]), next)
		l.integrity.recordResult(protocol.NewBatchRanges(previousNext, next-1), nil)
		if err := l.startSegment(view, l.active.listCarriedEntries()); err != nil {
			return err
		}
		l.indexes.Purge()
		unwritten := protocol.NewBatchRanges(next, math.MaxInt64)
		l.integrity.recordResult(unwritten, unwritten)
		// The previous last segment goes last, so that after a crash the last segment has the latest voting state.
		for _, first := range obsolete {
			if err := l.removeSegments([]segmentID{{view.generation, first}}); err != nil {
				return err
			}
			if err := syncDirectory(l.files, l.directory); err != nil {
				return err
			}
		}
		return l.saveSkippedRanges(l.getSkippedRanges().Intersect(protocol.NewBatchRanges(view.firsts[0], next-1)))
	})
}
