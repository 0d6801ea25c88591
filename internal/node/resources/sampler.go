// Package resources reads what the host and the container allow a node, and what it and they have used.
// It may import cputime and the generated API code.
package resources

import (
	"slices"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/corvane-pay/cairn/internal/cputime"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// maxSamples covers about a minute at a node's sampling rate.
const maxSamples = 256

// Sampler retains recent samples of the host's counters. It is safe for concurrent use.
type Sampler struct {
	container *Container
	// quotaDirectory is the control group that has the CPU quota, or "".
	quotaDirectory string

	mutex   sync.Mutex
	samples []*cairnv1.HostCounters
}

// NewSampler returns a Sampler without samples.
func NewSampler(container *Container) *Sampler {
	_, directory := container.findCPUQuota()
	return &Sampler{container: container, quotaDirectory: directory}
}

// TakeSample reads and retains the counters, with the time now. The caller must not modify them.
func (s *Sampler) TakeSample(now time.Time) *cairnv1.HostCounters {
	sample := &cairnv1.HostCounters{TimeUs: now.UnixMicro(), ProcessSeconds: cputime.MeasureProcess().Seconds()}
	readHostCounters(sample)
	if s.quotaDirectory != "" {
		sample.ThrottledSeconds = s.container.readThrottledTime(s.quotaDirectory).Seconds()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.samples = append(s.samples[max(len(s.samples)+1-maxSamples, 0):], sample)
	return sample
}

// ListSamples returns the retained samples that are later than since, oldest first.
func (s *Sampler) ListSamples(since time.Time) []*cairnv1.HostCounters {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(s.samples), func(sample *cairnv1.HostCounters) bool {
		return sample.TimeUs <= since.UnixMicro()
	})
}

// readHostCounters leaves at 0 the counters that the system lacks.
func readHostCounters(sample *cairnv1.HostCounters) {
	files, err := procfs.NewDefaultFS()
	if err != nil {
		return
	}
	process, err := files.Self()
	if err != nil {
		return
	}
	status, _ := process.NewStatus()
	host, _ := files.Stat()
	for _, index := range status.CpusAllowedList {
		cpu := host.CPU[int64(index)]
		sample.TaskSeconds += cpu.User + cpu.Nice + cpu.System
		sample.InterruptSeconds += cpu.IRQ + cpu.SoftIRQ
		sample.IoWaitSeconds += cpu.Iowait
		sample.StolenSeconds += cpu.Steal
		sample.IdleSeconds += cpu.Idle
	}
	// A tunnel or a bridge repeats the traffic of its device, so only the busiest interface counts.
	interfaces, _ := files.NetDev()
	delete(interfaces, "lo")
	for _, counters := range interfaces {
		sample.ReceivedBytes = max(sample.ReceivedBytes, counters.RxBytes)
		sample.SentBytes = max(sample.SentBytes, counters.TxBytes)
	}
	transfers, _ := process.IO()
	sample.WrittenBytes = transfers.WriteBytes
}
