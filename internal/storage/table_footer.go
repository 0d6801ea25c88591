package storage

import (
	"bytes"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// version5FooterSuffix is the format version 5, little-endian, and Pebble's magic number.
const version5FooterSuffix = "\x05\x00\x00\x00\xf0\x9f\xaa\xb3\xf0\x9f\xaa\xb3"

// footerCheckedFile fails a read of a table footer with format version 5, which the store never writes.
// It is the only columnar version without a footer checksum, and Pebble 2.1.7 panics if a row-based table has it.
type footerCheckedFile struct{ vfs.File }

func (f footerCheckedFile) ReadAt(data []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(data, offset)
	if !bytes.HasSuffix(data[:count], []byte(version5FooterSuffix)) {
		return count, err
	}
	info, statErr := f.Stat()
	if statErr != nil {
		return 0, statErr
	}
	if offset+int64(count) != info.Size() { // A stored value can contain the same bytes.
		return count, err
	}
	return 0, fmt.Errorf("%w: the table footer has format version 5, expected 4", pebble.ErrCorruption)
}
