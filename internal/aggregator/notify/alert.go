// Package notify delivers incidents to Prometheus Alertmanager.
//
// An incident has a ticket, which fires for its whole life, and a page, which fires while it is critical and
// nobody has acknowledged it. Each is a notice in the log's outbox. The leader keeps the outbox in step with the
// incidents (outbox.go), and sends it to every Alertmanager (receiver.go). It reads no windows and no silences:
// the tracker decides which incidents page, and which are muted.
//
// Alertmanager passes an end on only if it remembers that the alert fired, and it forgets that in a crash.
// So an end is entrusted only to a witness: a run of Alertmanager that has had the alert firing. While no witness
// is running, the alert fires on until it has one. The end leaves the outbox once a witness has outlived it.
package notify

import (
	"encoding/json"
	"fmt"
	"strconv"
	"time"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/support/must"
)

const (
	resend = 15 * time.Second
	// forever is how long Alertmanager keeps an incident that is not sent again. It would tell the pager that the fault is over.
	forever = 10 * 365 * 24 * time.Hour
	// lifetime is how long an alert's end is remembered.
	lifetime = 4 * time.Hour
)

// The alerts' names.
const (
	faultName    = "QuorvetFault"
	blindName    = "QuorvetBlind"
	powerName    = "QuorvetPower"
	degradedName = "QuorvetDegraded"
	outageName   = "QuorvetCannotPublish"
	stuckName    = "QuorvetNotTracking"
)

var names = map[incident.Kind]string{
	incident.Fault: faultName, incident.Blind: blindName, incident.Power: powerName, incident.Degraded: degradedName, incident.Outage: outageName,
}

// alert is one element of the body of POST /api/v2/alerts.
type alert struct {
	Labels       labels      `json:"labels"`
	Annotations  annotations `json:"annotations"`
	StartsAt     time.Time   `json:"startsAt"`
	EndsAt       time.Time   `json:"endsAt"`
	GeneratorURL string      `json:"generatorURL,omitempty"`
}

// annotations stay encoded. As maps, those of a storm would take three times the memory.
type annotations = json.RawMessage

func annotate(byName map[string]string) annotations { return must.Get(json.Marshal(byName)) }

// noticeLabels name no incident for an outage. So the aggregators that raise one
// without a leader, and the leader that later records it, raise one alert.
func noticeLabels(cluster string, id incident.ID, n state.Notice) labels {
	l := labelSet{Name: n.Name, Cluster: cluster, Severity: n.Severity, Region: n.Region, Node: n.Node, Cause: n.Cause, More: encodeMore(n.Labels)}
	if n.Name != outageName {
		l.Incident = strconv.FormatUint(uint64(id), 10)
	}
	if n.Number > 1 {
		l.Page = strconv.FormatInt(n.Number, 10)
	}
	return l.shared()
}

// alert returns a notice as Alertmanager gets it. The end is still to be set if it is to fire.
func (n *Notifier) alert(e *entry) alert {
	link := fmt.Sprintf("%s/#/incident?id=%d", n.Link, e.of.ID)
	return alert{Labels: e.labels, Annotations: e.of.annotations, StartsAt: e.notice.From, EndsAt: e.notice.Until, GeneratorURL: link}
}

func annotationsOf(i *incident.Incident) annotations {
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
	if shared := i.Shared.String(); shared != "" {
		a["summary"], a["shared"] = a["summary"]+"; shared: "+shared, shared
	}
	if where := i.Where(); where != "" {
		a["summary"], a["where"] = a["summary"]+"; worst: "+where, where
	}
	if i.PagedFor != "" {
		a["summary"], a["paged_for"] = a["summary"]+"; pages for "+i.PagedFor, i.PagedFor
	}
	if i.Muted.By != 0 {
		a["state"] = "silenced"
	}
	if i.Acknowledged != nil {
		a["acknowledged_by"] = i.Acknowledged.By
	}
	if i.MergedInto != 0 {
		a["merged_into"] = strconv.FormatUint(uint64(i.MergedInto), 10)
	}
	return annotate(a)
}
