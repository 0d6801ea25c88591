package history

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/storage"
)

// Reader reads one partition's history up to a fixed height.
type Reader struct {
	Context context.Context
	// Index may be nil.
	Index *Index
	// Readable holds the batches that ReadBatch can return, and LastHeight is the last one to read.
	Readable   protocol.BatchRanges
	LastHeight protocol.BatchHeight
	ReadBatch  func(protocol.BatchHeight) (*protocol.CertifiedBatch, error)
	// ReadTimestamp returns the timestamp of a batch.
	ReadTimestamp func(protocol.BatchHeight) (protocol.Timestamp, error)
	// ReportProgress is called after each file or batch. Its error ends the read.
	ReportProgress func() error
}

// VisitEntries calls visit, in order and until it returns false, for each entry of
// chain id with a timestamp in [from, to). visit must not retain its argument. The
// error wraps storage.ErrPruned if a missing batch could hold such an entry.
func (r *Reader) VisitEntries(id protocol.ChainID, from, to protocol.Timestamp, visit func(*Entry) bool) error {
	scan := &entryScan{Reader: r, chain: id, from: from, to: to, visit: visit}
	return scan.scanPeriod()
}

// findStart returns a height below which every batch is known to be earlier than from. The
// names of files are not trusted, so it verifies the one on which the result depends.
func (r *Reader) findStart(files []*indexFile, from protocol.Timestamp) (protocol.BatchHeight, error) {
	index := sort.Search(len(files), func(index int) bool { return files[index].lastTimestamp >= from })
	switch {
	case index < len(files) && files[index].firstTimestamp < from:
		return files[index].First, r.verifyFile(files[index])
	case index > 0:
		return files[index-1].Last + 1, r.verifyFile(files[index-1])
	}
	return 1, nil
}

func (r *Reader) verifyFile(file *indexFile) (err error) {
	if !file.isVerified.Load() {
		_, err = r.Index.loadFooter(r.Context, file)
	}
	return err
}

// entryScan visits the entries of one chain in a period.
type entryScan struct {
	*Reader
	chain    protocol.ChainID
	from, to protocol.Timestamp
	// mayHaveBlock, if set, selects the batches to read where no file covers them.
	mayHaveBlock func(protocol.BatchHeight) bool
	visit        func(*Entry) bool
	// search, if set, is the receiver of visit, which then needs only the pages with its reference.
	search    *referenceSearch
	readAhead *readAhead
	// remaining holds the batches with unvisited entries. visitedCount entries of its first have been visited.
	remaining    protocol.BatchRange
	visitedCount int
	isDone       bool
}

func (s *entryScan) scanPeriod() error {
	start, err := s.findStart(s.Index.listFiles(), s.from)
	for errors.Is(err, errFileRemoved) {
		start, err = s.findStart(s.Index.listFiles(), s.from)
	}
	if err != nil {
		return err
	}
	return s.scanHeights(protocol.BatchRange{First: start, Last: s.LastHeight})
}

func (s *entryScan) scanHeights(heights protocol.BatchRange) (err error) {
	for s.remaining = heights; err == nil && !s.isDone && s.remaining.First <= s.remaining.Last; {
		files := s.Index.listFiles()
		switch index := findFile(files, s.remaining.First); {
		case index == len(files):
			if !s.scanTail() {
				err = s.scanBatches(s.remaining.Last)
			}
		case files[index].First > s.remaining.First:
			err = s.scanBatches(min(s.remaining.Last, files[index].First-1))
		default:
			s.readAhead.advanceTo(s, files[index:])
			if err = s.scanFile(files[index]); err == nil || errors.Is(err, errFileRemoved) {
				err = s.ReportProgress()
			}
		}
	}
	return err
}

// newVisitor returns the callback for one source of entries. A file can fail in the middle
// of a block, so the callback skips the entries that an earlier source has supplied.
func (s *entryScan) newVisitor() func(*Entry) bool {
	skipCount := s.visitedCount
	return func(entry *Entry) bool {
		switch {
		case entry.BatchHeight < s.remaining.First || entry.Timestamp < s.from:
			return true
		case entry.BatchHeight > s.remaining.First:
			s.remaining.First, s.visitedCount, skipCount = entry.BatchHeight, 0, 0
		case skipCount > 0:
			skipCount--
			return true
		}
		s.visitedCount++
		return s.visitEntry(entry)
	}
}

// visitEntry ends the scan at the first entry after its range.
func (s *entryScan) visitEntry(entry *Entry) bool {
	s.isDone = entry.BatchHeight > s.remaining.Last || entry.Timestamp >= s.to || !s.visit(entry)
	return !s.isDone
}

func (s *entryScan) scanFile(file *indexFile) error {
	if isSearched, err := s.searchFile(file); isSearched || err != nil {
		return err
	}
	cursor, err := s.Index.openCursor(s.Context, file, s.chain, s.chain, s.from)
	if err == nil {
		_, err = cursor.visitChain(s.Context, s.chain, s.newVisitor())
	}
	if err == nil {
		s.finishSpan(file.span)
	}
	return err
}

// scanTail reports whether the open window has the next batch.
func (s *entryScan) scanTail() bool {
	covered, encoded, found := s.Index.readTail(s.chain, s.remaining.First)
	if !found {
		return false
	}
	var entry Entry
	for reader, visit := codec.NewReader(encoded), s.newVisitor(); covered.lastTimestamp >= s.from && !s.isDone && reader.Remaining() > 0; visit(&entry) {
		entry.Decode(reader)
	}
	s.finishSpan(covered)
	return true
}

func (s *entryScan) finishSpan(covered span) {
	s.remaining.First, s.visitedCount, s.isDone = covered.Last+1, 0, s.isDone || covered.lastTimestamp >= s.to
}

func (s *entryScan) scanBatches(last protocol.BatchHeight) error {
	first, err := s.findLogStart(s.chain, protocol.BatchRange{First: s.remaining.First, Last: last}, s.from)
	var entry Entry
	visit := s.newVisitor()
	for height := first; err == nil && !s.isDone && height <= last; height, err = height+1, s.ReportProgress() {
		if s.mayHaveBlock != nil && !s.mayHaveBlock(height) {
			continue
		}
		batch, err := s.ReadBatch(height)
		if err != nil {
			return err
		}
		header := &batch.Certificate.Header
		if s.isDone = header.Timestamp >= s.to; !s.isDone {
			if block := findBlock(batch.Body.Blocks, s.chain); block != nil {
				visitBlockEntries(header, block, &entry, visit)
			}
		}
	}
	s.remaining.First, s.visitedCount = last+1, 0
	return err
}

// findLogStart returns the first batch of heights whose timestamp is at least from. It
// searches around the gaps, from the latest, and fails if that batch could be in one.
func (r *Reader) findLogStart(id protocol.ChainID, heights protocol.BatchRange, from protocol.Timestamp) (protocol.BatchHeight, error) {
	first, gap := heights.Last+1, heights
	for _, run := range slices.Backward(r.Readable.Intersect(protocol.MergeBatchRanges(heights))) {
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

// searchFirst returns the lowest value in [start, end) for which the monotonic
// predicate holds, or end.
func searchFirst(start, end int, predicate func(int) (bool, error)) (first int, err error) {
	first = start + sort.Search(end-start, func(offset int) (holds bool) {
		if err == nil {
			holds, err = predicate(start + offset)
		}
		return holds
	})
	return first, err
}

// findBlock returns the block of chain id among blocks in chain order, or nil.
func findBlock(blocks []protocol.Block, id protocol.ChainID) *protocol.Block {
	if index, found := protocol.FindChainBlock(blocks, id); found {
		return &blocks[index]
	}
	return nil
}
