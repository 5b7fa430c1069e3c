package clock

import (
	"time"

	"golang.org/x/sys/unix"
)

// timeSuspended returns how long this machine has been suspended since it booted.
// If this thread is stopped between the two readings, that can only make it too small.
func timeSuspended() time.Duration {
	var boot, awake unix.Timespec
	if unix.ClockGettime(unix.CLOCK_BOOTTIME, &boot) != nil || unix.ClockGettime(unix.CLOCK_MONOTONIC, &awake) != nil {
		return 0
	}
	return time.Duration(boot.Nano() - awake.Nano())
}

// sinceBoot includes the time suspended. It returns 0 if that is not known.
func sinceBoot() time.Duration {
	var boot unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &boot)
	return time.Duration(boot.Nano())
}
