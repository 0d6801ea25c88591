package node

import (
	"context"
	"time"

	"github.com/corvane-pay/cairn/internal/async"
	"github.com/corvane-pay/cairn/internal/hugepage"
)

// A rise in load makes the heap grow to its goal within seconds. On a virtual machine the first touch of a huge page takes milliseconds,
// for which a batch waits, and its leader most of all. So the node touches that memory beforehand. See journal/capacity.md.
const (
	// minReservedGoalBytes is the heap goal below which the growth is too short to matter.
	minReservedGoalBytes = 256 << 20
	// reservedGoalFactor covers the rise of the goal itself, as the load fills buffers and indexes.
	reservedGoalFactor = 2
	// maxReservedPercent of GoMemoryBytes stays below the runtime's lowest limit. The runtime does not count these pages until it uses them.
	maxReservedPercent = 40
	// The reserve gets reserveCPUShare of the spare cores, and at most maxReserveCores.
	reserveCPUShare, maxReserveCores = 0.25, 0.9
)

// heapReserve tracks the prefix of the heap that is resident.
type heapReserve struct {
	maxBytes uint64
	// chunkCount is the length of that prefix, in hugepage.ChunkBytes.
	chunkCount    int
	releasedBytes uint64
}

// countTargetChunks returns the length that the prefix should have. It starts anew if the runtime has returned memory to the kernel.
func (r *heapReserve) countTargetChunks(sample gcSample) int {
	if sample.releasedBytes > r.releasedBytes {
		r.chunkCount = 0
	}
	r.releasedBytes = sample.releasedBytes
	if sample.goalBytes < minReservedGoalBytes {
		return 0
	}
	return int(min(reservedGoalFactor*sample.goalBytes, r.maxBytes) / hugepage.ChunkBytes)
}

// computeReservePause returns the wait after a chunk that took workDuration.
func computeReservePause(workDuration time.Duration, spareCores float64) time.Duration {
	return time.Duration(float64(workDuration) * (1/min(reserveCPUShare*spareCores, maxReserveCores) - 1))
}

// populateHeap keeps the heap resident beyond its goal, except during a rejoin. It ends if the kernel cannot do that, which only costs time.
func (n *node) populateHeap(ctx context.Context) error {
	reserve := heapReserve{maxBytes: uint64(min(n.tuning.Runtime.GoMemoryBytes/100*maxReservedPercent, n.tuning.Runtime.HugePageBytes))}
	for async.Sleep(ctx, maintenanceInterval) == nil {
		if set := n.replicas.Load(); set == nil || n.config.Archive || set.IsRejoining() {
			continue
		}
		var pause time.Duration
		for targetCount := reserve.countTargetChunks(readGCSample()); reserve.chunkCount < targetCount; reserve.chunkCount++ {
			startTime := time.Now()
			if err := hugepage.PopulateHeap(reserve.chunkCount); err != nil {
				n.logger.Debug("cannot populate the heap", "error", err)
				return nil
			}
			if pause += computeReservePause(time.Since(startTime), n.cpuMeter.getSpareCores()); pause < time.Millisecond {
				continue
			}
			if async.Sleep(ctx, pause) != nil {
				return nil //nolint:nilerr // The node is stopping.
			}
			pause = 0
		}
	}
	return nil
}
