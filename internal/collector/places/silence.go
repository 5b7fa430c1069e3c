package places

import (
	"math"
	"time"
)

const (
	// shortestBurst is the least mean length that a place's harmless bursts are taken to have, whatever is stated of its lines'.
	shortestBurst = 250 * time.Millisecond
	// LookEvery is the best time between the looks at a silent place. Closer ones would only find the same burst.
	LookEvery = shortestBurst
	// A longer silenceMemory stakes less on each look, and a shorter one forgets a silence while it lasts.
	silenceMemory = 8 * time.Second
	// mostSilence is a clear fault with some to spare.
	mostSilence = 1e3 / clearAt
)

// A Law is what is stated of a healthy line's pings: the share that may be lost, and the mean length of a burst of loss.
type Law struct {
	Allowed float64
	Burst   time.Duration
}

func (l Law) burst() float64 { return max(l.Burst, shortestBurst).Seconds() }

// Silence is the evidence that a place is dead. Its times are from any one clock. The zero value has none.
type Silence struct {
	e float64
	// at is the time of the last look, and lostAt that of the last sign of a burst, if bursting.
	at, lostAt time.Duration
	bursting   bool
}

// End takes an answer from any of its lines, or anything else that spoils the looks so far.
func (s *Silence) End(at time.Duration) { *s = Silence{at: max(at, s.at)} }

// Prompted says that somebody has chosen this moment for a look. A liar would choose a harmless burst.
func (s *Silence) Prompted(at time.Duration) { s.lostAt, s.bursting = max(at, s.lostAt), true }

// Look takes a ping to a line that was answering, after which nothing at all has answered.
func (s *Silence) Look(sent time.Duration, law Law) {
	if sent < s.at || s.bursting && sent-s.lostAt < LookEvery*4/5 {
		return
	}
	chance := law.Allowed
	if s.bursting {
		chance += math.Exp((s.lostAt - sent).Seconds() / law.burst())
	}
	s.e = min(fade(s.e, kept(sent-s.at, silenceMemory))/min(chance, 1), mostSilence)
	s.at, s.lostAt, s.bursting = sent, sent, true
}

// P returns the p-value of the silence that lasts now.
func (s *Silence) P(now time.Duration) float64 {
	if s.e <= 1 {
		return 1
	}
	return 1 / fade(s.e, kept(now-s.at, silenceMemory))
}

// Settled reports whether more looks would add nothing.
func (s *Silence) Settled() bool { return s.e >= mostSilence/10 }
