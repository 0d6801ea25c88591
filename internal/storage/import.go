package storage

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// importMarkerNameFormat names an empty file, which shows that all data of a partition came from a snapshot file.
const importMarkerNameFormat = "IMPORTED-%d"

func (d *Directory) getImportMarkerPath(partition protocol.PartitionID) string {
	return d.files.PathJoin(d.path, fmt.Sprintf(importMarkerNameFormat, partition))
}

// OpenForImport opens a partition whose data the caller will replace. It fails, and leaves the log
// unchanged, unless the partition is empty or no OpenLog has followed an earlier call.
func (d *Directory) OpenForImport(partition protocol.PartitionID) (*PartitionStore, *Log, error) {
	store, err := d.Store.OpenPartition(partition)
	if err == nil {
		err = d.checkUnused(store)
	}
	if err == nil {
		err = writeFile(d.files, d.getImportMarkerPath(partition), nil)
	}
	if err != nil {
		return nil, nil, err
	}
	log, _, err := d.recoverLog(partition)
	return store, log, err
}

// CheckUnused returns the error with which OpenForImport would refuse the partition of store.
func (r *ReadOnlyDirectory) CheckUnused(store *PartitionStore) error {
	return r.directory.checkUnused(store)
}

func (d *Directory) checkUnused(store *PartitionStore) error {
	hasData := len(store.ListSavepoints()) > 0
	reader := ReadOnlyDirectory{Directory{files: d.files, path: d.path}}
	log, recovered, err := reader.OpenLog(store.partition)
	if err == nil {
		_, last := log.Bounds()
		hasData = hasData || last > 0
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	_, err = d.files.Stat(d.getImportMarkerPath(store.partition))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	// Earlier releases run a partition without removing its marker.
	if isImported := err == nil; hasData && !isImported || recovered.VotingState != nil || recovered.Damaged {
		return fmt.Errorf("the node has already run partition %d; import into an empty data_directory", store.partition)
	}
	return nil
}

func (d *Directory) removeImportMarker(partition protocol.PartitionID) error {
	if err := d.files.Remove(d.getImportMarkerPath(partition)); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return syncDirectory(d.files, d.path)
}
