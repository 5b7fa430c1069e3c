package probe

import "time"

// Some modems count their answers over a period, and are silent from the last one until the period ends. That looks like an outage,
// and the pings that an outage brings would use up the next period too. So each modem has one budget (account.go), and a silence
// that the committee's own pings can explain is no evidence until it has outlasted the longest period. They can explain it if:
//
//   - the modem has no budget yet, since the members' first trains may be using it up;
//   - the member has just overdrawn its share;
//   - the last silence had such an excuse and has just ended, since other members may have missed it and still be overdrawing;
//   - the modem ran out while it was first measured, since another member may be measuring it again.
//
// After any silence that a period could have made, the members keep within their shares for a while. So if silences go on,
// they are the line's, and have no excuse. If they stop, the modem's budget stands as it was.
const (
	// longestPeriod is the longest that a modem may count over, and a little more.
	longestPeriod = time.Minute + time.Second
	// A shorter silence than shortestSilence may be a harmless burst of loss, and is too short to alert.
	shortestSilence = 4 * time.Second
	// About clearLosses in a row alert.
	clearLosses = 9
	// Partial loss shows in over scatteredRuns short runs of losses. Each of those makes a silence need lossesByRun more.
	scatteredRuns, lossesByRun = 1.3, 3
	// A lost feeler tells as much of partial loss as grudgedRuns.
	grudgedRuns = 5
	// A budget lasts for longer than idleStep, even while a train spends it.
	idleStep = 6 * time.Second
	// A modem that has run out is believed not to count once wholeTrains in a row are answered.
	// One is not enough, since a train that spans two periods gets the answers of both.
	wholeTrains = 2
	// One silence may have been an outage, so up to mostRetests trains follow it at once. That allows for one that a burst spoils.
	mostRetests = wholeTrains + 1
	// Once each member has measured a modem, trains are too rare to cause recurringSilences, each within recursWithin of the last.
	recurringSilences, recursWithin = 3, 3 * time.Minute
	// Two returns from a silence within successiveWithin may end successive periods.
	successiveWithin = 110 * time.Second
)

// silences is what a member has seen of a line's.
type silences struct {
	answeredAt  time.Duration // when the latest judged probe left that was answered
	beganAt     time.Duration // when the first lost one after it left
	explained   bool          // a spent count may explain the present one
	watchedFrom time.Duration // when the member began to follow that closely, or never
	troubled    bool          // the line had lost probes in several bursts before it began
	grudged     bool          // the line lost one of the feelers at its end (volley.go)
	lastRun     int           // the losses of the latest run that has ended
	shortRuns   float64       // of losses that were no silence, fading with each answer

	measuredBy  time.Duration // when all members should have had their first trains
	returnedAt  time.Duration // the end of the latest one that a period could have made
	lastEndedAt time.Duration // the same, but no train takes it back
	excused     bool          // a spent count may explain that one
	recurred    int           // how many of those came one after another, since measuredBy
	revivedAt   time.Duration // the latest answer that soon followed a check with none
	doubtUntil  time.Duration // The line is not called healthy until then.
	trainAt     time.Duration // the earliest time for a train that follows one
}

func noSilences() silences {
	return silences{answeredAt: longAgo, watchedFrom: never, measuredBy: never, returnedAt: longAgo, lastEndedAt: longAgo, revivedAt: longAgo}
}

// acquit takes a train's word that the modem does not count.
func (s *silences) acquit() { s.explained, s.watchedFrom, s.returnedAt = false, never, longAgo }

// scattered reports whether the line seems to have partial loss.
func (s *silences) scattered() bool { return s.shortRuns > scatteredRuns }

// lostOfLate reports whether the line has lost probes since its last silence, and within about ten answers.
func (s *silences) lostOfLate() bool { return s.shortRuns >= 0.5 }

// awaitsNext reports whether one has ended so lately that another would be part of the same trouble.
func (s *silences) awaitsNext(now time.Duration) bool { return now-s.returnedAt <= recursWithin }

func (s *silences) recur(now time.Duration) bool {
	return s.recurred >= recurringSilences && s.awaitsNext(now)
}

// flaps reports whether silences have kept coming while the member kept within its share, so that they are the line's own.
func (l *line) flaps(now time.Duration) bool {
	return !l.slowed && !l.othersMeasure(now) && l.silences.recur(now)
}

// betweenFlaps reports whether a flapping line has answered again since an outage that could alert by itself. The line is then blind,
// since the few probes of a share would take too long to show a repair. Shorter outages alert only by adding up.
func (l *line) betweenFlaps(f *flight) bool {
	s := &l.silences
	return f.answered && l.flaps(f.sent) && s.lastRun >= clearLosses && f.sent-s.returnedAt >= shortestSilence
}

// othersMeasure reports whether the other members may still be sending trains to a modem that could not answer their first ones.
// That this member's own was answered shows little: it may have had a new period to itself.
func (l *line) othersMeasure(now time.Duration) bool {
	return l.account.strained && !l.slowed && now < l.silences.measuredBy
}

// mayHaveRunOut reports whether the committee's own pings can explain a silence that begins now.
func (l *line) mayHaveRunOut(now time.Duration) bool {
	m := &l.modem
	switch {
	case !l.measured, m.Deaf:
		return false
	case l.flaps(now):
		return false
	case m.Counts > 0, l.othersMeasure(now), l.silences.excused && l.silences.awaitsNext(now):
		return true
	case m.At == 0:
		return l.heard != longAgo || !l.eager
	case l.limited: // It was seen to earn its answers evenly.
		return false
	}
	return l.silences.answeredAt < l.account.overdrawnUntil
}

// waitsOutPeriod reports whether the line is in a silence that is no evidence yet. It is then probed every second,
// which costs a spent modem nothing, and wins one of the next period's first answers.
func (l *line) waitsOutPeriod() bool {
	return l.silences.watchedFrom != never && l.judged-l.silences.watchedFrom < longestPeriod
}

// followsPeriod is waitsOutPeriod, and then for the few probes that turn the silence into a fault.
func (l *line) followsPeriod() bool {
	return l.silences.watchedFrom != never && l.judged-l.silences.watchedFrom < longestPeriod+shortestSilence
}

// idlesInPeriod reports whether a probe in each idleStep is enough for that, since the modem's next answers will last as long.
func (l *line) idlesInPeriod() bool {
	return l.waitsOutLongSilence() && !l.limited && !l.answering()
}

// inLongSilence reports whether the line's latest losses are more than a harmless burst, or its partial loss, would give by some time.
func (l *line) inLongSilence(at time.Duration) bool {
	s := &l.silences
	return float64(l.unexcused) >= outageLosses+lossesByRun*s.shortRuns && at-s.beganAt >= shortestSilence
}

// waitsOutLongSilence reports whether such a silence is long enough to add to the evidence of partial loss, or of a dead port.
func (l *line) waitsOutLongSilence() bool { return l.waitsOutPeriod() && l.inLongSilence(l.judged) }

// endsPeriod reports whether an answer at some time ends a silence that a period could have made.
func (l *line) endsPeriod(at time.Duration) bool {
	return l.measured && !l.silences.grudged && l.inLongSilence(at) && at-l.silences.beganAt <= longestPeriod+timeout
}

// metEndOfSilence reports whether an answer ends losses that were likely the rest of another silence. A member that saves probes
// seldom, so it misses the start of most.
func (l *line) metEndOfSilence(at time.Duration) bool {
	return l.unexcused >= outageLosses && l.silences.awaitsNext(at) && !l.silences.scattered()
}

// watchesForSilence reports whether the member uses all its share, so that it learns soon whether silences go on within the budget.
func (l *line) watchesForSilence() bool {
	s := &l.silences
	return s.awaitsNext(l.sent) && (s.excused || s.recurred > 1) && !l.slowed && l.saves(l.sent)
}

// followSilence takes a probe whose time is up, before it is weighed.
func (l *line) followSilence(f *flight) {
	s, inRow := &l.silences, l.losses.Silent()+1
	if s.measuredBy == never {
		if s.measuredBy = f.sent; l.slowed { // Otherwise an earlier run has measured it.
			s.measuredBy += l.calendar().round() + 2*longestPeriod
		}
	}
	if f.answered {
		switch {
		case l.endsPeriod(f.sent):
			l.noteReturn(f.sent)
		case s.grudged:
			s.shortRuns += grudgedRuns
		case l.metEndOfSilence(f.sent):
			s.returnedAt, s.recurred = f.sent, s.recurred+1
		case l.unexcused > 0 && f.sent-s.beganAt < longestPeriod:
			s.shortRuns++
		}
		if l.unexcused > 0 {
			s.lastRun = l.unexcused
		}
		s.shortRuns -= s.shortRuns / shareMemory
		s.answeredAt, s.explained, s.grudged, s.watchedFrom = f.sent, false, false, never
		return
	}
	if inRow == 1 {
		s.beganAt, s.explained = f.sent, l.mayHaveRunOut(f.sent)
		s.troubled = l.watching || l.losses.Likely()
	}
	// A modem that is not measured yet may have no answer to spare for a second look at each lost probe.
	closely := !l.checks() || l.modem.Counts > 0 || !f.excused && l.unexcused+1 >= checkAfterLosses
	if s.explained && closely {
		s.watchedFrom = min(s.watchedFrom, f.sent)
	}
}

// noteReturn takes the end of a silence that a period could have made.
func (l *line) noteReturn(at time.Duration) {
	s := &l.silences
	first, again := s.returnedAt == longAgo, s.awaitsNext(at)
	if !again || at < s.measuredBy {
		s.recurred = 0
	}
	// A member misses the start of most short outages, so the first ones pass for bursts. Together they count as one.
	afterOutages := s.troubled && s.lastRun >= outageLosses
	if !again && afterOutages && at >= s.measuredBy {
		s.recurred = 1
	}
	scattered, soonAfterAnother := s.scattered(), again || at-s.lastEndedAt <= recursWithin
	s.lastEndedAt = at
	s.returnedAt, s.excused, s.shortRuns = at, s.explained, 0
	s.recurred++
	if !s.explained {
		// It came within the budget, and the feelers show that the modem is not just short of answers.
		if s.recurred >= 2 {
			l.spare.pass(at)
		}
		return
	}
	// The silence has added to the evidence of partial loss, so all of that goes. If there was other trouble, the line is blind meanwhile.
	if soonAfterAnother || scattered || s.troubled {
		s.doubtUntil = at + recursWithin
	}
	l.modem.fell, l.recent = true, recent{}
	// If trains may have caused it, so may the daily ones, unless the next are answered. Otherwise it casts no doubt on the budget, and a real outage must leave no mark.
	if l.slowed || l.modem.Counts > 0 || s.answeredAt < s.measuredBy {
		l.modem.Counts, l.modem.retests = wholeTrains, 0
		if first && s.answeredAt < s.measuredBy {
			l.modem.retests = mostRetests
		}
	}
}

// remeasure sends a train to a modem that was taken to count, if its silences keep coming within its budget.
// It leaves just after one has ended, so a line that flaps is up, and a period has just begun.
func (p *Prober) remeasure(l *line) {
	s, m := &l.silences, &l.modem
	justReturned := s.returnedAt == l.judged && s.recur(l.judged)
	if !justReturned || m.Counts == 0 || !l.slowed || p.now < s.trainAt {
		return
	}
	if m.train == nil && l.spare.volley == nil && p.trains < mostTrains {
		p.trains++
		m.train, m.trainAt, s.trainAt = l.newTrain(p.now), p.now, p.now+l.calendar().round()<<min(m.tries, 8)
	}
}

// noteRevival takes an answer from a modem that has ignored a whole check. One that does so in successive minutes may have been
// swapped for one that counts.
func (p *Prober) noteRevival(l *line) {
	s, m := &l.silences, &l.modem
	if p.now-m.deafAt > longestPeriod {
		return
	}
	if p.now-s.revivedAt <= successiveWithin && m.Counts == 0 {
		m.Counts, m.doubted, m.tries = 1, true, 0
		p.plan(l)
	}
	s.revivedAt = p.now
}
