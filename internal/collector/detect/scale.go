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

// teach gives the tails a window's peaks. Those of an excursion wait in its lesson until it ends.
func (t *sideTest) teach(pending *lesson, found peaks, excursion bool) {
	taught := []*tails{&t.m.tails[t.side], &t.m.scaled[t.side]}
	if pending.Unscaled {
		taught = taught[:1]
	}
	for _, tails := range taught {
		if !pending.Spoilt {
			tails.Samples += float64(len(t.values))
		}
		if !excursion {
			tails.learn(*pending, found, !t.m.stated())
		}
	}
	if excursion {
		pending.hold(found)
	} else {
		*pending = lesson{}
	}
}
