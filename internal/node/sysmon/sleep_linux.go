package sysmon

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const canHoldProcessor = true

// maxSleep bounds the delay of Release, and that of a garbage collection under GODEBUG=asyncpreemptoff=1.
const maxSleep = 20 * time.Millisecond

// sleepOnProcessor sleeps without telling the runtime, which therefore treats the goroutine like one that computes.
// Its preemption signal ends the sleep, and the goroutine yields in this function's prologue at the next call.
//
//go:noinline
func sleepOnProcessor() {
	duration := unix.NsecToTimespec(int64(maxSleep))
	_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&duration)), 0, 0) // The only error is EINTR.
}
