package detect

import "math"

// wanderingRun is the least chance that a long run of counts whose rate wanders goes on.
const wanderingRun = 0.3

// wandering reports whether mostly-zero counts come at a rate that wanders. A rate
// that is high for a whole window then lifts all its values, long before the pool sees that happen.
//
// Independent values that reach a score pair up less often than windows reach it.
// Here the smallest counts do too, which rules out bursts, but the largest do not.
// Bursts among strays pass that test as well. Their middling counts pair up at
// least as often as the smallest, and these do so far less often.
func wandering(pairs, peaks *histogram) bool {
	some, all := pairs.atLeast(), peaks.atLeast()
	sticky := func(bin int) float64 { return some[bin] / max(all[bin], 1) }
	independent := func(bin int) bool { return sticky(bin) < all[bin]/peaks.Total }
	small, large := binOf(farScore), startOfTop(&some, 4)
	middling := min(startOfTop(&all, all[small]/10)+1, bins-1)
	// A few pairs may be missing by chance, and a wrong yes would hide a loss of most probes.
	generous := (some[middling] + 3*math.Sqrt(some[middling]) + 3) / max(all[middling], 1)
	return large >= middling && independent(small) && !independent(large) && generous < sticky(small)/1.5
}
