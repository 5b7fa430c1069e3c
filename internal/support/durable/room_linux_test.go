package durable

import (
	"testing"

	"golang.org/x/sys/unix"
)

// Some file systems, such as virtiofs, like transfers of 1 MiB and count blocks of 4 KiB.
func TestRoomIsCountedInBlocksAndNotInTransfers(t *testing.T) {
	free, total := roomOf(&unix.Statfs_t{Bsize: 1 << 20, Frsize: 4096, Blocks: 1000, Bfree: 20, Bavail: 10})
	if free != 10*4096 || total != 1000*4096 {
		t.Errorf("%d bytes of %d are free", free, total)
	}
}
