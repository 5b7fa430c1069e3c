//go:build !linux

package durable

import "errors"

// Room is known only on Linux.
func Room(string) (free, total uint64, _ error) { return 0, 0, errors.ErrUnsupported }
