package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestTimeSliceChangesNoOtherAttribute(t *testing.T) {
	expected, err := unix.SchedGetAttr(0, 0)
	if err != nil || expected.Policy != unix.SCHED_NORMAL || expected.Runtime == 0 {
		t.Skip("the kernel has no time slice per thread")
	}
	const slice = 700 * time.Microsecond
	require.NoError(t, requestTimeSlice(slice))
	t.Cleanup(func() { require.NoError(t, requestTimeSlice(0)) })
	actual, err := unix.SchedGetAttr(0, 0)
	require.NoError(t, err)
	expected.Runtime = uint64(slice)
	require.Equal(t, expected, actual)
}
