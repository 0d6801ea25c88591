package hugepage

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// MapMemory returns size zeroed bytes outside the Go heap, in huge pages if the system has
// them. They take physical memory when first used. The caller frees them with unix.Munmap.
func MapMemory(size int) ([]byte, error) {
	memory, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON|unix.MAP_NORESERVE)
	if err != nil {
		return nil, fmt.Errorf("map %d bytes: %w", size, err)
	}
	_ = adviseRange(memory) // Small pages are only slower.
	return memory, nil
}
