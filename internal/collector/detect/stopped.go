package detect

import "time"

// A line's other metrics may go on when the line is dead: its port still has a temperature.
// So once a metric has shown whether a line is up, the line is healthy only while that metric, or one as good, is sent.
// Such a metric is no longer awaited after an acceptance, or once no line has had it for retiredAfter.
const retiredAfter = 24 * time.Hour

// A liveness is how directly a metric shows whether its line is up.
type liveness uint8

const (
	showsNothing liveness = iota
	implies               // a link's state, or a delay
	proves                // a probe's success or loss
)

func livenessOf(r role, q quantity) liveness {
	switch {
	case r != noRole && r != linkState:
		return proves
	case r == linkState || q == delay:
		return implies
	}
	return showsNothing
}

// awaited reports whether a line needs a series' samples in a window with this end.
func (s *series) awaited(m *metric, end int64) bool {
	worked := s.Reach >= justReached || m.role == noRole && s.Baseline.Age > 0
	return worked && !s.Retired && end-m.latest <= int64(retiredAfter)
}

// noteLiveness takes one series into a line's verdict. current says that its samples are coming.
func (v *verdict) noteLiveness(m *metric, s *series, current bool, end int64) {
	if current {
		v.shown, v.erred = max(v.shown, m.liveness), v.erred || m.result && s.Reader.LastValue != 0 || m.setup && s.Reader.LastValue == 0
	} else if m.liveness > v.awaited && s.awaited(m, end) {
		v.awaited = m.liveness
	}
}

// unproven reports whether nothing shows any more that the line is up.
func (v *verdict) unproven() bool { return v.shown < v.awaited || v.erred && v.shown < proves }

// warnOfStop names, once for each stop, such a metric that no line has had for WarmUp windows while others went on.
func (d *Detector) warnOfStop(m *metric, warnings []string) []string {
	stopped := m.rank == 0 && m.liveness != showsNothing && d.idle(m) && d.places.latest-m.latest <= int64(retiredAfter)
	if stopped && !m.warnedOfStop {
		warnings = append(warnings, m.name+" is no longer sent, so lines that have no other probe are blind for up to a day: if that is meant, ignore it in the config")
	}
	m.warnedOfStop = stopped
	return warnings
}
