package historystore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"path"
	"strings"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

// A cut object is cutMagic and the last batch of each partition. Its name holds appliedCut.time.
const (
	cutMagic      = "cairn cut 1\n"
	cutsDirectory = "cuts"
	cutNameFormat = "%013d.cut"
)

// errBeyondCut reports a batch that a recovery has moved out of a store, or a successor of one.
var errBeyondCut = errors.New("is beyond the cut of \"cairn archive recover --apply\"")

// appliedCut records where a recovery has ended a store. It is pending for a history that has no batch from time on. Any history
// that has such a batch is the one with which the network has continued. The record is unsigned, so it never hides a stored batch.
type appliedCut struct {
	// time is later than every batch that was certified before the recovery.
	time protocol.Timestamp
	// batches has the last batch of each partition, in partition order.
	batches []protocol.KnownBatch
}

func (c *appliedCut) getName() string {
	return path.Join(cutsDirectory, fmt.Sprintf(cutNameFormat, c.time))
}

// SaveCut records in each of stores that it ends with batches, and reads the record back. The cut's time is
// timestamp, or later than that of every earlier cut.
func SaveCut(ctx context.Context, stores []*Store, timestamp protocol.Timestamp, batches []protocol.KnownBatch) error {
	for _, store := range stores {
		if earlier, err := store.findPendingCut(ctx, timestamp-1); earlier != nil {
			timestamp = earlier.time + 1
		} else if err != nil {
			return err
		}
	}
	cut := &appliedCut{time: timestamp}
	for _, store := range stores {
		if err := store.writeObject(ctx, cut.getName(), codec.AppendList([]byte(cutMagic), batches)); err != nil {
			return err
		}
		if err := store.readCut(ctx, cut); err != nil {
			return err
		}
	}
	return nil
}

// readCut sets cut.batches from the object of cut.time.
func (s *Store) readCut(ctx context.Context, cut *appliedCut) error {
	object, err := s.readObject(ctx, cut.getName())
	if err != nil {
		return err
	}
	encoded, hasMagic := bytes.CutPrefix(object, []byte(cutMagic))
	reader := codec.NewReader(encoded)
	cut.batches = codec.ReadList[protocol.KnownBatch](reader, protocol.MaxPartitions)
	if count := s.verifier.Network().PartitionCount; !hasMagic || reader.Finish() != nil || len(cut.batches) < count {
		return s.newDamageError(cut.getName(), fmt.Errorf("it is not a cut of %d partitions", count))
	}
	return nil
}

// findPendingCut returns the latest cut of s if that is later than timestamp, and otherwise nil. An unreadable cut accompanies the error.
func (s *Store) findPendingCut(ctx context.Context, timestamp protocol.Timestamp) (*appliedCut, error) {
	names, err := s.listNames(ctx, cutsDirectory)
	cut := &appliedCut{time: timestamp}
	for _, name := range names {
		var applied protocol.Timestamp
		if _, err := fmt.Sscanf(name, cutNameFormat, &applied); err == nil && strings.HasSuffix(name, path.Ext(cutNameFormat)) {
			cut.time = max(cut.time, applied)
		}
	}
	if err != nil || cut.time == timestamp {
		return nil, err
	}
	return cut, s.readCut(ctx, cut)
}

// CheckAppliedCut returns an error if store must not get an object that depends on batch, of any partition, because of a pending cut.
func (p *Partition) CheckAppliedCut(ctx context.Context, store *Store, batch protocol.KnownBatch) error {
	latest := batch.Timestamp
	_, last := p.config.Log.Bounds()
	if tip, err := p.config.Log.ReadHeader(last); err == nil {
		latest = max(latest, tip.Timestamp)
	}
	cut, err := store.findPendingCut(ctx, latest)
	if err != nil || cut == nil || batch.Height <= cut.batches[batch.Partition].Height {
		return err
	}
	return fmt.Errorf("batch %d of partition %d %w in %s, and is uploaded only if the network continues with it after %s: erase a disk from before that recovery",
		batch.Height, batch.Partition, errBeyondCut, store.FormatURL(cut.getName()), cut.time.Time().UTC().Format(time.RFC3339))
}

// FindContiguousEnd returns the height of end, the last stored batch of its partition, unless a gap separates it from a pending cut.
// It then returns the height before that gap. An upload that was in flight during a recovery, or an archive of an earlier release, leaves one.
func FindContiguousEnd(ctx context.Context, stores []*Store, end protocol.KnownBatch) (protocol.BatchHeight, error) {
	latest := &appliedCut{time: end.Timestamp}
	for _, store := range stores {
		if cut, err := store.findPendingCut(ctx, latest.time); err != nil && !errors.Is(err, ErrDamaged) {
			return 0, err
		} else if err == nil && cut != nil {
			latest = cut
		}
	}
	if latest.batches == nil {
		return end.Height, nil
	}
	reader := NewReader(stores, end.Partition)
	for height := latest.batches[end.Partition].Height; height < end.Height; {
		segment, err := reader.ReadSegment(ctx, height+1)
		if errors.Is(err, ErrNotStored) {
			return height, nil
		} else if segment == nil {
			break // The caller's verification reports an unreadable object, unless it needs none of its batches.
		}
		height = segment.Heights.Last
	}
	return end.Height, nil
}
