package storage

import (
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

// nearbyBytes is the distance up to which a read counts as sequential. Pages are read in
// pre-order and stored in the order of their keys, which differ within one path of a subtree.
const nearbyBytes = 64 << 10

// extentDamage holds the extents that were found damaged or missing.
type extentDamage struct {
	paths sync.Map
	count atomic.Uint64
}

func (d *extentDamage) recordPath(path string) {
	if _, isKnown := d.paths.LoadOrStore(path, nil); !isKnown {
		d.count.Add(1)
	}
}

// CountDamagedExtents returns the number of distinct extents that were missing at the start, or have failed a page read since.
func (s *Store) CountDamagedExtents() uint64 { return s.damage.count.Load() }

// extentReader resolves the locators of one partition. The caller holds its extentMutex for reading.
type extentReader struct {
	store *PartitionStore
	// readsAhead selects direct I/O, with reads that grow while they are sequential.
	readsAhead bool

	file         vfs.File
	extentNumber uint64
	buffer       []byte
	// buffered is the part of file that buffer holds.
	buffered       extent
	readAheadBytes int
}

// resolveValue returns value, which the engine holds at key, or the page that it locates. With readsAhead,
// the page is valid until the next call. A damaged or unreadable entry fails only its own reads,
// with ErrCorrupt and merkle.ErrInvalidPage, until an import replaces its locator.
func (r *extentReader) resolveValue(key, value []byte) ([]byte, error) {
	locator, isLocator := parseLocator(key, value)
	if !isLocator {
		return value, nil
	}
	entry, err := r.readEntry(locator)
	var item Item
	if err == nil {
		item, err = parseExtentEntry(entry, locator.extentNumber, locator.entry.offset)
	}
	if err == nil && item.Key != Key(key) {
		err = fmt.Errorf("the entry at offset %d has key %x, expected %x", locator.entry.offset, item.Key, key)
	}
	if isDamage(err) {
		path := r.store.getExtentPath(locator.extentNumber)
		r.store.damage.recordPath(path)
		return nil, fmt.Errorf("%w: %s: %w: %w", ErrCorrupt, path, merkle.ErrInvalidPage, err)
	}
	return item.Data, err
}

func (r *extentReader) readEntry(locator pageLocator) ([]byte, error) {
	if err := r.openFile(locator.extentNumber); err != nil {
		return nil, err
	}
	entry := locator.entry
	if !r.readsAhead || entry.length > directBufferBytes/2 {
		return entry.readContent(r.file, nil)
	}
	if r.buffered.computeUnion(entry) != r.buffered {
		if err := r.fillBuffer(entry); err != nil {
			return nil, err
		}
	}
	return r.buffer[min(entry.offset-r.buffered.offset, r.buffered.length):r.buffered.length], nil
}

func (r *extentReader) openFile(number uint64) error {
	if r.file != nil && r.extentNumber == number {
		return nil
	}
	r.close()
	file, err := r.store.pebble.files.Open(r.store.getExtentPath(number))
	if err != nil {
		return err
	}
	if r.file, r.extentNumber = file, number; r.readsAhead {
		r.file, r.buffer = bypassCache(file), acquireBuffer()
	}
	return nil
}

// fillBuffer reads entry, or as much of it as the file has.
func (r *extentReader) fillBuffer(entry extent) error {
	if gapBytes := r.buffered.computeUnion(entry).length - r.buffered.length - entry.length; gapBytes > nearbyBytes {
		r.readAheadBytes = 0
	}
	start := max(entry.offset-min(r.readAheadBytes, nearbyBytes), 0) &^ (blockBytes - 1)
	size := min(alignUp(entry.offset+entry.length+r.readAheadBytes)-start, directBufferBytes)
	count, err := r.file.ReadAt(r.buffer[:size], int64(start))
	r.buffered, r.readAheadBytes = extent{start, count}, max(4*size, nearbyBytes)
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

func (r *extentReader) close() {
	if r.file != nil {
		_ = r.file.Close() // It was only read.
	}
	if r.buffer != nil {
		releaseBuffer(r.buffer)
	}
	r.file, r.buffer, r.buffered = nil, nil, extent{}
}

// readRecordPage is Read for a key of spaceRecordPage.
func (p *PartitionStore) readRecordPage(key []byte) ([]byte, error) {
	p.extentMutex.RLock()
	defer p.extentMutex.RUnlock()
	value, err := p.engine.Get(key)
	if err != nil {
		return nil, err
	}
	reader := extentReader{store: p}
	defer reader.close()
	return reader.resolveValue(key, value)
}
