package storage

import (
	"math"
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// Reset makes next the height of the next batch. It discards the batches from next, and keeps
// those below. If the log has batches and ends below next - 1, the heights between become missing.
func (l *Log) Reset(next protocol.BatchHeight) error {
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
		return nil
	})
}
