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
// that has such a batch is the one with which the network has continued. The record is unsigned, so one store's affects no other store.
type appliedCut struct {
	// time is later than every batch that was certified before the recovery.
	time protocol.Timestamp
	// batches has the last batch of each partition, in partition order.
	batches []protocol.KnownBatch
}

func (c *appliedCut) getName() string {
	return path.Join(cutsDirectory, fmt.Sprintf(cutNameFormat, c.time))
}

// SaveCut records that s ends with batches from timestamp on, and reads the record back. It moves the
// earlier cuts to directory, so that a repeated recovery also corrects a clock that was ahead.
func (s *Store) SaveCut(ctx context.Context, timestamp protocol.Timestamp, batches []protocol.KnownBatch, directory string) error {
	cut := &appliedCut{time: timestamp}
	if err := s.writeObject(ctx, cut.getName(), codec.AppendList([]byte(cutMagic), batches)); err != nil {
		return err
	}
	if err := s.readCut(ctx, cut); err != nil {
		return err
	}
	names, err := s.listNames(ctx, cutsDirectory)
	for index := 0; err == nil && index < len(names); index++ {
		if name := path.Join(cutsDirectory, names[index]); name != cut.getName() {
			err = s.moveObject(ctx, name, directory)
		}
	}
	return err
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

// findPendingCut returns the latest cut of s if that is later than timestamp, and otherwise nil.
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
	return fmt.Errorf("batch %d of partition %d %w in %s, and is uploaded only if the network continues with it after %s: "+
		"erase a disk from before that recovery, or delete that object if its time is wrong",
		batch.Height, batch.Partition, errBeyondCut, store.FormatURL(cut.getName()), cut.time.Time().UTC().Format(time.RFC3339))
}

// FindContiguousEnd returns the height of end, the last stored batch of its partition, unless every store has a pending cut and a gap separates end
// from the highest. It then returns the height before that gap. An upload that was in flight during a recovery, or an archive of an earlier release, leaves one.
func FindContiguousEnd(ctx context.Context, stores []*Store, end protocol.KnownBatch) (protocol.BatchHeight, error) {
	var height protocol.BatchHeight
	for _, store := range stores {
		switch cut, err := store.findPendingCut(ctx, end.Timestamp); {
		case err != nil && !errors.Is(err, ErrDamaged):
			return 0, err
		case err == nil && cut != nil:
			height = max(height, cut.batches[end.Partition].Height)
		default:
			height = end.Height
		}
	}
	for reader := NewReader(stores, end.Partition); height < end.Height; {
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
