package history

import (
	"errors"
	"fmt"
	"math"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// Statement is the history of one chain from a time on.
type Statement struct {
	// BalanceChange is, modulo 2^64, what all its entries have added to the balance.
	BalanceChange protocol.Amount

	reader *Reader
	chain  protocol.ChainID
	from   protocol.Timestamp
	// hasBlock holds the batches from tailStart in which the chain has an ordinary block.
	tailStart protocol.BatchHeight
	hasBlock  map[protocol.BatchHeight]bool
}

// OpenStatement sums the entries of chain id at or after from. latest is the batch of the chain's latest block.
// Its time does not depend on the number of parts since from. Errors are those of VisitEntries.
func (r *Reader) OpenStatement(id protocol.ChainID, latest protocol.BatchHeight, from protocol.Timestamp) (*Statement, error) {
	for {
		s := &Statement{reader: r, chain: id, from: from, hasBlock: map[protocol.BatchHeight]bool{}}
		err := s.addIndexedEntries()
		if err == nil {
			err = s.addTailEntries(latest)
		}
		if !errors.Is(err, errFileRemoved) {
			return s, err
		}
	}
}

func (s *Statement) addEntry(entry *Entry) bool {
	if entry.Timestamp >= s.from {
		s.BalanceChange += entry.ComputeBalanceChange()
	}
	return true
}

// addIndexedEntries covers the batches up to the last file that ends within the reader's range, and sets tailStart.
func (s *Statement) addIndexedEntries() (err error) {
	r := s.reader
	files := r.Index.listFiles()
	if s.tailStart, err = r.findStart(files, s.from); err != nil {
		return err
	}
	files = files[:findFile(files, r.LastHeight+1)]
	if files = files[findFile(files, s.tailStart):]; len(files) == 0 {
		return nil
	}
	// Only the first file can hold entries before from.
	if first := files[0]; first.First == s.tailStart && first.firstTimestamp >= s.from {
		err = s.addFileChange(first)
	} else {
		err = s.addHeights(protocol.BatchRange{First: s.tailStart, Last: first.Last})
	}
	if err != nil {
		return err
	}
	s.tailStart = files[len(files)-1].Last + 1
	if err := r.verifyFile(files[0]); err != nil {
		return err
	}
	return s.addTotals(files)
}

// addTotals covers the batches after the first of files, up to the end of the last. Two parts with one origin
// give that as a difference. Otherwise it bisects, down to the totals of single files and the gaps between them.
func (s *Statement) addTotals(files []*indexFile) error {
	r, first, last := s.reader, files[0], files[len(files)-1]
	if len(files) == 1 {
		return r.ReportProgress()
	}
	if first.isPart && last.isPart {
		before, firstOrigin, firstErr := r.Index.readTotals(r.Context, first, s.chain)
		after, lastOrigin, lastErr := r.Index.readTotals(r.Context, last, s.chain)
		if err := errors.Join(firstErr, lastErr); err != nil || firstOrigin == lastOrigin {
			s.BalanceChange += after.cumulative - before.cumulative
			return err
		}
	}
	if len(files) > 2 {
		middle := len(files) / 2
		if first.isPart && !last.isPart {
			middle = len(files) - 2 // The windows are at the end, so this reaches the last part without reading any other.
		}
		if err := s.addTotals(files[:middle+1]); err != nil {
			return err
		}
		return s.addTotals(files[middle:])
	}
	if err := s.addFileChange(last); err != nil {
		return err
	}
	return s.addHeights(protocol.BatchRange{First: first.Last + 1, Last: last.First - 1})
}

func (s *Statement) addFileChange(file *indexFile) error {
	totals, _, err := s.reader.Index.readTotals(s.reader.Context, file, s.chain)
	s.BalanceChange += totals.change
	if err != nil {
		return err
	}
	return s.reader.ReportProgress()
}

func (s *Statement) addHeights(heights protocol.BatchRange) error {
	scan := &entryScan{Reader: s.reader, chain: s.chain, from: s.from, to: math.MaxInt64, visit: s.addEntry}
	return scan.scanHeights(heights)
}

// addTailEntries follows each block's link to the previous one, so it reads no batch without a block of the chain.
func (s *Statement) addTailEntries(latest protocol.BatchHeight) error {
	r := s.reader
	// The index can cover more than the files that were summed. Reading it is faster than following the links through it.
	indexed := protocol.BatchRange{First: s.tailStart, Last: s.tailStart - 1}
	if files := r.Index.listFiles(); findFile(files, s.tailStart) < len(files) {
		indexed.Last = r.LastHeight
	} else if covered, _, found := r.Index.readTail(s.chain, s.tailStart); found {
		indexed.Last = min(covered.Last, r.LastHeight)
	}
	s.tailStart = max(s.tailStart, indexed.Last+1)
	if err := s.addHeights(indexed); err != nil {
		return err
	}
	first, err := r.findLogStart(s.chain, protocol.BatchRange{First: s.tailStart, Last: r.LastHeight}, s.from)
	for height := latest; err == nil && height >= first; err = r.ReportProgress() {
		batch, err := r.ReadBatch(height)
		if err != nil {
			return err
		}
		block := findBlock(batch.Body.Blocks, s.chain)
		if block != nil {
			s.hasBlock[height] = true
			visitBlockEntries(&batch.Certificate.Header, block, &Entry{}, s.addEntry)
		} else if block = findBlock(batch.Body.Checkpoints, s.chain); block == nil {
			return fmt.Errorf("batch %d lacks the linked block of chain %d", height, s.chain)
		}
		height = block.PreviousBatch
	}
	return err
}
