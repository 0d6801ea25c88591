package clock

import "golang.org/x/sys/unix"

const clockIncludingSuspension, clockExcludingSuspension = unix.CLOCK_BOOTTIME, unix.CLOCK_MONOTONIC
