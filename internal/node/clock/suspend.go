package clock

import (
	"time"

	"golang.org/x/sys/unix"
)

func readSuspendedTime() time.Duration {
	var including, excluding unix.Timespec
	if unix.ClockGettime(clockIncludingSuspension, &including) != nil || unix.ClockGettime(clockExcludingSuspension, &excluding) != nil {
		return 0
	}
	return time.Duration(including.Nano() - excluding.Nano())
}
