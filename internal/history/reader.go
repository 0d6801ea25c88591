package history

import (
	"cmp"
	"fmt"
	"math"
	"sort"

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
	// ReportProgress is called before each window or batch. Its error ends the read.
	ReportProgress func() error
}

// VisitEntries calls visit, in order and until it returns false, for each entry of
// chain id with a timestamp in [from, to). visit must not retain its argument. The
// error wraps storage.ErrPruned if a missing batch could hold such an entry.
func (r *Reader) VisitEntries(id protocol.ChainID, from, to protocol.Timestamp, visit func(*Entry) bool) error {
	return r.scan(id, from, to, nil, visit)
}

// SumBalanceChanges returns, modulo 2^64, what the entries of chain id at or after
// from have added to its balance.
func (r *Reader) SumBalanceChanges(id protocol.ChainID, from protocol.Timestamp) (sum protocol.Amount, err error) {
	err = r.scan(id, from, math.MaxInt64, func(change protocol.Amount) { sum += change }, func(entry *Entry) bool {
		sum += entry.ComputeBalanceChange()
		return true
	})
	return sum, err
}

// scan is VisitEntries. If addWindow is not nil, it receives the balance change of
// the windows that are known to start at or after from, instead of their entries.
func (r *Reader) scan(id protocol.ChainID, from, to protocol.Timestamp, addWindow func(protocol.Amount), visit func(*Entry) bool) error {
	visitInRange := func(entry *Entry) bool { return entry.Timestamp < from || entry.Timestamp < to && visit(entry) }
	var indexed window
	if r.Index != nil {
		var isComplete bool
		var err error
		if indexed, isComplete, err = r.scanIndex(id, from, to, addWindow, visitInRange); isComplete || err != nil {
			return err
		}
	}
	return r.scanLog(id, indexed.lastHeight+1, from, to, visitInRange)
}

// scanIndex returns the last window that it has read or skipped.
func (r *Reader) scanIndex(id protocol.ChainID, from, to protocol.Timestamp, addWindow func(protocol.Amount), visit func(*Entry) bool,
) (last window, isComplete bool, err error) {
	count := int(r.Index.windowCount.Load())
	first, err := searchFirst(0, count, func(number int) (bool, error) {
		candidate, err := r.Index.readWindow(number)
		return candidate.lastTimestamp >= from || candidate.lastHeight > r.LastHeight, err
	})
	if err != nil {
		return last, false, err
	}
	last, err = r.Index.readWindow(first - 1)
	var entry Entry
	for number := first; err == nil && number < count && last.lastTimestamp < to; number, err = number+1, r.ReportProgress() {
		next, err := r.Index.readWindow(number)
		if err != nil || next.lastHeight > r.LastHeight {
			return last, false, err
		}
		last = next
		change, entries, err := r.Index.readEntries(number, id)
		if err != nil {
			return last, false, err
		}
		if addWindow != nil && number > first {
			addWindow(change)
			continue
		}
		for entries.Remaining() > 0 {
			if entry.Decode(entries); entries.Err() != nil || !visit(&entry) {
				return last, true, entries.Err()
			}
		}
	}
	return last, last.lastTimestamp >= to, err
}

// scanLog reads the batches from height start that are in the time range.
func (r *Reader) scanLog(id protocol.ChainID, start protocol.BatchHeight, from, to protocol.Timestamp, visit func(*Entry) bool) error {
	available := int(max(start, r.FirstHeight))
	first, err := searchFirst(available, int(r.LastHeight)+1, func(height int) (bool, error) {
		timestamp, err := r.ReadTimestamp(protocol.BatchHeight(height))
		return timestamp >= from, err
	})
	if err != nil {
		return err
	}
	if first == available && start < r.FirstHeight {
		return fmt.Errorf("%w: the history of chain %d from %v needs batches below %d", storage.ErrPruned, id, from.Time(), r.FirstHeight)
	}
	var entry Entry
	for height := protocol.BatchHeight(first); height <= r.LastHeight; height++ {
		if err := r.ReportProgress(); err != nil {
			return err
		}
		batch, err := r.ReadBatch(height)
		if err != nil || batch.Certificate.Header.Timestamp >= to {
			return err
		}
		blocks := batch.Body.Blocks
		index, found := sort.Find(len(blocks), func(i int) int { return cmp.Compare(id, blocks[i].Chain) })
		if found && !visitBlockEntries(&batch.Certificate.Header, &blocks[index], &entry, visit) {
			return nil
		}
	}
	return nil
}
