package detect

// A count of a few things shows its scale only after some bursts. Until then it is measured by the finest step of any line,
// so a coarse line's first bursts look enormous, and the tails learn that any size is usual. Counts whose scale is known
// therefore teach a second set of tails too. They are tested by those once those have seen most of the samples,
// if the lines' steps differ manyScales times. Otherwise the first set serves as well, and has more to go by.
const manyScales = 1000

// scaled reports whether the series is such a count, and its scale is known.
func (t *sideTest) scaled() bool { return t.events && t.series.Baseline.Steps == trustedSteps }

// tails returns those that the side in hand is tested by.
func (t *sideTest) tails() *tails {
	all, scaled := &t.m.tails[t.side], &t.m.scaled[t.side]
	if t.scaled() && t.m.coarse >= manyScales*t.m.step && 2*scaled.fitted > all.fitted {
		return scaled
	}
	return all
}

// A teaching is what one side of a series gives the tails in one window.
type teaching struct {
	slot, samples int32
	side          uint8
	pending       lesson
	found         peaks
	excursion     bool
}

// teach notes a window's peaks for the tails. Those of an excursion wait in its lesson until it ends.
func (t *sideTest) teach(pending *lesson, found peaks, excursion bool) {
	t.buffers.teachings = append(t.buffers.teachings, teaching{t.slot, int32(len(t.values)), uint8(t.side), *pending, found, excursion})
	if excursion {
		pending.hold(found)
	} else {
		*pending = lesson{}
	}
}

// learn takes a teaching, once its window has closed.
func (m *metric) learn(t teaching) {
	taught := []*tails{&m.tails[t.side], &m.scaled[t.side]}
	if t.pending.Unscaled {
		taught = taught[:1]
	}
	for _, tails := range taught {
		if !t.pending.Spoilt {
			tails.Samples += float64(t.samples)
		}
		if !t.excursion {
			tails.learn(t.pending, t.found, !m.stated())
		}
	}
}
