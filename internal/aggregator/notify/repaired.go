package notify

import (
	"slices"
	"sync"
	"time"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/lineset"
)

// A silence ends by the clock, but the windows that show whether the work was finished can come later: after a lag, or
// an outage of the cluster. So each line is excused until it is seen unwell in the last window of its silence, or after that.

// reconnecting is for how many windows after an outage of the cluster a blind line shows nothing, as its collectors are still returning.
const reconnecting = 6

// longestPause is for how many windows after their silence lines may stay blind, if their collectors have said that they work.
const longestPause = 60

// repairs judges incidents at one moment.
type repairs struct {
	*windows
	current  []incident.Incident
	silences []incident.Silence
	now      time.Time
}

// silencesOf returns those that have been in force since an incident opened.
func (r *repairs) silencesOf(i *incident.Incident) []incident.Silence {
	return slices.DeleteFunc(slices.Clone(r.silences), func(s incident.Silence) bool {
		from, until := s.Span()
		return from.After(r.now) || !until.After(from) || until.Before(i.Opened)
	})
}

// outlasted reports whether an incident that has recovered was faulty after its silences, in windows that the cluster missed.
// Their alerts can come after its recovery. Lines for which another incident stands are left out.
func (r *repairs) outlasted(i *incident.Incident) bool {
	if !r.deferredAny(i.Since-longestPause, i.Since) {
		return false
	}
	_, lines, err := r.store.IncidentLines(i.ID)
	if err != nil {
		return false
	}
	for _, other := range r.current {
		if other.Kind == incident.Fault && other.Muted.By == 0 && (other.State.Live() || other.Since >= i.Since-reconnecting) {
			_, theirs, _ := r.store.IncidentLines(other.ID) // Without them, it only pages once more.
			lines = lines.Without(theirs)
		}
	}
	for until, held := range incident.HeldUntil(r.silencesOf(i), lines, r.head.Current.Inventory) {
		if until.IsZero() {
			continue
		}
		first := r.head.Schedule.At(until)
		for window := first; window < min(i.Since, first+r.head.Schedule.Horizon()); window++ {
			if seen, err := r.read(window); err == nil && seen.deferred && held.CountIn(seen.faulty) > 0 {
				return true
			}
		}
	}
	return false
}

// excuse returns what still holds back an open incident that the silences in force do not cover, or zero.
func (r *repairs) excuse(i *incident.Incident) incident.Mute {
	silences := r.silencesOf(i)
	if len(silences) == 0 {
		return incident.Mute{}
	}
	muted, err := i.Muted, error(nil)
	if muted.By == 0 && r.head.Latest-i.Since < r.head.Schedule.Horizon() { // It may have opened only after its silence, for a window within it.
		muted, err = r.store.Silenced(i, silences, r.head.Schedule.End(i.Since))
	}
	if err != nil || muted.By == 0 {
		return incident.Mute{}
	}
	for _, part := range r.current {
		// One page can stand for both the faulty and the blind lines of a place.
		sibling := part.State == incident.Open && part.Kind != i.Kind && part.Scope == i.Scope
		if (part.ID == i.ID || sibling) && !r.finished(&part, silences, sibling) {
			return incident.Mute{}
		}
	}
	return muted
}

// finished reports whether all of an incident's lines are excused, or only all those that some silences held.
func (r *repairs) finished(i *incident.Incident, silences []incident.Silence, onlyHeld bool) bool {
	lines, _, err := r.store.IncidentLines(i.ID)
	if err != nil {
		return false
	}
	for until, held := range incident.HeldUntil(silences, lines, r.head.Current.Inventory) {
		switch {
		case until.After(r.now), until.IsZero() && onlyHeld:
		case until.IsZero(), r.unwellSince(held, until, i):
			return false
		}
	}
	return true
}

// unwellSince reports whether any of some lines has been seen unwell since the last window of its silence. A window that cannot be read counts as that.
// Whoever lifts a silence asks for pages again, so an outage then prolongs nothing.
func (r *repairs) unwellSince(lines lineset.Set, until time.Time, i *incident.Incident) bool {
	latest := r.head.Latest
	if i.Paused != 0 && i.Updated.Before(r.head.Schedule.End(latest)) {
		latest-- // The tracker takes a failure after a pause for news. A page that went ahead of it would ring twice.
	}
	first, lifted := r.head.Schedule.At(until)-1, slices.ContainsFunc(r.silences, func(s incident.Silence) bool {
		return s.Lifted != nil && s.Lifted.At.Equal(until)
	})
	work := sync.OnceValue(func() bool { return r.head.Latest-first <= longestPause && r.blindBetween(lines, i.Paused, latest) })
	for window := latest; window >= max(first, r.head.Latest-r.head.Schedule.Horizon()); window-- {
		seen, err := r.read(window)
		if err != nil || lines.CountIn(seen.faulty) > 0 || lines.CountIn(seen.blind) > 0 && (lifted || !r.followsOutage(window)) && !work() {
			return true
		}
	}
	return false
}

// blindBetween reports whether the lines that are blind in the latest window have all been so since they were found to work, and none has alerted.
func (r *repairs) blindBetween(lines lineset.Set, paused, latest int64) bool {
	if paused == 0 || latest-paused > 2*longestPause {
		return false
	}
	for window, blind := paused, lines; window <= latest; window++ {
		seen, err := r.read(window)
		if err != nil || lines.CountIn(seen.faulty) > 0 {
			return false
		}
		if blind = blind.In(seen.blind); lines.CountIn(seen.blind) > blind.Len() {
			return false
		}
	}
	return true
}

func (r *repairs) followsOutage(window int64) bool {
	for before := window; before >= max(window-reconnecting, r.head.First); before-- {
		if seen, err := r.read(before); err == nil && seen.deferred {
			return true
		}
	}
	return false
}
