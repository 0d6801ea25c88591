package resources

import (
	"math"
	"testing"
	"testing/fstest"
	"time"

	"github.com/stretchr/testify/require"

	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

func TestContainerLimits(t *testing.T) {
	for name, test := range map[string]struct {
		groups        string
		files         map[string]string
		cores         float64
		memoryBytes   int64
		throttledTime time.Duration
	}{
		"no control groups": {cores: math.Inf(1), memoryBytes: math.MaxInt64},
		"version 2 without limits": {
			groups: "0::/\n", files: map[string]string{"cpu.max": "max 100000\n", "memory.max": "max\n"},
			cores: math.Inf(1), memoryBytes: math.MaxInt64,
		},
		"version 2, whose parent has the lower limits": {
			groups: "0::/pod/node\n",
			files: map[string]string{
				"pod/node/cpu.max": "400000 100000\n", "pod/node/memory.max": "2000\n",
				"pod/cpu.max": "50000 100000\n", "pod/memory.high": "1000\n", "pod/cpu.stat": "nr_throttled 2\nthrottled_usec 7\n",
			},
			cores: 0.5, memoryBytes: 1000, throttledTime: 7 * time.Microsecond,
		},
		"version 1, with the group at the mount point": {
			groups: "4:memory:/docker/id\n3:cpuset:/\n2:cpu,cpuacct:/docker/id\n0::/\n",
			files: map[string]string{
				"cpu,cpuacct/cpu.cfs_quota_us": "150000\n", "cpu,cpuacct/cpu.cfs_period_us": "100000\n",
				"cpu,cpuacct/cpu.stat": "throttled_time 9\n", "memory/memory.limit_in_bytes": "3000\n",
			},
			cores: 1.5, memoryBytes: 3000, throttledTime: 9,
		},
		"version 1 without a quota": {
			groups: "1:cpu:/\n", files: map[string]string{"cpu/cpu.cfs_quota_us": "-1\n", "cpu/cpu.cfs_period_us": "100000\n"},
			cores: math.Inf(1), memoryBytes: math.MaxInt64,
		},
	} {
		root := fstest.MapFS{"proc/self/cgroup": {Data: []byte(test.groups)}}
		for path, content := range test.files {
			root["sys/fs/cgroup/"+path] = &fstest.MapFile{Data: []byte(content)}
		}
		container := openContainer(root)
		require.Equal(t, test.cores, container.ReadCPUQuota(), name)
		require.Equal(t, test.memoryBytes, container.ReadMemoryLimit(), name)
		require.Equal(t, test.throttledTime.Seconds(), NewSampler(container).TakeSample(time.Now()).ThrottledSeconds, name)
	}
}

func TestUsageCountsEachSecondOnce(t *testing.T) {
	// The process has used 5 s, of which the kernel has also counted 1 s as interrupts.
	usage := MeasureUsage([]*cairnv1.HostCounters{{SentBytes: 9}, {
		TimeUs: 2e6, ProcessSeconds: 5, TaskSeconds: 4, InterruptSeconds: 2, StolenSeconds: 1, IoWaitSeconds: 1, IdleSeconds: 2,
	}})
	require.Equal(t, Usage{Seconds: 2, NodeSeconds: 5, NetworkSeconds: 1, StolenSeconds: 1, DiskWaitSeconds: 1, IdleSeconds: 2}, usage)
	require.InDelta(t, 0.7, usage.ComputeShare(usage.SumBusySeconds()), 1e-9)
}

func TestSamplerRetainsRecentSamples(t *testing.T) {
	sampler := NewSampler(OpenContainer())
	for second := range int64(maxSamples + 2) {
		sampler.TakeSample(time.Unix(second+1, 0))
	}
	samples := sampler.ListSamples(time.Time{})
	require.Len(t, samples, maxSamples)
	require.EqualValues(t, 3e6, samples[0].TimeUs)
	require.Positive(t, MeasureUsage(samples).NodeSeconds)
	require.Len(t, sampler.ListSamples(time.Unix(maxSamples, 0)), 2)
}
