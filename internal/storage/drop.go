package storage

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"syscall"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// DropPartition deletes the keys, the savepoint files and the log of a partition that is not open, and
// releases their disk space. The log goes last, so that an interrupted call leaves
// the partition in ListPartitions, and no savepoint without its batches.
func (d *Directory) DropPartition(partition protocol.PartitionID) error {
	store := &PartitionStore{Store: d.Store, partition: partition}
	var ranges []KeyRange
	for space := spaceSavepoint; space <= spaceExtent; space++ {
		ranges = append(ranges, computePrefixRange(store.appendPrefix(nil, space)))
	}
	err := store.pebble.purgeRanges(ranges)
	if err == nil {
		err = store.recoverExtents()
	}
	if err == nil {
		err = d.files.RemoveAll(d.locateSavepoints(partition).Path)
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
	names, err := d.listLogFiles(partition)
	for _, name := range names {
		err = errors.Join(err, d.files.RemoveAll(d.files.PathJoin(path, name)))
	}
	if err := errors.Join(err, syncDirectory(d.files, path)); err != nil {
		return err
	}
	// A mount point stays, without files.
	if err := d.files.Remove(path); err != nil && !errors.Is(err, syscall.EBUSY) && !errors.Is(err, syscall.ENOTEMPTY) {
		return err
	}
	return syncDirectory(d.files, d.path)
}

// listLogFiles omits the directory that belongs to a mounted file system.
func (d *Directory) listLogFiles(partition protocol.PartitionID) ([]string, error) {
	names, err := d.files.List(d.getLogPath(partition))
	return slices.DeleteFunc(names, func(name string) bool { return name == "lost+found" }), err
}

// IsDropped reports whether the log directory of partition has no files, like a mount point after DropPartition.
func (d *Directory) IsDropped(partition protocol.PartitionID) bool {
	names, err := d.listLogFiles(partition)
	return err == nil && len(names) == 0
}

// purgeRanges atomically and durably deletes the keys in ranges. It
// compacts them, because no later write would start a compaction there.
func (e *pebbleEngine) purgeRanges(ranges []KeyRange) error {
	if err := e.DeleteRanges(ranges); err != nil {
		return err
	}
	if err := e.Sync(); err != nil {
		return err
	}
	return e.runUntilFailure(func() error {
		for _, deleted := range ranges {
			if err := e.database.Compact(e.failure, deleted.Start, deleted.End, false); err != nil {
				return err
			}
		}
		return nil
	})
}
