package historystore

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"sort"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/storage"
)

// isUnverifiable reports whether err is that of a segment that is damaged or needs an unknown committee change.
func isUnverifiable(err error) bool {
	return errors.Is(err, ErrDamaged) || errors.Is(err, protocol.ErrUnknownEpoch)
}

// StoredEnd is the end of one partition in a set of stores.
type StoredEnd struct {
	// Last is the result of FindLastSegment if the unverifiable segments did not exist, and may be nil.
	Last *Segment
	// ListedHeight also counts those segments.
	ListedHeight protocol.BatchHeight
	// Damage names, for each store, the first of the unverifiable segments at its end, unless that ends within Last.
	Damage error
}

// FindStoredEnd is FindLastSegment for a recovery, which can give up the unverifiable segments. Any other failure is an error.
func FindStoredEnd(ctx context.Context, stores []*Store, partition protocol.PartitionID) (end StoredEnd, failures error) {
	damages, damagedHeights := make([]error, len(stores)), make([]protocol.BatchHeight, len(stores))
	for index, store := range stores {
		var unknownEpochHeight protocol.BatchHeight
		visit := func(heights protocol.BatchRange) bool {
			segment, err := store.readSegment(ctx, partition, heights, true)
			switch {
			case err == nil:
				if end.Last == nil || segment.endsAfter(end.Last) {
					end.Last = segment
				}
			case errors.Is(err, protocol.ErrDiscardedBatch):
				return true
			case end.Last != nil && heights.Last <= end.Last.Heights.Last:
			case isUnverifiable(err):
				damages[index], damagedHeights[index] = err, max(damagedHeights[index], heights.Last)
				if unknownEpochHeight > 0 || !errors.Is(err, protocol.ErrUnknownEpoch) {
					return true
				}
				unknownEpochHeight = heights.First
			default:
				failures = errors.Join(failures, err)
			}
			return false
		}
		err := store.visitSegmentsBackward(ctx, partition, visit)
		if err == nil && unknownEpochHeight > 0 {
			err = store.visitSegmentsBackwardFrom(ctx, partition, store.findUnknownEpochStart(ctx, partition, unknownEpochHeight), visit)
		}
		failures = errors.Join(failures, err)
	}
	var lastHeight protocol.BatchHeight
	if end.Last != nil {
		lastHeight = end.Last.Heights.Last
	}
	end.ListedHeight = lastHeight
	for index, height := range damagedHeights {
		if height > lastHeight {
			end.ListedHeight, end.Damage = max(end.ListedHeight, height), errors.Join(end.Damage, damages[index])
		}
	}
	return end, failures
}

// findUnknownEpochStart bisects the heights up to last for the first whose segment needs an unknown
// committee change, which years of segments can follow. A gap or a failure only raises the result.
func (s *Store) findUnknownEpochStart(ctx context.Context, partition protocol.PartitionID, last protocol.BatchHeight) protocol.BatchHeight {
	return 1 + protocol.BatchHeight(sort.Search(int(last)-1, func(offset int) bool {
		height := protocol.BatchHeight(offset) + 1
		listed, _ := s.listGroupSegments(ctx, partition, height)
		index := slices.IndexFunc(listed, func(heights protocol.BatchRange) bool { return containsHeight(heights, height) })
		if index < 0 {
			return false
		}
		_, err := s.readSegment(ctx, partition, listed[index], false)
		return errors.Is(err, protocol.ErrUnknownEpoch)
	}))
}

// discardDamagedSegments moves to directory the unverifiable segments with a batch after last. It
// first stores the earlier batches of such a segment from any of sources.
func (s *Store) discardDamagedSegments(ctx context.Context, sources []*Store, partition protocol.PartitionID, last protocol.BatchHeight, directory string) error {
	listed, err := s.listSegmentsAfter(ctx, partition, last)
	if err != nil {
		return err
	}
	for _, heights := range listed {
		switch _, err := s.readSegment(ctx, partition, heights, true); {
		case err == nil, errors.Is(err, protocol.ErrDiscardedBatch), errors.Is(err, fs.ErrNotExist):
			continue
		case !isUnverifiable(err):
			return err
		}
		if heights.First <= last {
			if err := s.copyBatches(ctx, NewReader(sources, partition), protocol.BatchRange{First: heights.First, Last: last}); err != nil {
				return err
			}
		}
		if err := s.moveObject(ctx, FormatSegmentName(partition, heights), directory); err != nil {
			return err
		}
	}
	return nil
}

// copyBatches stores the batches of heights as one segment, and verifies it.
func (s *Store) copyBatches(ctx context.Context, source *Reader, heights protocol.BatchRange) error {
	var batches []storage.LoggedBatch
	for height := heights.First; height <= heights.Last; height++ {
		read, err := source.ReadBatches(ctx, height, 1, 0)
		if err != nil {
			return err
		}
		batches = append(batches, read[0])
	}
	return s.writeSegment(ctx, source.partition, heights.First, batches)
}
