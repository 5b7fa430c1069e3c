package detect

// A seriesRun tests one metric's series in one window.
type seriesRun struct {
	d  *Detector
	m  *metric
	id MetricID
	at *moment
	// told says that the verdicts are a window's, and final that nothing is only proposed.
	told, final, mayDoze bool
	holes                holes // of the series in hand
}

// try tests the series in hand on its samples, of which there may be none.
func (r *seriesRun) try(samples []sample) {
	m, t, at, buffers := r.m, &r.m.series, r.at, &r.d.scratch
	slot, polled := int(at.slot), len(samples) > 0
	r.holes = nil
	down := r.d.forecast.downtimes.get(int(m.bindings[slot].Line))
	if down != nil {
		r.holes = down.Holes
	}
	if row := &t.rows[slot]; row.dozing && (!polled || !r.holes.endAfter(t.dozes[slot].lastTime)) {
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
	reconsidered := s.reconsider(r.holes, m, at.length)
	switch {
	case polled && down != nil:
		if down.provesUse(r.d, m, s) {
			s.Reach = reached
		}
		s.stepAround(r.holes, m, s.inTimeOrder(m, samples), at, buffers)
	case polled:
		s.step(m, s.inTimeOrder(m, samples), at, buffers)
		s.Passed, s.PassedValue = false, 0
	}
	r.count(s)
	if !polled && !reconsidered && s.Told == wasTold {
		t.withdraw(slot)
		return
	}
	var z doze
	stirring := s.stirs(m)
	if tested := s.Reader.LastTime > before && !s.Passed && len(buffers.values) > 0; tested && r.mayDoze && !stirring && s.drowsy(m, at) && z.draw(m, s, buffers.values) {
		t.leave(slot, s, stirring, &z, at, r.final)
		return
	}
	t.leave(slot, s, stirring, nil, at, r.final)
}

// count adds the series in hand to its line's verdict.
func (r *seriesRun) count(s *series) {
	end, line := r.at.start+r.at.length, r.m.bindings[r.at.slot].Line
	switch {
	case !r.told:
	case r.holes.excuse(r.m, s, end):
		r.d.forecast.wake(line) // The excuse runs out with no sample.
	case s.lastFailedInHole(r.m, end) && r.d.forecast.downtimes.get(int(line)).hasOutlived(s.Reader.LastTime):
		r.d.forecast.wake(line)
		r.d.forecast.lines[line].object(tooEarly, ref{int32(r.id), r.at.slot})
	default:
		r.d.forecast.add(ref{int32(r.id), r.at.slot}, r.m, s, end)
	}
}
