package memory

import (
	"math"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// An acceptance says that a line's present state is normal, so all its series become Own. A collector may not have seen that
// state yet: its poller is down or slow, or it was down itself. So for a series with no recent
// sample the acceptance stays pending, and applies to the next level that the series shows.
//
// That level could be a later fault's. So nothing is pending for a line that had no active fault,
// nor, if the collector has seen the change in one series, for another that has stopped or has been seen well since.

// unknownSerial stands for the last acceptance when the baselines do not say which they reflect.
const unknownSerial = -1

type acceptance struct {
	// Metrics has the time of each awaited series' last sample from before the acceptance.
	Metrics map[string]time.Time `json:"metrics"`
	// Missed says that this collector had seen nothing to accept.
	Missed bool `json:"missed,omitempty"`
}

// Accept acts on the acceptances that are new to this collector, for the lines that it already had: one from
// before a line came may be about an earlier fault. A sample is recent if it is from the given time on. It returns those lines.
func (m *Memory) Accept(a *wire.Assignment, index map[string]int, had []bool, recent time.Time) (lines []string) {
	done, due := m.accepted, map[string]bool{} // whether each line was faulty
	given := map[string]int64{}                // each line's latest serial
	all := map[string]time.Time{}
	m.accepted = max(done, 0)
	for _, duty := range a.Duties() {
		for _, accepted := range duty.Accepted {
			m.accepted = max(m.accepted, accepted.Serial)
			quiet := map[string]bool{}
			for _, name := range accepted.Quiet {
				quiet[name] = true
			}
			for _, name := range accepted.Lines {
				if at := time.UnixMilli(accepted.Serial); at.After(all[name]) {
					all[name] = at
				}
				if left := m.absent[name]; left != nil && accepted.Serial > left.Accepted {
					delete(m.absent, name)
				}
				if position, ok := index[name]; ok && had[position] && done != unknownSerial && accepted.Serial > done {
					due[name], given[name] = due[name] || !quiet[name], max(given[name], accepted.Serial)
				}
			}
		}
	}
	m.detector.SetAcceptances(all)
	for name, faulty := range due {
		m.acceptLine(name, index[name], faulty, timeOfSerial(given[name], recent), recent)
		lines = append(lines, name)
	}
	return lines
}

// timeOfSerial returns when an acceptance was given. The cluster keeps none for over absenceLife, so a far older serial
// is no time. Its acceptance then covers all that has been seen.
func timeOfSerial(serial int64, recent time.Time) time.Time {
	if given := time.UnixMilli(serial); recent.Sub(given) < 2*absenceLife {
		return given
	}
	return recent.Add(absenceLife)
}

func (m *Memory) acceptLine(name string, position int, faulty bool, given, recent time.Time) {
	l, all := m.lines[name], m.detector.Survey(position)
	delete(m.lines, name)
	delete(m.pending, name)
	delete(m.offered, name)
	delete(m.absent, name)
	m.unsaved = true
	unchanged := map[string]bool{}
	for _, s := range all {
		unchanged[s.Name] = slices.ContainsFunc(all, s.SeenWellDuring)
	}
	pending := &acceptance{Metrics: map[string]time.Time{}, Missed: !m.detector.AcceptAsOf(position, given)}
	for _, s := range all {
		if l != nil && !s.Own() && !s.Steady() && !s.Alerting() { // What it has learnt or inherited during the change may not be the present level.
			s.Forget()
		}
		if stopped := recent.Sub(s.Last) > 2*s.Interval; faulty && !unchanged[s.Name] && s.Warm() && s.Last.Before(recent) && s.Last.Before(given) && (pending.Missed || !stopped) {
			pending.Metrics[s.Name] = s.Last
		}
	}
	if len(pending.Metrics) > 0 {
		m.pending[name] = pending
	}
}

// withholdAccepted blanks the outliers that come only from series whose acceptance is pending.
func (m *Memory) withholdAccepted(values []float64, index map[string]int, cut float64) {
	for name, pending := range m.pending {
		causes := m.detector.Why(index[name])
		others := slices.ContainsFunc(causes, func(cause detect.Baseline) bool { return pending.Metrics[cause.Metric].IsZero() })
		if values[index[name]] <= cut && !others {
			values[index[name]] = math.NaN()
		}
	}
}

// acceptPolled applies pending acceptances to the series that have been polled since.
func (m *Memory) acceptPolled(index map[string]int) {
	for name, pending := range m.pending {
		for series, last := range pending.Metrics {
			polled, changed := m.detector.AcceptNext(index[name], series, last)
			if polled {
				delete(pending.Metrics, series)
			}
			if m.unsaved = m.unsaved || changed; changed && pending.Missed { // The level may be that of a later fault.
				m.disown(name, index[name], series)
			}
		}
		if len(pending.Metrics) == 0 {
			delete(m.pending, name)
		}
	}
}

// disown has one of a line's series checked as a new one is.
func (m *Memory) disown(name string, position int, series string) {
	for _, s := range m.detector.Survey(position) {
		s.SetOwn(s.Name != series && (m.lines[name] == nil || s.Own()))
	}
	m.lines[name] = newLine()
}
