package detect

import "math"

const (
	// A beat is known after knownBeats leaps of at least leastLeap that came on time. One that does not costs offBeat.
	knownBeats, mostBeats, offBeat = 16, 64, 8
	leastLeap                      = 20
	// A counter that has missed stalledBeats stands still.
	stalledBeats = 3
	// Its p-value is multiplied by beatCost, so that it takes little of the risk.
	beatCost = 10
)

// A beat is the rhythm of a counter that is refreshed less often than it is polled. Its rate is zero
// in many healthy polls, so only the refreshes that it misses show that it has stopped.
type beat struct {
	Period float32 // usual nanoseconds between its leaps
	Leap   float32 // their usual size
	Still  float32 // nanoseconds for which it has been seen not to rise
	Score  uint8
}

// follow takes a window's samples, which come after one of the given time and value.
func (b *beat) follow(last int64, before float64, samples []sample, at moment, interval float32) {
	for _, one := range samples {
		now := at.timeOf(one)
		if last != 0 { // A gap in the polls is no time seen.
			b.Still += min(float32(now-last), 2*interval)
		}
		if leap := one.value - before; leap > 0 && leap <= MaxValue {
			b.learn(float32(leap), interval)
		}
		last, before = now, one.value
	}
}

// learn takes a leap. A stall is a fault, and teaches nothing, unless the leap makes up for it.
func (b *beat) learn(leap, interval float32) {
	switch onTime := math.Abs(float64(b.Still-b.Period)) <= 1.1*float64(interval)+0.25*float64(b.Period); {
	case b.stalled(interval) && leap/b.Leap < b.Still/b.Period/2:
	case onTime && leap >= leastLeap:
		b.Period, b.Leap = b.Period+(b.Still-b.Period)/knownBeats, b.Leap+(leap-b.Leap)/knownBeats
		b.Score = min(b.Score+uint8(oneIf(b.Still > 1.5*interval)), mostBeats)
	case b.Score > offBeat:
		b.Score -= offBeat
	default:
		*b = beat{Period: b.Still, Leap: leap}
	}
	b.Still = 0
}

func (b *beat) known(interval float32) bool { return b.Score >= knownBeats && b.Period > 1.25*interval }

// missed returns how many leaps are overdue.
func (b *beat) missed(interval float32) float64 {
	if !b.known(interval) {
		return 0
	}
	return math.Floor(float64(max(b.Still-interval, 0) / b.Period))
}

func (b *beat) stalled(interval float32) bool { return b.missed(interval) >= stalledBeats }

// chance returns the p-value of a stall. A healthy counter misses no more than looseShare of its leaps, or its beat would not be known.
func (b *beat) chance(interval float32) float64 {
	return min(1, max(beatCost*math.Pow(looseShare, b.missed(interval)), leastChance))
}

// perSecond returns the counter's mean rate.
func (b *beat) perSecond() float64 { return float64(b.Leap) * 1e9 / float64(b.Period) }

// inheritedBeat is one that another collector knows. If that was alerting, it has stalled until it is seen to rise.
func inheritedBeat(l Baseline, still float32) beat {
	period := float32(min(l.Beat*1e9, float64(longestPeriod)))
	if l.Alerting && l.Now == 0 {
		still = period * mostBeats
	}
	return beat{Period: period, Leap: float32(min(l.Leap, MaxValue)), Still: still, Score: 2 * knownBeats}
}

// stalled reports whether a series is a counter that has stopped leaping.
func (s *series) stalled() bool { return s.Baseline.Beat.stalled(s.Reader.Interval) }
