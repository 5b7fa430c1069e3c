package notify_test

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/incidents/incidentstest"
	"github.com/quorvet/quorvet/internal/aggregator/notify"
	"github.com/quorvet/quorvet/internal/model/facts"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/state/statetest"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/clock"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

const (
	warning    = "QuorvetFault warning 1"
	critical   = "QuorvetFault critical 1"
	secondPage = critical + " 2"
	thirdPage  = critical + " 3"
	outage     = "QuorvetCannotPublish critical"
)

var port = incidentstest.Lines(48, 48, 1)

func silence(d time.Duration, place incident.Place) state.Command {
	now := time.Now()
	return &state.AddSilence{Silence: incident.Silence{Place: place, From: now, Until: now.Add(d), Created: incident.Stamp{At: now}}}
}

func TestAnIncidentPagesOnceAsItGrowsAndResolves(t *testing.T) {
	lengthy.Test(t)
	delivering(t, func(t *testing.T, c *site, m *manager) {
		c.Play(1, port[0])
		m.expect(t, nil)
		m.expectTickets(t, []string{warning}, warning)
		c.Play(1, port...)
		c.Play(2000, incidentstest.Lines(0, 960, 1)...)
		m.expect(t, []string{critical}, critical)
		m.expectTickets(t, []string{warning}, warning)
		c.Play(18)
		m.expect(t, nil, critical)
		m.expectTickets(t, nil, warning)
	})
}

func TestAFlappingSourcePagesOnce(t *testing.T) {
	delivering(t, func(t *testing.T, c *site, m *manager) {
		for range 10 {
			c.Play(3, port...)
			c.Play(14)
		}
		if m.expect(t, []string{critical}, critical); m.find(critical).Annotations["flapping"] != "true" {
			t.Errorf("%v", m.find(critical))
		}
	})
}

func TestAStormPagesOnce(t *testing.T) {
	delivering(t, func(t *testing.T, c *site, m *manager) {
		c.Play(3, incidentstest.Lines(0, 9600, 1)...)
		m.expect(t, []string{critical}, critical)
	})
}

func TestAFailoverNeitherLosesNorDoublesAPage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := incidentstest.New(t)
		n, managers := newNotifier(t, c, "a")
		c.Lead()
		stop := c.Go(n.Lead)
		c.Play(1, port...)
		stop()
		c.Play(60, append(port, 5000)...) // The leader died before it sent the second.
		managers["a"].expect(t, []string{critical}, critical)
		c.Go(n.Lead)
		const second = "QuorvetFault warning 2"
		managers["a"].expect(t, []string{critical}, critical)
		managers["a"].expectTickets(t, []string{warning, second}, warning, second)
	})
}

func TestALeaderThatCannotReachAMajoritySendsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := incidentstest.New(t)
		n, managers := newNotifier(t, c, "a")
		n.Barrier = func(context.Context) error { return errors.New("no majority") }
		c.Lead()
		c.Go(n.Lead)
		c.Play(5, port...)
		managers["a"].expect(t, nil)
	})
}

func TestADeadReceiverHoldsUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := incidentstest.New(t)
		n, managers := newNotifier(t, c, "hung", "failing", "well")
		managers["hung"].answer(-1)
		managers["failing"].answer(http.StatusServiceUnavailable)
		c.Lead()
		c.Go(n.Lead)
		c.Play(1, port...)
		managers["well"].expect(t, []string{critical}, critical) // No time has passed.
		managers["hung"].answer(0)
		managers["failing"].answer(0)
		c.Play(2, port...)
		for _, m := range managers {
			m.expect(t, []string{critical}, critical)
		}
	})
}

func TestMaintenanceUnderASilenceNeverPages(t *testing.T) {
	delivering(t, func(t *testing.T, c *site, m *manager) {
		c.Must(t, silence(3*time.Minute, incident.Place{Node: "node-0"}))
		c.Play(10, port...)
		c.Play(30) // The silence ends while the incident is recovering.
		if m.expect(t, nil); len(m.alerts) > 0 {
			t.Errorf("it was told of %v", m.alerts)
		}
	})
}

func TestASilenceHoldsOnlyItsPlaceAndTime(t *testing.T) {
	delivering(t, func(t *testing.T, c *site, m *manager) {
		const elsewhere = "QuorvetFault warning 2"
		c.Play(1, port...)
		time.Sleep(time.Second)
		c.Must(t, silence(time.Minute, incident.Place{Node: "node-0"}))
		c.Play(6, append(port, 5000)...)
		m.expect(t, nil, critical)
		m.expectTickets(t, []string{elsewhere}, warning, elsewhere)
		c.Play(5, append(port, 5000)...)
		m.expect(t, nil, critical)
		c.Play(1, append(port, 5000)...)
		m.expect(t, []string{secondPage}, critical, secondPage)
		m.expectTickets(t, []string{warning + " 2", elsewhere}, warning, elsewhere, warning+" 2")
	})
}

func TestAnOutagePagesOnceWithoutALeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := incidentstest.New(t)
		n, managers := newNotifier(t, c, "a")
		for range 3 {
			c.Go(func(ctx context.Context) { n.Watch(ctx, func(context.Context) int64 { return c.Head().Latest }) })
		}
		c.Play(20)
		time.Sleep(25 * time.Second) // The next window can still be published.
		managers["a"].expect(t, nil)
		time.Sleep(5 * time.Second)
		managers["a"].expect(t, []string{outage}, outage)

		time.Sleep(10 * time.Minute)
		c.Lead()
		c.Go(n.Lead)
		c.Play(70)
		managers["a"].expect(t, []string{outage}, outage)
		c.Play(20)
		managers["a"].expect(t, nil, outage)
	})
}

func TestABadAddressIsRefused(t *testing.T) {
	for _, address := range []string{"", "alerts:9093", "ftp://alerts", "http://", "http://user:secret@bad host"} {
		if err := new(notify.Target).UnmarshalText([]byte(address)); err == nil {
			t.Errorf("%q was taken", address)
		}
	}
}

func TestAnAddressMayEndInThePathOfTheAPI(t *testing.T) {
	for _, tail := range []string{"", "/", "/api/v2", "/api/v2/", "/api/v2/alerts"} {
		var target notify.Target
		if err := target.UnmarshalText([]byte("http://alerts/am" + tail)); err != nil || target.String() != "http://alerts/am/api/v2" {
			t.Errorf("%q gives %v, %v", tail, target, err)
		}
	}
}

func TestAnAlertNamesTheNodeThatHoldsItsIncident(t *testing.T) {
	delivering(t, func(t *testing.T, c *site, m *manager) {
		c.Play(1, port...)
		if labels := m.find(critical).Labels; labels["node"] != "node-0" || labels["region"] != "region-0" {
			t.Errorf("%v", labels)
		}
	})
}

func TestARelapseThatWaitsForItsReasonGoesOnFiring(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := incidentstest.New(t)
		c.Runner.Why = func(ctx context.Context, _ int64, _ uint32, _ []wire.Testimony) wire.Reason {
			_ = clock.Sleep(ctx, time.Second) // The test's end cuts it short.
			return wire.Reason{}
		}
		n, managers := newNotifier(t, c, "a")
		n.Holds = c.Runner.Holds
		c.Lead()
		c.Go(n.Lead)
		c.Play(2, port...)
		c.Play(8)
		c.Play(2, port...)
		managers["a"].expect(t, []string{critical}, critical)
	})
}

func TestAPageNamesTheCableThatItsLinesShare(t *testing.T) {
	delivering(t, func(t *testing.T, c *site, m *manager) {
		for _, line := range port {
			c.Must(t, statetest.Amend(line, facts.Patch{Labels: []facts.Label{{Name: "cable", Value: "K7"}}}))
		}
		c.Play(1, port...)
		const want = "cable K7 (100% of its lines, 0% of their neighbours)"
		if got := m.find(critical).Annotations; got["shared"] != want || !strings.HasSuffix(got["summary"], "; shared: "+want) {
			t.Error(got)
		}
	})
}
