package door

import (
	"math"
	"syscall"
)

// capacity returns how many connections may be open, leaving the rest of this
// process's files to its disk and its own dials.
func capacity() int {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return math.MaxInt32
	}
	files := int(min(limit.Cur, math.MaxInt32))
	return files - min(files/4, 400)
}
