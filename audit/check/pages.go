package check

import (
	"fmt"
	"slices"
	"time"

	"github.com/quorvet/quorvet/audit/record"
)

// pageLimit is how long incidents may lag behind the alerts, or Alertmanager behind the incidents, while nothing fails.
const pageLimit = 45 * time.Second

// confirming is for how many windows after a restore an older incident may wait for its fault to show.
const confirming = 32

// checkPagers wants each clear fault to be in an incident, and Alertmanager to show the incidents as they are.
func (c *checker) checkPagers() {
	since, reported := map[string]record.Time{}, map[string]bool{}
	for _, pager := range c.Pagers {
		standing := map[string]record.Time{}
		for _, amiss := range c.discrepancies(pager) {
			first, ok := since[amiss]
			if !ok {
				first = pager.At
			}
			from := pager.At.Add(-pageLimit)
			if standing[amiss] = first; first <= from && !reported[amiss] && c.timeline.calm(from, pager.At) && !c.timeline.stood(record.Unpaged, from, pager.At) {
				reported[amiss] = true
				c.fail(Paged, 0, "from %v to %v, %s", first, pager.At, amiss)
			}
		}
		since = standing
	}
}

// unconfirmed reports whether a restore has just brought back an incident whose fault is over. It is not raised again.
func (c *checker) unconfirmed(incident uint64, pager record.Pager) bool {
	opened, quiet := pager.Quiet[incident]
	return quiet && slices.ContainsFunc(c.Faults, func(f record.Fault) bool {
		return f.Effect == record.Undone && opened < f.End && f.End < pager.At && c.LastClosed(pager.At) <= c.LastClosed(f.End)+confirming
	})
}

// repaired reports whether a silence has just been lifted, and every window since has shown all of an incident's lines well.
// It then goes on to recover without a page. That takes up to six windows, and pageLimit leaves time for the last three.
// The recorder silences only the whole network, so each lift is that of the incident's own silence.
func (c *checker) repaired(incident uint64, pager record.Pager) bool {
	lines, last := pager.QuietLines[incident], c.LastClosed(pager.At)
	return len(lines) > 0 && slices.ContainsFunc(c.Changes, func(lift record.Change) bool {
		return lift.Kind == record.Lift && !lift.Refused() && lift.Began <= pager.At && last <= c.LastClosed(lift.Ended)+3 &&
			c.seenWell(lines, c.LastClosed(lift.Began)+1, last)
	})
}

// seenWell reports whether the record has all of some windows, and none of some lines alerts, is blind or is off in them.
func (c *checker) seenWell(lines []string, from, through int64) bool {
	for number := from; number <= through; number++ {
		w := c.windows[number]
		if w == nil || w.blind == nil || w.blind.All || slices.ContainsFunc(lines, func(line string) bool {
			return w.alerts(line) || w.alertsLate(line) || slices.Contains(w.blind.Lines, line) || slices.Contains(w.offLines(), line)
		}) {
			return false
		}
	}
	return true
}

func (c *checker) discrepancies(pager record.Pager) (amiss []string) {
	for _, line := range pager.Unattended {
		amiss = append(amiss, line+" was a clear fault in no live incident")
	}
	var due []record.Page
	for _, live := range pager.Live {
		for _, alert := range alertsOf(live) {
			if due = append(due, alert); !live.Excused && !slices.Contains(pager.Firing, alert) && !c.unconfirmed(live.Incident, pager) && !c.repaired(live.Incident, pager) {
				amiss = append(amiss, fmt.Sprintf("Alertmanager lacked %+v", alert))
			}
		}
	}
	for _, firing := range pager.Firing {
		if !slices.Contains(due, firing) {
			amiss = append(amiss, fmt.Sprintf("Alertmanager had %+v, which no live incident called for", firing))
		}
	}
	return amiss
}

// alertsOf returns a live incident's ticket, and its page if it is critical and not acknowledged.
func alertsOf(live record.Page) []record.Page {
	alerts := []record.Page{{Incident: live.Incident, Severity: "warning"}}
	if live.Severity == "critical" && !live.Acknowledged {
		alerts = append(alerts, record.Page{Incident: live.Incident, Severity: "critical"})
	}
	return alerts
}
