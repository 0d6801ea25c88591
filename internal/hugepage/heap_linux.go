package hugepage

import (
	"fmt"
	"runtime"
	"runtime/debug"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// regionBytes is small enough for the kernel's heuristic overcommit check.
const regionBytes = 64 << 20

// regionAddresses lists the regions of AdviseHeap in ascending order. The runtime never unmaps them.
var regionAddresses []uintptr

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
	addresses := make([]uintptr, len(regions))
	for i := range regions {
		regions[i] = make([]byte, regionBytes)
		if err := adviseRange(regions[i]); err != nil {
			return fmt.Errorf("request huge pages for heap region %d: %w", i, err)
		}
		addresses[i] = uintptr(unsafe.Pointer(unsafe.SliceData(regions[i])))
	}
	runtime.KeepAlive(regions)
	slices.Sort(addresses)
	regionAddresses = addresses
	return nil
}

// PopulateHeap makes the chunk of ChunkBytes with the given index resident, without a change of its content. Chunks count from
// the lowest address that AdviseHeap has marked. It returns an error beyond that range, and before Linux 5.14.
func PopulateHeap(chunkIndex int) error {
	const chunksPerRegion = regionBytes / ChunkBytes
	if chunkIndex >= len(regionAddresses)*chunksPerRegion {
		return fmt.Errorf("heap chunk %d is not among the %d marked ones", chunkIndex, len(regionAddresses)*chunksPerRegion)
	}
	address := regionAddresses[chunkIndex/chunksPerRegion] + uintptr(chunkIndex%chunksPerRegion*ChunkBytes)
	if _, _, errno := unix.Syscall(unix.SYS_MADVISE, address, ChunkBytes, unix.MADV_POPULATE_WRITE); errno != 0 {
		return fmt.Errorf("populate heap chunk %d: %w", chunkIndex, errno)
	}
	return nil
}
