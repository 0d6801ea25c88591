package hugepage

import (
	"fmt"
	"runtime"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// regionBytes is small enough for the kernel's heuristic overcommit check.
const regionBytes = 64 << 20

func adviseRange(memory []byte) error { return unix.Madvise(memory, unix.MADV_HUGEPAGE) }

// AdviseHeap asks for huge pages in the next heapBytes of the Go heap. The runtime
// does not ask for them, and many systems provide them only on request.
//
// It allocates that range without touching it, marks it, and frees it. The runtime
// reuses the lowest free addresses first, and the mark stays with the mapping.
// Call it at the start of the process, before a memory limit is set.
func AdviseHeap(heapBytes int64) error {
	if heapBytes < regionBytes {
		return nil // Without a region to free, the forced collection only costs time.
	}
	defer debug.FreeOSMemory()
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	regions := make([][]byte, heapBytes/regionBytes)
	for i := range regions {
		regions[i] = make([]byte, regionBytes)
		if err := adviseRange(regions[i]); err != nil {
			return fmt.Errorf("request huge pages for heap region %d: %w", i, err)
		}
	}
	runtime.KeepAlive(regions)
	return nil
}
