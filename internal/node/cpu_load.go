package node

import (
	"math"
	"sync/atomic"

	"github.com/corvane-pay/cairn/internal/node/resources"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

const (
	// maxCountedUtilization bounds the batch interval of a saturated node.
	maxCountedUtilization = 0.85
	// cpuSampleWeight averages about one second of samples, and sustainedSampleWeight four.
	cpuSampleWeight, sustainedSampleWeight = 0.25, 0.0625
)

// cpuMeter estimates the CPU time that the process could still get. Only getSpareCores
// is safe for concurrent use. See docs/internals/backlogs.md#batch-interval.
type cpuMeter struct {
	previous *cairnv1.HostCounters
	// These are moving averages. sustainedUtilization is the host's over a longer time.
	processCores, hostUtilization, sustainedUtilization float64
	// networkUtilization is the part of hostUtilization that is spent in interrupts.
	networkUtilization float64
	spareCoresBits     atomic.Uint64
}

// recordSample updates the estimate for a process that can use at most maxCores.
func (m *cpuMeter) recordSample(sample *cairnv1.HostCounters, maxCores float64) {
	previous := m.previous
	m.previous = sample
	if previous == nil || sample.TimeUs <= previous.TimeUs {
		return
	}
	usage := resources.MeasureUsage([]*cairnv1.HostCounters{previous, sample})
	m.processCores += cpuSampleWeight * (usage.NodeSeconds/usage.Seconds - m.processCores)
	if hasHostCounters := sample.TaskSeconds > 0; hasHostCounters {
		utilization := usage.ComputeShare(usage.SumBusySeconds())
		m.hostUtilization += cpuSampleWeight * (utilization - m.hostUtilization)
		m.networkUtilization += cpuSampleWeight * (usage.ComputeShare(usage.NetworkSeconds) - m.networkUtilization)
		m.sustainedUtilization += sustainedSampleWeight * (utilization - m.sustainedUtilization)
	}
	utilization := max(m.hostUtilization, m.processCores/maxCores, math.SmallestNonzeroFloat64)
	// On a shared host, the process counts on its present share of the busy time, and at least on one core or its quota.
	// Interrupts serve the processes, and do not compete with them for the idle time.
	competingUtilization := max(m.hostUtilization-m.networkUtilization, m.processCores/maxCores, math.SmallestNonzeroFloat64)
	availableCores := max(m.processCores/competingUtilization, min(maxCores, 1))
	m.spareCoresBits.Store(math.Float64bits(availableCores * (1 - min(utilization, maxCountedUtilization))))
}

// getSpareCores returns a positive number, which is 1 until there are two samples.
func (m *cpuMeter) getSpareCores() float64 {
	if bits := m.spareCoresBits.Load(); bits != 0 {
		return math.Float64frombits(bits)
	}
	return 1
}
