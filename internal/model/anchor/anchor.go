// Package anchor defines what the cluster remembers of a series, and how that is written.
//
// A collector that first meets a line during a fault would learn the fault as normal. So the log holds an
// anchor for each series: its healthy level, as most of its committee measured it.
// aggregator/anchors agrees on them, and collector/memory checks new lines against them.
//
// For a link or a probe, an anchor says whether that has ever worked. During a fault, it also says whether the fault is in
// this series. It takes under 16 bytes. Traffic that stands still in over a quarter of its polls has no level to store.
// A retired line's anchors are kept for 30 days in case it comes back, or for as long as it has an active fault.
package anchor

import (
	"cmp"
	"hash/crc32"
	"math"
	"slices"
	"strings"
)

// A Key tells a line's series apart.
type Key struct {
	Metric string
	// Labels is a checksum of the labels in the series' name, or 0 if it has none.
	Labels uint32
}

// KeyOf returns the key of a series' name, such as ifOperStatus{ifName=dsl0}.
func KeyOf(series string) Key {
	at := strings.LastIndexByte(series, '{')
	if at <= 0 || !strings.HasSuffix(series, "}") {
		return Key{Metric: series[:min(len(series), maxName)]}
	}
	return Key{series[:min(at, maxName)], max(1, crc32.ChecksumIEEE([]byte(series[at:])))}
}

// Compare puts the series of one interface together, so that its labels are written once.
func (k Key) Compare(other Key) int {
	if k.Labels != other.Labels {
		return cmp.Compare(k.Labels, other.Labels)
	}
	return strings.Compare(k.Metric, other.Metric)
}

// An Anchor says how one series measures when it is healthy.
type Anchor struct {
	Key
	Marks Marks
	// Level is in the metric's units, and a counter's is a rate. It counts only if there is a Kind.
	Kind  Kind
	Level float32
	Sizes [SizeCount]float32
}

// A Kind says how samples were read.
type Kind uint8

// A series with NoLevel is judged without one, as a link is, unless it is Pending.
const (
	NoLevel Kind = iota
	Gauge
	Counter
	// Unstated is of a level that an early release stored. It is taken to be in the units in which the series is read now.
	Unstated
)

// Marks is a set of facts about a series.
type Marks uint8

const (
	// Worked says that a probe or link has been up. One that never was is not faulty when it is down.
	Worked Marks = 1 << iota
	// Pending says that the series exists, and that its level is not known.
	Pending
	// Stopped says that its line is judged without it, so nobody need wait for its samples.
	Stopped
	// Blamed says that its line's active fault is in this series.
	Blamed
	// Distrusted says that its committee was evacuated. The anchor may clear a line, but raises no alert.
	Distrusted
	// Unchecked is only in a member's offer. It learnt this level with no anchor to check it against.
	Unchecked
	// Near is never written. A collector sets it if it is where the level was measured from, and so gets no allowance for distance.
	Near
)

// Has reports whether the anchor has any of some marks.
func (a *Anchor) Has(marks Marks) bool { return a.Marks&marks != 0 }

// Mark sets or clears some marks.
func (a *Anchor) Mark(marks Marks, set bool) {
	if a.Marks &^= marks; set {
		a.Marks |= marks
	}
}

// These index Sizes. None is negative, and each is stored to within a tenth.
const (
	// Noise is how far a sample typically lies from the level, and Wander how far the level itself strays.
	Noise = iota
	Wander
	// Below and Above are how far from the level the series has been while it was healthy.
	Below
	Above
	// Strays is the share of healthy samples that are outside their bound.
	Strays
	// Rate is the healthy number of errors a second, if they come one by one.
	Rate
	// Step is that of a quantised series, if it is not lost in the noise.
	Step
	// Former is for how many more seconds it may go back to a level in that range from which it has improved.
	Former
	// Fault is how far a Blamed series was from its level.
	Fault
	// Tolerance is how far a healthy level may move, and Allowance how much further it may be for another collector.
	// They are only in a member's offer.
	Tolerance
	Allowance
	// Span is the seconds over which the rate of a cached counter must be taken, if its beat has shown that.
	Span
	SizeCount
)

// Moved reports whether a fresh anchor differs from a by enough to be worth writing.
// A level may move within its range, and the ends of that by a quarter of the tolerance and of the range.
func (a *Anchor) Moved(fresh *Anchor) bool {
	if a.Key != fresh.Key || a.Marks != fresh.Marks || a.Kind != fresh.Kind {
		return true
	}
	was, is := &a.Sizes, &fresh.Sizes
	apart := func(x, y, near float32) bool { return math.Abs(float64(x)-float64(y)) > float64(near) }
	near, shift := (is[Tolerance]+is[Below]+is[Above])/4, fresh.Level-a.Level
	return apart(shift-is[Below], -was[Below], near) || apart(shift+is[Above], was[Above], near) ||
		apart(was[Noise], is[Noise], max(is[Tolerance]/8, min(was[Noise], is[Noise]))) ||
		was[Former] == 0 && is[Former] > 0 || was[Span] == 0 && is[Span] > 0 || apart(was[Rate], is[Rate], min(was[Rate], is[Rate])/2) ||
		apart(was[Fault], is[Fault], max(is[Tolerance]/4, min(was[Fault], is[Fault])))
}

// AnyMoved is Moved for a line's anchors, which are in order.
func AnyMoved(was, fresh []Anchor) bool {
	for i := range min(len(was), len(fresh)) {
		if was[i].Moved(&fresh[i]) {
			return true
		}
	}
	return len(was) != len(fresh)
}

// Sort puts a line's anchors in the order in which they are written. It keeps one of each key, and MaxSeries in all.
func Sort(anchors []Anchor) []Anchor {
	slices.SortStableFunc(anchors, func(a, b Anchor) int { return a.Compare(b.Key) })
	anchors = slices.CompactFunc(anchors, func(a, b Anchor) bool { return a.Key == b.Key })
	return anchors[:min(len(anchors), MaxSeries)]
}
