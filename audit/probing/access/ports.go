package access

import (
	"cmp"
	"math"
	"math/rand/v2"
	"time"
)

// Habits are what healthy ports and their households do.
type Habits struct {
	// Shared is the share of time that every port spends in bursts of loss, which last 0.1 to 3 s.
	// By default each has its own, log-normal about 0.02%, and at most 3%.
	Shared float64
	// Partial has such a burst drop only some pings, from a tenth to all.
	Partial bool
	// OffEvery is the mean time between a household's spells without power, which last an hour on average. By default it has none.
	OffEvery time.Duration
}

// A port is what some lines share.
type port struct{ bursts spells }

// Wire puts each stretch of so many lines on a port.
func Wire(lines []Line, perPort int, habits Habits, seed uint64) {
	const shortest, longest = 0.1, 3
	mean := (longest - shortest) / math.Log(longest/shortest)
	var shared *port
	for i := range lines {
		random := rand.New(rand.NewPCG(^seed, uint64(i)<<1))
		if i%perPort == 0 {
			random := rand.New(rand.NewPCG(^seed, uint64(i)<<1|1))
			share := cmp.Or(habits.Shared, min(0.0002*math.Exp(1.9*random.NormFloat64()), 0.03))
			shared = &port{spells{random: random, gap: mean / share, draw: func(r *rand.Rand) (length, dropped float64) {
				if habits.Partial {
					return spread(r, shortest, longest), 0.1 + 0.9*r.Float64()
				}
				return spread(r, shortest, longest), 1
			}}}
		}
		lines[i].port = shared
		if habits.OffEvery > 0 {
			lines[i].off = &spells{random: random, gap: habits.OffEvery.Seconds(), draw: func(r *rand.Rand) (_, _ float64) { return 3600 * r.ExpFloat64(), 0 }}
		}
	}
}

// lostOnPort reports whether a ping is lost to a burst on the line's port, or because its household is off.
func (l *Line) lostOnPort(at time.Duration) bool {
	if l.off != nil && l.off.covers(at) {
		return true
	}
	return l.PortBursting(at) && l.random.Float64() < l.port.bursts.size
}

// PortBursting is Bursting for the line's port.
func (l *Line) PortBursting(at time.Duration) bool { return l.port != nil && l.port.bursts.covers(at) }
