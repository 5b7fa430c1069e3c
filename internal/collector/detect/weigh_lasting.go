package detect

import (
	"cmp"
	"math"
	"time"
)

const (
	// errorSpan is the time over which errors are added up, unless the config states another.
	errorSpan = time.Minute
	// A series is tested once it has had firstSpans. Its usual rate follows about spanMemory of them.
	firstSpans, spanMemory = 10, 240
	// It takes loneSpans to show that even one error after a clean span is unusual.
	loneSpans = 32
	// A healthy spell begins in a span with a chance of at most spellBegins, and runs on into the next with one of at most spellGoesOn.
	// Both are beyond the series' own share of bad spans. A fault spoils faultySpans of them.
	spellBegins, spellGoesOn, faultySpans = 0.12, 0.25, 0.85
	// After cleanSpans in a row a fault no longer alerts, and one that had no gaps has ended. Only then is any span learnt.
	cleanSpans = 3
	// A line is taken to have no errors in at most mostSpotless of its spans. Under leastSpotless, a fault would hardly change that.
	leastSpotless, mostSpotless = 0.4, 0.98
	// The p-value is multiplied by lastingCost, so that it takes little of the risk.
	lastingCost = 10
	// A window with leastBurst errors has had a burst. Each lesser one leaves burstKept of it in mind.
	leastBurst, burstKept = 5, 0.75
	// Errors are unbroken once unbrokenPolls in a row have each had over a part in breakBy of their mean.
	// After a break they are so again with resumedPolls, or are taken to come in bursts after brokenSpans.
	unbrokenPolls, breakBy, resumedPolls, brokenSpans = 20, 8, 6, 10
)

// A lasting test finds a rise of errors that is too slight for single polls to show, but outlasts any spell.
// It adds them up over spans that do not overlap, and runs Page's CUSUM on how many of those are past the tolerance.
type lasting struct {
	Sum, Values, Seconds float32 // of the open span
	Last                 float32 // the mean of the span before
	// Waiting has the spans since the series was last clean, with no Evidence. They may be a fault's first, so they are not yet part of Healthy.
	Healthy, Waiting spanTally
	Evidence         float32
	Clean            uint8 // spans in a row, up to cleanSpans
	Gaps             bool  // its bad spans have had clean ones between them
	Found            bool  // it has alerted
	// Quiet is the seconds since a window was past the tolerance, and Pause how many usually are while there is Evidence.
	Quiet, Pause float32
	// Burst is the most errors that such windows have lately had. BetweenBursts says that those were many, and that the last window had far fewer.
	Burst         float32
	BetweenBursts bool
	// WhileDead is the recent mean of the spans in which its line has been dead, and 0 while that works.
	WhileDead float32
	// Level is the recent mean of the Polls since the last that had far fewer errors.
	Level float32
	Polls uint8
	// Broken is for how many more spans a bad one may be a harmless burst after a repair, so that the evidence is in doubt.
	Broken uint8
	// Often is the evidence that more spans have errors than a healthy line's may, and Errored says that the last one had any.
	Often   float32
	Errored bool
}

// A spanTally adds up spans, their means, and how many were past the tolerance or had no errors.
type spanTally struct{ Spans, Means, Bad, Spotless float32 }

func (l *lasting) usual() float64 { return float64(l.Healthy.Means / max(l.Healthy.Spans, 1)) }

// quiet reports whether a dead line has far fewer errors than it had while it worked.
func (l *lasting) quiet() bool { return float64(l.WhileDead) <= l.usual()/2 }

// breaks takes a window's values, and reports whether errors that came in every poll have stopped. Few is too small a mean to show that.
func (l *lasting) breaks(values []float64, few float64) (broke bool) {
	for _, v := range values {
		v := float32(min(max(v, 0), math.MaxUint32))
		if breakBy*v <= l.Level {
			if l.Polls == unbrokenPolls && l.Level >= float32(few) {
				broke, l.Broken = true, brokenSpans
			}
			l.Polls, l.Level = 0, l.Level*float32(oneIf(l.Broken > 0))
			continue
		}
		if l.Polls = min(l.Polls+1, unbrokenPolls); v > breakBy*l.Level {
			l.Polls = 1
		}
		l.Level, l.Broken = l.Level+(v-l.Level)/float32(l.Polls), l.Broken*uint8(oneIf(l.Polls < resumedPolls))
	}
	return broke
}

// take adds a window's values, which cover so much time. A counter's are rates.
func (l *lasting) take(m *metric, values []float64, elapsed time.Duration, counter, dead bool) {
	sum := 0.0
	for _, v := range values {
		sum += min(max(v, 0), math.MaxUint32)
	}
	if l.Sum += float32(sum); l.Evidence > 0 {
		l.notePause(l.past(m, sum/float64(len(values))), float32(elapsed.Seconds()))
	}
	l.Values, l.Seconds = l.Values+float32(len(values)), l.Seconds+float32(elapsed.Seconds())
	if l.Values == 0 || l.Seconds < 0.95*float32(cmp.Or(m.config.Span, errorSpan).Seconds()) {
		return
	}
	errors := l.Sum
	if counter {
		errors *= l.Seconds / l.Values
	}
	l.Last, l.Sum, l.Values, l.Seconds = l.Sum/l.Values, 0, 0, 0
	l.Broken = max(l.Broken, 1) - 1
	l.WhileDead = (l.WhileDead + (l.Last-l.WhileDead)/4) * float32(oneIf(dead))
	if !dead || !l.quiet() {
		lone := math.Round(float64(errors)) == 1 && l.Clean > 0 && l.Healthy.Spans < loneSpans
		l.weigh(m, !lone && l.past(m, float64(l.Last)))
	}
}

// past reports whether a mean is past the tolerance.
func (l *lasting) past(m *metric, mean float64) bool {
	return l.Healthy.Spans > 0 && mean > l.usual()+m.tolerance(l.usual())
}

// notePause takes a window. A pause that is far longer than the fault's others may have been its repair, and the errors after it a harmless burst.
func (l *lasting) notePause(bad bool, seconds float32) {
	if !bad {
		l.Quiet += seconds
		return
	}
	longest := 2*heldGaps*l.Pause + 2*seconds
	if l.Found && l.Quiet > longest {
		l.Broken = max(l.Broken, cleanSpans)
	}
	l.Quiet, l.Pause = 0, l.Pause+(min(l.Quiet, longest)-l.Pause)/pauseMemory
}

// paused reports whether the errors have stopped for much longer than the fault's usually do. Its evidence may then be of the past alone.
func (l *lasting) paused() bool {
	return l.Quiet > heldGaps*l.Pause || l.Clean > uint8(oneIf(l.Gaps)) || l.Broken > 0
}

// noteBurst takes a window's values, which cover so many seconds if they are rates, or else 0.
// Once a burst is over, only time can tell whether another will come or the line is repaired.
func (l *lasting) noteBurst(m *metric, values []float64, seconds float64) {
	sum := 0.0
	for _, v := range values {
		sum += min(max(v, 0), math.MaxUint32)
	}
	mean := sum / float64(len(values))
	errors := float32(cmp.Or(mean*seconds, sum))
	if l.past(m, mean) {
		l.Burst = max(errors, burstKept*l.Burst)
	}
	l.BetweenBursts = l.Burst >= leastBurst && breakBy*errors <= l.Burst
}

func (l *lasting) weigh(m *metric, bad bool) {
	h, w := &l.Healthy, &l.Waiting
	w.Spans, w.Means, w.Bad = w.Spans+1, w.Means+l.Last, w.Bad+float32(oneIf(bad))
	l.countErrored(m)
	young := h.Spans < 2*firstSpans // Its usual rate may be far too low by chance.
	l.Gaps = l.Gaps || bad && l.Clean > 0 && l.Clean < cleanSpans && l.Evidence > 0
	if h.Spans >= firstSpans && !m.config.Tolerance.Stated {
		healthy := spellBegins
		if l.Clean == 0 {
			healthy = spellGoesOn
		}
		healthy += (1 - healthy) * float64((1.25*h.Bad+2)/h.Spans)
		l.Evidence = betOn(faultySpans, min(healthy, faultySpans)).add(l.Evidence, oneIf(bad))
	}
	if l.Clean = min(l.Clean+1, cleanSpans) * uint8(oneIf(!bad)); l.Clean == cleanSpans {
		l.Evidence, l.Found = min(l.Evidence, keptEvidence), l.Found && l.Gaps
	}
	if l.Found = l.Found && l.Evidence > 0 || l.chance() <= alertAt; l.Found || l.Evidence >= keptEvidence || l.Often >= risingEvidence {
		*w = spanTally{}
	} else if l.Evidence >= signEvidence && !young { // They may be a fault's, so they never raise the usual rate.
		w.Means = w.Spans * float32(l.usual())
	}
	if l.Evidence > 0 {
		return
	}
	l.Gaps, l.Quiet, l.Pause = false, 0, 0
	if l.Clean == cleanSpans && l.Often == 0 || young {
		kept := max(1-w.Spans/spanMemory, 0.5)
		*h, *w = spanTally{h.Spans*kept + w.Spans, h.Means*kept + w.Means, h.Bad*kept + w.Bad, h.Spotless*kept + w.Spotless}, spanTally{}
	}
}

// countErrored takes a span into the search for bursts that come too often. Their sizes vary too much to show that soon.
// How bursts cluster is only a guess, so this evidence can make a line blind, but raises no alert.
func (l *lasting) countErrored(m *metric) {
	h, errored, followsErrors := &l.Healthy, l.Last > 0, l.Errored
	l.Errored = errored
	if !errored {
		l.Waiting.Spotless++
	}
	spotless := min(float64((h.Spotless-2)/max(h.Spans, 1)), mostSpotless)
	if h.Spans < loneSpans || spotless < leastSpotless || m.config.Tolerance.Stated {
		l.Often = 0
		return
	}
	healthy, faulty := 1-math.Pow(spotless, healthyTimes), 1-math.Pow(spotless, faultTimes)
	if followsErrors { // The same burst may be going on.
		healthy = max(healthy, 2*spellGoesOn)
	}
	l.Often = min(betOn(faulty, healthy).add(l.Often, oneIf(errored)), keptEvidence)
}

// yield is for a window in which single polls alert. The fault is theirs to end, which is quicker, unless spans had found it first.
func (l *lasting) yield() {
	if l.Sum, l.Values, l.Seconds, l.Waiting, l.Gaps = 0, 0, 0, (spanTally{}), false; !l.Found {
		l.Clean, l.Evidence = cleanSpans, min(l.Evidence, signEvidence)
	}
}

func (l *lasting) chance() float64 {
	if l.Evidence == 0 || l.Clean >= cleanSpans {
		return 1
	}
	return min(1, lastingCost*math.Exp(-float64(l.Evidence)))
}

// resumeLasting is for a fault that another collector has found. If its errors are too few for single polls, spans must hold it here too.
// It may have been repaired since, so it waits for an error.
func (s *series) resumeLasting(m *metric) {
	b, y := &s.Baseline, s.lastReference(m)
	if !m.errors() || m.config.Tolerance.Stated || !y.events || b.Last > fewEvents*y.step {
		return
	}
	b.Lasting = lasting{Healthy: spanTally{Spans: loneSpans, Means: finite(loneSpans * b.Level)}, Evidence: mostEvidence, Quiet: 1, Found: true}
}
