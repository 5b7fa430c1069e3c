//go:build integration

package notify_test

import (
	"context"
	"log/slog"
	"slices"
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
	*pager
	t        *testing.T
	notifier *notify.Notifier
	incident incident.Incident
	tracked  int64
}

func newDesk(t *testing.T, repeat time.Duration) *desk {
	return newDeskFor(t, repeat, incident.Critical)
}

func newDeskFor(t *testing.T, repeat time.Duration, severity incident.Severity) *desk {
	addresses, err := cluster.FreeAddresses(1)
	check(t, err)
	d := &desk{Cluster: incidentstest.New(t), pager: startManager(t, addresses[0], repeat), t: t}
	d.notifier = &notify.Notifier{
		Cluster: "test", Console: "https://[::1]:7400", Schedule: incidentstest.Schedule, Store: d.Store, Now: time.Now, Barrier: context.Cause, Commit: d.Runner.Commit,
		Logger: slog.New(slog.NewTextHandler(t.Output(), nil)), Targets: make([]notify.Target, 1),
	}
	check(t, d.notifier.Targets[0].UnmarshalText([]byte("http://"+addresses[0])))
	d.incident = incident.Incident{ID: 1, Kind: incident.Fault, State: incident.Open, Severity: severity, Opened: time.Now().Add(-2 * time.Hour)}
	d.commit(incident.EventOpened)
	return d
}

func (d *desk) commit(event incident.EventType) {
	window := d.Head().Last + 1
	d.Must(d.t, state.NewDecide(window, 1, nil, nil, nil, 0), &state.AppendRecord{Window: window, NowMS: incidentstest.Schedule.Close(window).UnixMilli()},
		state.NewTrack(d.tracked, window, []incident.Change{{Incident: d.incident, Events: []incident.EventType{event}}}))
	d.tracked = window
}

func (d *desk) resolve(at time.Time) {
	d.incident.State, d.incident.Ended = incident.Resolved, at
	d.commit(incident.EventResolved)
}

// leadUntil runs a leader until the pager has heard something so many times.
func (d *desk) leadUntil(times int, what string) {
	d.t.Helper()
	ctx, cancel := context.WithTimeout(d.t.Context(), time.Minute)
	defer cancel()
	go func() {
		defer cancel()
		_ = pace.Until(ctx, func() bool { return d.count(what) >= times }) // A timeout shows below.
	}()
	if d.notifier.Lead(ctx); d.count(what) < times {
		d.t.Fatalf("the pager was told %q, want %q %d times", d.heard(), what, times)
	}
}

func (d *desk) count(what string) int {
	return len(slices.DeleteFunc(d.heard(), func(told string) bool { return told != what }))
}

func (d *desk) leadFor(duration time.Duration) {
	ctx, cancel := context.WithTimeout(d.t.Context(), duration)
	defer cancel()
	d.notifier.Lead(ctx)
}

func TestARealAlertmanagerLearnsOfAnEndThatItMissedLongAgo(t *testing.T) {
	d := newDesk(t, time.Hour)
	d.leadUntil(1, "firing "+critical)
	d.resolve(time.Now().Add(-time.Hour))
	d.leadUntil(1, "resolved "+critical)
}

// The acknowledgement outlasts Alertmanager's memory of the last page, which is two repeat intervals.
func TestARealAlertmanagerStopsRepeatingWhatIsAcknowledged(t *testing.T) {
	d := newDesk(t, 2*time.Second)
	d.leadUntil(3, "firing "+critical)
	d.Must(t, &state.Acknowledge{Incident: 1, Stamp: incident.Stamp{By: "ada", At: time.Now()}})
	d.leadFor(3 * time.Second)
	told := d.heard()
	if d.leadFor(5 * time.Second); !slices.Equal(d.heard(), told) || d.count("resolved "+critical) > 0 {
		t.Fatalf("the pager was told %q, and then %q", told, d.heard())
	}
	d.resolve(time.Now())
	d.leadUntil(1, "resolved "+critical)
	if got := d.heard(); !slices.Equal(got[len(told):], []string{"firing " + critical, "resolved " + critical}) {
		t.Errorf("the pager was told %q, and then %q", told, got)
	}
}

func TestARealAlertmanagerThatRemembersItsPageOnlyResolves(t *testing.T) {
	d := newDesk(t, time.Hour)
	d.leadUntil(1, "firing "+critical)
	d.Must(t, &state.Acknowledge{Incident: 1, Stamp: incident.Stamp{By: "ada", At: time.Now()}})
	d.leadFor(2 * time.Second)
	d.resolve(time.Now())
	d.leadUntil(1, "resolved "+critical)
	if got := d.heard(); len(got) != 2 {
		t.Errorf("the pager was told %q", got)
	}
}

func TestARealAlertmanagerResolvesNoPartOfAnEscalatedIncidentBeforeItsEnd(t *testing.T) {
	d := newDeskFor(t, time.Hour, incident.Warning)
	d.leadUntil(1, "firing "+warning)
	d.incident.Severity, d.incident.Escalated = incident.Critical, time.Now()
	d.commit(incident.EventEscalated)
	d.leadUntil(1, "firing "+critical)
	d.Must(t, &state.Acknowledge{Incident: 1, Stamp: incident.Stamp{By: "ada", At: time.Now()}})
	told := d.heard()
	if d.leadFor(3 * time.Second); !slices.Equal(d.heard(), told) {
		t.Fatalf("the pager was told %q, and once it was acknowledged %q", told, d.heard()[len(told):])
	}
	d.resolve(time.Now())
	d.leadUntil(1, "resolved "+critical)
	d.leadUntil(1, "resolved "+warning)
}
