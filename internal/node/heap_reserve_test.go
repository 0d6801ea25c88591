package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/hugepage"
)

func TestHeapReserveFollowsTheGoalWithinItsLimits(t *testing.T) {
	reserve := heapReserve{maxBytes: 1 << 30}

	require.Zero(t, reserve.countTargetChunks(gcSample{goalBytes: minReservedGoalBytes - 1}))
	require.Equal(t, 512<<20/hugepage.ChunkBytes, reserve.countTargetChunks(gcSample{goalBytes: 256 << 20}))
	require.Equal(t, 1<<30/hugepage.ChunkBytes, reserve.countTargetChunks(gcSample{goalBytes: 4 << 30}))
}

func TestHeapReserveStartsAnewOnlyAfterTheRuntimeHasReturnedMemory(t *testing.T) {
	reserve := heapReserve{chunkCount: 7, releasedBytes: 100}

	reserve.countTargetChunks(gcSample{releasedBytes: 50})
	require.Equal(t, 7, reserve.chunkCount)

	reserve.countTargetChunks(gcSample{releasedBytes: 60})
	require.Zero(t, reserve.chunkCount)
}

func TestHeapReserveTakesAQuarterOfTheSpareCores(t *testing.T) {
	require.Equal(t, 7*time.Millisecond, computeReservePause(time.Millisecond, 0.5))
	require.Positive(t, computeReservePause(time.Millisecond, 32))
}
