package incident

// A restore brings back the incidents that were live at the backup, and any of them may have ended since.
// Such an incident is not sent again until a window confirms it, or it has stayed open for Memory windows.

// Confirmed has the windows in which an incident's trouble first showed after the latest restore.
type Confirmed struct {
	Ticket int64 `json:"ticket_window,omitempty"` // any of its lines alerted
	Page   int64 `json:"page_window,omitempty"`   // a quarter of those with a verdict did
}

// confirmRestored judges by the alerts that are being placed, and reports whether they have confirmed anything.
// Blindness shows nothing either way, since collectors take a while to return.
func (t *Tracker) confirmRestored() (news bool) {
	if t.lost == 0 || t.source <= t.lost || t.source > t.lost+Memory {
		return false
	}
	for _, c := range t.cases {
		if !c.State.Live() || c.Sampled() > t.lost || c.Confirmed.Page > t.lost {
			continue
		}
		lines := LinesOf(c.cohorts)
		if len(lines) == 0 {
			lines = c.ever
		}
		alerting, was := lines.CountIn(t.history.alerting.Word), c.Confirmed
		goesOn := c.Kind == Outage && t.history.deferred&1 != 0
		if (goesOn || alerting > 0) && was.Ticket <= t.lost {
			c.Confirmed.Ticket = t.source
		}
		if goesOn || alerting > 0 && dominant(alerting, lines.Len()-lines.CountIn(t.history.dark)) {
			c.Confirmed.Page = t.source
		}
		if c.Confirmed != was {
			c.confirmed, news = true, true
		}
	}
	return news
}
