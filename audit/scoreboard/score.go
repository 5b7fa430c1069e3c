package main

import (
	"fmt"
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/quorvet/quorvet/audit/trial/jury"
)

// resolvedAfter is how long a line must read healthy before its next alert is a new incident.
const resolvedAfter = 2 * time.Minute

// A fault is a stretch of a line's life.
type fault struct {
	from, until time.Duration
	// firstPoll is the first that could show it, and excusedUntil the first that could show its repair.
	firstPoll, excusedUntil time.Duration
}

// A truth is what really happened to a line.
type truth struct {
	faults []fault // in order, and apart
	// neighbour says that the line is only there for company.
	neighbour bool
}

// A tally is what one run found. Its times are in windows of one line.
type tally struct {
	// Well is the time in which lines were healthy. They alerted for False of it, and were blind for Blind.
	Well, False, Blind int
	// Lingering and Waiting are False and Blind for the time from a repair until its incident is resolved. They grow with faults, and not with lines.
	Lingering, Waiting int
	// Incidents counts the false ones. An alert that outlasts a repair is none.
	Incidents      int
	Faults, Missed int
	// Ill is the time in faults, from their first poll. They read healthy for Hidden of it, and blind for Unsure.
	Ill, Hidden, Unsure int
	// Delays has the seconds from each onset to its alert, in order.
	Delays []float64
	// FDP is the mean share of a window's alerts that were false, where the committee is the whole network.
	FDP float64
	// Small counts the Well windows in which one member's p-value was at most each of the levels.
	Small [len(levels)]int
	// Digest is of every p-value of that member, so that two builds can be compared verdict for verdict.
	Digest uint64
}

// levels are those at which healthy p-values are checked. A valid test passes each in at most that share of its windows.
var levels = [...]float64{1e-3, 1e-4, 1e-5, 1e-6}

// A score follows the verdicts of a run.
type score struct {
	tally
	lines   []scoredLine
	from    time.Duration
	windows int
	log     func(line int, at time.Duration, what string)
}

type scoredLine struct {
	truth     // without the faults that are over
	found     bool
	repaired  bool          // and its incident is still open
	alertedAt time.Duration // or when it was last blind in that incident
}

func (l *scoredLine) wellAt(closed time.Duration) bool {
	return len(l.faults) == 0 || closed <= l.faults[0].from
}

func (l *scoredLine) inIncident(closed time.Duration) bool {
	return closed-l.alertedAt <= resolvedAfter
}

func newScore(truths []truth, from time.Duration, log func(line int, at time.Duration, what string)) *score {
	s := &score{from: from, log: log}
	for _, t := range truths {
		s.lines = append(s.lines, scoredLine{truth: t, alertedAt: -day})
	}
	return s
}

// add takes the window that closed at some time. The verdicts in alone are only for the FDP.
func (s *score) add(closed time.Duration, verdicts, alone []jury.Verdict) {
	if closed <= s.from {
		return
	}
	alerts, wrong := 0, 0
	for i := range s.lines {
		l := &s.lines[i]
		if len(l.faults) > 0 && closed-window > l.faults[0].excusedUntil {
			s.endFault(i)
		}
		well := l.wellAt(closed)
		if alone[i] == jury.Alert {
			alerts++
			if well {
				wrong++
			}
		}
		switch {
		case l.neighbour:
		case well:
			s.addWell(i, closed, verdicts[i])
		default:
			s.addIll(l, closed, verdicts[i])
		}
		if verdicts[i] == jury.Alert || verdicts[i] == jury.Blind && (!well || l.inIncident(closed)) {
			l.alertedAt = closed
		}
	}
	s.windows++
	s.FDP += float64(wrong) / float64(max(alerts, 1))
}

// addValues takes one member's p-values for the window that was added last.
func (s *score) addValues(closed time.Duration, values []float64) {
	for line, p := range values {
		const prime = 1099511628211
		s.Digest = bits.RotateLeft64(s.Digest^math.Float64bits(p), 29) * prime
		if l := &s.lines[line]; !(p <= levels[0]) || l.neighbour || !l.wellAt(closed) {
			continue
		}
		for i, level := range levels {
			if p <= level {
				s.Small[i]++
			}
		}
		s.log(line, closed, fmt.Sprintf("healthy p of %.0e", p))
	}
}

func (s *score) addWell(line int, closed time.Duration, verdict jury.Verdict) {
	l := &s.lines[line]
	l.repaired = l.repaired && l.inIncident(closed)
	s.Well++
	switch {
	case verdict == jury.Blind && l.repaired:
		s.Waiting++
	case verdict == jury.Blind:
		s.Blind++
	case verdict == jury.Alert && l.repaired:
		s.Lingering++
	case verdict == jury.Alert:
		s.False++
		if !l.inIncident(closed) {
			s.Incidents++
			s.log(line, closed, "false incident")
		}
	}
}

func (s *score) addIll(l *scoredLine, closed time.Duration, verdict jury.Verdict) {
	f := l.faults[0]
	if closed-window >= f.until {
		return
	}
	if verdict == jury.Alert && !l.found {
		l.found, s.Delays = true, append(s.Delays, (closed-f.from).Seconds())
	}
	if closed <= f.firstPoll || closed > f.until {
		return
	}
	s.Ill++
	switch verdict {
	case jury.Healthy:
		s.Hidden++
	case jury.Blind:
		s.Unsure++
	}
}

func (s *score) endFault(line int) {
	l := &s.lines[line]
	s.Faults++
	if !l.found {
		s.Missed++
		s.log(line, l.faults[0].from, "unfound fault")
	}
	l.faults, l.found, l.repaired = l.faults[1:], false, true
}

func (s *score) finish() *tally {
	for line := range s.lines {
		for len(s.lines[line].faults) > 0 {
			s.endFault(line)
		}
	}
	s.FDP /= float64(s.windows)
	slices.Sort(s.Delays)
	return &s.tally
}
