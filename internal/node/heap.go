package node

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/corvane-pay/cairn/internal/async"
)

const (
	// Every heapInterval, the populated part of the heap grows by at most heapStepBytes.
	heapInterval  = 250 * time.Millisecond
	heapStepBytes = 64 << 20
	// minPopulatedGoalBytes exempts a small heap, which grows rarely and would only waste memory.
	minPopulatedGoalBytes = 1 << 30
	// The populated part exceeds the collector's goal by the share that fragmentation takes,
	// and stays within maxPopulatedPercent of the runtime's memory limit.
	populatedGoalPercent = 105
	maxPopulatedPercent  = 80
	// currentGCFactor multiplies RuntimeOptions.GCPercent once a node with such a heap has caught up.
	currentGCFactor = 2
)

// maintainHeap keeps page faults and most collections away from the batches that the node leads, until ctx
// ends. A joiner leads none, so it keeps a smaller heap.
func (n *node) maintainHeap(ctx context.Context) error {
	samples := []metrics.Sample{
		{Name: "/gc/heap/goal:bytes"}, {Name: "/gc/gomemlimit:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/unused:bytes"}, {Name: "/memory/classes/heap/free:bytes"},
	}
	getBytes := func(index int) int64 { return int64(samples[index].Value.Uint64()) }
	var populatedBytes int64
	for async.Sleep(ctx, heapInterval) == nil {
		metrics.Read(samples)
		if set := n.replicas.Load(); set == nil || set.IsRejoining() || getBytes(0) < minPopulatedGoalBytes {
			continue
		}
		if populatedBytes == 0 {
			debug.SetGCPercent(currentGCFactor * n.tuning.Runtime.GCPercent)
		}
		target := computePopulatedBytes(getBytes(0), getBytes(1), max(populatedBytes, getBytes(2)+getBytes(3)+getBytes(4)))
		if target > populatedBytes && n.heap.Populate(target) != nil {
			break // An older kernel is only slower.
		}
		populatedBytes = target
	}
	return nil
}

// computePopulatedBytes returns the next size of the populated part, of which residentBytes have memory already.
func computePopulatedBytes(goalBytes, limitBytes, residentBytes int64) int64 {
	return min(goalBytes/100*populatedGoalPercent, limitBytes/100*maxPopulatedPercent, residentBytes+heapStepBytes)
}
