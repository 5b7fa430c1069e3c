package notify_test

import (
	"context"
	"encoding/binary"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/incidents/incidentstest"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestAnAcknowledgementStopsThePagesUntilThereIsNews(t *testing.T) {
	delivering(t, func(t *testing.T, c *site, m *manager) {
		node := incidentstest.Lines(0, 960, 1)
		c.Play(1, port...)
		c.Must(t, acknowledgement(1))
		m.expect(t, nil, critical)
		if by := m.find(critical).Annotations["acknowledged_by"]; by != "ada" {
			t.Errorf("its end says that %q acknowledged it", by)
		}
		c.Play(1, node...)
		m.expect(t, []string{secondPage}, critical, secondPage)
		c.Must(t, acknowledgement(1))
		c.Play(5)
		c.Play(2, node...) // A pause of under a minute is no repair.
		m.expect(t, nil, critical, secondPage)
		m.expectOpen(t, warning)
		c.Play(30)
		m.expectOpen(t)
		c.Play(1, node...)
		m.expect(t, []string{thirdPage}, critical, secondPage, thirdPage)
	})
}

func TestAnAcknowledgementThatNoLeaderSawStillEndsInANewPage(t *testing.T) {
	delivering(t, func(t *testing.T, c *site, m *manager) {
		c.Play(1, port...)
		c.stop()
		c.Must(t, acknowledgement(1))
		c.Play(1, incidentstest.Lines(0, 960, 1)...)
		c.failOver()
		m.expect(t, []string{secondPage}, critical, secondPage)
	})
}

func TestAnAcknowledgedWarningStillPagesWhenItEscalates(t *testing.T) {
	delivering(t, func(t *testing.T, c *site, m *manager) {
		c.Play(1, port[0])
		c.Must(t, acknowledgement(1))
		c.Play(1, port...)
		m.expect(t, []string{critical}, critical)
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
		m.expect(t, nil)
		c.Play(1, port...)
		m.expect(t, []string{critical}, critical)
	})
}

func TestAnAcknowledgementSilencesNoNews(t *testing.T) {
	for name, news := range map[string]func(*incidentstest.Cluster){
		"it widens":          func(c *incidentstest.Cluster) { c.Play(1, incidentstest.Lines(0, 960, 1)...) },
		"it reopens":         func(c *incidentstest.Cluster) { c.Play(30); c.Play(1, port...) },
		"a tenth line joins": func(c *incidentstest.Cluster) { c.Play(1, port[:22]...) },
	} {
		t.Run(name, func(t *testing.T) {
			delivering(t, func(t *testing.T, c *site, m *manager) {
				c.Play(1, port[:12]...)
				c.Must(t, &state.Acknowledge{Incident: 1, Stamp: incident.Stamp{By: "ada", At: time.Now()}})
				c.Play(1, port[:21]...) // Nine more lines, and a short pause, are no news.
				c.Play(4)
				c.Play(1, port[:21]...)
				m.expect(t, nil, critical)
				news(c.Cluster)
				m.expect(t, []string{secondPage}, critical, secondPage)
				c.Play(2, port[:22]...)
				m.expect(t, []string{secondPage}, critical, secondPage)
			})
		})
	}
}

func TestALateAcknowledgementOfAWarningDoesNotSilenceItsEscalation(t *testing.T) {
	delivering(t, func(t *testing.T, c *site, m *manager) {
		c.Play(1, port[0])
		afterTheNextClose := time.Now().Add(incidentstest.Schedule.Window + time.Second)
		c.Must(t, &state.Acknowledge{Incident: 1, Stamp: incident.Stamp{By: "ada", At: afterTheNextClose}})
		c.Play(1, port...)
		m.expect(t, []string{critical}, critical)
	})
}

func TestAnAcknowledgementThatOvertakesAlertmanagersAnswerEndsThePagePromptly(t *testing.T) {
	delivering(t, func(t *testing.T, c *site, m *manager) {
		c.Play(1)
		m.with(func() { m.delay = time.Second })
		c.Play(1, port...)
		for m.find(critical).Labels == nil {
			time.Sleep(100 * time.Millisecond)
		}
		c.Must(t, acknowledgement(1))
		time.Sleep(5 * time.Second)
		m.expect(t, nil, critical)
	})
}

// blindBecause runs a test on a cluster whose collectors give one reason for every blind line.
func blindBecause(t *testing.T, reason string, test func(*testing.T, *incidentstest.Cluster, *manager)) {
	synctest.Test(t, func(t *testing.T) {
		c := incidentstest.New(t)
		c.Runner.WhyBlind = func(context.Context, uint32) wire.Reason { return wire.Reason{Metric: reason} }
		n, managers := newNotifier(t, c, "a")
		c.Lead()
		c.Go(n.Lead)
		test(t, c, managers["a"])
	})
}

func TestAFailureAfterBlindnessEndsAnAcknowledgementOnlyIfTheLinesHadWorked(t *testing.T) {
	for reason, pages := range map[string][]string{wire.Paused: {critical, secondPage, thirdPage}, "": {critical}} {
		for _, pause := range []int{6, 7, 8, 9, 10, 11, 60} {
			blindBecause(t, reason, func(t *testing.T, c *incidentstest.Cluster, m *manager) {
				for range 3 {
					c.Play(8, port...)
					c.Must(t, acknowledgement(1))
					for range pause {
						c.Decide(nil, port, nil)
					}
				}
				m.expect(t, nil, pages...)
			})
		}
	}
}

// A page that overtakes a slow list is sent in another round than the one that next reports what Alertmanager has taken.
func TestAnAcknowledgementEndsAPageSoonWheneverThatReachedASlowAlertmanager(t *testing.T) {
	for offset := time.Duration(0); offset < 20*time.Second; offset += 700 * time.Millisecond {
		delivering(t, func(t *testing.T, c *site, m *manager) {
			c.stop()
			c.Play(1)
			time.Sleep(30*time.Second - offset)
			m.with(func() { m.delay = 1200 * time.Millisecond })
			c.failOver()
			time.Sleep(offset)
			c.Play(1, port...)
			for m.find(critical).Labels == nil {
				time.Sleep(100 * time.Millisecond)
			}
			c.Must(t, acknowledgement(1))
			time.Sleep(12 * time.Second)
			if m.find(critical).firing(time.Now()) {
				t.Errorf("%v after its leader's start, the page still fires", offset)
			}
		})
	}
}
