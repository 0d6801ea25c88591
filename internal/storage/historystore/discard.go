package historystore

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"path"
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/storage"
)

// FormatDiscardedDirectory returns the directory for the objects that are discarded now.
func FormatDiscardedDirectory() string {
	return "discarded/" + time.Now().UTC().Format("20060102T150405.000Z")
}

// storedSegment is one store's object with the batches of heights.
type storedSegment struct {
	store   *Store
	heights protocol.BatchRange
}

// DiscardBatchesAfter moves to directory every object of partition in stores that depends on a batch after last. The earlier batches of
// a segment stay. After an interruption, stores together hold a shorter history without a gap, and no damage has lost its valid copy.
func DiscardBatchesAfter(ctx context.Context, stores []*Store, partition protocol.PartitionID, last protocol.BatchHeight, directory string) error {
	var segments []storedSegment
	for _, store := range stores {
		if err := store.discardDamagedSegments(ctx, stores, partition, last, directory); err != nil {
			return err
		}
		if err := store.discardDerivedObjects(ctx, partition, last, directory); err != nil {
			return err
		}
		listed, err := store.listSegmentsAfter(ctx, partition, last)
		if err != nil {
			return err
		}
		for _, heights := range listed {
			segments = append(segments, storedSegment{store, heights})
		}
	}
	slices.SortStableFunc(segments, func(a, b storedSegment) int { return cmp.Compare(b.heights.First, a.heights.First) })
	for _, segment := range segments {
		if segment.heights.First <= last {
			if err := segment.store.writeSegmentPrefix(ctx, partition, segment.heights, last); err != nil {
				return err
			}
		}
		if err := segment.store.moveObject(ctx, FormatSegmentName(partition, segment.heights), directory); err != nil {
			return err
		}
	}
	return nil
}

// listSegmentsAfter returns, in descending order, the segments with a batch after last.
func (s *Store) listSegmentsAfter(ctx context.Context, partition protocol.PartitionID, last protocol.BatchHeight) (segments []protocol.BatchRange, err error) {
	err = s.visitSegmentsBackward(ctx, partition, func(heights protocol.BatchRange) bool {
		if heights.Last > last {
			segments = append(segments, heights)
		}
		return heights.Last >= findGroup(last).First
	})
	return segments, err
}

// discardDerivedObjects moves to directory the snapshots and index parts that depend on a batch after last.
func (s *Store) discardDerivedObjects(ctx context.Context, partition protocol.PartitionID, last protocol.BatchHeight, directory string) error {
	names, indexErr := s.listIndexNames(ctx, partition, protocol.BatchRange{First: last + 1, Last: math.MaxInt64})
	snapshots, snapshotErr := s.ListSnapshots(ctx, partition)
	for _, snapshot := range snapshots {
		if snapshot.Height > last {
			names = append(names, snapshot.getName())
		}
	}
	err := errors.Join(snapshotErr, indexErr)
	for index := 0; err == nil && index < len(names); index++ {
		err = s.moveObject(ctx, names[index], directory)
	}
	return err
}

// listIndexNames returns the objects of the index parts whose last batch is in lastHeights.
func (s *Store) listIndexNames(ctx context.Context, partition protocol.PartitionID, lastHeights protocol.BatchRange) (names []string, _ error) {
	parts, err := s.ListIndexParts(ctx, partition)
	for _, part := range parts {
		var heights protocol.BatchRange
		if _, err := fmt.Sscanf(part, "%d-%d", &heights.First, &heights.Last); err == nil && containsHeight(lastHeights, heights.Last) {
			names = append(names, formatIndexName(partition, part))
		}
	}
	return names, err
}

// writeSegmentPrefix stores the batches up to last of the segment of heights as a segment of their own.
func (s *Store) writeSegmentPrefix(ctx context.Context, partition protocol.PartitionID, heights protocol.BatchRange, last protocol.BatchHeight) error {
	segment, err := s.readSegment(ctx, partition, heights, true)
	if errors.Is(err, protocol.ErrDiscardedBatch) {
		return nil
	} else if err != nil {
		return err
	}
	return s.writeSegment(ctx, partition, heights.First, segment.Batches[:min(last, segment.Heights.Last)+1-heights.First])
}

// writeSegment stores batches, which start at height first, as one segment, and verifies it.
func (s *Store) writeSegment(ctx context.Context, partition protocol.PartitionID, first protocol.BatchHeight, batches []storage.LoggedBatch) error {
	heights := protocol.BatchRange{First: first, Last: first + protocol.BatchHeight(len(batches)) - 1}
	object, err := encodeSegment(s.verifier.Network().PartitionCount, first, batches)
	if err == nil {
		err = s.writeObject(ctx, FormatSegmentName(partition, heights), object)
	}
	if err == nil {
		_, err = s.readSegment(ctx, partition, heights, true)
	}
	return err
}

// DiscardEpochsAfter moves to directory the committee changes to the epochs after last, also those that cannot be verified.
func (s *Store) DiscardEpochsAfter(ctx context.Context, last protocol.Epoch, directory string) error {
	names, err := s.listNames(ctx, "epochs")
	if err != nil {
		return err
	}
	var epochs []protocol.Epoch
	for _, name := range names {
		var epoch protocol.Epoch
		if _, err := fmt.Sscanf(path.Join("epochs", name), epochNameFormat, &epoch); err == nil && epoch > last {
			epochs = append(epochs, epoch)
		}
	}
	for _, change := range s.verifier.ListEpochChanges(last) {
		epochs = append(epochs, change.Certificate.Header.Epoch+1)
	}
	slices.Sort(epochs)
	for _, epoch := range slices.Backward(slices.Compact(epochs)) {
		if err := s.moveObject(ctx, formatEpochName(epoch), directory); err != nil {
			return err
		}
	}
	return nil
}

// moveObject deletes the object name once it has read back an equal copy below directory.
// An absent object is no error, because a bucket can still list one that an earlier call has moved.
func (s *Store) moveObject(ctx context.Context, name, directory string) error {
	if isCopied, err := s.copyObject(ctx, name, directory); !isCopied {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return s.wrapError("move", name, s.bucket.deleteObject(ctx, s.getKey(name)))
}

// copyObject reports whether the object name exists, and has an equal copy below directory.
func (s *Store) copyObject(ctx context.Context, name, directory string) (isCopied bool, _ error) {
	// hashObject passes the content of an object to consume, and returns the hash of what that has read.
	hashObject := func(key string, consume func(io.Reader) error) ([]byte, error) {
		content, err := s.startDownload(ctx, key)
		if err != nil {
			return nil, err
		}
		defer content.Close()
		hasher := sha256.New()
		if err := consume(io.TeeReader(content, hasher)); err != nil {
			return nil, err
		}
		_, err = io.Copy(hasher, content)
		return hasher.Sum(nil), err
	}
	source, target := s.getKey(name), s.getKey(path.Join(directory, name))
	isOpened := false
	original, err := hashObject(source, func(content io.Reader) error {
		isOpened = true
		return s.uploadObject(ctx, target, content, -1)
	})
	if !isOpened && errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	if err != nil {
		return false, s.wrapError("copy", name, err)
	}
	copied, err := hashObject(target, func(io.Reader) error { return nil })
	if err == nil && !bytes.Equal(original, copied) {
		err = errors.New("its copy differs")
	}
	return err == nil, s.wrapError("copy", name, err)
}
