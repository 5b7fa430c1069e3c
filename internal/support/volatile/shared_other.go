//go:build !linux

package volatile

import "errors"

// Open fails, since only Linux is known to keep a folder in memory.
func Open(string) (Cell, error) { return nil, errors.ErrUnsupported }
