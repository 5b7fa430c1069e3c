package main

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// A timer's slack is how late the kernel may fire it.
const (
	kernelSlack     = 50 * time.Microsecond
	aggregatorSlack = time.Millisecond
)

// While any goroutine runs, Go's monitor thread naps for 20 µs at a time, which takes a fifth of an aggregator's
// processor time. More slack makes the naps longer. A thread inherits its slack when it starts, and the monitor
// starts before any of the program does, so an aggregator sets it and then runs itself again.
//
// This is in init, which runs on the main thread: only that one holds the signal for its parent's death.
func init() {
	if len(os.Args) < 2 || os.Args[1] != "aggregator" || timerSlack() != kernelSlack {
		return
	}
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(aggregatorSlack), 0, 0, 0) // The next line sees if it failed.
	if program, err := os.Executable(); err == nil && timerSlack() == aggregatorSlack {
		_ = unix.Exec(program, os.Args, os.Environ()) // If it fails, the aggregator only costs more.
	}
}

func timerSlack() time.Duration {
	slack, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0) // It is 0 on failure.
	return time.Duration(slack)
}
