package notify

import "slices"

// Alertmanager pages only for labels that it has not notified. So an incident gets a new alert when it escalates,
// and when it must page again after an acknowledgement. The alert before is superseded. It ends, so that its
// receiver can close its ticket. But a receiver that also gets the new alert would take that end for
// the incident's, once an acknowledgement silences the rest of the group. There the superseded alert fires on.

// supersede takes the ends that must wait out of a list. It returns the superseded alerts that must fire on.
// listed says whether Alertmanager could be asked what it shows.
func (r *receiver) supersede(b bulletin, ends []alert, listed bool) (rest, firing []alert) {
	current, taken := byIncident(b.firing), byIncident(b.taken)
	for _, end := range ends {
		successor, live := current[end.Labels.Incident]
		_, acknowledged := taken[end.Labels.Incident]
		receivers, seen := r.receivers[end.Labels]
		switch {
		case !live:
			rest = append(rest, end)
		case slices.ContainsFunc(receivers, func(n named) bool { return slices.Contains(r.receivers[successor.Labels], n) }):
			end.Annotations, end.EndsAt = successor.Annotations, successor.EndsAt
			firing = append(firing, end)
		case seen || !acknowledged && (!listed || end.Labels.Severity != successor.Labels.Severity):
			rest = append(rest, end)
		} // Otherwise it may share a receiver, and ends with its incident.
	}
	return rest, firing
}

// alsoTaken returns those of some superseded alerts whose incidents are acknowledged.
func (b bulletin) alsoTaken(superseded []alert) []alert {
	taken := byIncident(b.taken)
	return slices.DeleteFunc(slices.Clone(superseded), func(a alert) bool {
		_, is := taken[a.Labels.Incident]
		return !is
	})
}

func byIncident(alerts []alert) map[string]alert {
	index := make(map[string]alert, len(alerts))
	for _, a := range alerts {
		index[a.Labels.Incident] = a
	}
	return index
}
