package notify_test

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"io"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/incidents/incidentstest"
	"github.com/quorvet/quorvet/internal/aggregator/notify"
	"github.com/quorvet/quorvet/internal/support/clock"
)

type alert struct {
	Labels, Annotations         map[string]string
	StartsAt, EndsAt, UpdatedAt time.Time
	Receivers                   []struct{ Name string }
}

func (a alert) firing(now time.Time) bool { return a.EndsAt.After(now) }

// name is an alert's identity, within one cluster.
func (a alert) name() string {
	return strings.TrimSpace(a.Labels["alertname"] + " " + a.Labels["severity"] + " " + a.Labels["incident"] + " " + a.Labels["page"])
}

type ackSilence struct {
	ID, CreatedBy    string
	Comment          string
	Matchers         []struct{ Name, Value string }
	StartsAt, EndsAt time.Time
	Status           struct{ State string }
}

// manager stands in for one Alertmanager. It pages when an alert that is not firing starts to.
type manager struct {
	mu          sync.Mutex
	status      int  // 0 takes alerts, and -1 never answers
	postOnly    bool // as behind a proxy that allows nothing else
	noDelete    bool
	noStatus    bool
	oneReceiver bool // and not one for each severity
	alerts      map[string]alert
	silences    []ackSilence
	pages       []string
	posted      int      // alerts
	ends        []string // every end that it was sent
	heard       []string // those that came while no silence was in force
	started     time.Time
	config      string
	delay       time.Duration // of each answer
	behind      time.Duration // its clock's error; the times that it holds are by its own
}

func (m *manager) now() time.Time { return time.Now().Add(-m.behind) }

// network is a transport to managers, by host name.
type network map[string]*manager

func (n network) RoundTrip(r *http.Request) (*http.Response, error) {
	answer := httptest.NewRecorder()
	var delay time.Duration
	n[r.URL.Host].with(func() { delay = n[r.URL.Host].delay })
	if delay > 0 && clock.Sleep(r.Context(), delay) != nil {
		return nil, r.Context().Err()
	}
	switch status := n[r.URL.Host].serve(answer, r); {
	case status < 0:
		<-r.Context().Done()
		return nil, r.Context().Err()
	case status > 0:
		answer.WriteHeader(status)
	}
	return answer.Result(), nil
}

func (m *manager) serve(w io.Writer, r *http.Request) (status int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	var err error
	switch call := r.Method + " " + strings.TrimPrefix(r.URL.Path, "/api/v2/"); {
	case m.status != 0:
		return m.status
	case call == "POST alerts":
		return m.take(r.Body)
	case m.postOnly, m.noDelete && r.Method == http.MethodDelete:
		return http.StatusForbidden
	case call == "GET alerts":
		err = json.NewEncoder(w).Encode(m.firing())
	case call == "GET silences":
		err = json.NewEncoder(w).Encode(m.silences)
	case call == "POST silences":
		h := ackSilence{ID: rand.Text()}
		err = json.NewDecoder(r.Body).Decode(&h)
		if i := slices.IndexFunc(m.silences, func(old ackSilence) bool { return old.ID == h.ID }); i >= 0 {
			m.silences[i].EndsAt = h.EndsAt
		} else {
			h.StartsAt = m.now()
			m.silences = append(m.silences, h)
		}
	case call == "GET status" && m.noStatus:
		return http.StatusServiceUnavailable
	case call == "GET status":
		err = json.NewEncoder(w).Encode(map[string]any{"uptime": m.started, "config": map[string]string{"original": m.config}})
	default:
		if i := slices.IndexFunc(m.silences, func(h ackSilence) bool { return call == "DELETE silence/"+h.ID }); i >= 0 {
			m.silences[i].EndsAt, m.silences[i].Status.State = m.now(), "expired"
		}
	}
	if err != nil {
		return http.StatusBadRequest
	}
	return 0
}

func (m *manager) take(body io.Reader) int {
	var alerts []alert
	if err := json.NewDecoder(body).Decode(&alerts); err != nil || len(alerts) > 256 {
		return http.StatusUnprocessableEntity
	}
	for _, a := range alerts {
		if a.StartsAt.IsZero() || a.EndsAt.Before(a.StartsAt) {
			return http.StatusBadRequest
		}
		old := m.alerts[a.name()]
		if a.UpdatedAt = m.now(); a.firing(m.now()) && !old.firing(m.now()) {
			m.pages = append(m.pages, a.name())
		}
		if a.firing(m.now()) && old.EndsAt.After(a.EndsAt) { // Only an end in the past shortens an alert.
			a.EndsAt = old.EndsAt
		}
		if a.Receivers = []struct{ Name string }{{a.Labels["severity"]}}; m.oneReceiver {
			a.Receivers[0].Name = "all"
		}
		if m.alerts[a.name()] = a; !a.firing(m.now()) {
			m.ends = append(m.ends, a.name())
			if !slices.ContainsFunc(m.silences, func(h ackSilence) bool { return h.EndsAt.After(m.now()) }) {
				m.heard = append(m.heard, a.name())
			}
		}
		m.posted++
	}
	return 0
}

func (m *manager) firing() []alert {
	return slices.DeleteFunc(slices.Collect(maps.Values(m.alerts)), func(a alert) bool { return !a.firing(m.now()) })
}

// expectSilences checks the silences in force, each as its matchers' values.
func (m *manager) expectSilences(t *testing.T, want ...string) {
	t.Helper()
	synctest.Wait()
	m.mu.Lock()
	defer m.mu.Unlock()
	var got []string
	for _, h := range m.silences {
		if h.Status.State == "expired" || !h.EndsAt.IsZero() && !h.EndsAt.After(m.now()) {
			continue
		}
		var values []string
		for _, matcher := range h.Matchers {
			values = append(values, matcher.Value)
		}
		got = append(got, strings.TrimSpace(strings.Join(values, " ")))
	}
	if !slices.Equal(got, want) {
		t.Fatalf("the silences are %q, want %q", got, want)
	}
}

// with runs f while no request is being served.
func (m *manager) with(f func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	f()
}

func (m *manager) answer(status int) {
	m.with(func() { m.status = status })
}

// restart has it forget its alerts, and the ends that it had yet to notify.
func (m *manager) restart() {
	m.with(func() { m.alerts, m.ends, m.started = map[string]alert{}, nil, m.now() })
}

func (m *manager) expectEnds(t *testing.T, want ...string) {
	t.Helper()
	m.with(func() {
		if !slices.Equal(m.ends, want) {
			t.Errorf("it was told of the ends %q, want %q", m.ends, want)
		}
	})
}

// expect checks what is firing, and every page so far.
func (m *manager) expect(t *testing.T, firing []string, pages ...string) {
	t.Helper()
	m.mu.Lock()
	defer m.mu.Unlock()
	var got []string
	for _, a := range m.firing() {
		got = append(got, a.name())
	}
	if slices.Sort(got); !slices.Equal(got, firing) || !slices.Equal(m.pages, pages) {
		t.Fatalf("firing %q after pages %q, want %q after %q", got, m.pages, firing, pages)
	}
}

// newNotifier returns a notifier for a cluster, and the managers that it sends to.
func newNotifier(t *testing.T, c *incidentstest.Cluster, hosts ...string) (*notify.Notifier, network) {
	managers := network{}
	n := &notify.Notifier{
		Cluster: "test", Schedule: incidentstest.Schedule, Store: c.Store, Now: time.Now, Barrier: context.Cause, Commit: c.Runner.Commit,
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
