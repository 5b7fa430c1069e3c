// Package notify delivers incidents to Prometheus Alertmanager.
//
// It stores no record of what it has sent. An alert's labels follow from the
// committed incident alone, so a new leader sends the same alerts as the last,
// and Alertmanager takes them for the ones that it already has. What else it
// holds, it is asked.
package notify

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/quorvet/quorvet/internal/model/incident"
)

const (
	resend = 15 * time.Second
	// lifetime is how long Alertmanager keeps an incident that is not sent again.
	// It is long, since a cluster that is down knows of no recovery.
	lifetime = 4 * time.Hour
	// afterlife is how long an alert's end is news, to an Alertmanager that has run since before it.
	afterlife = 15 * time.Minute
)

// The alerts' names.
const (
	faultName  = "QuorvetFault"
	blindName  = "QuorvetBlind"
	outageName = "QuorvetCannotPublish"
	stuckName  = "QuorvetNotTracking"
)

// alert is one element of the body of POST /api/v2/alerts.
type alert struct {
	Labels       labels            `json:"labels"`
	Annotations  map[string]string `json:"annotations"`
	StartsAt     time.Time         `json:"startsAt"`
	EndsAt       time.Time         `json:"endsAt"`
	GeneratorURL string            `json:"generatorURL,omitempty"`
}

// labels is an alert's identity. An incident has another for each time that it must page anew.
type labels struct {
	Name     string            `json:"alertname"`
	Cluster  string            `json:"cluster"`
	Severity incident.Severity `json:"severity"`
	Incident string            `json:"incident,omitempty"`
	Region   string            `json:"region,omitempty"`
	Page     string            `json:"page,omitempty"` // 2 and up, or a window, after acknowledgements have ended
}

// outageLabels name no incident, so that the aggregators that raise an outage
// without a leader, and the leader that later records it, raise one alert.
func outageLabels(cluster string) labels {
	return labels{Name: outageName, Cluster: cluster, Severity: incident.Critical}
}

// snapshot is all that alerts are made from.
type snapshot struct {
	cluster string
	console string
	taken   map[incident.ID]bool // the incidents whose pages should stop
	now     time.Time

	unconfirmed map[incident.ID]bool
}

// bulletin returns what Alertmanager should know of the incidents.
func (s *snapshot) bulletin(incidents []incident.Incident) bulletin {
	// Critical ones go first. Of two outages, which share their labels, the newer counts.
	slices.SortFunc(incidents, func(a, b incident.Incident) int {
		return cmp.Or(cmp.Compare(a.Severity, b.Severity), cmp.Compare(b.ID, a.ID))
	})
	b, known := bulletin{now: s.now, unconfirmed: map[labels]bool{}}, map[labels]bool{}
	for _, i := range incidents {
		for _, a := range s.alerts(&i) {
			switch {
			case known[a.Labels] || s.now.Sub(a.EndsAt) > lifetime:
			case !a.EndsAt.After(s.now):
				b.ended = append(b.ended, a)
			default:
				b.firing, b.unconfirmed[a.Labels] = append(b.firing, a), s.unconfirmed[i.ID]
				if s.taken[i.ID] {
					b.taken = append(b.taken, a)
				}
			}
			known[a.Labels] = true
		}
	}
	return b
}

// alerts returns an incident's alerts, firing or ended.
func (s *snapshot) alerts(i *incident.Incident) []alert {
	a := alert{
		Labels: s.labels(i), Annotations: annotations(i), StartsAt: i.Opened, EndsAt: i.Ended,
		GeneratorURL: fmt.Sprintf("%s/#/incident?id=%d", s.console, i.ID),
	}
	if i.State.Live() {
		a.EndsAt = s.now.Add(lifetime)
	}
	if i.Muted.By != 0 {
		if !i.Muted.Since.After(i.Opened) {
			return nil // It never fired.
		}
		a.EndsAt, a.Annotations["state"] = i.Muted.Since, "silenced"
	}
	alerts := []alert{a}
	superseded := func(severity incident.Severity, page string, at time.Time) {
		earlier := a
		if earlier.Labels.Severity, earlier.Labels.Page = severity, page; a.EndsAt.After(s.now) {
			earlier.EndsAt = at
		}
		if !at.Before(i.Opened) && i.Kind != incident.Outage {
			alerts = append(alerts, earlier)
		}
	}
	superseded(incident.Warning, a.Labels.Page, i.Escalated)
	superseded(i.Severity, page(i.Repages-1), i.Repaged)
	return alerts
}

func page(repages int) string {
	if repages <= 0 {
		return ""
	}
	return strconv.Itoa(repages + 1)
}

func (s *snapshot) labels(i *incident.Incident) labels {
	name := faultName
	switch i.Kind {
	case incident.Outage:
		return outageLabels(s.cluster)
	case incident.Blind:
		name = blindName
	}
	return labels{
		Name: name, Cluster: s.cluster, Severity: i.Severity,
		Incident: strconv.FormatUint(uint64(i.ID), 10), Region: i.Origin.Region, Page: page(i.Repages),
	}
}

func annotations(i *incident.Incident) map[string]string {
	a := map[string]string{
		"summary":  i.Headline(),
		"scope":    i.Scope.String(),
		"state":    string(i.State),
		"lines":    strconv.Itoa(i.Lines),
		"window":   strconv.FormatInt(i.Window, 10),
		"flapping": strconv.FormatBool(i.Flapping),
	}
	if r := i.Reason; r.Valid() {
		a["summary"] += " (" + r.String() + ")"
		a["metric"], a["value"], a["expected"] = r.Metric, fmt.Sprint(r.Value), fmt.Sprint(r.Expected)
	}
	if i.Acknowledged != nil {
		a["acknowledged_by"] = i.Acknowledged.By
	}
	if i.MergedInto != 0 {
		a["merged_into"] = strconv.FormatUint(uint64(i.MergedInto), 10)
	}
	return a
}
