package hugepages

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

const hugeSize = 2 << 20

// Gather makes a huge page of each stretch that is wholly resident, for as long as goOn says so. It returns how many
// stretches are then huge. Each new one takes under a millisecond. It does nothing before Linux 6.1, or if huge pages are switched off.
func Gather(goOn func() bool) (huge int) {
	setting, err := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	if err != nil || strings.Contains(string(setting), "[never]") {
		return 0
	}
	pages := make([]byte, max(1, hugeSize/os.Getpagesize()))
	for _, start := range stretches() {
		if !goOn() {
			break
		}
		if !resident(start, pages) {
			continue
		}
		switch _, _, errno := unix.Syscall(unix.SYS_MADVISE, start, hugeSize, unix.MADV_COLLAPSE); errno {
		case 0:
			huge++
		case unix.ENOMEM: // The machine has no huge page to give, and each search for one is dear.
			return huge
		}
	}
	return huge
}

// stretches returns where a huge page could begin, in the memory that is private to this process and is of no file.
func stretches() (starts []uintptr) {
	maps, _ := os.ReadFile("/proc/self/maps") // Without it there are none.
	for line := range strings.Lines(string(maps)) {
		var from, to uintptr
		fields := strings.Fields(line)
		anonymous := len(fields) == 5 || len(fields) > 5 && strings.HasPrefix(fields[5], "[anon:")
		if !anonymous || fields[1] != "rw-p" {
			continue
		}
		if _, err := fmt.Sscanf(fields[0], "%x-%x", &from, &to); err != nil {
			continue
		}
		for start := (from + hugeSize - 1) &^ (hugeSize - 1); start+hugeSize <= to; start += hugeSize {
			starts = append(starts, start)
		}
	}
	return starts
}

// resident reports whether all of a stretch is. pages has a byte for each of its small pages.
func resident(start uintptr, pages []byte) bool {
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, start, hugeSize, uintptr(unsafe.Pointer(&pages[0])))
	return errno == 0 && !slices.ContainsFunc(pages, func(page byte) bool { return page&1 == 0 })
}
