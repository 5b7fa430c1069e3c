package clock

import (
	"os"
	"strings"
	"sync/atomic"
	"time"
)

// Boot names this boot of the machine, and says how long ago it was. The name is empty if the system gives none.
func Boot() (id string, uptime time.Duration) {
	if bootID.Load() == nil { // A read that fails, as for want of files, is tried again.
		name, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
		if err != nil {
			return "", sinceBoot()
		}
		bootID.Store(new(strings.TrimSpace(string(name))))
	}
	return *bootID.Load(), sinceBoot()
}

var bootID atomic.Pointer[string]
