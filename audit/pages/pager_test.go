package pages

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"sync"
	"time"
)

// A pager is an Alertmanager that never fails. The notifier's own tests have those that do.
type pager struct {
	mu     sync.Mutex
	alerts map[string]posted // those that fire
	rung   map[string]posted // the pages that have begun to since the last drain
}

type posted struct {
	Labels                      map[string]string
	StartsAt, EndsAt, UpdatedAt time.Time
	Status                      struct{ State string }
}

// heard is one page at the pager.
type heard struct {
	key         string
	incident    int
	rings, over bool
}

func newPager() *pager { return &pager{alerts: map[string]posted{}, rung: map[string]posted{}} }

func (p *pager) RoundTrip(r *http.Request) (*http.Response, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	w := httptest.NewRecorder()
	var answer any
	switch r.Method + " " + r.URL.Path {
	case "POST /api/v2/alerts":
		var alerts []posted
		if err := json.NewDecoder(r.Body).Decode(&alerts); err != nil {
			return nil, err
		}
		for _, a := range alerts {
			p.take(a)
		}
	case "GET /api/v2/alerts":
		answer = slices.Collect(maps.Values(p.alerts))
	case "GET /api/v2/status":
		answer = map[string]string{"uptime": "always"}
	case "GET /api/v2/silences":
	default:
		w.WriteHeader(http.StatusNotFound)
	}
	err := json.NewEncoder(w).Encode(answer)
	return w.Result(), err
}

func (p *pager) take(a posted) {
	key := fmt.Sprint(a.Labels)
	a.UpdatedAt, a.Status.State = time.Now(), "active"
	if !a.EndsAt.After(a.UpdatedAt) {
		delete(p.alerts, key)
		return
	}
	if _, known := p.alerts[key]; !known {
		p.rung[key] = a
	}
	p.alerts[key] = a
}

// drain returns the pages that fire, and those that have rung and ended since the last call.
func (p *pager) drain() (pages []heard) {
	p.mu.Lock()
	defer p.mu.Unlock()
	all := maps.Clone(p.rung)
	maps.Copy(all, p.alerts)
	for _, key := range slices.Sorted(maps.Keys(all)) {
		_, rings := p.rung[key]
		_, fires := p.alerts[key]
		if labels := all[key].Labels; labels["severity"] == "critical" {
			id, _ := strconv.Atoi(labels["incident"])
			pages = append(pages, heard{key, id, rings, !fires})
		}
	}
	clear(p.rung)
	return pages
}
