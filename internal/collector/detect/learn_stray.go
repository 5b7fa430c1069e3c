package detect

import (
	"math"
	"time"
)

// No daily cycle keeps a gauge from its home for a whole day, and the weather moves many lines. This finds the decays that are left.

// A trip of over a day is a fault from strayTolerances, and from strayTimes as far as the other lines go.
// That is unless over strayShare of them are on one, as in a heat wave.
const strayTolerances, strayTimes, strayShare = 5, 2, 0.02

// A record is the furthest that a gauge has been from its home, in tolerances. After its first day, only a clear step beyond that counts.
type record struct {
	Furthest float32
	// Watched is the seconds for which it has been kept, up to a day. Fresh is those that are left of the day after it was last broken.
	Watched, Fresh float32
}

func (r *record) follow(away float32, elapsed time.Duration) {
	seconds, day := float32(elapsed.Seconds()), float32(oneDay.Seconds())
	if r.Watched, r.Fresh = min(r.Watched+seconds, day), max(r.Fresh-seconds, 0); r.Watched < day {
		r.Furthest = max(r.Furthest, away)
	} else if away > r.Furthest+max(1, r.Furthest/4) {
		r.Furthest, r.Fresh = away, day
	}
}

func (r *record) spansADay() bool { return r.Watched == float32(oneDay.Seconds()) }

// trips adds up how far a metric's gauges go from their homes.
type trips struct {
	lines, long int     // that have a home, and that have been away from it for most of a day, or further than ever
	depths      float64 // in tolerances
}

func (all *trips) add(s *series) {
	if c := &s.Baseline.Home.Cycle; s.Baseline.Home.Level > 0 {
		all.lines, all.depths = all.lines+1, all.depths+float64(c.Record.Furthest)
		all.long += int(oneIf((s.awayFor(oneDay*3/4) || c.Record.Fresh > 0) && !c.Trip.Strayed))
	}
}

// awayFor reports whether a gauge is far from its home, and has not been back for some time.
func (s *series) awayFor(span time.Duration) bool {
	c := &s.Baseline.Home.Cycle
	return max(c.Away, -c.Away) >= driftTolerances+1 && c.Trip.Peak != 0 && time.Duration(s.Reader.LastTime-c.Trip.From) >= span
}

// recallStray puts the baseline back at its home if a gauge alone has gone far from there, and stayed away for a day. The other tests then find the fault.
func (s *series) recallStray(m *metric) {
	b, c, all := &s.Baseline, &s.Baseline.Home.Cycle, &m.trips
	if c.Trip.Strayed || m.signed || b.Home.Level <= 0 || !s.awayFor(oneDay) || s.faulty() || m.improves(float64(c.Away)) || all.lines < restlessLines || float64(all.long) > max(strayShare*float64(all.lines), 1) {
		return
	}
	peak, others := math.Abs(float64(c.Trip.Peak)), (all.depths-float64(c.Record.Furthest))/float64(all.lines-1)
	if peak < max(strayTolerances, strayTimes*others, float64(max(c.Swings[high].Peak, c.Swings[low].Peak))+1) {
		return
	}
	if m.erratic { // Its noise may have grown with it.
		b.Noise, b.Wander = min(b.Noise, b.Home.Level), min(b.Wander, b.Home.Level)
	}
	reach := max(others, driftTolerances) * m.settling(b.Home.Level)
	b.move(b.Home.Level)
	b.Least, b.Most, b.Former, c.Trip.Strayed = b.Level-reach, b.Level+reach, former{}, true
}
