package detect

import (
	"math"
	"time"
)

// An acceptance is of a line's state at the time when the operator gave it. A collector may hear of it much later,
// so each series knows since when it has been troubled, and whether its level has moved again since.

// Accept makes a line's present state its baseline, after a harmless change.
// Each of its metrics that is alerting, however weakly, starts afresh. It reports whether any was.
func (d *Detector) Accept(line int) (alerting bool) {
	return d.AcceptAsOf(line, time.Unix(maxSeconds, 0))
}

// AcceptAsOf is Accept for the state that the line had at some time. Whatever is known to have gone wrong since goes on alerting.
func (d *Detector) AcceptAsOf(line int, given time.Time) (alerting bool) {
	d.beforeChange()
	d.clearShelves(d.lines[line])
	d.acceptMarks(line)
	d.acceptDowntime(line, given.UnixNano())
	for m, s := range d.seriesOf(line) {
		if s.troubled() && s.WellAt <= given.UnixNano() {
			if alerting = true; s.Fault.LeftAt > given.UnixNano() {
				s.acceptEarlierLevel(m)
			} else {
				s.accept(m)
			}
		}
		s.Retired = s.Until < (d.buffer.closed+1)*d.buffer.length
	}
	for _, r := range d.index[line].refs {
		m, o := d.bound(r)
		if o.leftZero() {
			o.Rare.UpAtZero = false
		}
		if m.config.OnChange {
			o.editRare().Settled = max(o.rare().Settled, min(o.Source.Newest.Time, given.UnixNano()))
		}
	}
	return alerting
}

// SetAcceptances says when each line was last accepted, even before it came to this collector. That only limits what a stream's past can show.
func (d *Detector) SetAcceptances(given map[string]time.Time) { d.acceptedAt = given }

func (s *series) troubled() bool {
	return s.HeldSince != 0 || s.suspect() || s.faulty() || s.sunk() || s.addsUp() || s.errorsStayRisen() || s.hidesFaultyRow() || s.relearntFault()
}

// noteTrouble follows a window's test. It takes whether the series was well before, and the time of its sample then.
func (s *series) noteTrouble(m *metric, wasWell bool, before int64) {
	if !s.troubled() {
		s.WellAt, s.Fault.LeftAt = 0, 0
		return
	}
	if wasWell {
		s.WellAt = before
	}
	if !s.Departed || m.role != noRole || m.errors() {
		return
	}
	f, level := &s.Fault, s.Baseline.Last
	stays := !s.apart(m, level, s.lastReference(m).anchor+f.Stands) && (s.Reader.Counter || !noReading(s.Reader.LastValue))
	if stays {
		f.LeftAt = 0
	} else if f.Stayed {
		f.LeftAt = before
	}
	f.Stayed = stays
}

// acceptEarlierLevel makes the level at which a fault stood the baseline, and tests the present one against that.
func (s *series) acceptEarlierLevel(m *metric) {
	l, own := s.baseline(m), s.Own
	l.Usual, l.Below, l.Above, l.Alerting = l.Usual+s.Fault.Stands, 0, 0, false
	if math.Abs(l.Usual) >= MaxValue/2 { // It had no reading, which is no level.
		s.accept(m)
		return
	}
	s.take(m, l)
	s.Own = own
}
