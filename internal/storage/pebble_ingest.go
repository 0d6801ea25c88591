package storage

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

func (e *pebbleEngine) Ingest(mutations []Mutation) error {
	return e.ingestTables(mutations, vfs.WriteCategoryUnspecified)
}

// ingestTables syncs the earlier writes first, because ingested tables are durable at once.
func (e *pebbleEngine) ingestTables(mutations []Mutation, category vfs.DiskWriteCategory) error {
	if err := e.Sync(); err != nil {
		return err
	}
	return e.runUntilFailure(func() error {
		var paths []string
		for remaining := mutations; len(remaining) > 0; {
			count := countTableMutations(remaining)
			path := e.options.FS.PathJoin(e.path, stagingName, fmt.Sprintf("%d.sst", e.tableCount.Add(1)))
			if err := e.writeTable(path, remaining[:count], category); err != nil {
				return err
			}
			paths, remaining = append(paths, path), remaining[count:]
		}
		return e.database.Ingest(e.failure, paths)
	})
}

// countTableMutations returns how many of mutations, at least one, go into the first table.
func countTableMutations(mutations []Mutation) int {
	endKey, totalBytes := findTableEnd(mutations[0].Key), 0
	for index, mutation := range mutations {
		if totalBytes >= tableFileBytes || endKey != nil && bytes.Compare(mutation.Key, endKey) >= 0 {
			return index
		}
		totalBytes += len(mutation.Key) + len(mutation.Value)
	}
	return len(mutations)
}

func (e *pebbleEngine) writeTable(path string, mutations []Mutation, category vfs.DiskWriteCategory) error {
	file, err := e.options.FS.Create(path, category)
	if err != nil {
		return err
	}
	writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), e.options.MakeWriterOptions(0, e.database.TableFormat()))
	for index := 0; index < len(mutations) && err == nil; index++ {
		if mutation := &mutations[index]; mutation.Value == nil {
			err = writer.Delete(mutation.Key)
		} else {
			err = writer.Set(mutation.Key, mutation.Value)
		}
	}
	return errors.Join(err, writer.Close())
}
