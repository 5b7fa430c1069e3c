package former

import "github.com/quorvet/quorvet/internal/model/lineset"

// union returns the lines of two ascending sets. It changes neither, and may return either.
func union(a, b []uint32) []uint32 {
	if len(a) == 0 {
		return b
	}
	if len(b) == 0 {
		return a
	}
	out := make([]uint32, 0, len(a)+len(b))
	for len(a) > 0 && len(b) > 0 {
		least := min(a[0], b[0])
		out = append(out, least)
		if a[0] == least {
			a = a[1:]
		}
		if b[0] == least {
			b = b[1:]
		}
	}
	return append(append(out, a...), b...)
}

// without returns the lines of one ascending set that are not in another. It may return the first.
func without(a, b []uint32) []uint32 {
	if len(b) == 0 {
		return a
	}
	return lineset.Without(a, b)
}
