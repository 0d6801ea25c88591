package storage

import (
	"errors"
	"fmt"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// DropPartition deletes the keys and the log of a partition that is not open, and
// releases their disk space. The log goes last, so that an interrupted call leaves
// the partition in ListPartitions, and no savepoint without its batches.
func (d *Directory) DropPartition(partition protocol.PartitionID) error {
	store := &PartitionStore{Store: d.Store, partition: partition}
	var prefixes [][]byte
	for space := spaceSavepoint; space <= spaceExtent; space++ {
		prefixes = append(prefixes, store.appendPrefix(nil, space))
	}
	err := store.pebble.deletePrefixes(prefixes)
	if err == nil {
		err = store.recoverExtents()
	}
	if err == nil {
		err = d.deleteLog(partition)
	}
	if err != nil {
		return fmt.Errorf("drop partition %d: %w", partition, err)
	}
	return nil
}

// deleteLog deletes the oldest segments first, so that an interruption leaves no gap.
func (d *Directory) deleteLog(partition protocol.PartitionID) error {
	path := d.getLogPath(partition)
	log, _, err := OpenLog(d.files, path, d.options.SegmentBytes, nil)
	if err != nil {
		return err
	}
	if err := errors.Join(log.DeleteSegments(math.MaxInt64), log.Close()); err != nil {
		return err
	}
	return errors.Join(d.files.RemoveAll(path), syncDirectory(d.files, d.path))
}

// deletePrefixes atomically and durably deletes the keys with one of prefixes. It
// compacts their ranges, because no later write would start a compaction there.
func (e *pebbleEngine) deletePrefixes(prefixes [][]byte) error {
	return e.runUntilFailure(func() error {
		batch := e.database.NewBatch()
		for _, prefix := range prefixes {
			if err := batch.DeleteRange(prefix, computeUpperBound(prefix), nil); err != nil {
				return err
			}
		}
		if err := errors.Join(batch.Commit(pebble.NoSync), batch.Close(), e.database.Flush()); err != nil {
			return err
		}
		for _, prefix := range prefixes {
			if err := e.database.Compact(e.failure, prefix, computeUpperBound(prefix), false); err != nil {
				return err
			}
		}
		return nil
	})
}
