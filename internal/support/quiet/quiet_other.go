//go:build !linux || race

package quiet

import "io"

// of changes nothing here. The race detector learns the order of events from the ordinary calls.
func of(f file) io.ReadWriter { return f }
