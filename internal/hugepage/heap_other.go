//go:build !linux

package hugepage

// AdviseHeap does nothing: only Linux has transparent huge pages on request.
func AdviseHeap(int64) error { return nil }

func adviseRange([]byte) error { return nil }
