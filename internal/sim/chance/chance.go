// Package chance gives the simulator random numbers that have addresses. A
// draw depends only on its path, such as seed, window, line and collector, so
// separate processes agree on it without talking and in any order.
package chance

import (
	"iter"
	"math"

	"gonum.org/v1/gonum/mathext"
)

// A Key is a point in a tree of independent random draws. Any seed is a root.
type Key uint64

// At returns the key's nth child.
func (k Key) At(n uint64) Key {
	return Key(scramble(scramble(uint64(k)+0x9e3779b97f4a7c15) + n))
}

// Named returns the child that a label names.
func (k Key) Named(label string) Key {
	for _, b := range []byte(label) {
		k = k.At(uint64(b))
	}
	return k
}

// Uniform returns the key's draw from the open interval (0, 1).
func (k Key) Uniform() float64 {
	return (float64(k>>12) + 0.5) / (1 << 52)
}

// Below returns the key's draw from 0 to n-1.
func (k Key) Below(n int) int {
	return int(uint64(k) % uint64(n))
}

// Normal returns the key's draw from the standard normal distribution.
func (k Key) Normal() float64 {
	return Sigmas(k.Uniform())
}

// Sample yields each number from 0 to n-1 with probability rate, in ascending
// order, with a key of its own. It costs only what it yields.
func (k Key) Sample(n int, rate float64) iter.Seq2[int, Key] {
	return func(yield func(int, Key) bool) {
		if rate <= 0 {
			return
		}
		scale := 1 / math.Log1p(-min(rate, 1))
		for at, draws := -1.0, uint64(0); ; draws++ {
			key := k.At(draws)
			at += 1 + math.Floor(math.Log(key.Uniform())*scale)
			if at >= float64(n) || !yield(int(at), key.At(0)) {
				return
			}
		}
	}
}

// Tail returns the chance that a standard normal draw exceeds z.
func Tail(z float64) float64 {
	return math.Erfc(z/math.Sqrt2) / 2
}

// Sigmas is the inverse of Tail.
func Sigmas(tail float64) float64 {
	return -mathext.NormalQuantile(tail)
}

// scramble is the finaliser of SplitMix64.
func scramble(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
