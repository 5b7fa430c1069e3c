package notify_test

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"syscall"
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
	Status                      struct{ State string }
}

func (a alert) firing(now time.Time) bool { return a.EndsAt.After(now) }

// name is an alert's identity, within one cluster.
func (a alert) name() string {
	page := a.Labels["page"]
	if a.Labels["incident"] == "" {
		page = "" // It is a window.
	}
	return strings.TrimSpace(a.Labels["alertname"] + " " + a.Labels["severity"] + " " + a.Labels["incident"] + " " + page)
}

func (a alert) key() string { return a.name() + "|" + a.Labels["page"] + "|" + a.Labels["node"] }

type matcher struct{ Name, Value string }

type managerSilence struct {
	ID, CreatedBy string
	Matchers      []matcher
	Status        struct{ State string }
	EndsAt        time.Time
}

const stopped = -2

// flush is the manual's group_interval.
const flush = 10 * time.Second

// manager stands in for one Alertmanager and its receivers. Like a real one, it tells
// them of an alert unless it remembers having done so, and of an end only if it does.
type manager struct {
	mu        *sync.Mutex  // shared by those of one network, which may share receivers
	status    int          // 0 takes alerts, -1 never answers, and stopped takes no connection
	anyway    bool         // it takes alerts though it answers with that status
	readsWork bool         // that status is only for posts
	quiet     [2]time.Time // its pager's muted hours
	copies    bool         // pages also take a route that is never muted
	postOnly  bool         // as behind a proxy that allows nothing else
	limit     int          // on the alerts of one name, or 0
	delay     time.Duration
	behind    time.Duration // its clock's error; the times that it holds are by its own

	run      string // empty if it states another each time
	alerts   map[string]alert
	silences []managerSilence
	told     map[string]bool // what it remembers to be firing at the receivers
	saved    map[string]bool // the same, on its disk
	posted   int             // alerts
	ends     []string        // every end that it was sent

	// copied is what the route that is never muted has open, and copyRings how often it has rung.
	copied    map[string]bool
	copyRings int
	repeat    time.Duration // its repeat_interval, if not the default
	toldAt    map[string]time.Time
	turn      time.Duration // its group_interval, if not the manual's
	refusing  bool          // its receivers take no end
	failures  int

	open  map[string]string // the name of each alert that is open at the receivers
	pages []string          // every alert that they were told is firing
}

func newManager(mu *sync.Mutex) *manager {
	return &manager{
		mu: mu, run: rand.Text(), alerts: map[string]alert{}, told: map[string]bool{}, saved: map[string]bool{}, open: map[string]string{},
		copied: map[string]bool{}, toldAt: map[string]time.Time{},
	}
}

func (m *manager) now() time.Time { return time.Now().Add(-m.behind) }

// network is a transport to managers, by host name.
type network map[string]*manager

func (n network) RoundTrip(r *http.Request) (*http.Response, error) {
	answer, m := httptest.NewRecorder(), n[r.URL.Host]
	var delay time.Duration
	m.with(func() { delay = m.delay })
	if delay > 0 && clock.Sleep(r.Context(), delay) != nil {
		return nil, r.Context().Err()
	}
	var status int
	switch m.with(func() { status = m.serve(answer, r) }); {
	case status == stopped:
		return nil, &net.OpError{Op: "dial", Err: syscall.ECONNREFUSED}
	case status < 0:
		<-r.Context().Done()
		return nil, r.Context().Err()
	case status > 0:
		answer.WriteHeader(status)
		fmt.Fprint(answer, r.Method, " has failed") // A proxy's text differs between requests.
	}
	return answer.Result(), nil
}

func (m *manager) serve(w io.Writer, r *http.Request) (status int) {
	var answer any
	switch call := r.Method + " " + strings.TrimPrefix(r.URL.Path, "/api/v2/"); {
	case m.anyway && call == "POST alerts":
		return max(m.take(r.Body), m.status)
	case m.status != 0 && !m.readsWork:
		return m.status
	case call == "POST alerts":
		return m.take(r.Body)
	case m.postOnly:
		return http.StatusForbidden
	case call == "GET alerts":
		listed := m.firing()
		for at, a := range listed {
			listed[at].Status.State = map[bool]string{false: "active", true: "suppressed"}[m.mutes(a)]
		}
		answer = listed
	case call == "GET /metrics":
		const name = "alertmanager_notification_requests_failed_total"
		fmt.Fprintf(w, "# TYPE %s counter\n%s{integration=\"webhook\"} %d\n", name, name, m.failures)
		return 0
	case call == "GET silences":
		answer = m.silences
	case call == "GET status" && m.run == "":
		answer = map[string]string{"uptime": rand.Text()}
	case call == "GET status":
		answer = map[string]any{"uptime": m.run, "config": map[string]string{"original": m.config()}}
	case strings.HasPrefix(call, "DELETE silence/"):
		m.silences = slices.DeleteFunc(m.silences, func(s managerSilence) bool { return call == "DELETE silence/"+s.ID })
	default:
		return http.StatusNotFound
	}
	if json.NewEncoder(w).Encode(answer) != nil {
		return http.StatusInternalServerError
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
		old, namesakes := m.alerts[a.key()], slices.DeleteFunc(m.firing(), func(b alert) bool { return b.Labels["alertname"] != a.Labels["alertname"] })
		if m.posted++; m.limit > 0 && len(namesakes) >= m.limit && !old.firing(m.now()) {
			continue
		}
		if a.UpdatedAt = m.now(); a.firing(m.now()) && old.EndsAt.After(a.EndsAt) { // Only an end in the past shortens an alert.
			a.EndsAt = old.EndsAt
		}
		if m.alerts[a.key()] = a; !a.firing(m.now()) {
			m.ends = append(m.ends, a.name())
		}
		m.notify()
	}
	return 0
}

// notify tells the receivers of new alerts at once, and of ends a flush later.
func (m *manager) notify() {
	for key, at := range m.toldAt {
		if _, held := m.alerts[key]; !held && m.repeat > 0 && m.now().Sub(at) > 2*m.repeat {
			delete(m.told, key)
		}
	}
	for _, key := range slices.Sorted(maps.Keys(m.alerts)) {
		a := m.alerts[key]
		if m.copies && a.firing(m.now()) && a.Labels["severity"] == "critical" && !m.copied[key] {
			m.copied[key] = true
			m.copyRings++
		}
		switch muted, past := m.mutes(a) || m.inMutedHours(a), m.now().Add(-max(flush, m.turn)); {
		case a.firing(m.now()) && !muted && !m.told[key]:
			m.told[key], m.open[key], m.pages = true, a.name(), append(m.pages, a.name())
			m.toldAt[key] = m.now()
		case !a.firing(past) && m.refusing:
			m.failures++
		case !a.firing(past) && !a.UpdatedAt.After(past):
			delete(m.copied, key)
			if delete(m.alerts, key); m.told[key] && !muted {
				delete(m.told, key)
				delete(m.open, key)
			}
		}
	}
}

func (m *manager) config() string {
	if m.turn > 0 {
		return fmt.Sprintf("route: {group_interval: %v}", m.turn)
	}
	if m.quiet[0].IsZero() {
		return ""
	}
	return fmt.Sprintf(`{receivers: [{name: all, webhook_configs: [{send_resolved: true}]}],
  route: {receiver: all, group_interval: 10s, repeat_interval: %v, routes: [{matchers: ['severity="critical"'], mute_time_intervals: [quiet], continue: %t}, {}]},
  time_intervals: [{name: quiet, time_intervals: [{times: [{start_time: %q, end_time: %q}]}]}]}`,
		cmp.Or(m.repeat, 4*time.Hour), m.copies, m.quiet[0].UTC().Format("15:04"), m.quiet[1].UTC().Format("15:04"))
}

func (m *manager) inMutedHours(a alert) bool {
	return a.Labels["severity"] == "critical" && !m.now().Before(m.quiet[0]) && m.now().Before(m.quiet[1])
}

func (m *manager) mutes(a alert) bool {
	return slices.ContainsFunc(m.silences, func(s managerSilence) bool {
		return s.Status.State != "expired" && !slices.ContainsFunc(s.Matchers, func(want matcher) bool { return a.Labels[want.Name] != want.Value })
	})
}

func (m *manager) firing() []alert {
	byKey := slices.SortedFunc(maps.Values(m.alerts), func(a, b alert) int { return strings.Compare(a.key(), b.key()) })
	return slices.DeleteFunc(byKey, func(a alert) bool { return !a.firing(m.now()) })
}

// with runs f while no request is being served.
func (m *manager) with(f func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.notify()
	f()
}

func (m *manager) answer(status int) { m.with(func() { m.status = status }) }

// save writes down what it has told, as it does every 15 minutes and when it stops cleanly.
func (m *manager) save() { m.with(func() { m.saved = maps.Clone(m.told) }) }

// crash has it start again from what it saved. It forgets its alerts, and the ends that it had yet to notify.
func (m *manager) crash() {
	m.with(func() { m.alerts, m.ends, m.told, m.run = map[string]alert{}, nil, maps.Clone(m.saved), rand.Text() })
}

func (m *manager) restart() {
	m.save()
	m.crash()
}

// find returns the alert of a name.
func (m *manager) find(name string) (found alert) {
	m.with(func() {
		for _, a := range m.alerts {
			if a.name() == name {
				found = a
			}
		}
	})
	return found
}

func of(severity string, names []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !strings.Contains(name, severity) })
}

// expect checks which pages are firing, and every page so far.
func (m *manager) expect(t *testing.T, firing []string, pages ...string) {
	t.Helper()
	m.expectOf(t, "critical", firing, pages)
}

// expectTickets does the same for tickets.
func (m *manager) expectTickets(t *testing.T, firing []string, tickets ...string) {
	t.Helper()
	m.expectOf(t, "warning", firing, tickets)
}

func (m *manager) expectOf(t *testing.T, severity string, firing, pages []string) {
	t.Helper()
	synctest.Wait()
	var got, told []string
	m.with(func() {
		for _, a := range m.firing() {
			got = append(got, a.name())
		}
		got, told = of(severity, got), of(severity, m.pages)
	})
	if slices.Sort(got); !slices.Equal(got, firing) || !slices.Equal(told, pages) {
		t.Fatalf("firing %q after %q, want %q after %q", got, told, firing, pages)
	}
}

// expectOpen checks which pages and tickets the receivers have been told of, and not of their ends.
func (m *manager) expectOpen(t *testing.T, want ...string) {
	t.Helper()
	synctest.Wait()
	m.with(func() {
		if got := slices.Sorted(maps.Values(m.open)); !slices.Equal(got, want) {
			t.Errorf("the receivers have %q open after %q, want %q", got, m.pages, want)
		}
	})
}

// newNotifier returns a notifier for a cluster, and the managers that it sends to.
func newNotifier(t *testing.T, c *incidentstest.Cluster, hosts ...string) (*notify.Notifier, network) {
	managers, mu := network{}, new(sync.Mutex)
	n := &notify.Notifier{
		Cluster: "test", Schedule: c.Head().Schedule, Store: c.Store, Now: time.Now, Barrier: context.Cause, Commit: c.Runner.Commit,
		Transport: managers, Logger: slog.New(slog.DiscardHandler), Targets: make([]notify.Target, len(hosts)),
	}
	for i, host := range hosts {
		managers[host] = newManager(mu)
		if err := n.Targets[i].UnmarshalText([]byte("http://" + host + "/")); err != nil {
			t.Fatal(err)
		}
	}
	return n, managers
}

// site is a cluster whose leader sends to some managers.
type site struct {
	*incidentstest.Cluster
	notifier *notify.Notifier
	managers network
	stop     func() // the leader's sending
}

func withSite(t *testing.T, hosts []string, test func(*testing.T, *site)) {
	synctest.Test(t, func(t *testing.T) {
		s := &site{Cluster: incidentstest.New(t)}
		s.notifier, s.managers = newNotifier(t, s.Cluster, hosts...)
		s.Lead()
		s.stop = s.Go(s.notifier.Lead)
		test(t, s)
	})
}

// failOver starts a leader that knows only the log.
func (s *site) failOver() {
	s.stop()
	s.stop = s.Go(s.notifier.Lead)
}

// watch runs a watchdog that learns of the cluster's windows.
func (s *site) watch() {
	s.Go(func(ctx context.Context) {
		s.notifier.Watch(ctx, func(context.Context) int64 { return s.Head().Latest })
	})
}

// delivering runs a test on a cluster whose leader sends to one manager.
func delivering(t *testing.T, test func(*testing.T, *site, *manager)) {
	withSite(t, []string{"a"}, func(t *testing.T, s *site) { test(t, s, s.managers["a"]) })
}
