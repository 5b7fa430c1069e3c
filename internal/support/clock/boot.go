package clock

import (
	"os"
	"strings"
	"time"
)

// Boot names this boot of the machine, and says how long ago it was. The name is empty if the system gives none.
func Boot() (id string, uptime time.Duration) {
	name, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return strings.TrimSpace(string(name)), sinceBoot()
}
