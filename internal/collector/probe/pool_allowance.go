package probe

import (
	"math"
	"time"
)

// Two limits hold back the extra pings for a place's loss. Both count the line's own probes too, and take it that all members send as many.
//
//   - Some modems count their answers over as much as a minute. A train lasts a few seconds, so it shows only that a modem answers
//     that many pings in such a period. No minute gets more, unless the limit is stated.
//   - A healthy line gets at most healthyLoad in the long run. Finding a fault takes more for a while, which is borrowed and paid back.
const (
	healthyLoad = 1.5 // pings a second, which leaves room under two for the probes that its own losses bring afterwards
	// A committee may borrow so many for a line, and more for each nat of its pool's evidence. A nat costs about a third of that at 2% loss.
	onHunch, forEachNat = 600, 450
	// mostBorrowed keeps a long fault of its own from barring a line for days. Evidence that allows more is a fault's.
	mostBorrowed = 5000
)

// An allowance counts the pings that one member has sent to a line.
type allowance struct {
	minute   minute
	borrowed float64 // by the whole committee, as of the latest ping
	hearsay  minute  // the extra pings that tips on its place have brought, since it last lost any ping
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
	return l.roomInMinute(now) >= thisAndNextTurn && l.borrowed(now) < onHunch+forEachNat*math.Log(e)
}

// roomInMinute returns how many more pings the member's share of this minute has.
func (l *line) roomInMinute(now time.Duration) int {
	if !l.measured {
		return math.MaxInt
	}
	return l.shareOfMinute() - l.pooled.allowance.minute.count(now)
}

// looksAfterTip returns how many probes a tip on the line brings. Liars can tip its place too, and so fill its minute twice.
// If the line has answered as many of those extra pings, the probes get only the room that is left. One is enough to find a silence.
func (l *line) looksAfterTip(now time.Duration) int {
	room := math.MaxInt
	if l.pooled.allowance.hearsay.count(now) >= afterTip {
		room = l.roomInMinute(now)
	}
	// Tips may have caused a recent silence, and must not cause the next. A member's own losses are no hearsay.
	onHearsay := now-l.silences.returnedAt < rest && !l.silences.lostOfLate()
	if l.measured && !l.slowed && onHearsay {
		room = min(room, l.shareOfMinute()-l.account.answers.count(now))
	}
	const nextTurn = 1
	return max(min(afterTip, room-nextTurn), 1)
}
