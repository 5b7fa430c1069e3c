package recorder

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/quorvet/quorvet/audit/record"
	"github.com/quorvet/quorvet/internal/sim/pace"
)

// latest is what matters of the latest window.
type latest struct {
	Window int64
	Alerts []struct{ Line string }
}

// explain reads what an engineer would about a line that alerts: its history, the suspects, and its evidence, twice.
func (r *readers) explain(ctx context.Context) {
	var evidence record.Read
	for pace.Sleep(ctx, 15*r.beat()) {
		if evidence.Replica = r.anyReplica(); evidence.Line != "" {
			r.read(ctx, evidence, "")
		}
		var w latest
		replica := r.anyReplica()
		if _, body := r.read(ctx, record.Read{Replica: replica, Ask: record.AskLatest}, ""); json.Unmarshal(body, &w) != nil || len(w.Alerts) == 0 {
			continue
		}
		evidence = record.Read{Replica: replica, Ask: record.AskEvidence, Window: w.Window, Line: w.Alerts[rand.N(len(w.Alerts))].Line}
		r.read(ctx, evidence, "")
		r.read(ctx, record.Read{Replica: replica, Ask: record.AskHistory, Line: evidence.Line}, "")
		r.read(ctx, record.Read{Replica: replica, Ask: record.AskSuspects}, "")
	}
}

// watchPager records the live incidents beside the alerts that Alertmanager holds.
func (r *readers) watchPager(ctx context.Context) {
	every, addLines := 7*r.beat(), r.addUnattended
	if r.Probed {
		every, addLines = time.Second/2, r.addCovered
	}
	for pace.Sleep(ctx, every) {
		asking, cancel := context.WithTimeout(ctx, readTimeout)
		pager, replica := record.Pager{}, r.anyReplica()
		if r.addLive(asking, replica, &pager) && r.addFiring(asking, &pager) && addLines(asking, replica, &pager) {
			pager.At = now()
			r.out.Write(record.Event{Pager: &pager})
		}
		cancel()
	}
}

func (r *readers) addLive(ctx context.Context, replica int, pager *record.Pager) (known bool) {
	var live struct {
		Items []struct {
			ID                    uint64
			Kind, Severity, State string
			Acknowledged          any
			SilencedBy            uint64 `json:"silenced_by"`
		}
	}
	code := r.ask(ctx, replica, "/v1/incidents?state=live&limit=1000", &live)
	for _, i := range live.Items {
		if i.Kind != "outage" {
			pager.Live = append(pager.Live, record.Page{Incident: i.ID, Severity: i.Severity, Acknowledged: i.Acknowledged != nil, Excused: i.SilencedBy != 0 || i.State == "recovering"})
		}
	}
	return code == http.StatusOK
}

func (r *readers) addFiring(ctx context.Context, pager *record.Pager) (known bool) {
	var alerts []struct {
		Labels struct{ Incident, Severity, Cluster string }
		Status struct{ State string }
	}
	code, body := call(ctx, r.http, "http://"+r.Alertmanager+"/api/v2/alerts", "", nil)
	known = code == http.StatusOK && json.Unmarshal(body, &alerts) == nil
	for _, a := range alerts {
		if id, err := strconv.ParseUint(a.Labels.Incident, 10, 64); err == nil && a.Labels.Cluster == r.header.Cluster {
			pager.Firing = append(pager.Firing, record.Page{Incident: id, Severity: a.Labels.Severity, Acknowledged: a.Status.State == "suppressed"})
		}
	}
	return known
}

// addUnattended looks for the incidents of the first and the last clear fault that alert.
func (r *readers) addUnattended(ctx context.Context, replica int, pager *record.Pager) (known bool) {
	var w latest
	if r.ask(ctx, replica, "/v1/windows/latest", &w) != http.StatusOK {
		return false
	}
	if !r.addQuiet(ctx, replica, w, pager) {
		return false
	}
	clear := slices.DeleteFunc(w.Alerts, func(a struct{ Line string }) bool { return r.script().condition(w.Window, lineNamed(a.Line)) != plain })
	if len(clear) > 2 {
		clear = slices.Delete(clear, 1, len(clear)-1)
	}
	for _, alert := range clear {
		var incidents shown
		if r.ask(ctx, replica, "/v1/incidents?state=live&limit=1&line="+url.QueryEscape(alert.Line), &incidents) != http.StatusOK {
			return false
		}
		if len(incidents.Items) == 0 {
			pager.Unattended = append(pager.Unattended, alert.Line)
		}
	}
	return true
}

// addQuiet looks at the lines of the live incidents that Alertmanager lacks.
func (r *readers) addQuiet(ctx context.Context, replica int, w latest, pager *record.Pager) (known bool) {
	pager.Quiet, pager.QuietLines = map[uint64]record.Time{}, map[uint64][]string{}
	for _, live := range pager.Live {
		if live.Excused || slices.ContainsFunc(pager.Firing, func(p record.Page) bool { return p.Incident == live.Incident }) {
			continue
		}
		var incident struct{ Opened time.Time }
		var lines struct{ Items []struct{ Line string } }
		path := fmt.Sprint("/v1/incidents/", live.Incident)
		if r.ask(ctx, replica, path, &incident) != http.StatusOK || r.ask(ctx, replica, path+"/lines?limit=10000", &lines) != http.StatusOK {
			return false
		}
		if !slices.ContainsFunc(lines.Items, func(item struct{ Line string }) bool { return slices.Contains(w.Alerts, item) }) {
			pager.Quiet[live.Incident] = record.At(incident.Opened)
			for _, item := range lines.Items {
				pager.QuietLines[live.Incident] = append(pager.QuietLines[live.Incident], item.Line)
			}
		}
	}
	return true
}

// addCovered lists the lines that the firing incidents affect.
func (r *readers) addCovered(ctx context.Context, replica int, pager *record.Pager) (known bool) {
	for _, page := range pager.Firing {
		var lines struct{ Items []struct{ Line string } }
		if r.ask(ctx, replica, fmt.Sprintf("/v1/incidents/%d/lines?affected=true&limit=10000", page.Incident), &lines) != http.StatusOK {
			return false
		}
		for _, item := range lines.Items {
			pager.Covered = append(pager.Covered, item.Line)
		}
	}
	return true
}
