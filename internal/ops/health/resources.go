package health

import (
	"fmt"
	"time"

	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

const (
	// maxLaggingTime is how long a running node may take to catch up with the others.
	maxLaggingTime = 5 * time.Second
	// Above maxBusyShare or maxLogWriteTime, the CPU or the disk explains why a node does not catch up.
	maxBusyShare    = 0.9
	maxLogWriteTime = 25 * time.Millisecond
)

// DescribeCPU says how much CPU time a node gets, and what takes the rest.
func DescribeCPU(cpu *cairnv1.CpuStatus) string {
	text := fmt.Sprintf("the node uses %.1f of %.3g cores, and its CPUs are %.0f%% busy", cpu.GetProcessCores(), cpu.GetCores(), 100*cpu.GetBusyShare())
	if percent := int(100 * cpu.GetStolenShare()); percent > 0 {
		text += fmt.Sprintf(", with %d%% lost to other guests", percent)
	}
	if cpu.GetThrottledCores() > 0 {
		text += "; its container's quota throttles it"
	}
	return text
}

// explainLag names the resource that a partition lacks. It has too few votes for a comparison with the other members.
func explainLag(cpu *cairnv1.CpuStatus, partition *cairnv1.PartitionStatus) string {
	switch writeTime := time.Duration(partition.LogWriteUs) * time.Microsecond; {
	case cpu.GetBusyShare() > maxBusyShare || cpu.GetProcessCores() > maxBusyShare*cpu.GetCores():
		return "CPU: " + DescribeCPU(cpu)
	case writeTime > maxLogWriteTime:
		return fmt.Sprintf("disk: a log write takes %v", writeTime.Round(time.Millisecond))
	}
	return "its CPUs and its log are not saturated, so check its links and its store"
}
