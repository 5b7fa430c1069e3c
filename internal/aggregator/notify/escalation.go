package notify

import (
	"slices"

	"github.com/quorvet/quorvet/internal/model/incident"
)

// An incident that escalates has two alerts, since the severity is a label. The
// warning ends, so that its receiver can close its ticket. But a receiver that
// also gets the critical alert would take that end for the incident's, once an
// acknowledgement silences the rest of the group. There the warning fires on.

// escalations takes the warnings of critical incidents that still fire out of a
// list of ends, where they should not end. It returns those that must fire on.
// listed says whether shown could be read.
func (b bulletin) escalations(ends []alert, shown []shownAlert, listed bool) (rest, firing []alert) {
	sent, taken, receivers := byLabels(b.alerts), byLabels(b.taken), map[labels][]named{}
	for _, a := range shown {
		receivers[a.Labels] = append([]named{}, a.Receivers...)
	}
	for _, end := range ends {
		critical, known := sent[end.Labels.critical()]
		_, acknowledged := taken[critical.Labels]
		shared := slices.ContainsFunc(receivers[end.Labels], func(r named) bool { return slices.Contains(receivers[critical.Labels], r) })
		switch {
		case !known || b.over(critical):
			rest = append(rest, end)
		case shared:
			end.EndsAt = critical.EndsAt
			firing = append(firing, end)
		case receivers[end.Labels] != nil || !listed && !acknowledged:
			rest = append(rest, end)
		}
	}
	return rest, firing
}

// critical returns the labels that an incident's alert has once it escalates.
func (l labels) critical() labels {
	l.Severity = incident.Critical
	return l
}

// alsoTaken returns those of some warnings whose incidents are acknowledged.
func (b bulletin) alsoTaken(warnings []alert) []alert {
	taken := byLabels(b.taken)
	return slices.DeleteFunc(slices.Clone(warnings), func(a alert) bool {
		_, is := taken[a.Labels.critical()]
		return !is
	})
}
