package node

import (
	"fmt"
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// requestTimeSlice sets the scheduler's time slice for the process's threads, from which
// later ones inherit it. It needs no privilege. Linux ignores it before version 6.12.
func requestTimeSlice(slice time.Duration) error {
	threads, err := os.ReadDir("/proc/self/task")
	if err != nil {
		return err
	}
	for _, thread := range threads {
		threadID, err := strconv.Atoi(thread.Name())
		if err == nil {
			err = setThreadTimeSlice(threadID, slice)
		}
		if err != nil {
			return fmt.Errorf("set the time slice of thread %s: %w", thread.Name(), err)
		}
	}
	return nil
}

// setThreadTimeSlice keeps the nice value, and leaves a thread with another policy unchanged.
func setThreadTimeSlice(threadID int, slice time.Duration) error {
	attributes, err := unix.SchedGetAttr(threadID, 0)
	if err != nil || attributes.Policy != unix.SCHED_NORMAL {
		return err
	}
	attributes.Runtime = uint64(slice)
	return unix.SchedSetAttr(threadID, attributes, 0)
}
