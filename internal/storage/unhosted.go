package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// unhostedNameFormat names an empty file, which shows that the node has run without hosting a stored partition.
const unhostedNameFormat = "UNHOSTED-%d"

func (d *Directory) getUnhostedPath(partition protocol.PartitionID) string {
	return d.files.PathJoin(d.path, fmt.Sprintf(unhostedNameFormat, partition))
}

// MarkUnhosted durably records that the log of partition may lack batches that the validator signs on another node.
func (d *Directory) MarkUnhosted(partition protocol.PartitionID) error {
	isMarked, err := d.IsMarkedUnhosted(partition)
	if err != nil || isMarked {
		return err
	}
	return writeFile(d.files, d.getUnhostedPath(partition), nil)
}

// IsMarkedUnhosted reports a call of MarkUnhosted that no ClearUnhostedMark has followed.
func (d *Directory) IsMarkedUnhosted(partition protocol.PartitionID) (bool, error) {
	_, err := d.files.Stat(d.getUnhostedPath(partition))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// ClearUnhostedMark durably undoes MarkUnhosted.
func (d *Directory) ClearUnhostedMark(partition protocol.PartitionID) error {
	if err := d.files.RemoveAll(d.getUnhostedPath(partition)); err != nil {
		return err
	}
	return syncDirectory(d.files, d.path)
}

// ListAbandonedLogs returns the partitions among candidates that the last process did not host, although
// it left no mark, as earlier releases do. It must precede OpenDirectory, and writes nothing.
//
// Every start truncates the lock file and then rewrites the last segment of each hosted log. Offline commands and
// copies also change those times. If no log has a batch from after the lock file's time, a log therefore
// counts only if its last batch is more than minLag older than that of another.
func ListAbandonedLogs(
	files vfs.FS, path string, identity Identity, candidates []protocol.PartitionID, minLag time.Duration,
) (abandoned []protocol.PartitionID) {
	lock, err := files.Stat(files.PathJoin(path, lockName))
	if err != nil {
		return nil
	}
	reader := &ReadOnlyDirectory{Directory{files: files, path: path, identity: identity}}
	stored, _ := reader.directory.ListPartitions() // OpenDirectory and OpenLog report what cannot be read.
	for _, partition := range stored {
		if slices.Contains(candidates, partition) && !reader.isLogWrittenSince(partition, lock.ModTime()) {
			abandoned = append(abandoned, partition)
		}
	}
	if len(abandoned) == 0 {
		return nil
	}
	timestamps, latest := map[protocol.PartitionID]protocol.Timestamp{}, protocol.Timestamp(0)
	for _, partition := range stored {
		timestamps[partition] = reader.readLastTimestamp(partition)
		latest = max(latest, timestamps[partition])
	}
	if latest.Time().After(lock.ModTime()) {
		minLag = 0
	}
	return slices.DeleteFunc(abandoned, func(partition protocol.PartitionID) bool { return timestamps[partition].Add(minLag) >= latest })
}

func (r *ReadOnlyDirectory) isLogWrittenSince(partition protocol.PartitionID, start time.Time) bool {
	files, path := r.directory.files, r.directory.getLogPath(partition)
	names, _ := files.List(path)
	return slices.ContainsFunc(names, func(name string) bool {
		info, err := files.Stat(files.PathJoin(path, name))
		return err == nil && !info.ModTime().Before(start)
	})
}

// readLastTimestamp returns 0 unless the last batch of partition is readable.
func (r *ReadOnlyDirectory) readLastTimestamp(partition protocol.PartitionID) protocol.Timestamp {
	log, _, err := r.OpenLog(partition)
	if err != nil {
		return 0
	}
	_, last := log.Bounds()
	header, err := log.ReadHeader(last)
	if err != nil {
		return 0
	}
	return header.Timestamp
}
