package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
)

// scrubExtents verifies each extent on the disk, and dissolves those that are mostly deleted.
func (p *PartitionStore) scrubExtents(ctx context.Context, waitForRead func(byteCount int) error) error {
	extents, err := p.closeExtents()
	if err != nil {
		return err
	}
	var content []byte
	var damage error
	for _, file := range extents {
		content = slices.Grow(content[:0], file.size)[:file.size]
		items, err := p.readExtentFile(file.number, content, waitForRead)
		if err != nil { // A failure counts only if it repeats.
			items, err = p.readExtentFile(file.number, content, waitForRead)
		}
		switch {
		case ctx.Err() != nil:
			return ctx.Err()
		case isDamage(err):
			damage, err = errors.Join(damage, p.handleDamagedExtent(file, err)), p.Err()
		case err == nil:
			err = p.dissolveIfSparse(file, items)
		}
		if err != nil {
			return errors.Join(damage, err)
		}
	}
	return damage
}

// handleDamagedExtent dissolves file if that loses no page, and returns the scrub's report of cause.
func (p *PartitionStore) handleDamagedExtent(file extentFile, cause error) error {
	if err := p.dissolveByLocators(file); err != nil {
		return fmt.Errorf("%w: keeping the damaged extent %s until its chains are repaired: %w", ErrCorrupt, p.getExtentPath(file.number), err)
	}
	return fmt.Errorf("%w: removed the damaged extent %s, and kept all of its pages in use: %w", ErrCorrupt, p.getExtentPath(file.number), cause)
}

// dissolveByLocators moves the pages that the engine locates in file into the engine, and
// removes file. It changes nothing if one of them is unreadable.
func (p *PartitionStore) dissolveByLocators(file extentFile) error {
	isInFile := func(key, value []byte) bool {
		locator, isLocator := parseLocator(key, value)
		return isLocator && locator.extentNumber == file.number
	}
	var pages []Mutation
	err := p.engine.Scan(p.appendPrefix(nil, spaceRecordPage), func(key, value []byte) error {
		if isInFile(key, value) {
			pages = append(pages, Mutation{Key: slices.Clone(key)})
		}
		return nil
	})
	if err != nil {
		return err
	}
	for index := range pages {
		if pages[index].Value, err = p.readRecordPage(pages[index].Key); err != nil && !errors.Is(err, ErrNotFound) {
			return err
		}
	}
	writeLivePages := func() error {
		p.writeMutex.Lock() // Garbage collection must not delete a page between the check and the write.
		defer p.writeMutex.Unlock()
		mutations := []Mutation{{Key: p.encodeNumberedKey(spaceExtent, file.number)}}
		for _, page := range pages {
			value, err := p.engine.Get(page.Key)
			if err != nil && !errors.Is(err, ErrNotFound) {
				return err
			}
			if isInFile(page.Key, value) {
				mutations = append(mutations, page)
			}
		}
		return p.engine.Write(mutations)
	}
	if err := writeLivePages(); err != nil {
		return err
	}
	return p.removeExtentFiles(file)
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
