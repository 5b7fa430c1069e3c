package placement

import (
	"iter"
	"math/rand/v2"
)

func shuffle[T any](random *rand.Rand, items []T) {
	random.Shuffle(len(items), func(i, j int) { items[i], items[j] = items[j], items[i] })
}

func sum[T any](items []T, value func(T) int) (total int) {
	for _, item := range items {
		total += value(item)
	}
	return total
}

// runs cuts a list wherever an item is unlike the first of its run.
func runs[T any](items []T, alike func(a, b T) bool) iter.Seq[[]T] {
	return func(yield func([]T) bool) {
		for rest := items; len(rest) > 0; {
			n := 1
			for n < len(rest) && alike(rest[0], rest[n]) {
				n++
			}
			if !yield(rest[:n:n]) {
				return
			}
			rest = rest[n:]
		}
	}
}

func divideUp(a, b int) int { return (a + b - 1) / b }
