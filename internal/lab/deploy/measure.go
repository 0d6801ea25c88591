package deploy

import (
	"bufio"
	"crypto/rand"
	"errors"
	"io"
	"os"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"
)

// copyBlockBytes is the size of each write of a plain copy.
const copyBlockBytes = 4 << 20

// Usage is what a process has used since it started.
type Usage struct {
	CPUSeconds      float64 `json:"cpu_seconds"`
	PeakMemoryBytes uint64  `json:"peak_memory_bytes"`
}

// MeasureUsage returns zeros if the process does not exist, or without /proc.
func MeasureUsage(processID int) (usage Usage) {
	process, err := procfs.NewProc(processID)
	if err != nil {
		return usage
	}
	if stat, err := process.Stat(); err == nil {
		usage.CPUSeconds = stat.CPUTime()
	}
	if status, err := process.NewStatus(); err == nil {
		usage.PeakMemoryBytes = status.VmHWM
	}
	return usage
}

// CopyStream writes one part of a plain copy to output.
type CopyStream func(output io.Writer) error

// MeasurePlainCopy returns the time to write and sync streams concurrently, each
// to a temporary file in directory.
func MeasurePlainCopy(directory string, streams ...CopyStream) (elapsed time.Duration, err error) {
	var files []*os.File
	defer func() {
		for _, file := range files {
			err = errors.Join(err, file.Close(), os.Remove(file.Name()))
		}
	}()
	for range streams {
		file, err := os.CreateTemp(directory, "plain-copy-")
		if err != nil {
			return 0, err
		}
		files = append(files, file)
	}
	start := time.Now()
	var group errgroup.Group
	for index, file := range files {
		group.Go(func() error {
			// The wrapper hides File.ReadFrom, to which bufio would pass a network stream unbuffered.
			output := bufio.NewWriterSize(struct{ io.Writer }{file}, copyBlockBytes)
			return errors.Join(streams[index](output), output.Flush(), file.Sync())
		})
	}
	err = group.Wait()
	return time.Since(start), err
}

// WriteRandomBytes writes byteCount bytes to output, by repeating one random block.
func WriteRandomBytes(output io.Writer, byteCount int64) error {
	block := make([]byte, min(byteCount, copyBlockBytes))
	_, _ = rand.Read(block) // crypto/rand.Read never returns an error.
	for ; byteCount > 0; byteCount -= copyBlockBytes {
		if _, err := output.Write(block[:min(byteCount, copyBlockBytes)]); err != nil {
			return err
		}
	}
	return nil
}
