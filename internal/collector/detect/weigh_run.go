package detect

// A seriesRun tests one metric's series in one window.
type seriesRun struct {
	d  *Detector
	m  *metric
	id MetricID
	at *moment
	// told says that the verdicts are a window's, and final that nothing is only proposed.
	told, final, mayDoze bool
}

// try tests the series in hand on its samples, of which there may be none.
func (r *seriesRun) try(samples []sample) {
	m, t, at, buffers := r.m, &r.m.series, r.at, &r.d.scratch
	slot, polled := int(at.slot), len(samples) > 0
	if row := &t.rows[slot]; row.dozing {
		z := t.dozes[slot]
		s := z.standIn(&row.glance, buffers)
		if polled {
			samples = s.inTimeOrder(m, samples)
		}
		switch {
		case polled && z.take(m, s, samples, at, buffers):
			r.count(s)
			t.leaveDozing(slot, s, &z, r.final)
			return
		case !polled && at.start+at.length <= s.Until:
			r.count(s)
			t.withdraw(slot)
			return
		}
	}
	s := t.read(slot, &buffers.series)
	wasTold, before := s.Told, s.Reader.LastTime
	if polled {
		s.step(m, s.inTimeOrder(m, samples), at, buffers)
	}
	r.count(s)
	if !polled && s.Told == wasTold {
		t.withdraw(slot)
		return
	}
	var z doze
	stirring := s.stirs(m)
	if tested := s.Reader.LastTime > before && len(buffers.values) > 0; tested && r.mayDoze && !stirring && s.drowsy(m, at) && z.draw(m, s, buffers.values) {
		t.leave(slot, s, stirring, &z, at, r.final)
		return
	}
	t.leave(slot, s, stirring, nil, at, r.final)
}

// count adds the series in hand to its line's verdict.
func (r *seriesRun) count(s *series) {
	end := r.at.start + r.at.length
	if r.told && !r.d.downtimeOf(int(r.m.bindings[r.at.slot].Line)).predates(r.m, s, end) {
		r.d.forecast.add(ref{int32(r.id), r.at.slot}, r.m, s, end)
	}
}
