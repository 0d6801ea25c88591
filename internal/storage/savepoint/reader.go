package savepoint

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/corvane-pay/cairn/internal/storage"
)

// windowBytes is the size of a read of adjacent extents.
const windowBytes = 1 << 20

// The allocator aligns such arrays to pages, so direct reads need no copy.
var windowPool = sync.Pool{New: func() any { return new([windowBytes + 2*sectorBytes]byte) }}

// window holds a range of a file. The zero window is empty.
type window struct {
	memory *[windowBytes + 2*sectorBytes]byte
	offset uint64
	data   []byte
}

// findExtent returns the bytes of target if w has them with the right checksum.
func (w *window) findExtent(target extent) ([]byte, bool) {
	if target.offset < w.offset || target.getEnd() > w.offset+uint64(len(w.data)) {
		return nil, false
	}
	data := w.data[target.offset-w.offset:][:target.length]
	return data, crc32.Checksum(data, castagnoli) == target.checksum
}

func (w *window) releaseMemory() {
	if w.memory != nil {
		windowPool.Put(w.memory)
	}
	*w = window{}
}

// tableReader reads the file of one table, which it opens at its first read.
type tableReader struct {
	files  storage.Files
	number fileNumber
	file   vfs.File
	// damage is the first error that wraps storage.ErrCorrupt.
	damage error
}

// readExtent returns the verified bytes of target, which are valid until the next use of w. If it must read, it
// also reads the adjacent extents among following(1), following(2) and so on below count. following may be nil if
// count is 1. The error wraps storage.ErrCorrupt if the data is damaged, which a second read must confirm.
func (r *tableReader) readExtent(w *window, target extent, count int, following func(index int) extent) ([]byte, error) {
	if data, found := w.findExtent(target); found {
		return data, nil
	}
	end := target.getEnd()
	for index := 1; index < count; index++ {
		next := following(index)
		if next.offset != end || next.getEnd()-target.offset > windowBytes {
			break
		}
		end = next.getEnd()
	}
	var cause error
	for _, end := range [...]uint64{end, target.getEnd()} {
		if cause = r.fillWindow(w, target.offset, end); cause != nil && !isDamage(cause) {
			return nil, cause
		}
		if data, found := w.findExtent(target); found {
			return data, nil
		}
	}
	path := r.files.GetPath(r.number.formatName(tableSuffix))
	cause = cmp.Or(cause, errors.New("wrong checksum or size"))
	err := fmt.Errorf("%w: %d bytes at offset %d of %s: %w", storage.ErrCorrupt, target.length, target.offset, path, cause)
	r.damage = cmp.Or(r.damage, err)
	return nil, err
}

// isDamage tells the errors of stored data from those of the process, such as a lack of file descriptors.
func isDamage(err error) bool { return errors.Is(err, syscall.EIO) || errors.Is(err, fs.ErrNotExist) }

// fillWindow reads the sectors that overlap [start, end), as far as the file has them.
func (r *tableReader) fillWindow(w *window, start, end uint64) (err error) {
	w.data = nil
	if r.file == nil {
		if r.file, err = r.files.OpenDirect(r.number.formatName(tableSuffix)); err != nil {
			return err
		}
	}
	if w.memory == nil {
		w.memory = windowPool.Get().(*[windowBytes + 2*sectorBytes]byte)
	}
	w.offset = start - start%sectorBytes
	size := int(end + -end%sectorBytes - w.offset)
	buffer := w.memory[:]
	if size > len(buffer) {
		buffer = make([]byte, size)
	}
	count, err := r.file.ReadAt(buffer[:size], int64(w.offset))
	w.data = buffer[:count]
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// readCopy is readExtent for one extent, into memory that the caller owns.
func (r *tableReader) readCopy(target extent) ([]byte, error) {
	var w window
	defer w.releaseMemory()
	data, err := r.readExtent(&w, target, 1, nil)
	return append([]byte(nil), data...), err
}

func (r *tableReader) closeFile() {
	if r.file != nil {
		_ = r.file.Close() // Nothing was written.
		r.file = nil
	}
}
