package durable

import "golang.org/x/sys/unix"

// Room returns the free and total bytes of a folder's disk.
func Room(dir string) (free, total uint64, _ error) {
	var disk unix.Statfs_t
	err := unix.Statfs(dir, &disk)
	free, total = roomOf(&disk)
	return free, total, err
}

func roomOf(disk *unix.Statfs_t) (free, total uint64) {
	return disk.Bavail * uint64(disk.Frsize), disk.Blocks * uint64(disk.Frsize) // Bsize is only the best size for a transfer.
}
