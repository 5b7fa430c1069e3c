package detect

import "math"

// A hostTest compares a standby on another host with its series' source, since a host may be what is measured, and not the poller.
type hostTest struct {
	agreed bool  // they have been alike, and up
	apart  uint8 // recent polls in which they were not
	// A poller that counts for itself starts from zero. So one that joins a warm counter is compared by its rises alone.
	// These are its total and the source's at that time, and the most that the two have risen in a poll since.
	joined            bool
	own, source, step float64
}

// parts takes a poll of two hosts, and reports whether they have shown that they measure different things.
func (odd *oddities) parts(m *metric, s *series, own, source float64) bool {
	h := &odd.hosts
	if !odd.compared {
		return false
	}
	var unlike, alike bool
	switch {
	case m.role != noRole:
		unlike, alike = math.Abs(m.failure(own)-m.failure(source)) > lightLoss, m.failure(own) < 1
	case h.joined:
		h.step = max(h.step, own-odd.own+source-odd.source)
		lead := math.Abs(own - h.own - (source - h.source))
		unlike, alike = lead > h.step, lead <= defaultTolerance*(source-h.source)
	default: // One poller may see a change a poll before the other. Their totals would then be in order.
		unlike, alike = s.unlike(m, own, source) || s.Reader.Counter && (own < odd.source || source < odd.own), true
	}
	if unlike {
		h.apart += mostUnlike
	} else {
		h.apart, h.agreed = max(h.apart, 1)-1, h.agreed || alike
	}
	return h.apart > unlikeFrom*mostUnlike
}

// splitHosts gives each of two hosts a series. What was learnt while they were alike holds for both, but for a fault.
func (d *Detector) splitHosts(st *Stream) Outcome {
	odd := st.oddities()
	d.beforeChange()
	m, s, o := d.at(st.ref)
	both, old := *s, st.ref
	st.id, odd.hosts.apart, o.Source.Identity, o.Unlike = new(st.id.AsTarget()), 0, new(o.Source.AsTarget()), 0
	result := d.split(st)
	if _, own, _ := d.at(st.ref); odd.hosts.agreed && st.ref != old {
		if both.Baseline.Age >= WarmUp {
			l := both.baseline(m)
			l.Alerting, l.Now = false, l.Usual
			own.take(m, l)
			own.Reader.Span = both.Reader.Span
			own.Reader.Span.drop()
		}
		own.Reach, own.Own = both.Reach, both.Own
	}
	return result
}
