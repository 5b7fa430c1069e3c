package hugepages

import (
	"encoding/binary"
	"fmt"
	"os"
	"slices"
	"strings"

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
	pagemap, err := os.Open("/proc/self/pagemap") // The call mincore would do too, but systemd's usual filter kills for it.
	if err != nil {
		return 0
	}
	defer pagemap.Close()
	for _, start := range stretches() {
		if !goOn() {
			break
		}
		if !resident(pagemap, start) {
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

// resident reports whether all of a stretch is. The page map has a word for each small page.
func resident(pagemap *os.File, start uintptr) bool {
	const present, wordSize = 1 << 63, 8
	var room [wordSize * hugeSize / 4096]byte
	page := os.Getpagesize()
	words := room[:wordSize*hugeSize/page]
	if _, err := pagemap.ReadAt(words, int64(start)/int64(page)*wordSize); err != nil {
		return false
	}
	for word := range slices.Chunk(words, wordSize) {
		if binary.NativeEndian.Uint64(word)&present == 0 {
			return false
		}
	}
	return true
}
