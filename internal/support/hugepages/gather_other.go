//go:build !linux

package hugepages

// Gather does nothing here.
func Gather(func() bool) (huge int) { return 0 }
