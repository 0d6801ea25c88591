package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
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
// Every start writes an options file of the store and then rewrites the last segment of each hosted log. Offline commands that
// write, and copies, also change those times. If no log has a batch from after the options file's time, a log therefore
// counts only if its last batch is more than minLag older than that of another.
func ListAbandonedLogs(
	files vfs.FS, path string, identity Identity, candidates []protocol.PartitionID, minLag time.Duration,
) (abandoned []protocol.PartitionID) {
	startTime := findLastStartTime(files, path)
	if startTime.IsZero() {
		return nil
	}
	reader := &ReadOnlyDirectory{Directory{files: files, path: path, identity: identity}}
	stored, _ := reader.directory.ListPartitions() // OpenDirectory and OpenLog report what cannot be read.
	for _, partition := range stored {
		if slices.Contains(candidates, partition) && !reader.isLogWrittenSince(partition, startTime) {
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
	if latest.Time().After(startTime) {
		minLag = 0
	}
	return slices.DeleteFunc(abandoned, func(partition protocol.PartitionID) bool { return timestamps[partition].Add(minLag) >= latest })
}

// findLastStartTime returns when the store was last opened for writing, or the zero time. Unlike
// the lock file, Pebble's options file does not change with an offline command that only reads.
func findLastStartTime(files vfs.FS, path string) (startTime time.Time) {
	names, _ := files.List(files.PathJoin(path, storeName))
	for _, name := range names {
		if !strings.HasPrefix(name, "OPTIONS-") {
			continue
		}
		if info, err := files.Stat(files.PathJoin(path, storeName, name)); err == nil && info.ModTime().After(startTime) {
			startTime = info.ModTime()
		}
	}
	return startTime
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
