package simcluster

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"
)

// The stand-in's name in the network, and its address.
const (
	AlertmanagerHost    = "alertmanager"
	AlertmanagerAddress = AlertmanagerHost + ":9093"
)

// Alert is one that Alertmanager holds.
type Alert struct {
	Labels      map[string]string `json:"labels"`
	Annotations map[string]string `json:"annotations"`
	StartsAt    time.Time         `json:"startsAt"`
	EndsAt      time.Time         `json:"endsAt"`
	UpdatedAt   time.Time         `json:"updatedAt"`
}

// Alertmanager stands in for one, as far as its API shows alerts. It is safe for concurrent use.
type Alertmanager struct {
	mu      sync.Mutex
	alerts  map[string]Alert // by labels
	started time.Time
}

func (c *Cluster) startAlertmanager() *Alertmanager {
	m := &Alertmanager{alerts: map[string]Alert{}, started: time.Now()}
	mux := http.NewServeMux()
	handle(m, mux, "GET /api/v2/alerts", func(*http.Request, struct{}) any { return m.firing() })
	handle(m, mux, "GET /api/v2/silences", func(*http.Request, struct{}) any { return []struct{}{} })
	handle(m, mux, "GET /api/v2/status", func(*http.Request, struct{}) any { return map[string]time.Time{"uptime": m.started} })
	handle(m, mux, "POST /api/v2/alerts", m.takeAlerts)
	listener, server := c.Network.Start(AlertmanagerHost).Listen(AlertmanagerAddress), &http.Server{Handler: mux}
	c.running.Go(func() { _ = server.Serve(listener) }) // It ends with the network.
	return m
}

// handle serves a route under the lock, with JSON both ways.
func handle[Body any](m *Alertmanager, mux *http.ServeMux, route string, answer func(*http.Request, Body) any) {
	mux.HandleFunc(route, func(w http.ResponseWriter, r *http.Request) {
		var body Body
		if r.Method == http.MethodPost && json.NewDecoder(r.Body).Decode(&body) != nil {
			w.WriteHeader(http.StatusBadRequest)
			return
		}
		m.mu.Lock()
		defer m.mu.Unlock()
		_ = json.NewEncoder(w).Encode(answer(r, body)) // The caller may have gone.
	})
}

func (m *Alertmanager) takeAlerts(_ *http.Request, alerts []Alert) any {
	for _, a := range alerts {
		key := fmt.Sprint(a.Labels)
		a.UpdatedAt = time.Now()
		if old := m.alerts[key]; a.EndsAt.After(a.UpdatedAt) && old.EndsAt.After(a.EndsAt) {
			a.EndsAt = old.EndsAt // Only an end in the past shortens an alert.
		}
		m.alerts[key] = a
	}
	return nil
}

// Restart makes it forget its alerts, as a real one does.
func (m *Alertmanager) Restart() {
	m.mu.Lock()
	defer m.mu.Unlock()
	clear(m.alerts)
	m.started = time.Now()
}

// Firing returns the alerts that have not ended, in the order of their labels.
func (m *Alertmanager) Firing() []Alert {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.firing()
}

func (m *Alertmanager) firing() []Alert {
	maps.DeleteFunc(m.alerts, func(_ string, a Alert) bool { return !a.EndsAt.After(time.Now()) })
	alerts := []Alert{}
	for _, key := range slices.Sorted(maps.Keys(m.alerts)) {
		alerts = append(alerts, m.alerts[key])
	}
	return alerts
}
