package incidents_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/incidents/incidentstest"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestALateAlertOpensItsIncidentAtOnceThoughItsListIsOpenAndAWindowIsGathered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, gathering := incidentstest.New(t), make(chan bool, 1)
		c.Runner.Yield = func(ctx context.Context) error {
			if len(gathering) > 0 {
				<-ctx.Done()
			}
			return ctx.Err()
		}
		c.Runner.Evidence = func(_ context.Context, window int64, _ uint32) ([]wire.Testimony, error) {
			return []wire.Testimony{{Collector: uint32(window)}}, nil
		}
		c.Lead()
		window := c.Undecided(port...)
		c.Play(1)
		gathering <- true
		c.Late(window, port...)
		if i := must.Get(c.Incident(1, time.Now())); !i.Paging() || i.Window != window {
			t.Errorf("%+v", i)
		}
		if kept := must.Get(c.OpeningEvidence(1)); len(kept) != 8 || kept[0].Testimonies[0].Collector != uint32(window) {
			t.Errorf("the evidence is %v", kept)
		}
	})
}

func TestUndecidedLinesOpenNothingButADarkCommitteeDoes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := incidentstest.New(t)
		c.Lead()
		c.Play(5)
		for range 10 {
			c.Undecided(port...)
		}
		if all := must.Get(c.Current(time.Time{})); len(all) > 0 {
			t.Fatalf("%+v", all)
		}
		for range 2 {
			c.Decide(nil, port, port)
		}
		if i := must.Get(c.Incident(1, time.Now())); i.Kind != incident.Blind || !i.Paging() {
			t.Errorf("%+v", i)
		}
	})
}

func TestALateAlertCountsOnceWhateverBefallsTheLeader(t *testing.T) {
	for name, around := range map[string]func(c *incidentstest.Cluster, stop, late func()){
		"nothing":               func(_ *incidentstest.Cluster, _, late func()) { late() },
		"it is sent twice":      func(_ *incidentstest.Cluster, _, late func()) { late(); late() },
		"none leads":            func(c *incidentstest.Cluster, stop, late func()) { stop(); late(); c.Lead() },
		"none leads for long":   func(c *incidentstest.Cluster, stop, late func()) { stop(); late(); c.Play(40); c.Lead() },
		"it fails just after":   func(c *incidentstest.Cluster, stop, late func()) { late(); stop(); c.Lead() },
		"it fails much later":   func(c *incidentstest.Cluster, stop, late func()) { late(); c.Play(25); stop(); c.Lead() },
		"two believe they lead": func(c *incidentstest.Cluster, _, late func()) { c.Lead(); late() },
	} {
		synctest.Test(t, func(t *testing.T) {
			c := incidentstest.New(t)
			stop := c.Lead()
			window := c.Undecided(port...)
			around(c, stop, func() { c.Late(window, port...) })
			c.Play(20)
			events := must.Get(c.Events(0, 10))
			if len(events) != 3 || events[0].Type != incident.EventOpened || events[1].Window != window+6 || events[2].Type != incident.EventResolved {
				t.Errorf("%s: %+v", name, events)
			}
		})
	}
}

func TestAWindowIsNotTrackedByALeaderThatMissedALateAlertsChanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := incidentstest.New(t)
		stop := c.Lead()
		c.Play(1, 5000)
		window := c.Undecided(port...)
		c.Late(window, port...)
		stop()
		c.Play(1)
		if _, err := c.Commit(state.NewTrack(window, window+1, nil)); !errors.As(err, new(state.Refusal)) {
			t.Errorf("it was answered with %v", err)
		}
	})
}

// Twenty windows are missed. One port's fault ends meanwhile, and another's goes on.
func TestAfterAnOutageOnlyTheFaultsThatGoOnAreOpen(t *testing.T) {
	lasting := incidentstest.Lines(960, 48, 1)
	for _, order := range []string{"live first", "backlog first", "a new leader in between"} {
		synctest.Test(t, func(t *testing.T) {
			c := incidentstest.New(t)
			stop := c.Lead()
			c.Play(3)
			first := c.Head().Last + 1
			time.Sleep(time.Until(incidentstest.Schedule.Close(first + 21)))
			c.Must(t, &state.Defer{Through: first + 19, NowMS: time.Now().UnixMilli()})
			if order == "live first" {
				c.Play(1, lasting...)
			}
			c.Late(first+19, lasting...)
			if order == "a new leader in between" {
				stop()
				c.Lead()
			}
			c.Late(first+3, slices.Concat(port, lasting)...)
			c.Play(3, lasting...)
			c.Late(c.Decide(lasting, nil, []uint32{5000}), 5000) // The old lists are still open.
			var got []string
			for _, i := range must.Get(c.Current(time.Time{}))[1:] {
				got = append(got, fmt.Sprint(i.Severity, " ", i.State, ": ", i.Headline()))
			}
			if want := []string{
				"critical open: 48 lines faulty in port region-0/node-1/port-0",
				"critical recovering: 48 lines faulty in port region-0/node-0/port-1, found afterwards",
				"warning open: 1 line faulty: line-5000",
			}; !slices.Equal(got, want) {
				t.Errorf("%s: the incidents are %q", order, got)
			}
		})
	}
}
