//go:build !linux

package hugepage

import "errors"

// AdviseHeap does nothing: only Linux has transparent huge pages on request.
func AdviseHeap(int64) error { return nil }

func adviseRange([]byte) error { return nil }

// PopulateHeap returns errors.ErrUnsupported.
func PopulateHeap(int) error { return errors.ErrUnsupported }
