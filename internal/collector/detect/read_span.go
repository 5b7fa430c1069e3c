package detect

import (
	"cmp"
	"math"
	"time"
)

const (
	// A pause that ends in a rise of under leastLeap is no cache's, unless it keeps a beat: it may be an idle line's keepalive.
	leastLeap = 1000
	// A count of under fewEvents may be far from its mean by chance.
	fewEvents = 20
	// A line that is often idle, at random, may be so for a night.
	longestIdle = 12 * time.Hour
	// longestCache is the longest pause that is expected of a counter whose own are not known yet.
	longestCache = 5 * time.Minute
	// A counter's usual pause follows about pauseRises of its rises, and its longest fades over longestRises.
	// It may still show a cache in its firstRises.
	pauseRises, longestRises, firstRises = 16, 128, 3
	// The time of a refresh is known only to within a poll. That makes a rate at most alike times wrong, and spanPolls make it good enough.
	alike, spanPolls = 3, 3
	// cacheNoise is the least noise that this leaves in a span, as a share of its rate.
	cacheNoise = 0.08
)

// A span is the stretch of time over which a counter's rate is taken. Spans do not overlap.
//
// A counter that rises at every poll has a span for each, unless the config states a longer one. But many devices
// refresh their totals less often than they are polled, or now and then repeat one. Such a stale poll says nothing of the rate.
// So a span ends at a poll at which the total has risen, or else with a rate of zero when that rise is overdue.
// Times are in nanoseconds, and rates are for each nanosecond.
type span struct {
	Rise, Length float64 // of the open span
	Rate         float64 // of the last span that had a rise, or 0 if polls have been missed since
	Before       float64 // the rate of the last rise alone, over the pause before it too
	Mean         stretch // about its last pauseRises
	Still        float32 // since the total last rose
	Untold       float32 // the part of Still that no rate of zero has covered
	// Pause is for how long the total usually stands still before it rises, and Longest the most that it has lately.
	Pause, Longest float32
	Rises, Learnt  uint8 // up to firstRises, and pauses up to pauseRises
	Beat           beat
	// Least is the span that a beat has shown the counter to need. It takes the place of a stated one while the beat is kept.
	Least float32
	// Midway says that the open span began between two refreshes, so its first rise is of a longer time.
	Midway bool
	// Silence is its longest short pause of about a day. A household's is still expected after a session, in which Longest fades.
	Silence float32
}

// A reading is a span that has ended.
type reading struct {
	perSecond float64
	length    time.Duration
	// cached is the counter's rate a second if it has only now shown that it is cached, so that its earlier rates were wrong.
	// It may be set while the span goes on.
	cached float64
	// sure says that a beat has shown it, so that rate is the mean of many polls.
	sure bool
}

// A pace is what is expected of a counter.
type pace struct {
	poll, stated float32 // the usual time between polls, and the span that the config states, or 0
	faulty       bool    // it has lately had a fault, which a pause may belong to
	errors       bool    // it counts errors, which pause by themselves
	silence      float32 // see silentFor
	usual, noise float64 // its baseline's rate, or 0
	most         float64 // the highest that it has had, if it is steady traffic, or else 0
}

func (s *series) pace(m *metric) pace {
	return pace{
		stated: float32(m.config.Span), faulty: s.Fault.Probation > 0, errors: !m.spanned(), silence: s.silentFor(m),
		usual: s.Baseline.Level / 1e9, noise: s.Baseline.Noise / 1e9,
		most: s.Baseline.Most / 1e9 * oneIf(m.spanned() && m.config.Bad != High && !m.erratic && s.use(m) <= steadyUse),
	}
}

func (p pace) polled(every float32) pace {
	p.poll = every
	return p
}

// missed reports whether a poll came so long after the one before that another was due between them.
func (p pace) missed(elapsed float32) bool { return 3*elapsed > 4*p.poll }

// take adds a poll's rise, and the time since the poll before. It returns the span that this ends, if any.
func (s *span) take(rise, elapsed float64, p pace) (_ reading, ended bool) {
	if s.Beat.take(float32(min(rise, math.MaxUint64)), float32(elapsed), p) && p.stated == 0 {
		usual := s.Beat.usual(p.errors)
		least := float32(min(2*fewEvents/usual, float64(slowestBeat)) * oneIf(!p.errors))
		s.keepBeat(s.Beat.Run.rate(), s.Still, max(s.Still, p.poll, least))
		if !p.errors && within(1+defaultTolerance, usual, p.usual) && p.noise <= cacheNoise*usual { // Its baseline is good already.
			return reading{}, false
		}
		return reading{cached: max(usual*1e9, math.SmallestNonzeroFloat32), sure: true}, false
	}
	p.stated = s.needed(p.stated)
	if s.Length += elapsed; rise > 0 {
		return s.rose(rise, elapsed, p)
	}
	first := s.Still == s.Untold
	s.Still, s.Untold = s.Still+float32(elapsed), s.Untold+float32(elapsed)
	few := s.Untold < p.stated-p.poll/2 && s.Rate*float64(s.Untold) < fewEvents // So few were due that it may be chance.
	wait := s.patience(p) + p.poll*float32(oneIf(first && s.cached(p)))
	if s.longOverdue(p) {
		wait = s.Pause + p.poll/2
	}
	if few || s.Untold <= wait {
		return reading{}, false
	}
	s.Rise, s.Untold = 0, 0
	return s.end(), true
}

func (s *span) rose(rise, elapsed float64, p pace) (r reading, ended bool) {
	p.poll = min(p.poll, float32(elapsed)) // The usual time is too long for a while after a gap.
	overPause, overUsual := rise/(float64(s.Still)+elapsed), rise/(float64(s.Pause)+elapsed)
	overdue, young, unusual := s.Still > s.Untold, s.Rises < firstRises, s.Still > s.Pause+0.7*p.poll
	stale := (!p.faulty || !overdue) && s.heldBack(rise, overPause, overUsual, s.Before, p) || s.heldBack(rise, overPause, overUsual, p.usual, p)
	switch {
	case stale:
		s.Length += float64(s.Still - s.Untold)
		s.learn(s.Still)
	case overdue:
		s.Length = elapsed
	}
	if !stale && (rise < leastLeap && !s.Beat.Kept || s.Still == 0 && s.Rises > 0) {
		s.learn(0)
	}
	s.Silence *= float32(max(1-elapsed/float64(sessionMemory), 0))
	if !p.faulty && s.Still <= float32(longestCache) {
		s.Silence = max(s.Silence, s.Still)
	}
	s.Mean.addFading(stretch{float32(min(rise, math.MaxUint64)), s.Still + float32(elapsed)}, (1-1.0/pauseRises)*float32(oneIf(rise < leastLeap || within(alike, overPause, s.Mean.rate()))))
	s.Rise, s.Before, s.Still, s.Untold, s.Rises = s.Rise+rise, overPause, 0, 0, min(s.Rises+1, firstRises)
	if overdue && !stale && s.cached(p) || s.Midway { // Nothing says for how long it has been counting.
		s.Rise, s.Length, s.Midway = 0, 0, false
		return reading{}, false
	}
	lag := 0.0
	if s.timed(p) {
		s.Length, lag = s.untilRefresh(elapsed, p)
	} else if shorter := s.Length - float64(p.poll); stale && unusual && !young && shorter > 0 && (s.Rate == 0 || nearer(s.Rise/shorter, s.Rise/s.Length, s.Rate)) {
		s.Length = shorter // A refresh that only just missed one poll was nearly a poll older than it seems.
	}
	rate, least := s.Rise/s.Length, p.stated
	if s.timed(p) && !within(1+defaultTolerance, rate, s.Rate) {
		least = max(least, spanPolls*s.grain(p))
	}
	gross := s.Rate > 0 && !within(alike, rate, s.Rate) && max(s.Rise, s.Rate*s.Length) >= fewEvents
	if ended = s.Length >= float64(least-p.poll/2) || gross; ended {
		r, s.Rate = s.end(), rate
	}
	s.Length += lag
	r.cached = overPause * 1e9 * oneIf(stale && overdue && young)
	return r, ended
}

// untilRefresh splits the open span at the cache's last refresh. That was at some time since the poll before, and no longer ago than the cache lasts.
// The time that gives the usual rate is taken. It hides no lasting change, since the lag that one span loses goes to the next.
func (s *span) untilRefresh(elapsed float64, p pace) (length, lag float64) {
	usual, shortest := s.Mean.rate(), float64(s.Pause+0.75*s.grain(p))
	lag = min(max(s.Length-max(s.Rise/usual, shortest), 0), elapsed, float64(s.Longest+s.grain(p)))
	return max(s.Length-lag, shortest), lag
}

// grain is how well the time of a refresh is known. That is to within a poll, and gets no worse if polls slow down once a beat is kept.
func (s *span) grain(p pace) float32 { return min(p.poll, cmp.Or(s.needed(0), p.poll)) }

// timed reports whether the counter seems to be refreshed on a timer.
func (s *span) timed(p pace) bool { return s.Beat.Kept || !p.errors && s.cached(p) && s.regular(p) }

// heldBack reports whether a rise is one that a cache has held back, going by an earlier rate. It is like that rate, over the whole pause.
// If it is long overdue, it must also fit better so than over a usual pause, or there was an outage.
func (s *span) heldBack(rise, overPause, overUsual, earlier float64, p pace) bool {
	switch {
	case rise < leastLeap && !s.Beat.Kept && s.Still >= p.stated, !within(alike, overPause, earlier):
		return false
	case s.Still <= s.patience(p), !s.longOverdue(p) && !p.faulty:
		return true
	}
	return nearer(overPause, overUsual, earlier)
}

func within(times, a, b float64) bool { return a < times*b && b < times*a }

// nearer reports whether a is nearer to a target than b is, as a ratio.
func nearer(a, b, target float64) bool { return (a < b) == (a*b > target*target) }

func (s *span) end() reading {
	r := reading{perSecond: s.Rise * 1e9 / s.Length, length: time.Duration(s.Length)}
	s.Rise, s.Length = 0, 0
	return r
}

// drop is for a poll whose rise is unknown, as at a wrap.
func (s *span) drop() { s.Rise, s.Length, s.Still, s.Untold, s.Rate = 0, 0, 0, 0, 0 }

func (s *span) learn(pause float32) {
	s.Learnt = min(s.Learnt+1, pauseRises)
	s.Pause += (pause - s.Pause) / float32(s.Learnt)
	s.Longest = max(pause, s.Longest*(1-1.0/longestRises))
}

// patience is how long a pause may last.
func (s *span) patience(p pace) float32 {
	if s.idles(p) {
		return float32(longestIdle)
	}
	return max(s.Longest+4*max(s.Longest-s.Pause-p.poll, 0), p.silence) + p.poll/2
}

// longOverdue reports whether a pause is surely no cache's. Each rise that it misses is then a rate of zero.
func (s *span) longOverdue(p pace) bool { return s.Still > 2*s.patience(p)+p.poll/2 }

// needed returns the least length of a span, given the one that the config states.
func (s *span) needed(stated float32) float32 {
	return max(stated, s.Least*float32(oneIf(s.Beat.Kept)))
}

// idles reports whether the counter often stands still, at random.
func (s *span) idles(p pace) bool { return !s.regular(p) && 3*s.Pause > p.poll }

// regular reports whether the pauses differ by a poll at most, as a cache's do. Others may end at random.
func (s *span) regular(p pace) bool { return s.Longest < s.Pause+1.25*p.poll }

func (s *span) cached(p pace) bool { return 2*pauseRises*s.Pause > p.poll }

// awaitsRate reports whether a counter's values may still be those of a cache whose pauses are not known yet.
func (s *series) awaitsRate(m *metric) bool {
	span := &s.Reader.Span
	return s.Reader.Counter && m.spanned() && span.Learnt == 0 && span.Still <= float32(longestCache)
}
