package notify_test

import (
	"context"
	"encoding/binary"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/incidents/incidentstest"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestAnEndThatWasMissedIsSentAtOnce(t *testing.T) {
	for name, c := range map[string]struct {
		meanwhile func(*testing.T, *incidentstest.Cluster) (faulty []uint32)
		firing    []string
	}{
		"resolved":  {meanwhile: func(*testing.T, *incidentstest.Cluster) []uint32 { return nil }},
		"escalated": {func(*testing.T, *incidentstest.Cluster) []uint32 { return port }, []string{critical}},
		"silenced": {meanwhile: func(t *testing.T, c *incidentstest.Cluster) []uint32 {
			time.Sleep(time.Second)
			c.Must(t, silence(24*time.Hour, incident.Place{}))
			return port[:1]
		}},
	} {
		for way, postOnly := range map[string]bool{"": false, ", where it cannot be asked": true} {
			t.Run(name+way, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					cluster := incidentstest.New(t)
					n, managers := newNotifier(t, cluster, "a")
					m := managers["a"]
					m.postOnly = postOnly
					cluster.Lead()
					stop := cluster.Go(n.Lead)
					cluster.Play(1, port[0])
					m.answer(http.StatusBadGateway)
					faulty := c.meanwhile(t, cluster)
					cluster.Play(180, faulty...)
					stop()
					cluster.Go(n.Lead) // A new leader knows nothing of what was missed.
					cluster.Play(180, faulty...)
					m.answer(0)
					time.Sleep(2 * time.Second)
					synctest.Wait()
					m.expect(t, c.firing, append([]string{warning}, c.firing...)...)

					m.with(func() { m.posted = 0 })
					cluster.Play(6, faulty...)
					m.with(func() {
						if m.posted != 4*len(c.firing) {
							t.Errorf("%d alerts were sent in the next minute", m.posted)
						}
					})
				})
			})
		}
	}
}

func TestAnAlertOfNoIncidentIsEndedUnlessItIsAnothers(t *testing.T) {
	delivering(t, func(t *testing.T, c *incidentstest.Cluster, m *manager) {
		now := time.Now()
		m.mu.Lock()
		for _, labels := range []map[string]string{
			{"alertname": "QuorvetFault", "cluster": "test", "severity": "critical", "incident": "7"},
			{"alertname": "QuorvetFault", "cluster": "other", "severity": "critical", "incident": "8"},
			{"alertname": "DiskFull", "cluster": "test"},
		} {
			a := alert{Labels: labels, StartsAt: now, UpdatedAt: now, EndsAt: now.Add(time.Hour)}
			m.alerts[a.name()] = a
		}
		m.mu.Unlock()
		c.Play(2)
		m.expect(t, []string{"DiskFull", "QuorvetFault critical 8"})
	})
}

func TestALongOutageIsNotRecovery(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := incidentstest.New(t)
		n, managers := newNotifier(t, c, "a")
		c.Lead()
		stop := c.Go(n.Lead)
		c.Go(func(ctx context.Context) { n.Watch(ctx, func(context.Context) int64 { return c.Head().Latest }) })
		c.Play(1, port...)
		stop()
		time.Sleep(9 * time.Hour)
		managers["a"].expect(t, []string{outage, critical}, critical, outage)
	})
}

func TestALeaderLeavesAWatchdogsAlertAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := incidentstest.New(t)
		n, managers := newNotifier(t, c, "a")
		c.Lead()
		c.Go(n.Lead)
		c.Go(func(ctx context.Context) { n.Watch(ctx, func(context.Context) int64 { return 0 }) }) // It is cut off.
		c.Play(30)
		managers["a"].expect(t, []string{outage}, outage)
	})
}

func TestTheEndOfOneOutageDoesNotEndAWatchdogsNextAlert(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := incidentstest.New(t)
		n, managers := newNotifier(t, c, "a")
		c.Lead()
		c.Go(n.Lead)
		time.Sleep(time.Minute)
		c.Play(30)
		managers["a"].expect(t, nil, outage)
		c.Go(func(ctx context.Context) { n.Watch(ctx, func(context.Context) int64 { return 0 }) }) // It is cut off.
		c.Play(30)
		managers["a"].expect(t, []string{outage}, outage, outage)
	})
}

func (m *manager) expectTaker(t *testing.T, want string) {
	t.Helper()
	m.with(func() {
		if got := m.alerts[critical].Annotations["acknowledged_by"]; got != want {
			t.Errorf("acknowledged by %q, want %q", got, want)
		}
	})
}

func TestAnAcknowledgementStopsThePagesUntilThereIsNews(t *testing.T) {
	delivering(t, func(t *testing.T, c *incidentstest.Cluster, m *manager) {
		acknowledge := func(by string) {
			c.Must(t, &state.Acknowledge{Incident: 1, Stamp: incident.Stamp{By: by, At: time.Now()}})
		}
		c.Play(1, port[0])
		acknowledge("ada")
		m.expectSilences(t, "test 1 warning")
		c.Play(1, port...)
		m.expectSilences(t)
		acknowledge("bo")
		m.expectSilences(t, "test 1 critical")

		c.Play(1, incidentstest.Lines(0, 960, 1)...)
		m.expectSilences(t)
		m.expect(t, []string{critical, secondPage}, warning, critical, secondPage)
		acknowledge("bo")
		m.expectSilences(t, "test 1 critical 2", "test 1 critical")

		m.with(func() {
			m.silences = []ackSilence{{ID: "theirs", CreatedBy: "cy", Matchers: m.silences[0].Matchers[:1]}}
		}) // Ours was lost.
		c.Play(10)
		c.Play(2, incidentstest.Lines(0, 960, 1)...) // It flaps.
		m.expectSilences(t, "test", "test 1 critical 2", "test 1 critical")
		m.expect(t, []string{critical, secondPage}, warning, critical, secondPage)
		m.expectTaker(t, "bo")

		c.Play(30)
		m.expectSilences(t, "test")
		c.Play(1, incidentstest.Lines(0, 960, 1)...)
		m.expectSilences(t, "test")
		m.expect(t, []string{thirdPage}, warning, critical, secondPage, thirdPage)
		if events, err := c.IncidentEvents(1); err != nil || events[len(events)-1].Type != incident.EventUnacknowledged {
			t.Errorf("its history is %v, %v", events, err)
		}
	})
}

func TestAnAcknowledgedWarningStillPagesWhenItEscalates(t *testing.T) {
	delivering(t, func(t *testing.T, c *incidentstest.Cluster, m *manager) {
		c.Play(1, port[0])
		c.Must(t, &state.Acknowledge{Incident: 1, Stamp: incident.Stamp{By: "ada", At: time.Now()}})
		c.Play(1, port...)
		m.expectSilences(t)
		m.expectTaker(t, "")
	})
}

// The log of an earlier release may hold an acknowledgement that outlived an escalation.
func TestAnAcknowledgementThatWasNotEndedSilencesNoNews(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := incidentstest.New(t)
		n, managers := newNotifier(t, c, "a")
		m, commit := managers["a"], c.Runner.Commit
		c.Runner.Commit = func(ctx context.Context, command state.Command) ([]byte, error) {
			if _, tracks := command.(*state.Track); tracks {
				const keepsAcks = 32
				entry := must.Get(state.Encode(command))
				binary.BigEndian.PutUint16(entry[1:], keepsAcks)
				command = must.Get(state.Decode(entry))
			}
			return commit(ctx, command)
		}
		c.Lead()
		c.Go(n.Lead)
		c.Play(1, port[0])
		c.Must(t, &state.Acknowledge{Incident: 1, Stamp: incident.Stamp{By: "ada", At: time.Now()}})
		m.expectSilences(t, "test 1 warning")
		c.Play(1, port...)
		m.expectSilences(t)
		m.expectTaker(t, "ada")
	})
}

func TestAnAcknowledgementSilencesNoNews(t *testing.T) {
	for name, news := range map[string]func(*incidentstest.Cluster){
		"it widens":  func(c *incidentstest.Cluster) { c.Play(1, incidentstest.Lines(0, 960, 1)...) },
		"it reopens": func(c *incidentstest.Cluster) { c.Play(30); c.Play(1, port...) },
	} {
		t.Run(name, func(t *testing.T) {
			delivering(t, func(t *testing.T, c *incidentstest.Cluster, m *manager) {
				c.Play(1, port[:12]...)
				c.Must(t, &state.Acknowledge{Incident: 1, Stamp: incident.Stamp{By: "ada", At: time.Now()}})
				c.Play(1, port...) // More lines in the same place, and a relapse, are no news.
				c.Play(10)
				c.Play(1, port...)
				m.expectSilences(t, "test 1 critical")
				news(c)
				m.expectSilences(t)
				c.Play(2, port...)
				m.expectSilences(t)
			})
		})
	}
}

func TestALateAcknowledgementOfAWarningDoesNotSilenceItsEscalation(t *testing.T) {
	delivering(t, func(t *testing.T, c *incidentstest.Cluster, m *manager) {
		c.Play(1, port[0])
		afterTheNextClose := time.Now().Add(incidentstest.Schedule.Window + time.Second)
		c.Must(t, &state.Acknowledge{Incident: 1, Stamp: incident.Stamp{By: "ada", At: afterTheNextClose}})
		c.Play(1, port...)
		m.expectSilences(t)
	})
}
