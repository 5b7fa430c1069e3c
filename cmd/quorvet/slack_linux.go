package main

import (
	"fmt"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// A timer's slack is how late the kernel may fire it.
const (
	kernelSlack = 50 * time.Microsecond
	serverSlack = time.Millisecond
)

// While any goroutine runs, Go's monitor thread naps for 20 µs at a time, which takes a fifth of an aggregator's
// processor time, and a tenth of a collector's. More slack makes the naps longer. A thread inherits its slack when it starts, and the monitor
// starts before any of the program does. Only a privileged process may set another thread's, so any other sets
// its own and runs itself again. That is the last resort, since it undoes what a debugger has set up in the process.
//
// This is in init, which runs on the main thread: only that one holds the signal for its parent's death.
func init() {
	isServer := len(os.Args) > 1 && (os.Args[1] == "aggregator" || os.Args[1] == "collector")
	if !isServer || timerSlack() != kernelSlack || slackenThreads() {
		return
	}
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(serverSlack), 0, 0, 0) // The next line sees if it failed.
	if program, err := os.Executable(); err == nil && timerSlack() == serverSlack {
		_ = unix.Exec(program, os.Args, os.Environ()) // If it fails, the server only costs more.
	}
}

// slackenThreads reports whether it has given every thread a server's slack.
func slackenThreads() bool {
	done := map[string]bool{}
	for { // A thread may start another meanwhile.
		threads, err := os.ReadDir("/proc/self/task")
		i := slices.IndexFunc(threads, func(thread os.DirEntry) bool { return !done[thread.Name()] })
		if i < 0 {
			return err == nil
		}
		id := threads[i].Name()
		if done[id] = true; os.WriteFile("/proc/"+id+"/timerslack_ns", fmt.Append(nil, serverSlack.Nanoseconds()), 0) != nil {
			return false
		}
	}
}

func timerSlack() time.Duration {
	slack, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0) // It is 0 on failure.
	return time.Duration(slack)
}
