// Package access is a made-up access network, as probers see it. All that probe a line share its
// bursts of loss, its queue and its modem's limit. It reads no clock, so it serves simulated and real time alike.
//
// Its figures are estimates, and not measurements of any carrier.
package access

import (
	"cmp"
	"math"
	"math/rand/v2"
	"net/netip"
	"time"
)

// A Modem answers Rate pings a second, and can save up to Burst answers. The zero Modem has no limit.
type Modem struct {
	Rate, Burst float64
	// Periodic says that it gets back all its answers at once, in each period that earns them.
	Periodic bool
}

// Modems are the limits that lines have, in equal numbers.
var Modems = []Modem{{Rate: 1, Burst: 5}, {Rate: 1, Burst: 5}, {Rate: 5, Burst: 20}, {Rate: 5, Burst: 60}, {Rate: 10, Burst: 5}, {Rate: 10, Burst: 50}}

// A Mix says what share of lines are of each kind.
type Mix struct {
	Limited, Mute, Queued float64
	// Stated has each line's loss be just what the collector's stated law allows: 1%, in bursts of 250 ms on average.
	Stated bool
	// Longest is the longest harmless burst of loss, if not 3 s.
	Longest time.Duration
}

// Usual is the mix of a real network, as far as it is known.
var Usual = Mix{Limited: 0.12, Mute: 0.03, Queued: 1.0 / 3}

// A Fault loses a share of a line's pings, and delays the rest, from one time until another.
type Fault struct {
	From, Until time.Duration
	Loss        float64
	Delay       time.Duration
	// Back says that it is the answers that are lost, so the modem has spent them.
	Back bool
	// Flap, if set, has it come and go, each for so long. Up, if set, is how long it goes for instead.
	Flap, Up time.Duration
}

// Covers reports whether the fault is in force at some time.
func (f Fault) Covers(at time.Duration) bool {
	return at >= f.From && at < f.Until && (f.Flap == 0 || (at-f.From)%(f.Flap+cmp.Or(f.Up, f.Flap)) < f.Flap)
}

// A Line is one subscriber's. Calls must come in order of time.
type Line struct {
	Modem Modem
	// Mute says that its modem never answers, and Queued that its queue swells now and then.
	Mute, Queued bool
	// Loss is the share of pings that it loses while it is healthy.
	Loss  float64
	Delay time.Duration
	Fault Fault
	// Pings counts those that were sent to it.
	Pings int

	random         *rand.Rand
	single         float64 // the chance of a loss outside a burst
	bursts, swells spells
	port           *port   // or nil
	off            *spells // or nil
	spent          float64 // of the modem's saved answers
	spentAt        time.Duration
}

// spells is a stream of random stretches of time. It has its own random numbers, so probing does not change it.
type spells struct {
	random    *rand.Rand
	gap       float64 // mean seconds between them
	draw      func(*rand.Rand) (seconds, size float64)
	from, end time.Duration
	size      float64
}

func (s *spells) covers(at time.Duration) bool {
	for at >= s.end {
		var length float64
		length, s.size = s.draw(s.random)
		s.from = s.end + seconds(s.random.ExpFloat64()*s.gap)
		s.end = s.from + seconds(length)
	}
	return at >= s.from
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

// spread draws a number whose logarithm is even between those of two others.
func spread(random *rand.Rand, least, most float64) float64 {
	return least * math.Pow(most/least, random.Float64())
}

// New draws a network's lines. A healthy one loses 0.05% to 3% of its pings, four fifths of them in bursts of 0.1 to 3 s.
// Its delay is 5 to 50 ms. A queue swells about every ten minutes, for 2 to 60 s, by up to 1.5 s.
func New(lines int, mix Mix, seed uint64) []Line {
	all := make([]Line, lines)
	for i := range all {
		stream := func(n uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, uint64(i)<<2|n)) }
		r := stream(0)
		l := Line{random: r, Loss: spread(r, 0.0005, 0.03), Delay: seconds(spread(r, 0.005, 0.05)), Queued: r.Float64() < mix.Queued}
		if kind := r.Float64(); kind < mix.Limited {
			l.Modem = Modems[r.IntN(len(Modems))]
		} else {
			l.Mute = kind < mix.Limited+mix.Mute
		}
		const inBursts, shortest = 0.8, 0.1
		longest := cmp.Or(mix.Longest.Seconds(), 3)
		mean := (longest - shortest) / math.Log(longest/shortest)
		l.single = (1 - inBursts) * l.Loss
		l.bursts = spells{random: stream(1), gap: mean / (inBursts * l.Loss), draw: func(r *rand.Rand) (_, _ float64) { return spread(r, shortest, longest), 0 }}
		if mix.Stated {
			l.Loss, l.single = 0.01, 0
			l.bursts.gap, l.bursts.draw = 0.25/l.Loss, func(r *rand.Rand) (_, _ float64) { return 0.25 * r.ExpFloat64(), 0 }
		}
		l.swells = spells{random: stream(2), gap: 600, draw: func(r *rand.Rand) (_, _ float64) { return spread(r, 2, 60), spread(r, 0.05, 1.5) }}
		all[i] = l
	}
	return all
}

// Ping returns what becomes of one that is sent at some time.
func (l *Line) Ping(at time.Duration) (delay time.Duration, answered bool) {
	l.Pings++
	var fault Fault
	if l.Fault.Covers(at) {
		fault = l.Fault
	}
	if l.Mute || l.lostOnPort(at) || l.bursts.covers(at) || l.random.Float64() < l.single {
		return 0, false
	}
	if lost := l.random.Float64() < fault.Loss; lost && !fault.Back || !l.mayAnswer(at) || lost {
		return 0, false
	}
	delay = l.Delay + time.Duration(0.2*l.random.Float64()*float64(l.Delay)) + fault.Delay
	if l.Queued && l.swells.covers(at) {
		delay += seconds(l.swells.size * (0.6 + 0.4*l.random.Float64()))
	}
	return delay, true
}

// Drain takes every answer that a limited modem has at some time, and returns their number.
func (l *Line) Drain(at time.Duration) (taken int) {
	for l.Modem.Rate > 0 && l.mayAnswer(at) {
		taken++
	}
	return taken
}

func (l *Line) mayAnswer(at time.Duration) bool {
	if l.Modem.Rate == 0 {
		return true
	}
	if l.Modem.Periodic {
		at = at.Truncate(seconds(l.Modem.Burst / l.Modem.Rate))
	}
	l.spent, l.spentAt = max(l.spent-(at-l.spentAt).Seconds()*l.Modem.Rate, 0), at
	if l.spent+1 > l.Modem.Burst {
		return false
	}
	l.spent++
	return true
}

// Bursting reports whether a harmless burst of loss is going on, as a liar who watches the line could see.
func (l *Line) Bursting(at time.Duration) bool { return l.bursts.covers(at) }

// Address returns a line's, which is in 10.1.0.0/16.
func Address(line int) netip.Addr {
	return netip.AddrFrom4([4]byte{10, 1, byte(line / 250), byte(1 + line%250)})
}

// LineAt undoes Address.
func LineAt(address netip.Addr) int {
	bytes := address.As4()
	return int(bytes[2])*250 + int(bytes[3]) - 1
}

// StatedLimit is what an operator who knows the modem would give as its ping_limit.
func (l *Line) StatedLimit() float64 { return cmp.Or(l.Modem.Rate, 1000) }

// MeasuredLimit is about what a collector's train of 25 pings a second would find.
func (l *Line) MeasuredLimit() float64 { return min(l.StatedLimit(), 25) }
