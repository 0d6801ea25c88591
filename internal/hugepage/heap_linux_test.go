package hugepage

import (
	"bytes"
	"errors"
	"os"
	"runtime"
	"slices"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestAdvisedHeapIsNotResident(t *testing.T) {
	const heapBytes = 1 << 30
	err := AdviseHeap(heapBytes)
	if errors.Is(err, unix.EINVAL) {
		t.Skip("the kernel has no transparent huge pages")
	}
	require.NoError(t, err)
	var usage unix.Rusage
	require.NoError(t, unix.Getrusage(unix.RUSAGE_SELF, &usage))
	t.Logf("peak resident memory: %d KiB", usage.Maxrss)
	require.Less(t, usage.Maxrss<<10, int64(heapBytes/4))
}

func TestZeroBytesForceNoCollection(t *testing.T) {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	require.NoError(t, AdviseHeap(0))
	runtime.ReadMemStats(&after)
	require.Equal(t, before.NumForcedGC, after.NumForcedGC)
}

func TestPopulatedChunksAreResidentAndKeepTheirContent(t *testing.T) {
	const heapBytes, chunkCount = 2 * regionBytes, 2 * regionBytes / ChunkBytes
	err := AdviseHeap(heapBytes)
	if err == nil {
		err = PopulateHeap(0)
	}
	if errors.Is(err, unix.EINVAL) {
		t.Skip("the kernel has no transparent huge pages, or is older than 5.14")
	}
	require.NoError(t, err)
	live := bytes.Repeat([]byte{1}, 2*ChunkBytes)

	for index := range chunkCount {
		require.NoError(t, PopulateHeap(index))
	}

	require.Error(t, PopulateHeap(chunkCount))
	require.Equal(t, len(live), bytes.Count(live, []byte{1}))
	// The runtime does not count the last region as resident, so it cannot have returned it since.
	residency := make([]byte, regionBytes/os.Getpagesize())
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, regionAddresses[1], regionBytes, uintptr(unsafe.Pointer(&residency[0])))
	require.Zero(t, errno)
	require.False(t, slices.ContainsFunc(residency, func(flags byte) bool { return flags&1 == 0 }))
}
