package savepoint

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/corvane-pay/cairn/internal/ledger/v4/manifest"
	"github.com/corvane-pay/cairn/internal/ledger/v4/pieces"
	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
	"github.com/corvane-pay/cairn/internal/storage"
)

// Lease reads a savepoint, and keeps its files until Release, even if the savepoint is pruned or replaced.
//
// A read fails with storage.ErrNotFound for what the savepoint does not have, and with storage.ErrCorrupt
// for damage that cannot be limited to chains whose leaves are known.
type Lease struct {
	*Savepoint
	files storage.Files
	pins  pinSet
}

// AcquireLease returns a lease of the retained savepoint at height, or nil. It does not block.
func (s *Store) AcquireLease(height protocol.BatchHeight) *Lease {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := slices.IndexFunc(s.savepoints, func(retained *Savepoint) bool { return retained.Height == height })
	if index < 0 {
		return nil
	}
	lease := &Lease{Savepoint: s.savepoints[index], files: s.files, pins: pinSet{store: s}}
	lease.pins.pinTables(lease.listTables())
	return lease
}

// Release ends the lease, whose reads must have returned. It does not block, and can be repeated.
func (l *Lease) Release() { l.pins.releaseAll() }

func (l *Lease) getPiece(index int) (*manifest.Piece, error) {
	if index < 0 || index >= len(l.Outline.Pieces) {
		return nil, fmt.Errorf("%w: piece %d of %d", storage.ErrNotFound, index, len(l.Outline.Pieces))
	}
	return &l.Outline.Pieces[index], nil
}

// ReadPiece appends the piece with the given index to buffer. A chain is only a leaf in it if it is unsaved or
// damaged, if it comes after pieces.FullBytes, or if isWithheld, which may be nil, returns true for it.
func (l *Lease) ReadPiece(buffer []byte, index int, isWithheld func(protocol.ChainID) bool) ([]byte, error) {
	piece, err := l.getPiece(index)
	if err != nil {
		return nil, err
	}
	return readPiece(buffer, l.files, l.chainTables, l.Unsaved, piece, isWithheld)
}

// ReadLeaves is ReadPiece with every chain withheld.
func (l *Lease) ReadLeaves(buffer []byte, index int) ([]byte, error) {
	return l.ReadPiece(buffer, index, func(protocol.ChainID) bool { return true })
}

func readPiece(
	buffer []byte, files storage.Files, tables []*table, unsaved []Unsaved,
	piece *manifest.Piece, isWithheld func(protocol.ChainID) bool,
) ([]byte, error) {
	start, chainCount := len(buffer), uint64(0)
	report, err := scanTables(files, tables, unsaved, piece.Chains, func(c *cursor) error {
		chainCount++
		if len(buffer)-start < pieces.FullBytes && (isWithheld == nil || !isWithheld(c.chain)) {
			buffer = append(buffer, c.encoded...)
			return nil
		}
		leaf, err := c.loadLeaf()
		buffer = pieces.AppendLeaf(buffer, &leaf)
		return err
	})
	switch {
	case err != nil:
	case chainCount != piece.Root.Count:
		err = fmt.Errorf("%w: %d chains are stored, expected %d", storage.ErrCorrupt, chainCount, piece.Root.Count)
	case len(report.lostRanges) > 0:
		err = verifyPiece(piece, buffer[start:])
	}
	if err != nil {
		return nil, fmt.Errorf("read the piece of chains %d to %d: %w", piece.Chains.First, piece.Chains.Last, err)
	}
	return buffer, nil
}

func verifyPiece(piece *manifest.Piece, data []byte) error {
	leaves, err := pieces.ComputeLeaves(data)
	if err == nil {
		err = piece.Verify(leaves, new(manifest.Update))
	}
	if err != nil {
		return fmt.Errorf("%w: %w", storage.ErrCorrupt, err)
	}
	return nil
}

// ReadChains appends to buffer the entries of some of chains, which must be in ascending order: those in the piece
// of the first, up to pieces.FullBytes, that the savepoint has more than a leaf of. coveredCount says how many
// of chains it has considered, and is at least 1 unless there are none.
func (l *Lease) ReadChains(buffer []byte, chains []protocol.ChainID) (extended []byte, coveredCount int, err error) {
	if !slices.IsSorted(chains) {
		return nil, 0, errors.New("the requested chains are not in ascending order")
	}
	if len(chains) == 0 {
		return buffer, 0, nil
	}
	pieceIndex, found := l.Outline.FindPiece(chains[0])
	if !found {
		return buffer, 1, nil
	}
	for coveredCount < len(chains) && l.Outline.Pieces[pieceIndex].Chains.Contains(chains[coveredCount]) {
		coveredCount++
	}
	start := len(buffer)
	errFull := errors.New("the response is full")
	scanned := manifest.Range{First: chains[0], Last: chains[coveredCount-1]}
	report, err := scanTables(l.files, l.chainTables, l.Unsaved, scanned, func(c *cursor) error {
		index, isRequested := slices.BinarySearch(chains, c.chain)
		switch {
		case !isRequested || pieces.GetKind(c.encoded) == pieces.KindLeaf:
		case len(buffer)-start >= pieces.FullBytes:
			coveredCount = index
			return errFull
		default:
			buffer = append(buffer, c.encoded...)
		}
		return nil
	})
	if errors.Is(err, errFull) {
		err = nil
	}
	if err == nil && len(report.lostRanges) > 0 {
		_, err = l.ReadLeaves(nil, pieceIndex)
	}
	if err != nil {
		return nil, 0, err
	}
	return buffer, coveredCount, nil
}

// ReadPart returns a part of the unfinished record of the checkpoint with the given leaf.
func (l *Lease) ReadPart(leaf manifest.Leaf, index int) ([]byte, error) {
	for _, t := range slices.Backward(l.chainTables) {
		if parts := t.parts[leaf.Hash]; index >= 0 && index < len(parts) {
			reader := tableReader{files: l.files, number: t.number}
			defer reader.closeFile()
			return reader.readCopy(parts[index])
		}
	}
	return nil, fmt.Errorf("%w: part %d of the unfinished record of chain %d", storage.ErrNotFound, index, leaf.Chain)
}

// ReadStoredSnapshot returns the last snapshot of chain that was saved. For an unsaved chain, that is older than its
// leaf. Only checksums have verified it, so the caller must compare it, or its replay, with a certified leaf.
func (l *Lease) ReadStoredSnapshot(chain protocol.ChainID) (snapshot *v4.Snapshot, err error) {
	err = l.VisitStoredEntry(chain, true, func(entry *pieces.Entry) (err error) {
		snapshot, err = pieces.DecodeEntry(entry)
		return err
	})
	return snapshot, err
}

// VisitStoredEntry calls visit with the entry of ReadStoredSnapshot, which it must not retain. That has parts only with needsParts.
func (l *Lease) VisitStoredEntry(chain protocol.ChainID, needsParts bool, visit func(*pieces.Entry) error) error {
	isFound := false
	report, err := scanTables(l.files, l.chainTables, nil, manifest.Range{First: chain, Last: chain}, func(c *cursor) (err error) {
		entry := pieces.Entry{Encoded: c.encoded}
		if needsParts {
			entry, err = c.loadEntry()
		} else {
			entry.Leaf, err = c.loadLeaf()
		}
		if err == nil {
			isFound, err = true, visit(&entry)
		}
		if errors.Is(err, pieces.ErrInvalid) {
			return fmt.Errorf("%w: %w", storage.ErrCorrupt, err)
		}
		return err
	})
	switch {
	case err != nil:
	case isFound:
		return nil
	case len(report.lostRanges) > 0:
		err = storage.ErrCorrupt
	default:
		err = storage.ErrNotFound
	}
	return fmt.Errorf("read the snapshot of chain %d: %w", chain, err)
}

// ScrubPiece reads all that is stored of a piece, and verifies its leaves against the manifest. It returns the
// chains, other than the unsaved ones, of which the savepoint has only the leaf.
func (l *Lease) ScrubPiece(index int) (damaged []manifest.Leaf, err error) {
	piece, err := l.getPiece(index)
	if err != nil {
		return nil, err
	}
	var leaves []manifest.Leaf
	_, err = scanTables(l.files, l.chainTables, l.Unsaved, piece.Chains, func(c *cursor) error {
		entry, err := c.loadEntry()
		leaves = append(leaves, entry.Leaf)
		if c.table != nil && pieces.GetKind(entry.Encoded) == pieces.KindLeaf {
			damaged = append(damaged, entry.Leaf)
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("scrub piece %d: %w", index, err)
	}
	if err := piece.Verify(leaves, new(manifest.Update)); err != nil {
		return nil, fmt.Errorf("scrub piece %d: %w: %w", index, storage.ErrCorrupt, err)
	}
	return damaged, nil
}

// ReadSegments returns consecutive segments of the outcome log from first on and below end: at least one.
func (l *Lease) ReadSegments(first, end uint64) (result [][]byte, err error) {
	number, segments, err := l.findSegmentRun(first, end)
	if err != nil {
		return nil, err
	}
	totalBytes := 0
	for _, stored := range segments {
		totalBytes += int(stored.data.length)
	}
	memory := make([]byte, 0, totalBytes)
	err = l.visitSegmentRun(number, segments, func(data []byte) bool {
		memory = append(memory, data...)
		result = append(result, slices.Clip(memory[len(memory)-len(data):]))
		return true
	})
	if result == nil {
		return nil, err
	}
	return result, nil
}

// VisitSegments is ReadSegments without a copy. It calls visit, which must not retain data, until that returns false.
// It fails at the first segment that it cannot read.
func (l *Lease) VisitSegments(first, end uint64, visit func(data []byte) bool) error {
	number, segments, err := l.findSegmentRun(first, end)
	if err != nil {
		return err
	}
	return l.visitSegmentRun(number, segments, visit)
}

// findSegmentRun returns the latest table that has the segment first, and its consecutive segments from there up to end.
func (l *Lease) findSegmentRun(first, end uint64) (fileNumber, []segment, error) {
	compareSegment := func(s segment, number uint64) int { return cmp.Compare(s.number, number) }
	cause := storage.ErrNotFound
	for _, t := range slices.Backward(l.segmentTables) {
		if first < l.FirstSegment || first >= t.segmentEnd {
			continue
		}
		if index, found := slices.BinarySearchFunc(t.segments, first, compareSegment); found {
			return t.number, t.segments[index:][:countSegmentRun(t.segments[index:], end)], nil
		}
		if len(t.lostRanges) > 0 {
			cause = storage.ErrCorrupt
		}
	}
	return 0, nil, fmt.Errorf("%w: outcome segment %d", cause, first)
}

// countSegmentRun returns the number of leading segments that are consecutive and below end, which is at least 1.
func countSegmentRun(segments []segment, end uint64) int {
	count := 1
	for count < len(segments) && segments[count].number < end && segments[count].number == segments[count-1].number+1 {
		count++
	}
	return count
}

// visitSegmentRun calls visit for segments of a table, until it returns false.
func (l *Lease) visitSegmentRun(number fileNumber, segments []segment, visit func(data []byte) bool) error {
	reader := tableReader{files: l.files, number: number}
	defer reader.closeFile()
	var w window
	defer w.releaseMemory()
	for ; len(segments) > 0; segments = segments[1:] {
		data, err := reader.readExtent(&w, segments[0].data, len(segments), func(index int) extent { return segments[index].data })
		if err != nil {
			return fmt.Errorf("read outcome segment %d: %w", segments[0].number, err)
		}
		if !visit(data) {
			break
		}
	}
	return nil
}
