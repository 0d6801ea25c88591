package history

import (
	"fmt"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/storage"
)

// Reader reads one partition's history up to a fixed height.
type Reader struct {
	// Index may be nil.
	Index *Index
	// FirstHeight is the first batch in the log, and LastHeight the last one to read.
	FirstHeight, LastHeight protocol.BatchHeight
	ReadBatch               func(protocol.BatchHeight) (*protocol.CertifiedBatch, error)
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

// findLogStart returns the first batch from height start whose timestamp is at least from.
func (r *Reader) findLogStart(id protocol.ChainID, start protocol.BatchHeight, from protocol.Timestamp) (protocol.BatchHeight, error) {
	available := int(max(start, r.FirstHeight))
	first, err := searchFirst(available, int(r.LastHeight)+1, func(height int) (bool, error) {
		timestamp, err := r.ReadTimestamp(protocol.BatchHeight(height))
		return timestamp >= from, err
	})
	if err == nil && first == available && start < r.FirstHeight {
		err = fmt.Errorf("%w: the history of chain %d from %v needs batches below %d", storage.ErrPruned, id, from.Time(), r.FirstHeight)
	}
	return protocol.BatchHeight(first), err
}

// findBlock returns the block of chain id among blocks in chain order, or nil.
func findBlock(blocks []protocol.Block, id protocol.ChainID) *protocol.Block {
	if index, found := protocol.FindChainBlock(blocks, id); found {
		return &blocks[index]
	}
	return nil
}
