package check

import (
	"cmp"
	"slices"
	"time"

	"github.com/quorvet/quorvet/audit/record"
)

// checkChanges wants each operator's change to be shown once from its
// confirmation or first sighting on, and never if every attempt was refused.
func (c *checker) checkChanges() {
	attempts := map[record.Key][]record.Change{}
	since := map[record.Key]record.Time{} // when it was first known to be made
	c.result.Confirmed = map[record.Kind]int{}
	for _, change := range c.Changes {
		attempts[change.Key] = append(attempts[change.Key], change)
		if change.Confirmed() {
			c.result.Confirmed[change.Kind]++
			since[change.Key] = min(cmp.Or(since[change.Key], record.Never), change.Ended)
		}
	}
	for _, look := range c.Looks {
		if look.Count > 0 {
			since[look.Key] = min(cmp.Or(since[look.Key], record.Never), look.Ended)
		}
	}
	reported := map[record.Key]bool{}
	for _, look := range c.Looks {
		tried, wrong := attempts[look.Key], ""
		switch known := since[look.Key]; {
		case look.Contradicts:
			wrong = "shows an incident that disagrees with its own history"
		case slices.ContainsFunc(tried, func(a record.Change) bool { return c.undone(a.Began, a.Ended, look.Ended) }):
		case look.Count > 1:
			wrong = "shows it more than once"
		case look.Count == 0 && known != 0 && known < look.Began:
			wrong = "lacks it, though it was confirmed or shown at " + known.String()
		case look.Count == 1 && !slices.ContainsFunc(tried, func(a record.Change) bool { return !a.Refused() && a.Began < look.Ended }):
			wrong = "shows it, though every attempt so far was refused"
		}
		if wrong != "" && !reported[look.Key] {
			reported[look.Key] = true
			c.fail(Confirmed, 0, "%s %s: at %v aggregator %d %s", look.Kind, look.Subject, look.Ended, look.Replica, wrong)
		}
	}
	c.result.Looks = len(c.Looks)
}

// excluded returns the collectors that were surely quarantined or revoked from a window's close until it was final.
func (c *checker) excluded(w *window) map[string]bool {
	// lingers is how long a release that got no answer may still be on its way.
	const lingers = time.Minute
	excluded := map[string]bool{}
	for _, ban := range c.Changes {
		if ban.Kind != record.Quarantine && ban.Kind != record.Revoke || !ban.Confirmed() || ban.Ended > c.Close(w.Number).Add(-c.slack) {
			continue
		}
		if c.undone(ban.Began, ban.Ended, w.final) {
			continue
		}
		released := ban.Kind == record.Quarantine && slices.ContainsFunc(c.Changes, func(release record.Change) bool {
			if !release.Confirmed() {
				release.Ended = release.Ended.Add(lingers)
			}
			return release.Key == record.Key{Kind: record.Release, Subject: ban.Subject} && !release.Refused() &&
				release.Ended > ban.Began && release.Began < w.final.Add(c.slack)
		})
		excluded[ban.Subject] = excluded[ban.Subject] || !released
	}
	return excluded
}

// mayBeBanned reports whether a collector's reports may not count, at any time from a window's close until it was final.
// If the collector was cut off, that lasts until its return.
func (c *checker) mayBeBanned(collector string, w *window) bool {
	var banned, released record.Time // the end of the last ban, and the start of the last release that was confirmed in time
	for _, a := range c.Changes {
		switch {
		case a.Subject != collector || a.Refused() || a.Began > w.final.Add(c.slack) && !c.cutOffUntil(collector, w, a.Began):
		case a.Kind == record.Revoke:
			return true
		case a.Kind == record.Quarantine:
			banned = max(banned, a.Ended)
		case a.Kind == record.Release && a.Confirmed() && a.Ended < c.Close(w.Number).Add(-c.slack) && !c.undone(a.Began, a.Ended, w.final):
			released = max(released, a.Began)
		}
	}
	return banned > released
}
