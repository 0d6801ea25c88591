package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// An extent file holds the record pages of a few large imports, and is only appended to. The engine holds a
// pageLocator in place of each page, and the size of all entries in spaceExtent. Entries are durable before those
// are written, and the file is removed after their deletion is. See docs/internals/storage.md#extents.

const (
	// extentNameFormat holds the partition and the extent's number.
	extentNameFormat = "%d-%d.extent"
	// An entry of an extent is: CRC-32C of the rest (4 bytes), its own locator, key, page.
	extentKeyOffset   = checksumBytes + locatorBytes
	extentHeaderBytes = extentKeyOffset + len(Key{})
	// A locator is: locatorTag, which starts no page, extent number (8 bytes), entry offset (4), entry length (4).
	locatorTag, locatorBytes = 0xE0, 17
)

type pageLocator struct {
	extentNumber uint64
	entry        extent
}

func (l pageLocator) appendTo(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint64(append(buffer, locatorTag), l.extentNumber)
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(buffer, uint32(l.entry.offset)), uint32(l.entry.length))
}

// parseLocator reports whether value, which the engine holds at key, is a locator.
func parseLocator(key, value []byte) (locator pageLocator, isLocator bool) {
	if len(value) != locatorBytes || value[0] != locatorTag || keySpace(key[0]) != spaceRecordPage {
		return pageLocator{}, false
	}
	return pageLocator{binary.BigEndian.Uint64(value[1:]), extent{int(binary.BigEndian.Uint32(value[9:])), int(binary.BigEndian.Uint32(value[13:]))}}, true
}

// parseExtentEntry decodes the entry at the start of data, which was read at offset of
// the extent extentNumber. The result aliases data.
func parseExtentEntry(data []byte, extentNumber uint64, offset int) (Item, error) {
	if len(data) >= extentHeaderBytes {
		key := data[extentKeyOffset:extentHeaderBytes]
		locator, _ := parseLocator(key, data[checksumBytes:extentKeyOffset])
		end := locator.entry.length
		if locator.extentNumber == extentNumber && locator.entry.offset == offset && end >= extentHeaderBytes && hasValidChecksum(data, end) {
			return Item{Key(key), data[extentHeaderBytes:end:end]}, nil
		}
	}
	return Item{}, fmt.Errorf("the entry at offset %d of extent %d is truncated or misplaced, or fails its checksum", offset, extentNumber)
}

func (p *PartitionStore) getExtentPath(number uint64) string {
	return p.pebble.files.PathJoin(p.pebble.path, fmt.Sprintf(extentNameFormat, p.partition, number))
}

type extentFile struct {
	number uint64
	size   int
}

// listExtents returns the extents that the engine refers to, in ascending order.
func (p *PartitionStore) listExtents() (extents []extentFile, err error) {
	err = p.engine.Scan(p.appendPrefix(nil, spaceExtent), func(key, size []byte) error {
		extents = append(extents, extentFile{binary.BigEndian.Uint64(key[keyPrefixBytes:]), int(binary.BigEndian.Uint64(size))})
		return nil
	})
	return extents, err
}

// removeExtentFiles removes the files of extents, whose keys and locators are deleted, once that is durable.
func (p *PartitionStore) removeExtentFiles(extents ...extentFile) error {
	if err := p.Sync(); err != nil {
		return err
	}
	p.extentMutex.Lock()
	p.extentMutex.Unlock() //nolint:staticcheck // It waits for the earlier readers. Later ones find no such locator.
	return p.pebble.runIfUsable(func() (err error) {
		for _, file := range extents {
			if removeErr := p.pebble.files.Remove(p.getExtentPath(file.number)); !errors.Is(removeErr, fs.ErrNotExist) {
				err = errors.Join(err, removeErr)
			}
		}
		return err
	})
}

// deleteAllExtents requires that the engine holds no locator.
func (p *PartitionStore) deleteAllExtents() error {
	extents, err := p.closeExtents()
	if err != nil || len(extents) == 0 {
		return err
	}
	mutations := make([]Mutation, len(extents))
	for index, file := range extents {
		mutations[index].Key = p.encodeNumberedKey(spaceExtent, file.number)
	}
	if err := p.engine.Write(mutations); err != nil {
		return err
	}
	return p.removeExtentFiles(extents...)
}

// recoverExtents removes the extent files that the engine does not refer to. A missing
// file costs only its pages, when they are read or scrubbed. No Import may be in progress.
func (p *PartitionStore) recoverExtents() error {
	e := p.pebble
	if e == nil || e.options.ReadOnly {
		return nil
	}
	extents, err := p.listExtents()
	names, listErr := e.files.List(e.path)
	if err := errors.Join(err, listErr); err != nil {
		return err
	}
	isUnreferenced := map[uint64]bool{}
	for _, name := range slices.DeleteFunc(names, isTable) {
		var partition uint16
		var number uint64
		if _, err := fmt.Sscanf(name, extentNameFormat+"\n", &partition, &number); err == nil && protocol.PartitionID(partition) == p.partition {
			isUnreferenced[number] = true
		}
	}
	for _, referenced := range extents {
		if !isUnreferenced[referenced.number] {
			p.damage.recordPath(p.getExtentPath(referenced.number))
		}
		delete(isUnreferenced, referenced.number)
		p.extents.lastNumber.Store(referenced.number)
	}
	for number := range isUnreferenced {
		if err := e.files.Remove(p.getExtentPath(number)); err != nil {
			return err
		}
	}
	return nil
}
