package incident

import "github.com/quorvet/quorvet/internal/model/lineset"

// A line joins its incident as of the window in which it is placed. If it turns out to have failed earlier, and has no
// page, it gets its true onset. Scattered lines keep theirs, since they count towards a surge as they show.

// mayBeBackdated reports whether an incident is a place's ticket, or a rule's page, whose lines count for their place.
func (t *Tracker) mayBeBackdated(c *tracked) bool {
	small := c.Ruled || c.Severity != Critical && c.Lines < t.policy.PageLines
	return c.Kind == Fault && small && !c.Scattered && c.site.tier > tierLine
}

// redate gives some lines of an incident the earlier onsets that they come with.
//
// The log gives a line the latest onset that it has stored for it, and can forget only a whole cohort.
// So if they are stored, the rest of their cohort goes back by one window.
func (t *Tracker) redate(was part, dated ...part) {
	c := was.from
	before, edited := c.before[was.Onset]
	t.move(nil, was)
	if stored := !edited || was.Lines.CountIn(before.Word) > 0; stored {
		for _, rest := range c.parts(was.Onset-1, all) {
			if rest.Onset == was.Onset {
				t.move(nil, rest)
				t.move(c, part{nil, Cohort{rest.Onset - 1, rest.Lines}})
			}
		}
		c.redated = append(c.redated, was.Onset)
	}
	for _, p := range dated {
		t.move(c, part{nil, p.Cohort})
	}
}

// backdateUncovered runs once the lines whose brief silence has ended have been placed.
func (t *Tracker) backdateUncovered() {
	if t.uncovered == nil {
		return
	}
	for _, c := range t.cases {
		if c.before == nil || c.Severity == Critical || !t.mayBeBackdated(c) { // A page must see them as news.
			continue
		}
		for _, p := range c.parts(t.window-1, t.uncovered.Word) {
			t.redate(p, t.onsets.date(p)...)
		}
	}
}

// backdate takes the lines whose late alerts are being placed. Those whose trouble seemed to begin in some later windows
// have been down since. It reports whether an incident had any.
func (t *Tracker) backdate(lines lineset.Mask, from, through int64) (some bool) {
	if through <= t.source {
		return false
	}
	for _, c := range t.cases {
		if unjudged := c.Severity == Critical && c.before != nil; unjudged || !t.mayBeBackdated(c) {
			continue
		}
		for _, p := range c.parts(max(t.source, from-1), lines) {
			if p.Onset <= through {
				t.redate(p, part{nil, Cohort{t.source, p.Lines}})
				some = true
			}
		}
	}
	return some
}

// backdateMissed is backdate for the faults of a missed window. They seemed to begin as collectors returned.
// So did those that wait with no incident.
func (t *Tracker) backdateMissed(faults lineset.Set) bool {
	live := t.history.publishedAfter(t.source)
	if live == 0 {
		return false
	}
	mask, through := faults.Bitmap().Word, live+recent-1
	if earlier := t.onsets.through(through).Without(t.onsets.through(t.source)).In(mask); len(earlier) > 0 {
		t.onsets.end(earlier)
		t.onsets.begin(Cohort{t.source, earlier})
		t.diary.note(entry{topicOnsets, t.source}, t.windowsToKeep(t.longestWait()), earlier)
	}
	return t.backdate(mask, t.source, through)
}

// publishedAfter returns the first window after one that was published, or 0 if there is none or it is older than Memory.
func (h *history) publishedAfter(window int64) (first int64) {
	for _, number := range h.numbers {
		if number <= window {
			return first
		}
		first = number
	}
	return 0
}
