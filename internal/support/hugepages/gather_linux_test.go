package hugepages

import (
	"os"
	"slices"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/quorvet/quorvet/internal/support/must"
)

func TestGatheringKeepsTheBytesAndMakesNothingResident(t *testing.T) {
	pagemap, err := os.Open("/proc/self/pagemap")
	if err != nil {
		t.Skip(err)
	}
	defer pagemap.Close()
	mapped := must.Get(unix.Mmap(-1, 0, 3*hugeSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS))
	defer unix.Munmap(mapped) //nolint:errcheck // It was mapped.
	skipped := -uintptr(unsafe.Pointer(&mapped[0])) % hugeSize
	memory := mapped[skipped:][:2*hugeSize]
	whole, holed := uintptr(unsafe.Pointer(&memory[0])), uintptr(unsafe.Pointer(&memory[hugeSize]))
	for i := range memory {
		memory[i] = byte(i % 251)
	}
	hole := len(memory) - os.Getpagesize()
	must.Do(unix.Madvise(memory[hole:], unix.MADV_DONTNEED))

	Gather(func() bool { return true })
	if !slices.Contains(stretches(), whole) || !resident(pagemap, whole) || resident(pagemap, holed) {
		t.Errorf("the whole stretch is resident: %v; the one with a hole is: %v", resident(pagemap, whole), resident(pagemap, holed))
	}
	for i, b := range memory[:hole] {
		if b != byte(i%251) {
			t.Fatalf("byte %d has changed", i)
		}
	}
}
