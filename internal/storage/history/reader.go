package history

import (
	"fmt"
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/storage"
)

// Reader reads one partition's history up to a fixed height.
type Reader struct {
	// Index may be nil.
	Index *Index
	// Readable holds the batches that ReadBatch can return, and LastHeight is the last one to read.
	Readable   protocol.BatchRanges
	LastHeight protocol.BatchHeight
	ReadBatch  func(protocol.BatchHeight) (*protocol.CertifiedBatch, error)
	// ReadTimestamp returns the timestamp of a batch.
	ReadTimestamp func(protocol.BatchHeight) (protocol.Timestamp, error)
	// ReportProgress is called after each window or batch. Its error ends the read.
	ReportProgress func() error
}

// VisitEntries calls visit, in order and until it returns false, for each entry of
// chain id with a timestamp in [from, to). visit must not retain its argument. The
// error wraps storage.ErrPruned if a missing batch could hold such an entry.
func (r *Reader) VisitEntries(id protocol.ChainID, from, to protocol.Timestamp, visit func(*Entry) bool) error {
	return r.scanEntries(id, from, to, func(protocol.BatchHeight) bool { return true }, visit)
}

// scanEntries is VisitEntries. Of the log, it reads only the batches that mayHaveBlock accepts.
func (r *Reader) scanEntries(id protocol.ChainID, from, to protocol.Timestamp, mayHaveBlock func(protocol.BatchHeight) bool, visit func(*Entry) bool) error {
	visitInRange := func(entry *Entry) bool { return entry.Timestamp < from || entry.Timestamp < to && visit(entry) }
	indexed, isComplete, err := r.scanIndex(id, from, to, nil, visitInRange)
	if isComplete || err != nil {
		return err
	}
	first, err := r.findLogStart(id, indexed.lastHeight+1, from)
	var entry Entry
	for height := first; err == nil && height <= r.LastHeight; height, err = height+1, r.ReportProgress() {
		if !mayHaveBlock(height) {
			continue
		}
		batch, err := r.ReadBatch(height)
		if err != nil || batch.Certificate.Header.Timestamp >= to {
			return err
		}
		if block := findBlock(batch.Body.Blocks, id); block != nil && !visitBlockEntries(&batch.Certificate.Header, block, &entry, visitInRange) {
			return nil
		}
	}
	return err
}

// scanIndex returns the last window that it has read or skipped. If addWindow is not
// nil, it receives the balance change of the windows that are known to start at or
// after from, instead of their entries.
func (r *Reader) scanIndex(id protocol.ChainID, from, to protocol.Timestamp, addWindow func(protocol.Amount), visit func(*Entry) bool,
) (last window, isComplete bool, err error) {
	if r.Index == nil {
		return last, false, nil
	}
	count := int(r.Index.windowCount.Load())
	first, err := searchFirst(0, count, func(number int) (bool, error) {
		candidate, err := r.Index.readWindow(number)
		return candidate.lastTimestamp >= from || candidate.lastHeight > r.LastHeight, err
	})
	if err != nil {
		return last, false, err
	}
	last, err = r.Index.readWindow(first - 1)
	for number := first; err == nil && number < count && last.lastTimestamp < to; number, err = number+1, r.ReportProgress() {
		next, err := r.Index.readWindow(number)
		if err != nil || next.lastHeight > r.LastHeight {
			return last, false, err
		}
		last = next
		summary, err := r.Index.readSummary(number, id)
		if err != nil {
			return last, false, err
		}
		if addWindow != nil && number > first {
			addWindow(summary.balanceChange)
			continue
		}
		if isStopped, err := r.Index.visitEntries(number, id, summary, from, visit); isStopped {
			return last, true, err
		}
	}
	return last, last.lastTimestamp >= to, err
}

// findLogStart returns the first batch from height start whose timestamp is at least from. It
// searches around the gaps, from the latest, and fails if that batch could be in one.
func (r *Reader) findLogStart(id protocol.ChainID, start protocol.BatchHeight, from protocol.Timestamp) (protocol.BatchHeight, error) {
	first := r.LastHeight + 1
	gap := protocol.BatchRange{First: start, Last: r.LastHeight}
	for _, run := range slices.Backward(r.Readable.Intersect(protocol.NewBatchRanges(start, r.LastHeight))) {
		found, err := searchFirst(int(run.First), int(run.Last)+1, func(height int) (bool, error) {
			timestamp, err := r.ReadTimestamp(protocol.BatchHeight(height))
			return timestamp >= from, err
		})
		if err != nil {
			return 0, err
		}
		if found > int(run.Last) {
			gap.First = run.Last + 1
			break
		}
		if first, gap.Last = protocol.BatchHeight(found), run.First-1; first > run.First {
			return first, nil
		}
	}
	if gap.First <= gap.Last {
		return 0, fmt.Errorf("%w: the history of chain %d from %v needs batches %s", storage.ErrPruned, id, from.Time(), protocol.BatchRanges{gap})
	}
	return first, nil
}

// findBlock returns the block of chain id among blocks in chain order, or nil.
func findBlock(blocks []protocol.Block, id protocol.ChainID) *protocol.Block {
	if index, found := protocol.FindChainBlock(blocks, id); found {
		return &blocks[index]
	}
	return nil
}
