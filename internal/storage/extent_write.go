package storage

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// fullExtentBytes is the size at which an extent is closed. Few files matter after a wipe: to create
	// one, ext4 without a journal examines every recently deleted inode of its group.
	fullExtentBytes = 24 << 20
	// extentWriterCount is the number of extents that a partition appends to at once.
	extentWriterCount = 4
	// extentSyncBytes bounds the imported pages that a crash loses, because their locators were not durable.
	extentSyncBytes = 64 << 20
)

// extentWriters holds the open extents of one partition.
type extentWriters struct {
	writers                                [extentWriterCount]extentWriter
	lastNumber, importCount, importedBytes atomic.Uint64
}

type extentWriter struct {
	mutex sync.Mutex
	// file is nil while the writer has no extent.
	file vfs.File
	extentFile
}

// importExtent appends items, which are record pages, to an extent.
func (p *PartitionStore) importExtent(items []Item) error {
	w := &p.extents.writers[p.extents.importCount.Add(1)%extentWriterCount]
	w.mutex.Lock()
	defer w.mutex.Unlock()
	var mutations []Mutation
	err := p.pebble.runUntilFailure(func() (err error) {
		mutations, err = p.appendToExtent(w, items)
		return err
	})
	if err == nil {
		err = p.engine.Write(mutations)
	}
	addedBytes := uint64(countDataBytes(items))
	if err != nil || p.extents.importedBytes.Add(addedBytes)%extentSyncBytes >= addedBytes {
		return err
	}
	return p.Sync()
}

// appendToExtent makes items durable, and returns the mutations that refer to them.
func (p *PartitionStore) appendToExtent(w *extentWriter, items []Item) ([]Mutation, error) {
	if w.file == nil {
		if err := p.declareExtents(); err != nil {
			return nil, err
		}
		w.extentFile = extentFile{number: p.extents.lastNumber.Add(1)}
		file, err := p.pebble.options.FS.Create(p.getExtentPath(w.number), coldWrites)
		if err != nil {
			return nil, err
		}
		w.file = bypassCache(file)
		if err := syncDirectory(p.pebble.options.FS, p.pebble.path); err != nil {
			return nil, err
		}
	}
	mutations, locators := make([]Mutation, 0, len(items)+1), make([]byte, 0, len(items)*locatorBytes)
	for index := range items {
		entry := extent{w.size, extentHeaderBytes + len(items[index].Data)}
		locators, w.size = pageLocator{w.number, entry}.appendTo(locators), w.size+entry.length
		mutations = append(mutations, Mutation{items[index].Key[:], locators[index*locatorBytes:]})
	}
	err := writeExtentEntries(w.file, items, mutations)
	if err == nil && w.size >= fullExtentBytes {
		err = w.closeExtent()
	}
	return append(mutations, Mutation{p.encodeNumberedKey(spaceExtent, w.number), binary.BigEndian.AppendUint64(nil, uint64(w.size))}), err
}

// writeExtentEntries durably writes items, whose keys and locators are in the parallel mutations.
func writeExtentEntries(file vfs.File, items []Item, mutations []Mutation) error {
	entry := make([]byte, checksumBytes) // vfs.File.Write may modify its argument, so it gets a copy of each page.
	for index := range items {
		entry = append(append(append(entry[:checksumBytes], mutations[index].Value...), mutations[index].Key...), items[index].Data...)
		binary.BigEndian.PutUint32(entry, crc32.Checksum(entry[checksumBytes:], castagnoli))
		if _, err := file.Write(entry); err != nil {
			return err
		}
	}
	return file.Sync()
}

func (w *extentWriter) closeExtent() (err error) {
	if w.file != nil {
		err, w.file = w.file.Close(), nil
	}
	return err
}

// closeExtents closes the open extents, and returns all extents. No later import changes those.
func (p *PartitionStore) closeExtents() ([]extentFile, error) {
	if p.pebble == nil {
		return nil, nil
	}
	writers := p.extents.writers[:]
	for index := range writers {
		writers[index].mutex.Lock()
		defer writers[index].mutex.Unlock()
	}
	err := p.pebble.runUntilFailure(func() (err error) {
		for index := range writers {
			err = errors.Join(err, writers[index].closeExtent())
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return p.listExtents()
}
