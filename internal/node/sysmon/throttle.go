package sysmon

import (
	"runtime"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"
)

// A slow monitor lets a blocking system call keep its processor for up to 20 ms, which matters only if goroutines wait for one.
// So the monitor is slowed only after minQuietIntervals in each of which at most 1 of lateWaitDivisor waits took maxWait.
const (
	maxWait           = time.Millisecond
	lateWaitDivisor   = 20
	minQuietIntervals = 4
	// minWaitCount excludes an idle process, whose monitor is cheaper than the holder. The runtime samples one wait in eight.
	minWaitCount = 20
)

// minSpareProcessors must remain while every writer is in a system call. Without a processor, a due timer or a
// readable socket makes no goroutine runnable, so that wait is not counted.
const minSpareProcessors = 4

// waitCounts counts the sampled waits of runnable goroutines for a processor.
type waitCounts struct{ total, late uint64 }

func readWaitCounts() (counts waitCounts) {
	samples := []metrics.Sample{{Name: "/sched/latencies:seconds"}}
	metrics.Read(samples)
	histogram := samples[0].Value.Float64Histogram()
	for index, count := range histogram.Counts {
		counts.total += count
		if histogram.Buckets[index] >= maxWait.Seconds() {
			counts.late += count
		}
	}
	return counts
}

// Throttle holds a processor, which it adds to GOMAXPROCS, while the process has work and spare processors. It is not safe for concurrent use.
type Throttle struct {
	// ProcessorCount is GOMAXPROCS without the held processor.
	ProcessorCount int
	// WriterCount is the number of goroutines that often block in system calls.
	WriterCount int

	previous       waitCounts
	quietIntervals int
	isHolding      atomic.Bool
	holder         sync.WaitGroup
}

// Update must be called about four times per second. The caller must call Release at the end.
func (t *Throttle) Update() { t.recordWaits(readWaitCounts()) }

func (t *Throttle) recordWaits(counts waitCounts) {
	total, late := counts.total-t.previous.total, counts.late-t.previous.late
	t.previous = counts
	if t.ProcessorCount < t.WriterCount+minSpareProcessors || total < minWaitCount || late*lateWaitDivisor > total {
		t.Release()
		return
	}
	if t.quietIntervals++; t.quietIntervals != minQuietIntervals || !canHoldProcessor {
		return
	}
	runtime.GOMAXPROCS(t.ProcessorCount + 1)
	t.isHolding.Store(true)
	t.holder.Go(func() {
		for t.isHolding.Load() {
			sleepOnProcessor()
		}
	})
}

// Release returns the monitor and GOMAXPROCS to their normal state.
func (t *Throttle) Release() {
	t.quietIntervals = 0
	if t.isHolding.Swap(false) {
		t.holder.Wait()
		runtime.GOMAXPROCS(t.ProcessorCount)
	}
}
