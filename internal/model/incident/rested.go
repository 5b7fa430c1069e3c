package incident

import (
	"math"

	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// No line leaves its incident in an outage of the cluster, or just after one. So a place can be repaired and fail again unseen.
// The late alerts of the missed windows show that afterwards.

// Hindsight is a window with its late alerts, if it was Missed.
type Hindsight struct {
	*wire.Record
	Late     []wire.Alert
	Complete bool // no absent report could add to Late
}

// HindsightMargin is how many windows before and after an outage a pause that overlaps it can reach.
const HindsightMargin = recent - 1

// resumeRested gives a new onset to the lines that were well around an outage, for long enough to have left their incident.
// It looks soon after the outage, and again when a slow backlog has had time to come.
func (t *Tracker) resumeRested(around func(last int64, visit func(Hindsight))) {
	for _, age := range []int64{recent, young} {
		last := t.window - age
		endsOutage := t.history.deferred>>(age-1)&0b11 == 0b10
		if around == nil || !endsOutage {
			continue
		}
		var parts []part
		for _, c := range t.cases {
			if c.Kind == Fault && c.Severity == Critical && c.Struck <= last {
				parts = append(parts, c.parts(math.MinInt64, t.history.steady)...)
			}
		}
		if len(parts) == 0 {
			continue
		}
		r := rests{lines: linesOfParts(parts)}
		around(last, r.add)
		rested := r.longEnough(age == young).Bitmap()
		for _, p := range parts {
			if lines := p.Lines.In(rested.Word); p.Onset <= last && len(lines) > 0 {
				t.move(nil, p.with(lines))
				t.move(p.from, part{nil, Cohort{t.window, lines}})
			}
		}
	}
}

// rests finds which of some lines were well in a run of windows.
type rests struct {
	lines   lineset.Set
	heard   lineset.Set // those with a late alert, whose collectors have therefore sent a backlog
	windows []quietLines
}

// quietLines had no alert in a window, and are not known to have been blind.
type quietLines struct {
	lines lineset.Set
	sure  bool
}

func (r *rests) add(h Hindsight) {
	var down lineset.Set
	switch {
	case Missed(h.Summary):
		down = linesOfAlerts(h.Late)
		r.heard = r.heard.Union(down)
	case h.AllBlind:
		down = r.lines
	default:
		down = linesOfAlerts(h.Alerts).Union(lineset.SetOf(h.Blind...))
	}
	r.windows = append(r.windows, quietLines{r.lines.Without(down), h.Complete || !Missed(h.Summary)})
}

// longEnough goes by complete lists. One dead committee leaves them all incomplete, so the last look trusts the lines that were heard.
func (r *rests) longEnough(lastLook bool) (rested lineset.Set) {
	var runs [recent]lineset.Set // the lines that have been well for one window, two and so on
	for _, w := range r.windows {
		var well lineset.Set
		if w.sure {
			well = w.lines
		} else if lastLook {
			well = w.lines.In(r.heard.Word)
		}
		for n := recent - 1; n > 0; n-- {
			runs[n] = runs[n-1].In(well.Word)
		}
		runs[0], rested = well, rested.Union(runs[recent-1])
	}
	return rested
}

func linesOfAlerts(alerts []wire.Alert) (lines lineset.Set) {
	for _, alert := range alerts {
		lines.Push(alert.Line)
	}
	return lines
}
