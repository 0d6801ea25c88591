package history

import (
	"bytes"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// referenceSearch is the state of one Statement.VisitMatches.
type referenceSearch struct {
	reference []byte
	visit     func(*Entry, protocol.Amount) bool
	// change and matchCount cover the entries up to the current one. visit has had visitedCount matches, which is more after a file has failed.
	change                   protocol.Amount
	matchCount, visitedCount int
}

// VisitMatches calls visit, in order and until it returns false, for the statement's entries before to that have reference, or for all
// if that is empty. change is what the entries up to and including that one have added to the balance, modulo 2^64. It omits the
// credits that the partition has refunded before the chain was open, which are in no block of the chain.
func (s *Statement) VisitMatches(to protocol.Timestamp, reference []byte, visit func(entry *Entry, change protocol.Amount) bool) error {
	search := &referenceSearch{reference: reference, visit: visit}
	scan := &entryScan{
		Reader: s.reader, chain: s.chain, from: s.from, to: to, visit: search.addEntry,
		mayHaveBlock: func(height protocol.BatchHeight) bool { return height < s.tailStart || s.hasBlock[height] },
	}
	if len(reference) > 0 {
		scan.search = search
	}
	scan.readAhead = newReadAhead(s.reader.Context)
	defer scan.readAhead.stopFetches()
	return scan.scanPeriod()
}

// addEntry counts an entry of block height 0 too, which its refund in the same batch cancels.
func (r *referenceSearch) addEntry(entry *Entry) bool {
	r.change += entry.ComputeBalanceChange()
	if entry.BlockHeight == 0 || len(r.reference) > 0 && !bytes.Equal(entry.Message.Data, r.reference) {
		return true
	}
	if r.matchCount++; r.matchCount <= r.visitedCount {
		return true
	}
	r.visitedCount++
	return r.visit(entry, r.change)
}

// searchFile is scanFile for a search that needs all of file. It reports false if the file has no table of the chain's references.
func (s *entryScan) searchFile(file *indexFile) (isSearched bool, err error) {
	if s.search == nil || s.remaining.First != file.First || s.visitedCount > 0 || file.firstTimestamp < s.from {
		return false, nil
	}
	loaded, err := s.Index.loadFooter(s.Context, file)
	if err != nil {
		return false, err
	}
	table := loaded.findReferenceTable(s.chain)
	if table == nil {
		return false, nil
	}
	startChange, startCount := s.search.change, s.search.matchCount
	if err := s.searchTable(file, loaded, table); err != nil {
		s.search.change, s.search.matchCount = startChange, startCount // Another source starts again at the file's first batch.
		return false, err
	}
	s.search.change = startChange + table.change
	s.finishSpan(file.span)
	return true, nil
}

// searchTable passes to the search the rows of each page that may have its reference.
func (s *entryScan) searchTable(file *indexFile, loaded *footer, table *referenceTable) error {
	hash := hashReference(s.search.reference)
	ref := table.findBucket(hash)
	if ref == nil {
		return nil
	}
	bucket, err := s.Index.loadRange(s.Context, file, ref)
	if err != nil {
		return err
	}
	startChange := s.search.change
	for _, page := range listPostedPages(bucket, hash) {
		s.search.change = startChange + table.pageChanges[page]
		cursor, err := s.Index.openPages(s.Context, file, loaded, loaded.pages[table.firstPage+page:][:1], s.chain)
		if err == nil {
			_, err = cursor.visitChain(s.Context, s.chain, s.visitEntry)
		}
		if err != nil || s.isDone {
			return err
		}
	}
	return nil
}
