package historystore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/storage"
)

// forkedObjects lists what one store holds of a forked history.
type forkedObjects struct {
	// names holds snapshots and index parts.
	names []string
	// segments is in descending order.
	segments []protocol.BatchRange
}

// DiscardForkedBatches moves to directory the objects of stores that depend on the batches of log after forkHeight, which
// are forged. It keeps the segments and snapshots of another history, which an archive that shares a store has uploaded.
// It must succeed before log loses those batches, and can be repeated after a failure. It moves nothing if a segment continues
// them with a batch that log lacks, because only the batches of the log are known not to have been confirmed.
func DiscardForkedBatches(ctx context.Context, stores []*Store, partition protocol.PartitionID, log *storage.Log, forkHeight protocol.BatchHeight, directory string) error {
	// The log may be a cache, so the segments of any store can be needed to recognize the earlier ones of another.
	forked := map[protocol.Hash]protocol.KnownBatch{}
	first, last := log.Bounds()
	for height := max(first, forkHeight+1); height <= last; height++ {
		header, err := log.ReadHeader(height)
		if storage.IsTransient(err) {
			return err
		} else if err == nil {
			addForkedHeader(forked, header, forkHeight)
		}
	}
	objects := make([]forkedObjects, len(stores))
	for previousCount := -1; previousCount != len(forked); {
		previousCount = len(forked)
		for index, store := range stores {
			var err error
			if objects[index], err = store.findForkedObjects(ctx, partition, log, protocol.BatchRange{First: forkHeight + 1, Last: last}, forked); err != nil {
				return err
			}
		}
	}
	for index, store := range stores {
		for _, name := range objects[index].names {
			if err := store.moveObject(ctx, name, directory); err != nil {
				return err
			}
		}
	}
	// In ascending order, an interruption leaves the hashes that lead from the log to each remaining segment.
	for {
		lowest := -1
		for index, remaining := range objects {
			if len(remaining.segments) > 0 && (lowest < 0 || remaining.getLowest().First < objects[lowest].getLowest().First) {
				lowest = index
			}
		}
		if lowest < 0 {
			return nil
		}
		heights := objects[lowest].getLowest()
		if heights.First <= forkHeight {
			if err := stores[lowest].writeSegmentPrefix(ctx, partition, heights, forkHeight); err != nil {
				return err
			}
		}
		if err := stores[lowest].moveObject(ctx, FormatSegmentName(partition, heights), directory); err != nil {
			return err
		}
		objects[lowest].segments = objects[lowest].segments[:len(objects[lowest].segments)-1]
	}
}

func (o forkedObjects) getLowest() protocol.BatchRange { return o.segments[len(o.segments)-1] }

// addForkedHeader adds header, which is above forkHeight, and its parent. The timestamp of that is 0 until it is added itself.
func addForkedHeader(forked map[protocol.Hash]protocol.KnownBatch, header *protocol.Header, forkHeight protocol.BatchHeight) {
	forked[header.ComputeHash()] = protocol.NewKnownBatch(header)
	if _, isKnown := forked[header.Parent]; !isKnown && header.Height-1 > forkHeight {
		forked[header.Parent] = protocol.KnownBatch{Partition: header.Partition, Height: header.Height - 1}
	}
}

// findForkedObjects returns the objects with a batch of forked, and adds the batches of those segments to forked. logged holds the forked heights of the log.
func (s *Store) findForkedObjects(
	ctx context.Context, partition protocol.PartitionID, log *storage.Log, logged protocol.BatchRange, forked map[protocol.Hash]protocol.KnownBatch,
) (objects forkedObjects, _ error) {
	var readErr error
	listErr := s.visitSegmentsBackward(ctx, partition, func(heights protocol.BatchRange) bool {
		if heights.Last < logged.First || heights.First > logged.Last {
			return heights.Last >= findGroup(logged.First).First
		}
		segment, err := s.readSegment(ctx, partition, heights, false)
		if errors.Is(err, ErrDamaged) || errors.Is(err, protocol.ErrDiscardedBatch) || errors.Is(err, fs.ErrNotExist) {
			return true // No reader accepts it.
		} else if readErr = err; err != nil {
			return false
		}
		if slices.ContainsFunc(segment.Certificates, func(certificate *protocol.Certificate) bool {
			return forked[certificate.Header.ComputeHash()].Height > 0
		}) {
			end := segment.GetHeader(segment.Heights.Last)
			if own, err := log.ReadHeader(end.Height); end.Height > logged.Last || err == nil && *own != *end {
				readErr = fmt.Errorf("%s continues the forked batches with batch %d, which the log lacks and which may be confirmed", segment.URL, end.Height)
				return false
			}
			objects.segments = append(objects.segments, heights)
			for height := max(heights.First, logged.First); height <= segment.Heights.Last; height++ {
				addForkedHeader(forked, segment.GetHeader(height), logged.First-1)
			}
		}
		return true
	})
	snapshots, snapshotErr := s.ListSnapshots(ctx, partition)
	for _, batch := range forked {
		if snapshot := (Snapshot{s, batch}); slices.Contains(snapshots, snapshot) {
			objects.names = append(objects.names, snapshot.getName())
		}
	}
	// The name of an index part does not show its history. An archive that needs one rebuilds it.
	parts, indexErr := s.listIndexNames(ctx, partition, logged)
	objects.names = append(objects.names, parts...)
	return objects, errors.Join(readErr, listErr, snapshotErr, indexErr)
}

// FindChildSegment returns a segment of stores with a child of tip. Without one, hasOtherHistory reports a segment with another batch at that height.
func FindChildSegment(ctx context.Context, stores []*Store, tip *protocol.Header, checksAllVotes bool) (_ *Segment, hasOtherHistory bool, failures error) {
	height := tip.Height + 1
	for _, store := range stores {
		listed, err := store.listGroupSegments(ctx, tip.Partition, height)
		failures = errors.Join(failures, err)
		for _, heights := range listed {
			if !containsHeight(heights, height) {
				continue
			}
			switch segment, err := store.readSegment(ctx, tip.Partition, heights, checksAllVotes); {
			case errors.Is(err, ErrDamaged), errors.Is(err, protocol.ErrDiscardedBatch), errors.Is(err, fs.ErrNotExist):
			case err != nil:
				failures = errors.Join(failures, err)
			case !containsHeight(segment.Heights, height):
			case segment.GetHeader(height).Parent == tip.ComputeHash():
				return segment, false, nil
			default:
				hasOtherHistory = true
			}
		}
	}
	return nil, hasOtherHistory, failures
}
