// Package notify delivers incidents to Prometheus Alertmanager.
//
// It keeps no record of what it has sent. An alert's labels follow from the
// committed incident alone, so a new leader sends the same alerts as the last,
// and Alertmanager takes them for the ones that it already has.
package notify

import (
	"fmt"
	"strconv"
	"time"

	"github.com/quorvet/quorvet/internal/incident"
	"github.com/quorvet/quorvet/internal/wire"
)

const (
	resend = 15 * time.Second
	// lifetime is how long Alertmanager keeps an incident that is not sent again.
	// It is long, since a cluster that is down knows of no recovery.
	lifetime = 4 * time.Hour
	// afterlife is how long an alert's end is sent again.
	afterlife = 15 * time.Minute
)

// alert is one element of the body of POST /api/v2/alerts.
type alert struct {
	Labels       labels            `json:"labels"`
	Annotations  map[string]string `json:"annotations"`
	StartsAt     time.Time         `json:"startsAt"`
	EndsAt       time.Time         `json:"endsAt"`
	GeneratorURL string            `json:"generatorURL,omitempty"`
}

// labels is an alert's identity. Only the severity can change, and only once.
type labels struct {
	Name     string            `json:"alertname"`
	Cluster  string            `json:"cluster"`
	Severity incident.Severity `json:"severity"`
	Incident string            `json:"incident,omitempty"`
	Region   string            `json:"region,omitempty"`
}

// outageLabels name no incident, so that the aggregators that raise an outage
// without a leader, and the leader that later records it, raise one alert.
func outageLabels(cluster string) labels {
	return labels{Name: "QuorvetCannotPublish", Cluster: cluster, Severity: incident.Critical}
}

// situation is all that alerts are made from.
type situation struct {
	cluster  string
	console  string
	schedule wire.Schedule
	silences []incident.Silence
	now      time.Time
}

// alerts returns what Alertmanager should now be told about an incident.
func (s *situation) alerts(i *incident.Incident) []alert {
	a := alert{
		Labels: s.labels(i), Annotations: annotations(i), StartsAt: i.Opened, EndsAt: i.Ended,
		GeneratorURL: fmt.Sprintf("%s/#/incident?id=%d", s.console, i.ID),
	}
	if i.State.Live() {
		a.EndsAt = s.now.Add(lifetime)
	}
	if since, muted := s.mutedSince(i); muted {
		if !since.After(i.Opened) {
			return nil // It never fired.
		}
		a.EndsAt, a.Annotations["state"] = since, "silenced"
	}
	var alerts []alert
	if !i.Escalated.IsZero() && s.now.Sub(i.Escalated) < afterlife {
		warning := a
		warning.Labels.Severity, warning.EndsAt = incident.Warning, i.Escalated
		alerts = append(alerts, warning)
	}
	if s.now.Sub(a.EndsAt) < afterlife {
		alerts = append(alerts, a)
	}
	return alerts
}

// mutedSince returns the start of a silence that holds an incident back. One
// that began to recover under a silence stays held, or finished work would page.
func (s *situation) mutedSince(i *incident.Incident) (since time.Time, muted bool) {
	at := s.now
	if !i.State.Live() {
		at = i.Ended
	}
	recovered := i.State == incident.Recovering || i.State == incident.Resolved
	for _, silence := range s.silences {
		if silence.Mutes(i, at) || recovered && silence.Mutes(i, s.schedule.End(i.Since)) {
			if from, _ := silence.Span(); !muted || from.Before(since) {
				since, muted = from, true
			}
		}
	}
	return since, muted
}

func (s *situation) labels(i *incident.Incident) labels {
	name := "QuorvetFault"
	switch i.Kind {
	case incident.Outage:
		return outageLabels(s.cluster)
	case incident.Blind:
		name = "QuorvetBlind"
	}
	return labels{
		Name: name, Cluster: s.cluster, Severity: i.Severity,
		Incident: strconv.FormatUint(uint64(i.ID), 10), Region: i.Origin.Region,
	}
}

func annotations(i *incident.Incident) map[string]string {
	a := map[string]string{
		"summary":  i.Title(),
		"scope":    i.Scope.String(),
		"state":    string(i.State),
		"lines":    strconv.Itoa(i.Lines),
		"window":   strconv.FormatInt(i.Window, 10),
		"flapping": strconv.FormatBool(i.Flapping),
	}
	if i.Acknowledged != nil {
		a["acknowledged_by"] = i.Acknowledged.By
	}
	if i.MergedInto != 0 {
		a["merged_into"] = strconv.FormatUint(uint64(i.MergedInto), 10)
	}
	return a
}
