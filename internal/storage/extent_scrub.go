package storage

import (
	"cmp"
	"context"
	"errors"
	"slices"
)

// scrubExtents verifies each extent on the disk, and dissolves those that are mostly deleted.
func (p *PartitionStore) scrubExtents(ctx context.Context, waitForRead func(byteCount int) error) error {
	extents, err := p.closeExtents()
	if err != nil {
		return err
	}
	var content []byte
	for _, file := range extents {
		content = slices.Grow(content[:0], file.size)[:file.size]
		items, err := p.readExtentFile(file.number, content, waitForRead)
		if err != nil { // A rebuild is expensive, so a failure counts only if it repeats.
			items, err = p.readExtentFile(file.number, content, waitForRead)
		}
		switch {
		case ctx.Err() != nil:
			return ctx.Err()
		case err != nil:
			return p.pebble.reportScrubFailure(p.getExtentPath(file.number), err)
		}
		if err := p.dissolveIfSparse(file, items); err != nil {
			return err
		}
	}
	return nil
}

// readExtentFile reads an extent into content, which has its expected size, and returns its verified entries.
func (p *PartitionStore) readExtentFile(number uint64, content []byte, waitForRead func(int) error) (items []Item, err error) {
	file, err := p.pebble.openPacedFile(p.getExtentPath(number), int64(len(content)), waitForRead)
	if err != nil {
		return nil, err
	}
	_, err = file.ReadAt(content, 0)
	if err := errors.Join(err, file.Close()); err != nil {
		return nil, err
	}
	for offset := 0; offset < len(content); {
		item, err := parseExtentEntry(content[offset:], number, offset)
		if err != nil {
			return nil, err
		}
		items, offset = append(items, item), offset+extentHeaderBytes+len(item.Data)
	}
	return items, nil
}

// dissolveIfSparse removes file if less than half of it is in use, after moving that part of
// items, its entries, into the engine.
func (p *PartitionStore) dissolveIfSparse(file extentFile, items []Item) error {
	info, err := p.pebble.files.Stat(p.getExtentPath(file.number))
	if err != nil {
		return err
	}
	file.size = int(info.Size()) // A crash can leave entries without locators at its end.
	// The first check takes no lock, so that an extent which stays delays no save.
	if _, isSparse, err := p.selectLivePages(file, items); err != nil || !isSparse {
		return err
	}
	p.writeMutex.Lock() // Garbage collection must not delete a page between the check and the write.
	mutations, _, err := p.selectLivePages(file, items)
	if err == nil {
		err = p.engine.Write(append(mutations, Mutation{Key: p.encodeNumberedKey(spaceExtent, file.number)}))
	}
	p.writeMutex.Unlock()
	if err != nil {
		return err
	}
	return p.removeExtentFiles(file)
}

// selectLivePages returns a mutation for each of items, the entries of file, that the engine locates there.
func (p *PartitionStore) selectLivePages(file extentFile, items []Item) (live []Mutation, isSparse bool, err error) {
	liveBytes, offset := 0, 0
	cursorErr := p.engine.UseCursor(func(cursor Cursor) {
		for index := range items {
			key := items[index].Key[:]
			value, readErr := cursor(key)
			if readErr != nil && !errors.Is(readErr, ErrNotFound) {
				err = readErr
				return
			}
			if locator, isLocator := parseLocator(key, value); isLocator && locator.extentNumber == file.number && locator.entry.offset == offset {
				live, liveBytes = append(live, Mutation{key, items[index].Data}), liveBytes+locator.entry.length
			}
			offset += extentHeaderBytes + len(items[index].Data)
		}
	})
	return live, 2*liveBytes < file.size, cmp.Or(cursorErr, err)
}
