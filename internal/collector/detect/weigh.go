package detect

import (
	"cmp"
	"math"
	"time"
)

// A baseline learns nothing from a window at or under suspectAt, and nothing
// at all is learnt from an excursion that reaches alertAt.
const (
	suspectAt = 1e-4
	alertAt   = 1e-7
)

// mostSkipped is for how many windows a verdict stands while its samples give no value.
const mostSkipped = 2

// quickerBy is how many times more often a counter must be polled for its baseline to be learnt again.
const quickerBy = 4

// A moment is the window being closed.
type moment struct {
	window, start, length, origin int64
	turnWindows                   int64 // see dozeTurn
	shift                         uint
	acceptAfter                   time.Duration
	slot                          int32 // of the series in hand
	// trial is set for stragglers, whose copy of a series is thrown away.
	trial bool
	// teaches says that it is the series' turn to teach the tails.
	teaches bool
	// dead says that the line is: see deadLines. It only stops learning.
	dead bool
	// paces are those of the line's own probes.
	paces paces
}

func (at *moment) timeOf(s sample) int64 {
	if s.offset < fineOffsets {
		return at.start - int64(MaxDelay) - (fineOffsets-int64(s.offset))*int64(time.Millisecond)
	}
	return (at.origin + int64(s.offset)) << (at.shift % 64)
}

// A series is one metric of one line. Exported fields, here and in the types below it, are what is saved.
// Only Selector and Reader.Troubled may hold pointers: see store_packed.go.
type series struct {
	Selector string // see series_index.go
	Reader   reader
	Baseline baseline
	Counts   [checks]count
	Sides    [2]excursion
	Reach    reach
	Episode  episode
	BurstEnd int64   // of its last burst past the limit
	OneProbe float32 // the smallest step of a loss ratio, or 0

	Until     int64   // the last verdict stands in windows that end by then
	P, Before float32 // the last verdict and the one before it; 0 is none
	Told      bool    // P has been a window's verdict
	Withheld  bool    // it may be faulty, but it is too early to say
	Skipped   uint8   // windows in a row whose samples gave no value
	missedBy  uint8   // how long before their window its last samples began, in lateSteps
	// Value and Expected are what the check with the least p-value saw, and what it looked for.
	Value, Expected float64
	// HeldSince is when the series began to alert, or 0 if it is not alerting.
	HeldSince int64
	AlertedAt int64 // the time of its last sample while it was
	WellAt    int64 // that of its last sample before its present trouble, or 0: see learn_accept.go
	Departed  bool  // it is alerting because of its baseline
	Fault     fault
	Alerts    float32 // how often it has left its baseline lately
	Longest   float32 // seconds of its longest departure that has ended
	Shifts    float32 // share of its windows in which the level jumped by much of its tolerance
	Inherited bool    // its baseline was learnt elsewhere, and it has not been healthy here
	Recalled  bool    // it is traffic that has its baseline from before it was ignored, and no level since: see learn_undo.go
	Retried   bool    // its warm-up learns any fall: it is to show whether an improvement lasts, or its line has just come up
	Own       bool    // its baseline is known not to have been learnt during a fault: see package memory
	OnLoan    bool    // it has taken over from a series that stopped, and has not been healthy since
	Retired   bool    // it had stopped when its line was accepted, or another has replaced it

	// Paced says that its samples are of the collector's own probes: see weigh_paced.go. Answered is the time of the last that was.
	Paced    bool
	Answered int64

	// See read_readdress.go. These are when its line last got an address, the time that this last made void, and when its present silence began, or 0.
	addressedAt, voidFrom, voidUntil, silentSince int64
	// The probes from vacantFrom to vacantUntil went to an address that the line is known to have left.
	vacantFrom, vacantUntil int64
	// silenceBroken says that its last probe was answered.
	silenceBroken bool

	// numberedAt is the time before which its samples may be another interface's: see series_renumber.go.
	numberedAt int64

	trace trace
	rows  rowBeat

	// See weigh_bursts.go. These are when its last short burst and its last hint ended, and when its loss was last no cause for suspicion, or 0.
	burstAt, hintAt, calmAt int64

	// shaken counts down the windows after a fault in the warm-up: see learn_early.go.
	shaken uint8
	// recast counts down its first windows as a counter, if it has kept the baseline that it had as a gauge: see mayBeSlowTotal.
	recast uint8

	late lateVerdict
	// Passed says whether its last sample was of its line's time down, and PassedValue is what that read: see down_holes.go.
	Passed      bool
	PassedValue float64
	// See read_backfill.go.
	gaps counterGaps
	// unwatched says that every sample since a gap has been past the limit, so an outage may have begun unseen.
	unwatched bool
	// unplaced says that it has not been near its baseline since a long silence, in which it may have drifted: see drifted.
	unplaced bool
	// Shelved says that a copy of it is on the shelf, and that no acceptance has made it learn afresh since: see learn_shelf.go.
	Shelved bool
	// quietFor counts its quiet windows in a row on a dead line: see followOutage.
	quietFor uint8
	dozed    dozed
	// lostWindows is how much of the gap after its last sample was no silence: see store_unsaved.go.
	lostWindows uint16
}

// test tests samples that are newer than the series' last, and learns from them.
func (s *series) test(m *metric, samples []sample, at *moment, buffers *scratch) {
	if samples = s.unvoided(m, samples, at); len(samples) == 0 {
		return
	}
	r := &s.Reader
	lapsed := r.LastTime != 0 && s.Until < at.start
	unwatched := s.unwatched || lapsed
	s.acceptOverdue(m, at)
	blurred := r.Blurred
	if counter := r.classify(m, samples, s.Baseline.Age < WarmUp); counter != r.Counter {
		s.become(counter)
	} else if blurred != r.Blurred {
		s.forgetBaseline()
	}
	quickened := s.quickened(m, samples, at)
	if quickened && s.Skipped >= mostSkipped { // It was not just one early poll.
		s.relearn(m)
	}
	before, read := r.LastValue, r.read(m, buffers.values[:0], samples, at, s.pace(m))
	values := read.values
	if buffers.values = values; r.Counter {
		s.followCache(m, read)
	}
	if r.LastTime == 0 {
		before = samples[0].value
	}
	if r.Blurred {
		s.Baseline.Laps.follow(before, samples, cmp.Or(r.Slowest, 1))
		r.Wraps = max(r.Wraps, 3*wrapCost*uint8(oneIf(s.sunk()))) // Or it would learn its fall as it ceased to be blurred.
	}
	previous := r.LastTime
	elapsed := s.noteTiming(m, samples, at)
	var trains trains
	pace := at.paceOf(m, samples[len(samples)-1])
	if s.Paced = pace.Every > 0; s.Paced {
		s.notePace(m, pace, at)
	} else {
		trains = buffers.findTrains(m, r, previous, samples, at)
	}
	s.unplaced = s.unplaced || s.silence(elapsed-time.Duration(int64(s.lostWindows)*at.length), at)
	s.lostWindows = 0
	if len(values) == 0 && read.open && !quickened || (s.P > 0 || s.Inherited) && s.Baseline.Age >= WarmUp && !s.faulty() && s.awaitsRate(m) {
		return // Its verdict stands until the span ends.
	}
	elapsed = max(elapsed, read.covered)
	if len(values) == 0 || quickened { // A counter's rate is unknown as it falls and as it comes back. Its verdict stands, unless that had lapsed.
		if s.Skipped = min(s.Skipped+1, mostSkipped+1); s.Skipped > mostSkipped || lapsed || s.restartedClean(m) {
			s.P = 0
		}
		return
	}
	wasWell := s.P > 0 && !s.troubled()
	s.Before, s.P, s.Told, s.Skipped = s.P, 0, false, 0
	if !r.Counter {
		s.blankZeros(m, values)
	}
	s.trace.add(values, r.Counter)
	if s.accumulates(m, before, values) {
		s.Withheld = true
		return
	}

	if !m.limited() && s.dark(m, values) {
		return
	}

	p, tests, doubtful := 1.0, 0, false
	if len(m.sides) > 0 {
		if p, doubtful = s.testBaseline(m, trains.thin(values, buffers), elapsed, at, buffers); p > 0 {
			tests = len(m.sides)
		}
		s.followRows(m, samples, previous, at)
		if m.role != noRole && !m.config.Tolerance.Stated && r.Interval < float32(congestion) {
			p = math.Ceil(p) // One burst may spoil several polls, so only their number counts.
		}
		if !r.Counter && !at.trial && !(p > 0 && p <= suspectAt) && s.Fault.Probation == 0 {
			s.Baseline.learnStep(m, before, values)
		}
	}
	if s.checkRelearnt() {
		s.forgetBaseline()
		return
	}
	unsure := pace.Raised || s.mayHideFault(m) || s.fellInWarmUp(tests)
	if m.limited() {
		counted := func(badness []float64, total float64) (p float64) {
			if !s.Paced || m.role != success {
				p = s.countPolls(m, badness, total, trains)
				unsure = unsure || s.excusedUnsurely(m) || s.lossRecurs(m) || s.mayRelapse()
			} else {
				p, unsure = s.testProbes(m, badness, samples, at)
			}
			return p
		}
		if limited := s.testLimit(m, before, values, cmp.Or(p, 1), buffers, counted); limited > 0 {
			p, tests = min(cmp.Or(p, 1), limited), tests+1
		}
	}
	early := tests > 0 && !s.Paced && p <= suspectAt && (s.tooEarly(m, p) || s.mayBeSlowTotal(m))
	s.recast = max(s.recast, 1) - 1
	s.Withheld = early || p <= suspectAt && pace.Young && m.role == noRole && tests > 0
	if s.Withheld {
		tests = 0
	}
	doubtful = doubtful || s.Counts[limit].Lull.Doubt
	s.Withheld = s.Withheld || doubtful || unsure
	if tests > 0 {
		s.P = float32(max(p*float64(tests), leastChance))
	}
	alerting := tests > 0 && p <= alertAt
	s.unwatched = unwatched && !alerting && int(s.Counts[limit].Run) >= len(values)
	if alerting || doubtful {
		s.HeldSince, s.AlertedAt = cmp.Or(s.HeldSince, at.start), r.LastTime
	} else if p > suspectAt || tests == 0 && s.habitual(m) {
		s.HeldSince, s.OnLoan = 0, s.OnLoan && s.away(m)
	}
	s.noteTrouble(m, wasWell, previous)
	if c := &s.Counts[limit]; p <= alertAt && !alerting { // It is withheld, but may be a fault, so it teaches no bursts.
		c.History.Fresh, c.History.Spoilt = tally{Samples: c.History.Fresh.Samples}, c.Run > 0
	}
	mayBeFault := !alerting && s.leftConstant(m) // Its samples count once it is back.
	for check := range s.Counts {
		if c := &s.Counts[check]; c.History.Fresh.Samples > 0 && (check == limit || !mayBeFault) {
			c.History.advance(alerting || check != limit && (s.Fault.Probation > 0 || s.shaken == probation), c.Run > 0)
		}
	}
}

// mayHideFault reports whether a series is in a state that its p-value says nothing of.
func (s *series) mayHideFault(m *metric) bool {
	trafficFell := s.mayHideFall(m) || s.sunk()
	gaugeIsOff := s.staysFarOff(m) || s.hidesFaultyRow()
	return trafficFell || gaugeIsOff || s.errorsRising(m) || s.relearntFault()
}

// unreadable reports whether a counter that has a baseline keeps giving no rate, as when it restarts at every other poll.
func (s *series) unreadable() bool { return s.Skipped > mostSkipped && s.Baseline.Age >= WarmUp }

// quickened reports whether a healthy counter's last poll came far sooner than those that its baseline was learnt from.
// Its rate over so short a time has a noise that is unknown: a cache that was hidden may show.
func (s *series) quickened(m *metric, samples []sample, at *moment) bool {
	r, b, last := &s.Reader, &s.Baseline, len(samples)-1
	if !r.Counter || r.LastTime == 0 || m.stated() || s.HeldSince != 0 || s.faulty() {
		return false
	}
	before := r.LastTime
	if last > 0 {
		before = at.timeOf(samples[last-1])
	}
	step := float32(at.timeOf(samples[last]) - before)
	if b.Age >= WarmUp && quickerBy*step < b.Pace {
		return true
	}
	b.Pace += (min(step, 2*r.Interval) - b.Pace) / float32(b.Age+1)
	return false
}

// become changes the series' kind. One that lay still has a known baseline as
// either kind, and keeps it, since a fault may be what made it move.
func (s *series) become(counter bool) {
	r, b := &s.Reader, &s.Baseline
	if r.Counter = counter; s.Inherited {
		return
	}
	// A slow rise has small and even rates, so it shows only in how many of them were not zero.
	rose := !counter && float64(1-b.Zeros)*min(float64(b.Age)-seeds, noiseMemory) > enoughMoves
	if moved := rose || b.Wander > math.Abs(r.FirstValue)/1e6+1e8/float64(r.Interval); b.Age < seeds || moved && (!s.Departed || counter) {
		s.forgetBaseline()
		return
	}
	level := r.FirstValue
	if counter {
		level = 0
	}
	*b = baseline{Level: level, Anchor: level, Least: level, Most: level, Age: b.Age, Zeros: float32(oneIf(level == 0))}
	s.Fault, s.recast = fault{}, WarmUp*uint8(oneIf(counter))
	s.endExcursions() // They were measured in the other kind's values.
	b.Last = r.LastValue * oneIf(!counter)
}

// inherit takes a baseline that was learnt elsewhere. It may be stale, unless the series was alerting.
func (s *series) inherit(m *metric, b baseline, alerting bool) {
	b.Stood = float32(anchorMemory.Seconds())
	if s.Baseline, s.Departed, s.Inherited = b, alerting, true; alerting {
		s.resumeStep(m)
	}
	for _, side := range m.sides {
		c := &s.Counts[side]
		c.History.Healthy.Samples = quarantine
		if alerting && (len(m.sides) == 1 || signs[side]*(b.Last-b.Level) >= 0) {
			c.resume()
		}
	}
}
