package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"syscall"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// ScrubReadBytes is the largest read of ScrubEngine.
const ScrubReadBytes = 256 << 10

// Scrub runs ScrubEngine on the engine of s. It then does the same for the extents of the open
// partitions, and frees the space of their deleted pages. It reports a damaged extent, which does not fail the engine.
func (s *Store) Scrub(ctx context.Context, waitForRead func(byteCount int) error) error {
	if err := ScrubEngine(ctx, s.engine, waitForRead); err != nil {
		return err
	}
	var err error
	for _, partition := range s.partitions.Range {
		err = errors.Join(err, partition.(*PartitionStore).scrubExtents(ctx, waitForRead))
	}
	return err
}

// ScrubEngine reads each table of engine from the disk, past every cache, and verifies its size and
// checksums, and then those of the MANIFEST. Corruption fails the engine, as in any other read. waitForRead precedes each read, and
// may fail only when ctx ends.
func ScrubEngine(ctx context.Context, engine Engine, waitForRead func(byteCount int) error) error {
	e, isPebble := engine.(*pebbleEngine)
	if !isPebble {
		return engine.Err()
	}
	tableSizes, err := e.listTableSizes()
	if err != nil {
		return err
	}
	for path, size := range tableSizes {
		if e.verifyTable(ctx, path, size, waitForRead) == nil {
			continue
		}
		// A rebuild is expensive, so a failure counts only if it repeats, and no compaction has replaced the table.
		cause := e.verifyTable(ctx, path, size, waitForRead)
		currentSizes, err := e.listTableSizes()
		if err := cmp.Or(ctx.Err(), err); err != nil {
			return err
		}
		if _, isLive := currentSizes[path]; cause == nil || !isLive {
			continue
		}
		return e.reportScrubFailure(path, cause)
	}
	return e.scrubManifest()
}

// isDamage reports whether the error of a read describes the file, and not the process.
func isDamage(err error) bool {
	return err != nil && !IsTransient(err) && (errors.Is(classifyReadError(err), ErrCorrupt) || errors.Is(err, syscall.EIO))
}

// reportScrubFailure fails the engine if cause means that the file at path is damaged. It returns the scrub's error.
func (e *pebbleEngine) reportScrubFailure(path string, cause error) error {
	if isDamage(cause) {
		e.reportCorruption(path, fmt.Errorf("scrub: %w", cause))
	}
	return cmp.Or(e.Err(), cause)
}

// listTableSizes returns the size of each live table, by path.
func (e *pebbleEngine) listTableSizes() (map[string]int64, error) {
	sizes := map[string]int64{}
	return sizes, e.runIfUsable(func() error {
		levels, err := e.database.SSTables()
		for _, tables := range levels {
			for _, table := range tables {
				if !table.Virtual { // It has no file of its own.
					sizes[e.files.PathJoin(e.path, table.BackingSSTNum.String()+".sst")] = int64(table.Size)
				}
			}
		}
		return err
	})
}

func (e *pebbleEngine) verifyTable(ctx context.Context, path string, size int64, waitForRead func(int) error) error {
	file, err := e.openPacedFile(path, size, waitForRead)
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(footerCheckedFile{file})
	if err == nil && readable.Size() != size {
		err = fmt.Errorf("the table has %d bytes, expected %d", readable.Size(), size)
	}
	var reader *sstable.Reader
	if err == nil {
		reader, err = sstable.NewReader(ctx, readable, e.options.MakeReaderOptions())
	}
	if err != nil {
		return errors.Join(err, file.Close())
	}
	return errors.Join(reader.ValidateBlockChecksums(), reader.Close())
}

// pacedFile serves small sequential reads from large ones, and calls waitForRead before each large one.
type pacedFile struct {
	vfs.File
	size         int64
	waitForRead  func(byteCount int) error
	buffer       []byte
	bufferOffset int64
}

// openPacedFile opens the first size bytes of the file at path with direct I/O.
func (e *pebbleEngine) openPacedFile(path string, size int64, waitForRead func(int) error) (*pacedFile, error) {
	file, err := e.files.Open(path)
	if err != nil {
		return nil, err
	}
	return &pacedFile{File: bypassCache(file), size: size, waitForRead: waitForRead}, nil
}

func (f *pacedFile) ReadAt(data []byte, offset int64) (count int, err error) {
	for count < len(data) {
		position := offset + int64(count)
		if position < f.bufferOffset || position >= f.bufferOffset+int64(len(f.buffer)) {
			if err := f.fillBuffer(position); err != nil {
				return count, err
			}
		}
		count += copy(data[count:], f.buffer[position-f.bufferOffset:])
	}
	return count, nil
}

func (f *pacedFile) fillBuffer(offset int64) error {
	if offset < 0 || offset >= f.size {
		return io.EOF
	}
	byteCount := int(min(f.size-offset, ScrubReadBytes))
	if err := f.waitForRead(byteCount); err != nil {
		return err
	}
	if f.buffer == nil {
		f.buffer = make([]byte, min(f.size, ScrubReadBytes))
	}
	count, err := f.File.ReadAt(f.buffer[:byteCount], offset)
	f.buffer, f.bufferOffset = f.buffer[:count], offset
	return err
}
