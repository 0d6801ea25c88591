//go:build !linux

package hugepage

// Heap stands for the range that AdviseHeap marks on Linux.
type Heap struct{}

// Populate does nothing.
func (*Heap) Populate(int64) error { return nil }

// AdviseHeap does nothing: only Linux has transparent huge pages on request.
func AdviseHeap(int64) (*Heap, error) { return &Heap{}, nil }

func adviseRange([]byte) error { return nil }
