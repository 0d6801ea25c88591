package resources

import (
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// Usage is what happened between two samples of a host, or the sum of several such intervals.
type Usage struct {
	// Seconds is the length of the intervals.
	Seconds float64 `json:"seconds"`
	// These six divide the time of the CPUs that the process may use. NetworkSeconds is the time in
	// interrupts outside the process, which is mostly that of receiving and sending.
	NodeSeconds           float64 `json:"node_cpu_seconds"`
	NetworkSeconds        float64 `json:"network_cpu_seconds"`
	OtherProcessesSeconds float64 `json:"other_processes_cpu_seconds"`
	StolenSeconds         float64 `json:"stolen_cpu_seconds"`
	DiskWaitSeconds       float64 `json:"disk_wait_cpu_seconds"`
	IdleSeconds           float64 `json:"idle_cpu_seconds"`
	// ThrottledSeconds is the time for which the container's quota kept the process from a CPU.
	ThrottledSeconds float64 `json:"throttled_cpu_seconds"`
	ReceivedBytes    float64 `json:"received_bytes"`
	SentBytes        float64 `json:"sent_bytes"`
	WrittenBytes     float64 `json:"written_bytes"`
}

// MeasureUsage returns the Usage from the first to the last of samples, which are of one process.
func MeasureUsage(samples []*cairnv1.HostCounters) Usage {
	if len(samples) == 0 {
		return Usage{}
	}
	first, last := samples[0], samples[len(samples)-1]
	usage := Usage{
		Seconds:          float64(last.TimeUs-first.TimeUs) / 1e6,
		NodeSeconds:      computeIncrease(first.ProcessSeconds, last.ProcessSeconds),
		StolenSeconds:    computeIncrease(first.StolenSeconds, last.StolenSeconds),
		DiskWaitSeconds:  computeIncrease(first.IoWaitSeconds, last.IoWaitSeconds),
		IdleSeconds:      computeIncrease(first.IdleSeconds, last.IdleSeconds),
		ThrottledSeconds: computeIncrease(first.ThrottledSeconds, last.ThrottledSeconds),
		ReceivedBytes:    computeIncrease(first.ReceivedBytes, last.ReceivedBytes),
		SentBytes:        computeIncrease(first.SentBytes, last.SentBytes),
		WrittenBytes:     computeIncrease(first.WrittenBytes, last.WrittenBytes),
	}
	// The kernel may charge an interrupt to the process that it has interrupted.
	interruptSeconds := computeIncrease(first.InterruptSeconds, last.InterruptSeconds)
	outsideSeconds := max(computeIncrease(first.TaskSeconds, last.TaskSeconds)+interruptSeconds-usage.NodeSeconds, 0)
	usage.NetworkSeconds = min(interruptSeconds, outsideSeconds)
	usage.OtherProcessesSeconds = outsideSeconds - usage.NetworkSeconds
	return usage
}

// computeIncrease returns 0 for a counter that has decreased, as one does when an interface or a CPU is removed.
func computeIncrease[T float64 | uint64](first, last T) float64 {
	return max(float64(last)-float64(first), 0)
}

// Add adds the intervals of other to u.
func (u *Usage) Add(other Usage) {
	u.Seconds += other.Seconds
	u.NodeSeconds += other.NodeSeconds
	u.NetworkSeconds += other.NetworkSeconds
	u.OtherProcessesSeconds += other.OtherProcessesSeconds
	u.StolenSeconds += other.StolenSeconds
	u.DiskWaitSeconds += other.DiskWaitSeconds
	u.IdleSeconds += other.IdleSeconds
	u.ThrottledSeconds += other.ThrottledSeconds
	u.ReceivedBytes += other.ReceivedBytes
	u.SentBytes += other.SentBytes
	u.WrittenBytes += other.WrittenBytes
}

// SumBusySeconds returns the time in which a CPU was not available for more work.
func (u *Usage) SumBusySeconds() float64 {
	return u.NodeSeconds + u.NetworkSeconds + u.OtherProcessesSeconds + u.StolenSeconds
}

// ComputeShare returns cpuSeconds as a part of the time of all CPUs, or 0 if no time has passed.
func (u *Usage) ComputeShare(cpuSeconds float64) float64 {
	if total := u.SumBusySeconds() + u.DiskWaitSeconds + u.IdleSeconds; total > 0 {
		return cpuSeconds / total
	}
	return 0
}
