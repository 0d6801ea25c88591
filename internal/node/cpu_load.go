package node

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"

	"github.com/corvane-pay/cairn/internal/lab/cputime"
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
	previous cpuSample
	// These are moving averages. sustainedUtilization is the host's over a longer time.
	processCores, hostUtilization, sustainedUtilization float64
	spareCoresBits                                      atomic.Uint64
}

// cpuSample holds cumulative times. Those of the host cover the CPUs that the
// process may use, and are 0 on a system without /proc.
type cpuSample struct {
	time                              time.Time
	processTime                       time.Duration
	hostBusySeconds, hostTotalSeconds float64
}

func readCPUSample() cpuSample {
	sample := cpuSample{time: time.Now(), processTime: cputime.MeasureProcess()}
	files, err := procfs.NewDefaultFS()
	if err != nil {
		return sample
	}
	process, err := files.Self()
	if err != nil {
		return sample
	}
	// After an error, either of these lists no CPU.
	status, _ := process.NewStatus()
	host, _ := files.Stat()
	for _, index := range status.CpusAllowedList {
		cpu := host.CPU[int64(index)]
		busySeconds := cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ + cpu.Steal
		sample.hostBusySeconds += busySeconds
		sample.hostTotalSeconds += busySeconds + cpu.Idle + cpu.Iowait
	}
	return sample
}

// recordSample updates the estimate for a process that can use at most maxCores.
func (m *cpuMeter) recordSample(sample cpuSample, maxCores float64) {
	previous := m.previous
	m.previous = sample
	if previous.time.IsZero() {
		return
	}
	processCores := float64(sample.processTime-previous.processTime) / float64(sample.time.Sub(previous.time))
	m.processCores += cpuSampleWeight * (processCores - m.processCores)
	if totalSeconds := sample.hostTotalSeconds - previous.hostTotalSeconds; totalSeconds > 0 {
		utilization := min(max((sample.hostBusySeconds-previous.hostBusySeconds)/totalSeconds, 0), 1)
		m.hostUtilization += cpuSampleWeight * (utilization - m.hostUtilization)
		m.sustainedUtilization += sustainedSampleWeight * (utilization - m.sustainedUtilization)
	}
	utilization := max(m.hostUtilization, m.processCores/maxCores, math.SmallestNonzeroFloat64)
	// On a shared host, the process counts on its present share of the busy time, and at least on one core.
	availableCores := max(m.processCores/utilization, 1)
	m.spareCoresBits.Store(math.Float64bits(availableCores * (1 - min(utilization, maxCountedUtilization))))
}

// getSpareCores returns a positive number, which is 1 until there are two samples.
func (m *cpuMeter) getSpareCores() float64 {
	if bits := m.spareCoresBits.Load(); bits != 0 {
		return math.Float64frombits(bits)
	}
	return 1
}
