// Package cputime reads the CPU time of the process, for the batch interval, load reports and
// benchmarks. It imports no other package of the module.
package cputime

import (
	"syscall"
	"time"
)

// MeasureProcess returns the user and system time that this process has used.
func MeasureProcess() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
