//go:build !linux

package node

import "time"

// requestTimeSlice does nothing: only Linux has a time slice per thread.
func requestTimeSlice(time.Duration) error { return nil }

// lowerThreadPriority does nothing: only Linux has a nice value per thread.
func lowerThreadPriority(int) error { return nil }
