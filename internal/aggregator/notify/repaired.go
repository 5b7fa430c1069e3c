package notify

import (
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/lineset"
)

// An incident stays open until its lines have been well for six windows, so a silence can end between a repair and the
// recovery. Such an incident stays held back while each window shows all its lines well. Any doubt lets it page.

// grace is for how many windows after its silence an open incident can stay held back.
const grace = 6

// repairs judges incidents at one moment. They share the windows that it reads.
type repairs struct {
	*Notifier
	current  []incident.Incident
	silences []incident.Silence
	now      time.Time
	windows  map[int64]lineset.Set
}

// finished reports whether an open incident was repaired before its silences ended, and has been seen well ever since.
func (r *repairs) finished(i *incident.Incident) bool {
	ended, last := r.uncovered(i), r.Store.Head().Last
	if ended.IsZero() || i.Flapping || r.Schedule.Overdue(last+1, r.now) {
		return false
	}
	// One page can stand for both the faulty and the blind lines of a place.
	if slices.ContainsFunc(r.current, func(o incident.Incident) bool {
		return o.State == incident.Open && o.Kind != i.Kind && o.Scope == i.Scope
	}) {
		return false
	}
	_, lines, err := r.Store.IncidentLines(i.ID)
	if err != nil {
		return false
	}
	first := min(r.Schedule.LastClosed(ended), last)
	for window := last; window >= first; window-- {
		if unwell, seen := r.unwell(window); !seen || lines.CountIn(unwell.Word) > 0 {
			return false
		}
	}
	return !r.cameAndWent(lines, max(i.Window, first-incident.Memory), first)
}

// uncovered returns when silences ceased to cover an incident, or zero if that was not within the grace.
func (r *repairs) uncovered(i *incident.Incident) (ended time.Time) {
	for _, silence := range r.silences {
		_, until := silence.Span()
		if age := r.now.Sub(until); age < 0 || age >= grace*r.Schedule.Window || !until.After(ended) {
			continue
		}
		if muted, err := r.Store.Silenced(i, r.silences, until.Add(-time.Nanosecond)); err == nil && muted.By != 0 {
			ended = until
		}
	}
	return ended
}

// cameAndWent reports whether any of some lines looked well and then failed again in [from, to). A pause of such a line is no sign of a repair.
func (r *repairs) cameAndWent(lines lineset.Set, from, to int64) bool {
	var failed, paused lineset.Set
	for window := from; window < to; window++ {
		unwell, seen := r.unwell(window)
		if !seen {
			continue
		}
		if paused.CountIn(unwell.Word) > 0 {
			return true
		}
		failed = failed.Union(lines.In(unwell.Word))
		paused = failed.Without(unwell)
	}
	return false
}

// unwell returns the lines that alerted or were blind in a window, unless it shows nothing.
func (r *repairs) unwell(window int64) (lines lineset.Set, seen bool) {
	if lines, seen = r.windows[window]; seen {
		return lines, true
	}
	trouble, err := r.Store.Trouble(window)
	if err != nil || trouble.AllBlind {
		return nil, false
	}
	r.windows[window] = lineset.SetOf(trouble.Faulty...).Union(lineset.SetOf(trouble.Blind...))
	return r.windows[window], true
}
