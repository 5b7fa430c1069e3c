//go:build integration

package notify_test

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/incidents/incidentstest"
	"github.com/quorvet/quorvet/internal/aggregator/notify"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/sim/cluster"
	"github.com/quorvet/quorvet/internal/sim/pace"
)

// desk commits one incident's changes by hand, for a notifier and a real Alertmanager.
type desk struct {
	*incidentstest.Cluster
	*realManager
	t        *testing.T
	notifier *notify.Notifier
	incident incident.Incident
	tracked  int64
	resign   func() // ends the leader's term
}

func newDesk(t *testing.T, address string, repeat time.Duration) *desk {
	d := &desk{Cluster: incidentstest.New(t), realManager: startManager(t, address, repeat), t: t, resign: func() {}}
	d.notifier = &notify.Notifier{
		Cluster: "test", Console: "https://[::1]:7400", Link: "https://[::1]:7400", Schedule: incidentstest.Schedule, Store: d.Store, Now: time.Now, Barrier: context.Cause, Commit: d.Runner.Commit,
		Logger: slog.New(slog.NewTextHandler(t.Output(), nil)), Targets: make([]notify.Target, 1),
	}
	check(t, d.notifier.Targets[0].UnmarshalText([]byte("http://"+address)))
	t.Cleanup(func() { d.resign() })
	return d
}

// lead starts a new leader.
func (d *desk) lead() {
	d.resign()
	ctx, cancel := context.WithCancel(d.t.Context())
	var running sync.WaitGroup
	running.Go(func() { d.notifier.Lead(ctx) })
	d.resign = func() {
		cancel()
		running.Wait()
	}
}

func (d *desk) commit(event incident.EventType) {
	window := d.Head().Last + 1
	d.Must(d.t, state.NewDecide(window, 1, nil, nil, nil, 0), &state.AppendRecord{Window: window, NowMS: incidentstest.Schedule.Close(window).UnixMilli()},
		state.NewTrack(d.tracked, window, []incident.Change{{Incident: d.incident, Events: []incident.EventType{event}}}))
	d.tracked = window
}

func (d *desk) fail(event incident.EventType) {
	d.incident = incident.Incident{ID: 1, Kind: incident.Fault, State: incident.Open, Severity: incident.Critical, Opened: time.Now()}
	d.commit(event)
}

func (d *desk) page() {
	d.t.Helper()
	d.lead()
	time.Sleep(time.Second)
	d.fail(incident.EventOpened)
	d.await("the page", func() bool { return slices.Contains(d.open(), critical) })
	time.Sleep(time.Second) // Alertmanager records the page once the pager has answered.
}

func (d *desk) acknowledge() { d.Must(d.t, acknowledgement(1)) }

func (d *desk) resolve() {
	d.incident.State, d.incident.Ended = incident.Resolved, time.Now()
	d.commit(incident.EventResolved)
}

func (d *desk) await(what string, done func() bool) {
	d.t.Helper()
	ctx, cancel := context.WithTimeout(d.t.Context(), time.Minute)
	defer cancel()
	if pace.Until(ctx, done) != nil {
		d.t.Fatalf("in a minute, %s did not come: %q are open, and the pager was told %q", what, d.open(), d.heard())
	}
}

// pageAsRelease does what 0.4.0 did for an acknowledged page.
func (d *desk) pageAsRelease() {
	post := func(path, body string) bool {
		response, err := http.Post("http://"+d.address+"/api/v2/"+path, "application/json", strings.NewReader(body))
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	}
	d.fail(incident.EventOpened)
	span := fmt.Sprintf(`"startsAt": %q, "endsAt": %q`, time.Now().Format(time.RFC3339), time.Now().Add(4*time.Hour).Format(time.RFC3339))
	d.await("an answer", func() bool {
		return post("alerts", `[{"labels": {"alertname": "QuorvetFault", "cluster": "test", "severity": "critical", "incident": "1"}, `+span+`}]`)
	})
	d.await("the page", func() bool { return slices.Contains(d.open(), critical) })
	d.acknowledge()
	d.await("a silence", func() bool {
		return post("silences", `{"createdBy": "quorvet", "comment": "Until the incident ends.", "matchers": [{"name": "cluster", "value": "test", "isRegex": false},
			{"name": "incident", "value": "1", "isRegex": false}, {"name": "severity", "value": "critical", "isRegex": false}, {"name": "page", "value": "", "isRegex": false}], `+span+`}`)
	})
	time.Sleep(time.Second)
}

// pages counts the firing pages in all notifications. One that has two pages of an incident counts twice.
func (d *desk) pages() int { return len(of("firing", d.heard())) }

// In each story an incident pages and is resolved. Nothing may stay open, and only so many pages may fire.
var stories = map[string]struct {
	pages int
	tell  func(*desk)
}{
	"calm":         {1, func(d *desk) { d.page(); d.resolve() }},
	"acknowledged": {1, func(d *desk) { d.page(); d.acknowledge(); time.Sleep(3 * time.Second); d.resolve() }},
	"new leaders": {1, func(d *desk) {
		d.page()
		for _, step := range []func(){d.acknowledge, d.resolve} {
			d.lead()
			step()
			time.Sleep(3 * time.Second)
		}
		d.lead()
	}},
	"ends in a clean restart": {1, func(d *desk) { d.page(); d.stop(syscall.SIGTERM); d.resolve(); d.start() }},
	"ends in a crash":         {2, func(d *desk) { d.page(); d.stop(syscall.SIGKILL); d.resolve(); d.start() }},
	"ends in a crash, under a new leader": {2, func(d *desk) {
		d.page()
		d.stop(syscall.SIGKILL)
		d.resolve()
		d.lead()
		d.start()
	}},
	"acknowledged in a crash": {2, func(d *desk) {
		d.page()
		d.stop(syscall.SIGKILL)
		d.acknowledge()
		d.start()
		time.Sleep(5 * time.Second)
		d.resolve()
	}},
	"a crash while acknowledged": {2, func(d *desk) {
		d.page()
		d.acknowledge()
		time.Sleep(3 * time.Second)
		d.stop(syscall.SIGKILL)
		d.start()
		time.Sleep(20 * time.Second)
		d.resolve()
	}},
	"a crash just after the end": {2, func(d *desk) {
		d.page()
		d.resolve()
		time.Sleep(100 * time.Millisecond)
		d.stop(syscall.SIGKILL)
		d.start()
	}},
	"a clean restart just after the end": {2, func(d *desk) {
		d.page()
		d.resolve()
		d.await("the end", func() bool { return len(d.open()) == 0 })
		time.Sleep(time.Second)
		d.stop(syscall.SIGTERM)
		d.start()
	}},
	"returns after a crash that forgot its end": {5, func(d *desk) {
		d.page()
		d.stop(syscall.SIGTERM)
		d.start()
		d.resolve()
		d.await("the end", func() bool { return len(d.open()) == 0 })
		d.stop(syscall.SIGKILL)
		d.fail(incident.EventRelapsed)
		d.start()
		d.await("a second page", func() bool { return len(of("critical", d.open())) > 0 })
		d.resolve()
	}},
	"upgraded while acknowledged": {1, func(d *desk) { d.pageAsRelease(); d.lead(); time.Sleep(3 * time.Second); d.resolve() }},
	"upgraded while acknowledged, in a crash": {2, func(d *desk) {
		d.pageAsRelease()
		d.stop(syscall.SIGKILL)
		d.start()
		d.lead()
		time.Sleep(3 * time.Second)
		d.resolve()
	}},
}

func TestARealAlertmanagerMissesNoPageAndLeavesNoneOpen(t *testing.T) {
	t.Parallel()
	addresses, err := cluster.FreeAddresses(len(stories))
	check(t, err)
	var running sync.WaitGroup // The stories mostly wait, so all run at once, however few the cores.
	defer running.Wait()
	for name, story := range stories {
		address := addresses[0]
		addresses = addresses[1:]
		running.Go(func() {
			t.Run(name, func(t *testing.T) {
				d := newDesk(t, address, time.Hour)
				story.tell(d)
				time.Sleep(20 * time.Second) // for a page that it should not send
				d.await("the end", func() bool { return len(d.open()) == 0 })
				if t.Logf("the pager was told %q", d.heard()); d.pages() > story.pages {
					t.Errorf("%d pages fired, want at most %d", d.pages(), story.pages)
				}
			})
		})
	}
}

func TestARealAlertmanagerStopsRepeatingWhatIsAcknowledged(t *testing.T) {
	t.Parallel()
	addresses, err := cluster.FreeAddresses(1)
	check(t, err)
	d := newDesk(t, addresses[0], 2*time.Second)
	d.page()
	d.await("two repeats", func() bool { return d.pages() >= 3 })
	d.acknowledge()
	d.await("the page's end", func() bool { return slices.Equal(d.open(), []string{warning}) })
	told := d.heard()
	time.Sleep(5 * time.Second)
	d.resolve()
	if d.await("the ticket's end", func() bool { return len(d.open()) == 0 }); !slices.Equal(d.heard(), told) {
		t.Errorf("the pager was told %q, and then %q", told, d.heard())
	}
}
