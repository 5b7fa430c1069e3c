package probe

import (
	"math"
	"math/bits"
	"time"
)

// Two limits hold back the extra pings for a place's loss. Both count the line's own probes too, and take it that all members send as many.
//
//   - Some modems count their answers over as much as a minute. A train lasts a few seconds, so it shows only that a modem answers
//     that many pings in such a period. No minute gets more, unless the limit is stated.
//   - A healthy line gets at most healthyLoad in the long run. Finding a fault takes more for a while, which is borrowed and paid back.
const (
	healthyLoad = 1.9 // pings a second
	// A committee may borrow so many for a line, and more for each nat of its pool's evidence. A nat costs about half that at 2% loss.
	onHunch, forEachNat = 600, 300
	// mostBorrowed keeps a long fault of its own from barring a line for days. Evidence that allows more is a fault's.
	mostBorrowed = 5000
)

// An allowance counts the pings that one member has sent to a line.
type allowance struct {
	minute   minute
	borrowed float64 // by the whole committee, as of the latest ping
}

// charge takes a ping to a line.
func (l *line) charge(now time.Duration) {
	a := &l.pooled.allowance
	a.borrowed = min(l.borrowed(now)+float64(l.Seats), mostBorrowed)
	if l.pooled.pool.scatter.Settled() { // It is not healthy.
		a.borrowed = 0
	}
	a.minute.add(now)
}

func (l *line) borrowed(now time.Duration) float64 {
	a := &l.pooled.allowance
	return max(a.borrowed-healthyLoad*(now-a.minute.at).Seconds(), 0)
}

// affords reports whether a line may have an extra ping, while its pool's loss has some e-value.
func (l *line) affords(now time.Duration, e float64) bool {
	const thisAndNextTurn = 2
	inMinute := bits.OnesCount64(l.pooled.allowance.minute.asOf(now)) + thisAndNextTurn
	if l.measured && float64(inMinute*l.Seats) > l.rate*l.calendar().length.Seconds() {
		return false
	}
	return l.borrowed(now) < onHunch+forEachNat*math.Log(e)
}

// A minute has a bit for each ping that a member has lately sent to a line. The lowest is that of the second at.
type minute struct {
	pings uint64
	at    time.Duration
}

// asOf returns the bits at a later time.
func (m minute) asOf(now time.Duration) uint64 {
	const sixtyAndOne = 1<<61 - 1 // A minute that begins within a second touches so many.
	return m.pings << (now/time.Second - m.at/time.Second) & sixtyAndOne
}

// add takes a ping. A second one in the same second takes the latest bit that is free.
func (m *minute) add(now time.Duration) {
	pings := m.asOf(now)
	m.pings, m.at = pings|(pings+1), now
}
