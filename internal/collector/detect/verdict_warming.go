package detect

import (
	"cmp"
	"time"
)

// WarmingUp returns the polling interval of a line whose samples are coming and will give it verdicts, or 0.
// It does so for a few polls after that, since the line's other collectors may be behind.
func (d *Detector) WarmingUp(line int) (interval time.Duration) {
	if len(d.index[line].refs) == 0 {
		return d.firstRound()
	}
	for _, r := range d.index[line].refs {
		t := &d.metrics[r.metric].series
		if t.putBack(); t.rows[r.slot].settled {
			continue
		}
		m, s, _ := d.view(r)
		justWarm := len(m.sides) > 0 && s.Baseline.Age >= WarmUp && s.Baseline.Age <= WarmUp+warmSpare
		learning, answers := justWarm || s.warming(m), m.role != noRole && s.Reach >= justReached
		switch {
		case s.paceless() && (learning || answers):
			interval = max(interval, d.awaitsPace(s.Reader.LastTime, cmp.Or(s.Reader.Interval, m.slowest)))
		case learning && s.Until >= d.present():
			interval = max(interval, time.Duration(s.Reader.Interval), time.Duration(d.buffer.length))
		}
	}
	return interval
}

// Warming yields the lines for which WarmingUp is not 0, with that interval. Most lines take no look.
func (d *Detector) Warming(yield func(line int, interval time.Duration) bool) {
	unsettled := extended(d.scratch.works[:0], len(d.lines))
	d.scratch.works = unsettled
	for _, m := range d.metrics {
		m.series.putBack()
		for slot := range m.series.rows {
			if !m.series.rows[slot].settled {
				unsettled[m.bindings[slot].Line] = true
			}
		}
	}
	awaitsFirstPolls := d.firstRound() > 0
	for line := range unsettled {
		if !unsettled[line] && !awaitsFirstPolls {
			continue
		}
		if interval := d.WarmingUp(line); interval > 0 && !yield(line, interval) {
			return
		}
	}
}

// firstRound returns how long a line may wait for its first poll, while other lines have had theirs and none has had a second.
// A poller spreads its polls over their interval.
func (d *Detector) firstRound() time.Duration {
	if d.places.paced {
		return 0
	}
	return d.awaitsPace(d.places.latest, 0)
}

// awaitsPace returns the time within which a series' next poll is due, while too few have come to show their pace. It is 0 once that poll is overdue.
func (d *Detector) awaitsPace(last int64, interval float32) time.Duration {
	wait := max(time.Duration(min(interval, float32(longestPeriod))), time.Duration(d.buffer.length))
	if interval == 0 {
		wait = longestGuess
	}
	if last == 0 || time.Duration(d.present()-last) > wait+wait/2 {
		return 0
	}
	return wait
}

// fellInWarmUp reports whether a series has had a fault that it cannot test until its warm-up ends. Its line's other metrics must not pass it meanwhile.
func (s *series) fellInWarmUp(tests int) bool {
	return tests == 0 && s.shaken > 0 && s.Baseline.Age <= WarmUp
}
