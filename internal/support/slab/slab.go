// Package slab allocates small values side by side, in the order in which they are asked for.
// A loop that visits them in that order then reads memory in order, and the garbage collector has few objects to mark.
package slab

import "slices"

// size is how many values are freed together, once none of them is in use.
const size = 256

// Of is ready to use when zero. It is not safe for concurrent use.
type Of[T any] struct{ free []T }

// New returns a zero value.
func (s *Of[T]) New() *T {
	if len(s.free) == 0 {
		s.free = slices.Grow(s.free, size)
		s.free = s.free[:cap(s.free)]
	}
	value := &s.free[0]
	s.free = s.free[1:]
	return value
}
