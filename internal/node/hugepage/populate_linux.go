package hugepage

import (
	"fmt"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Heap is the address range that AdviseHeap has marked. It is not safe for concurrent use.
type Heap struct {
	// regionAddresses ascends, which is the order in which the runtime uses the regions.
	regionAddresses []uintptr
}

func getAddress(region []byte) uintptr { return uintptr(unsafe.Pointer(unsafe.SliceData(region))) }

// Populate gives physical memory to the first byteCount bytes of the heap, and changes no
// content. The first access to a page can take milliseconds in a virtual machine, so a
// background caller spares the allocating goroutines that wait. It needs Linux 5.14.
func (h *Heap) Populate(byteCount int64) error {
	for index, address := range h.regionAddresses {
		size := min(regionBytes, byteCount-int64(index)*regionBytes)
		if size <= 0 {
			break
		}
		if _, _, errno := unix.Syscall(unix.SYS_MADVISE, address, uintptr(size), unix.MADV_POPULATE_WRITE); errno != 0 {
			return fmt.Errorf("populate heap region %d: %w", index, errno)
		}
	}
	return nil
}
