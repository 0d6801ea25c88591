package hugepage

import (
	"errors"
	"runtime"
	"testing"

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
