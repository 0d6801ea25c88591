//go:build !linux

package node

import "time"

// requestTimeSlice does nothing: only Linux has a time slice per thread.
func requestTimeSlice(time.Duration) error { return nil }
