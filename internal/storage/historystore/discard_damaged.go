package historystore

import (
	"context"
	"errors"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/storage"
)

// SplitDamagedSegments precedes DiscardBatchesAfter, which cannot split a damaged segment at last. It
// stores the earlier batches of such a segment from any of sources, and moves the segment to directory.
func (s *Store) SplitDamagedSegments(ctx context.Context, sources []*Store, partition protocol.PartitionID, last protocol.BatchHeight, directory string) error {
	listed, err := s.listGroupSegments(ctx, partition, last)
	if err != nil {
		return err
	}
	for _, heights := range listed {
		if heights.First > last || heights.Last <= last {
			continue
		}
		if _, err := s.readSegment(ctx, partition, heights, true); !errors.Is(err, ErrDamaged) {
			continue
		}
		if err := s.copyBatches(ctx, NewReader(sources, partition), protocol.BatchRange{First: heights.First, Last: last}); err != nil {
			return err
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
	object, err := encodeSegment(heights.First, batches)
	if err == nil {
		err = s.writeObject(ctx, FormatSegmentName(source.partition, heights), object)
	}
	if err == nil {
		_, err = s.readSegment(ctx, source.partition, heights, true)
	}
	return err
}
