package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// encodedSegment is the content of a closed segment that holds the batches of heights.
type encodedSegment struct {
	heights protocol.BatchRange
	content []byte
}

// Refill durably stores batches that are missing, or that directly precede the log's first.
// entries holds the body and then the certificate of each, with consecutive heights. The caller
// must have authenticated them. An error that wraps ErrCorrupt, ErrPruned or ErrNotFound,
// or that IsTransient accepts, leaves the log usable.
func (l *Log) Refill(entries []Entry) error { return l.refillEntries(entries, false) }

// RefillUnpruned is Refill for a log that is never pruned. entries may end any distance
// below the log's first batch, and the batches between the two become missing.
func (l *Log) RefillUnpruned(entries []Entry) error { return l.refillEntries(entries, true) }

func (l *Log) refillEntries(entries []Entry, allowsGap bool) error {
	l.layoutMutex.Lock()
	defer l.layoutMutex.Unlock()
	for len(entries) > 0 {
		id, _, _ := l.view.Load().findSegment(entries[len(entries)-1].Height)
		start := slices.IndexFunc(entries, func(entry Entry) bool { return entry.Height >= id.first })
		if err := l.refillSegment(entries[start:], allowsGap); err != nil {
			return fmt.Errorf("refill from batch %d: %w", entries[start].Height, err)
		}
		entries = entries[:start]
	}
	if skipped := l.ListSkippedRanges(); !slices.Equal(skipped, l.getSkippedRanges()) {
		return l.runWrite(func() error { return l.saveSkippedRanges(skipped) })
	}
	return nil
}

// refillSegment stores entries, whose heights belong to one segment, as a new segment. That hides
// the rest of the damaged segment from readers, so its later intact batches are copied first.
func (l *Log) refillSegment(entries []Entry, allowsGap bool) error {
	refilled := encodedSegment{heights: protocol.BatchRange{First: entries[0].Height, Last: entries[len(entries)-1].Height}}
	switch first, last := l.Bounds(); {
	case refilled.heights.Last+1 < first && allowsGap:
		l.integrity.recordResult(protocol.NewBatchRanges(refilled.heights.Last+1, first-1), nil)
	case refilled.heights.Last+1 < first:
		return ErrPruned
	case refilled.heights.Last > last:
		return ErrNotFound
	}
	index := segmentIndex{first: refilled.heights.First}
	for batch := range slices.Chunk(entries, 2) {
		var err error
		if refilled.content, err = index.encodeEntries(refilled.content, append(batch, Entry{Kind: entryMarker})); err != nil {
			return err
		}
	}
	if refilled.heights.Last >= l.view.Load().getLastSegment().first {
		if err := l.runWrite(l.rotateSegment); err != nil {
			return err
		}
	}
	id, heights, _ := l.view.Load().findSegment(refilled.heights.Last)
	hidden := protocol.NewBatchRanges(refilled.heights.Last+1, heights.Last)
	copies, err := l.copyIntactBatches(id, hidden)
	if err != nil {
		return err
	}
	return l.runWrite(func() error {
		// In descending order, a crash after any step hides no intact batch.
		for _, segment := range slices.Backward(copies) {
			if err := l.insertSegment(segment); err != nil {
				return err
			}
			hidden = hidden.Subtract(protocol.BatchRanges{segment.heights})
		}
		l.integrity.recordResult(hidden, nil)
		if id.first == refilled.heights.First && len(hidden) > 0 {
			if err := l.renameToRemnant(l.getPath(id), heights.Last); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
		return l.insertSegment(refilled)
	})
}

// copyIntactBatches returns one segment for each run of intact batches of segment id within heights.
func (l *Log) copyIntactBatches(id segmentID, heights protocol.BatchRanges) (copies []encodedSegment, err error) {
	if len(heights.Subtract(l.GetIntegrity().Missing)) == 0 {
		return nil, nil
	}
	file, err := l.files.Open(l.getPath(id))
	if err != nil {
		return nil, errors.Join(ErrCorrupt, err)
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	scan, _, err := scanFile(id.first, file)
	if err != nil {
		return nil, errors.Join(ErrCorrupt, err)
	}
	reader := bypassCache(file)
	for _, run := range scan.listIntactRanges().Intersect(heights) {
		segment := encodedSegment{heights: run}
		for _, batch := range scan.batches[run.First-id.first : run.Last-id.first+1] {
			for _, position := range []extent{batch.body, batch.certificate} {
				record, err := position.readContent(reader, nil)
				if _, isValid := parseRecord(record); !isValid {
					return nil, errors.Join(ErrCorrupt, err)
				}
				segment.content = append(segment.content, record...)
			}
			segment.content = appendRecord(segment.content, Entry{Kind: entryMarker, Height: protocol.BatchHeight(len(segment.content))})
		}
		copies = append(copies, segment)
	}
	return copies, nil
}

// insertSegment atomically creates or replaces a closed segment.
func (l *Log) insertSegment(segment encodedSegment) error {
	view := *l.view.Load()
	id := segmentID{view.generation, segment.heights.First}
	file, err := replaceFile(l.files, l.getPath(id), segment.content)
	if err != nil {
		return err
	}
	if index, found := slices.BinarySearch(view.firsts, id.first); !found {
		view.firsts = slices.Insert(slices.Clone(view.firsts), index, id.first)
	}
	l.indexes.Remove(id)
	l.view.Store(&view)
	l.integrity.recordResult(protocol.BatchRanges{segment.heights}, protocol.BatchRanges{segment.heights})
	return file.Close()
}
