package bench

import (
	"context"
	"crypto/rand"
	"errors"
	"os"
	"time"

	"github.com/prometheus/procfs"

	"github.com/corvane-pay/cairn/internal/localnet"
)

// processUsage is what some processes have used since they started.
type processUsage struct {
	// cpuSeconds is their total, and peakMemoryBytes the highest resident size of any one.
	cpuSeconds      float64
	peakMemoryBytes uint64
}

// measureUsage omits the nodes that are not running. Without /proc it returns zeros.
func measureUsage(ctx context.Context, nodes []localnet.Node) (usage processUsage) {
	for _, node := range nodes {
		processID, err := node.FindProcessID(ctx)
		if err != nil {
			continue
		}
		process, err := procfs.NewProc(processID)
		if err != nil {
			continue
		}
		if stat, err := process.Stat(); err == nil {
			usage.cpuSeconds += stat.CPUTime()
		}
		if status, err := process.NewStatus(); err == nil {
			usage.peakMemoryBytes = max(usage.peakMemoryBytes, status.VmHWM)
		}
	}
	return usage
}

// measurePlainWrite returns the time to write and sync byteCount random bytes in
// directory. No copy of that many bytes to that disk is faster.
func measurePlainWrite(directory string, byteCount uint64) (elapsed time.Duration, err error) {
	file, err := os.CreateTemp(directory, "plain-write-")
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, file.Close(), os.Remove(file.Name())) }()
	const blockBytes = 4 << 20
	block := make([]byte, blockBytes)
	_, _ = rand.Read(block) // crypto/rand.Read never returns an error.
	start := time.Now()
	for offset := uint64(0); offset < byteCount; offset += blockBytes {
		if _, err := file.Write(block[:min(byteCount-offset, blockBytes)]); err != nil {
			return 0, err
		}
	}
	err = file.Sync()
	return time.Since(start), err
}
