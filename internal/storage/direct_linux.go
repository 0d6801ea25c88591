package storage

import (
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// minPrewriteBytes is the least that SyncData extends a file by.
const minPrewriteBytes = 64 << 10

// bypassCache returns file with direct I/O, or file itself if its file system
// has none. The result is either only read with ReadAt, or only appended to from
// its start, and only synced data is in the file.
//
// Logs, extents and some tables are written once and seldom read, so they
// bypass the page cache. See docs/internals/storage.md#batch-log.
func bypassCache(file vfs.File) vfs.File {
	if intercepted, isIntercepted := file.(*interceptedFile); isIntercepted {
		intercepted.File = bypassCache(intercepted.File)
		return intercepted
	}
	if _, isDirect := file.(*directFile); isDirect || file.Fd() == vfs.InvalidFd {
		return file
	}
	if _, err := unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT); err != nil {
		return file
	}
	return &directFile{File: file}
}

type directFile struct {
	vfs.File
	// The first bufferedBytes of buffer belong at offset, which is aligned.
	buffer        []byte
	bufferedBytes int
	offset        int
	// fileBytes is the size of the file, which may end in zeros.
	fileBytes int
}

func (f *directFile) Write(data []byte) (int, error) {
	if f.buffer == nil {
		f.buffer = acquireBuffer()
	}
	for written := 0; written < len(data); {
		count := copy(f.buffer[f.bufferedBytes:], data[written:])
		written, f.bufferedBytes = written+count, f.bufferedBytes+count
		if f.bufferedBytes == directBufferBytes {
			if err := f.flushBuffer(directBufferBytes); err != nil {
				return 0, err
			}
		}
	}
	return len(data), nil
}

// flushBuffer writes the buffer, padded with zeros to size, and keeps its partial last block.
func (f *directFile) flushBuffer(size int) error {
	if f.bufferedBytes == 0 {
		return nil
	}
	buffer := f.buffer[:size]
	clear(buffer[f.bufferedBytes:])
	if _, err := f.WriteAt(buffer, int64(f.offset)); err != nil {
		return err
	}
	completeBytes := f.bufferedBytes &^ (blockBytes - 1)
	f.fileBytes = max(f.fileBytes, f.offset+size)
	f.offset, f.bufferedBytes = f.offset+completeBytes, copy(buffer, buffer[completeBytes:f.bufferedBytes])
	return nil
}

// SyncData may leave zeros after the data. It extends the file in large steps,
// because an fsync that changes no metadata needs no journal commit.
func (f *directFile) SyncData() error {
	size := alignUp(f.bufferedBytes)
	if f.offset+size > f.fileBytes {
		size = min(size+max(f.offset, minPrewriteBytes), directBufferBytes)
	}
	if err := f.flushBuffer(size); err != nil {
		return err
	}
	return f.File.SyncData()
}

// Sync leaves exactly the written data in the file.
func (f *directFile) Sync() error {
	if err := f.flushBuffer(alignUp(f.bufferedBytes)); err != nil {
		return err
	}
	f.fileBytes = f.offset + f.bufferedBytes
	if err := unix.Ftruncate(int(f.Fd()), int64(f.fileBytes)); err != nil {
		return err
	}
	return f.File.Sync()
}

func (f *directFile) ReadAt(data []byte, offset int64) (count int, err error) {
	buffer := acquireBuffer()
	defer releaseBuffer(buffer)
	for count < len(data) {
		position := int(offset) + count
		skipped := position % blockBytes
		size := min(alignUp(skipped+len(data)-count), directBufferBytes)
		target := buffer[:size]
		if alignedBytes := (len(data) - count) &^ (blockBytes - 1); skipped == 0 && alignedBytes > 0 && countPaddingBytes(data[count:]) == 0 {
			target = data[count : count+alignedBytes] // The copy below then moves nothing.
		}
		readBytes, err := unix.Pread(int(f.Fd()), target, int64(position-skipped))
		switch {
		case errors.Is(err, unix.EINTR):
		case err != nil:
			return count, err
		case readBytes <= skipped:
			return count, io.EOF
		default:
			count += copy(data[count:], target[skipped:readBytes])
		}
	}
	return count, nil
}

func (f *directFile) Close() error {
	if f.buffer != nil {
		releaseBuffer(f.buffer)
		f.buffer = nil
	}
	return f.File.Close()
}
