//go:build !linux

package storage

import "github.com/cockroachdb/pebble/v2/vfs"

// bypassCache returns file itself: direct I/O is used only on Linux.
func bypassCache(file vfs.File) vfs.File { return file }
