package notify_test

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/notify"
	"github.com/quorvet/quorvet/internal/triage/triagetest"
)

type alert struct {
	Labels, Annotations map[string]string
	StartsAt, EndsAt    time.Time
}

// name is an alert's identity, within one cluster.
func (a alert) name() string {
	return strings.TrimSpace(a.Labels["alertname"] + " " + a.Labels["severity"] + " " + a.Labels["incident"])
}

// manager stands in for one Alertmanager. It pages when an alert that is not firing starts to.
type manager struct {
	mu     sync.Mutex
	status int // 0 takes alerts, and -1 never answers
	alerts map[string]alert
	pages  []string
}

// network is a transport to managers, by host name.
type network map[string]*manager

func (n network) RoundTrip(r *http.Request) (*http.Response, error) {
	m, answer := n[r.URL.Host], httptest.NewRecorder()
	var alerts []alert
	if err := json.NewDecoder(r.Body).Decode(&alerts); err != nil || r.URL.Path != "/api/v2/alerts" || len(alerts) > 256 {
		return nil, errors.New("bad request")
	}
	switch status := m.take(alerts); {
	case status < 0:
		<-r.Context().Done()
		return nil, r.Context().Err()
	case status > 0:
		answer.WriteHeader(status)
	}
	return answer.Result(), nil
}

func (m *manager) take(alerts []alert) int {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.status != 0 {
		return m.status
	}
	for _, a := range alerts {
		if a.StartsAt.IsZero() || a.EndsAt.Before(a.StartsAt) {
			return http.StatusBadRequest
		}
		if now := time.Now(); a.EndsAt.After(now) && !m.alerts[a.name()].EndsAt.After(now) {
			m.pages = append(m.pages, a.name())
		}
		m.alerts[a.name()] = a
	}
	return 0
}

func (m *manager) answer(status int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.status = status
}

// expect checks what is firing, and every page so far.
func (m *manager) expect(t *testing.T, firing []string, pages ...string) {
	t.Helper()
	m.mu.Lock()
	defer m.mu.Unlock()
	var got []string
	for name, a := range m.alerts {
		if a.EndsAt.After(time.Now()) {
			got = append(got, name)
		}
	}
	if slices.Sort(got); !slices.Equal(got, firing) || !slices.Equal(m.pages, pages) {
		t.Fatalf("firing %q after pages %q, want %q after %q", got, m.pages, firing, pages)
	}
}

// newNotifier returns a notifier for a cluster, and the managers that it sends to.
func newNotifier(t *testing.T, c *triagetest.Cluster, hosts ...string) (*notify.Notifier, network) {
	managers := network{}
	n := &notify.Notifier{
		Cluster: "test", Schedule: triagetest.Schedule, Store: c.Store, Now: time.Now, Barrier: context.Cause,
		Transport: managers, Logger: slog.New(slog.DiscardHandler), Targets: make([]notify.Target, len(hosts)),
	}
	for i, host := range hosts {
		managers[host] = &manager{alerts: map[string]alert{}}
		if err := n.Targets[i].UnmarshalText([]byte("http://" + host + "/")); err != nil {
			t.Fatal(err)
		}
	}
	return n, managers
}
