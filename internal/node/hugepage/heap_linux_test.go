package hugepage

import (
	"bytes"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestAdvisedHeapIsResidentOnlyWherePopulated(t *testing.T) {
	const heapBytes = 1 << 30
	heap, err := AdviseHeap(heapBytes)
	if errors.Is(err, unix.EINVAL) {
		t.Skip("the kernel has no transparent huge pages")
	}
	require.NoError(t, err)
	var usage unix.Rusage
	require.NoError(t, unix.Getrusage(unix.RUSAGE_SELF, &usage))
	t.Logf("peak resident memory: %d KiB", usage.Maxrss)
	require.Less(t, usage.Maxrss<<10, int64(heapBytes/4))

	live := bytes.Repeat([]byte{7}, regionBytes)
	err = heap.Populate(heapBytes / 2)
	if errors.Is(err, unix.EINVAL) {
		t.Skip("the kernel cannot populate pages")
	}
	require.NoError(t, err)
	require.NoError(t, unix.Getrusage(unix.RUSAGE_SELF, &usage))
	require.GreaterOrEqual(t, usage.Maxrss<<10, int64(heapBytes/2))
	require.Less(t, usage.Maxrss<<10, int64(heapBytes))
	require.Equal(t, len(live), bytes.Count(live, []byte{7}))
}
