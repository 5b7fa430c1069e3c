package detect

import (
	"math"
	"time"
)

const (
	// A poll leaps if its rate is over leapTimes that of the poll before.
	leapTimes = 1.4
	// A counter keeps a beat from beatEvidence on. A leap that is off the beat costs offBeat.
	// Errors lose theirs when no evidence is left, since it may have been an appliance's.
	beatEvidence, offBeat = 14, 3
	// A cache has shown its beat after beatKnownAfter polls.
	beatKnownAfter = 128
	// No cache is refreshed less often than slowestBeat.
	slowestBeat = 20 * time.Minute
)

// A beat finds a cached counter by the times of its leaps, whatever it counts and however little.
//
// A device refreshes its totals on a timer. So each poll holds k refreshes or k+1, where k is 0 if the cache is slower than the polls.
// The polls that hold one more are leaps, and the times between them differ by a poll at most.
// Chance gives that once in about as many tries as there are polls between them. This runs Page's CUSUM on those odds.
type beat struct {
	Kept     bool
	Evidence float32
	Rate     float32 // of the last poll
	Leap     float32 // the rise of the last leap
	Period   float32 // from the leap before to that one
	Paused   bool    // that one ended a pause
	Vague    bool    // a rise in Open came after a missed poll, which may have delayed a leap or hidden one
	// Open has the polls from the last leap on, Run the periods that Evidence is of, and Earlier about an hour before those.
	Open, Run, Earlier stretch
}

// A stretch is a counter's rise over so many nanoseconds.
type stretch struct{ Rise, Length float32 }

func (s stretch) rate() float64 { return float64(s.Rise / max(s.Length, 1)) }

// add takes a later stretch, and lets the past fade over anchorMemory.
func (s *stretch) add(later stretch) {
	s.addFading(later, max(1-later.Length/float32(anchorMemory), 0))
}

func (s *stretch) addFading(later stretch, kept float32) {
	s.Rise, s.Length = s.Rise*kept+later.Rise, s.Length*kept+later.Length
}

// take adds a poll, and reports whether that has shown a beat.
// None is found or lost in a fault, whose rate would be taken for the usual one.
func (b *beat) take(rise, elapsed float32, p pace) (found bool) {
	vague := rise > 0 && p.missed(elapsed)
	b.Vague = b.Vague || vague
	pauses := b.Paused && b.Open.Length < pauseRises*p.poll // Then only the end of a pause is a leap, and noise makes none.
	if rise/elapsed > leapTimes*b.Rate && (b.Rate == 0 || !pauses) {
		switch period := b.Open.Length; {
		case p.faulty:
			b.Evidence *= float32(oneIf(b.Kept))
		case b.Vague: // Its period is unknown, so it counts neither way.
		case max(period-b.Period, b.Period-period) > 1.5*p.poll || period > float32(slowestBeat):
			// A poll that is a little late can take a refresh from the next. That moves a leap, but keeps its size.
			moved := b.Rate > 0 && !b.Paused && rise >= leastLeap && within(1+defaultTolerance, float64(rise), float64(b.Leap))
			b.Evidence = max(b.Evidence-offBeat*float32(oneIf(!moved)), 0)
		case within(leapTimes, float64(rise), float64(b.Leap)): // An unlike leap counts neither way, since a fault changes their size.
			b.Evidence = min(b.Evidence+float32(math.Log(float64(max(period/min(p.poll, elapsed), 1)))), 2*beatEvidence)
		}
		if b.Evidence == 0 {
			b.Earlier.add(b.Run)
			b.Run, b.Kept = stretch{}, b.Kept && !p.errors
		}
		if !p.faulty {
			b.Run.add(b.Open)
		}
		shown := !b.Kept && !b.Vague && b.Evidence >= beatEvidence
		if shown && b.hidFault(b.Open.rate(), p) {
			b.Run = b.Open
		}
		found = shown && within(leapTimes, b.Open.rate(), b.Run.rate())
		if !b.Vague {
			b.Leap, b.Period = rise, b.Open.Length
		}
		b.Kept, b.Paused, b.Vague, b.Open = b.Kept || found, b.Rate == 0 && b.Open.Length > 0, vague, stretch{}
	}
	b.Rate, b.Open = rise/elapsed, stretch{b.Open.Rise + rise, b.Open.Length + elapsed}
	return found
}

// hidFault reports whether steady traffic has collapsed to some rate, unseen among the uneven polls of a quick cache.
func (b *beat) hidFault(rate float64, p pace) bool { return !b.Paused && alike*rate < p.most }

// mayHideFall reports whether steady traffic has collapsed, while a cache that is not yet known may make that look like its noise.
func (s *series) mayHideFall(m *metric) bool {
	b, r := &s.Baseline, &s.Reader
	steady := r.Counter && b.Age < beatKnownAfter && m.volume && m.spanned() && m.config.Bad != High && s.use(m) == steadyUse
	return steady && 2*b.Noise > cacheNoise*b.Most && (r.Span.Beat.Kept || r.Span.Mean.Length > spanPolls*r.Interval) &&
		sessionTimes*max(b.Last, 1e9*r.Span.Mean.rate()) < b.Most
}

// usual returns the counter's healthy rate. Errors may have begun to leap only with a fault, so their earlier rate counts if it is lower.
// It must be of so long a time that chance cannot have made it so.
func (b *beat) usual(errors bool) float64 {
	if errors && b.Earlier.Length > 2*b.Period && b.Run.rate()*float64(b.Earlier.Length) >= 2*fewEvents {
		return min(b.Run.rate(), b.Earlier.rate())
	}
	return b.Run.rate()
}

// keepBeat starts a span afresh, for a counter that has some rate and pause, and needs spans of some length.
func (s *span) keepBeat(rate float64, pause, least float32) {
	*s = span{Rate: rate, Before: rate, Pause: pause, Longest: pause, Least: least, Rises: firstRises, Learnt: 1, Beat: s.Beat}
	s.Beat.Kept, s.Beat.Evidence = true, max(s.Beat.Evidence, beatEvidence)
}

// wrongBy is how far from a cached counter's rate a baseline must be to have been learnt from its stale polls.
const wrongBy = 1.2

// followCache mends a counter's baseline by what a window has shown of its cache.
func (s *series) followCache(m *metric, read yield) {
	b, waited := &s.Baseline, min(s.Baseline.Waited+1, WarmUp)
	switch {
	case read.sure && s.Reader.Span.Beat.hidFault(read.cached/1e9, s.pace(m)):
		s.assumeRate(b.Most)
	case read.sure:
		most := b.Most
		if s.assumeRate(read.cached); !s.Reader.Span.Beat.Paused && most > leapTimes*read.cached { // Its uneven polls hid a fall, whose end is no fault.
			b.Former = former{Level: most, Seconds: longestFormer}
		}
	case read.cached > 0 && !s.Inherited && !s.faulty() && !within(wrongBy, read.cached, b.Level):
		s.forgetBaseline()
	case m.spanned() && b.Age >= seeds && b.Age < WarmUp && b.Level < 1 && !s.Inherited && s.Reader.Span.Pause > 0 && s.Reader.Span.Rate*1e9 > leastLeap:
		s.forgetBaseline() // Most of its seeds were stale polls.
	case waited == WarmUp && b.Age >= seeds && b.Age < WarmUp-2 && s.Reader.Span.cached(pace{poll: s.Reader.Interval}):
		// Its warm-up has had few spans, so their noise may be larger than it seems.
		b.Age, b.Noise, b.Wander = WarmUp, max(b.Noise, cacheNoise*b.Level), max(b.Wander, cacheNoise*b.Level/4)
	}
	b.Waited = waited
}

// assumeRate replaces a baseline that was learnt from a cache's uneven polls. Their mean is known, so it needs no second warm-up.
func (s *series) assumeRate(perSecond float64) {
	const assumedSpans = 60
	b := &s.Baseline
	*b = baseline{Last: perSecond, Least: perSecond, Most: perSecond, Noise: cacheNoise * perSecond, Wander: cacheNoise * perSecond / 4, Age: WarmUp, Pace: b.Pace, Sessions: b.Sessions}
	b.move(perSecond)
	b.Lasting.Healthy = spanTally{Spans: assumedSpans, Means: assumedSpans * float32(perSecond)}
	s.Counts[high], s.Counts[low] = count{}, count{}
	s.endExcursions()
}
