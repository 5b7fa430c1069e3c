package notify_test

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/incidents/incidentstest"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/state/statetest"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

func acknowledgement(id incident.ID) state.Command {
	return &state.Acknowledge{Incident: id, Stamp: incident.Stamp{By: "ada", At: time.Now()}}
}

func TestAnAcknowledgedOutageThatOutlastsASilencePagesAgain(t *testing.T) {
	for _, during := range []bool{false, true} {
		delivering(t, func(t *testing.T, c *site, m *manager) {
			c.Play(2, port...)
			commands := []state.Command{acknowledgement(1), silence(time.Minute, incident.Place{Node: "node-0"})}
			if during {
				slices.Reverse(commands)
			}
			c.Must(t, commands...)
			c.Play(3, port...)
			m.expect(t, nil, critical)
			c.Play(9, port...)
			m.expect(t, []string{secondPage}, critical, secondPage)
			c.Must(t, acknowledgement(1))
			m.expect(t, nil, critical, secondPage)
		})
	}
}

func TestASilencesEndPagesOnlyForAffectedLines(t *testing.T) {
	delivering(t, func(t *testing.T, c *site, m *manager) {
		c.Play(1, port...)
		c.Play(7)
		c.Must(t, silence(20*time.Second, incident.Place{Node: "node-0"}))
		c.Play(5)
		m.expect(t, nil, critical)
		c.Play(1, port...)
		m.expect(t, []string{secondPage}, critical, secondPage)
	})
}

func TestSilencesCoverAnIncidentTogether(t *testing.T) {
	delivering(t, func(t *testing.T, c *site, m *manager) {
		c.Must(t, silence(time.Hour, incident.Place{Node: "node-0", Port: "port-0"}), silence(time.Hour, incident.Place{Node: "node-0", Port: "port-1"}))
		c.Play(3, incidentstest.Lines(0, 96, 1)...)
		m.expect(t, nil)
		if i := must.Get(c.Incident(1, time.Now())); i.Scope.Level != incident.LevelNode || i.SilencedBy == 0 {
			t.Errorf("%+v", i)
		}
		c.Play(1, incidentstest.Lines(0, 120, 1)...) // These are not silenced, and so no part of it.
		m.expect(t, []string{"QuorvetFault critical 2"}, "QuorvetFault critical 2")
	})
}

// Ports of two nodes fail and are silenced at random, and everything that pages is acknowledged.
func TestLinesPageIfAndOnlyIfTheyAreNotAllSilenced(t *testing.T) {
	lengthy.Test(t)
	for seed := range uint64(12) {
		delivering(t, func(t *testing.T, c *site, m *manager) {
			random, lines := rand.New(rand.NewPCG(seed, 27)), c.Head().Current.Inventory
			var work, others []uint32
			for n, p := range random.Perm(40)[:2+random.IntN(6)] {
				if ids := incidentstest.Lines(48*p, 48, 1); n == 0 {
					others = ids
				} else {
					at := lines.Place(ids[0])
					c.Must(t, silence(30*time.Minute, incident.Place{Node: at.Node, Port: at.Port}))
					work = append(work, ids...)
				}
			}
			poll := []int{1, 6, 30}[random.IntN(3)]
			var down []uint32
			fail := func(more []uint32) (pages int) {
				m.with(func() { m.pages = nil })
				for window := range poll + 1 {
					for n := window; n < len(more) && window < poll; n += poll {
						down = append(down, more[n])
					}
					slices.Sort(down)
					c.Play(1, down...)
				}
				m.with(func() {
					pages = len(slices.DeleteFunc(m.pages, func(page string) bool { return !strings.Contains(page, "critical") }))
				})
				for _, i := range must.Get(c.Current(time.Now())) {
					c.Must(t, acknowledgement(i.ID))
				}
				synctest.Wait()
				return pages
			}
			if fail(work) > 0 {
				t.Errorf("seed %d: planned work paged", seed)
			}
			if c.Play(random.IntN(40), down...); fail(others) == 0 {
				t.Errorf("seed %d: a port that is not silenced did not page", seed)
			}
			c.Play(180, down...)
			for _, i := range must.Get(c.Current(time.Now())) {
				members, _, _ := c.IncidentLines(i.ID)
				if i.Paging() && !slices.ContainsFunc(members.IDs(), func(line uint32) bool { return slices.Contains(others, line) }) && i.Acknowledged != nil {
					t.Errorf("seed %d: %q has outlasted its silences, and is still acknowledged", seed, i.Title())
				}
			}
		})
	}
}

func TestASilenceGoesByThePresentInventory(t *testing.T) {
	delivering(t, func(t *testing.T, c *site, m *manager) {
		c.Must(t, silence(time.Hour, incident.Place{Node: "node-0"}))
		c.Play(2, port...)
		list := "line,region,node,port\n"
		for line := range 960 {
			list += fmt.Sprintf("line-%d,region-0,harbour,port-%d\n", line, line/48)
		}
		c.Must(t, statetest.ChangeLines(c.Head(), list)...)
		c.Play(3, port...)
		m.expect(t, []string{critical}, critical)
		c.Must(t, silence(time.Hour, incident.Place{Node: "harbour"}))
		c.Play(1, port...)
		m.expect(t, nil, critical)
	})
}

func TestAFaultBesideSilencedWorkEndsAtARestartedAlertmanager(t *testing.T) {
	delivering(t, func(t *testing.T, c *site, m *manager) {
		c.Must(t, silence(time.Hour, incident.Place{Node: "node-0", Port: "port-1"}))
		c.Play(3, incidentstest.Lines(0, 96, 1)...)
		m.expect(t, []string{critical}, critical)
		m.answer(http.StatusServiceUnavailable)
		c.Play(19, port...)
		m.restart()
		m.answer(0)
		c.Play(4, port...)
		m.expectOpen(t)
	})
}

func TestASilenceForAPortWithNoNodeSparesThatPortOfANode(t *testing.T) {
	delivering(t, func(t *testing.T, c *site, m *manager) {
		list := "line,region,node,port\n"
		for line := range 960 {
			list += fmt.Sprintf("line-%d,region-0,%s,port-%d\n", line, []string{"", "harbour"}[line/480], line/48%10)
		}
		c.Must(t, statetest.ChangeLines(c.Head(), list)...)
		c.Must(t, silence(time.Hour, incident.Place{Region: "region-0", Node: "-", Port: "port-0"}))
		c.Play(40, incidentstest.Lines(0, 48, 1)...)
		m.expect(t, nil)
		c.Play(2, append(incidentstest.Lines(0, 48, 1), incidentstest.Lines(480, 48, 1)...)...)
		m.expect(t, []string{"QuorvetFault critical 2"}, "QuorvetFault critical 2")
	})
}

// Blind lines count for nothing just after an outage of the cluster, whose collectors may be returning.
func TestWorkThatLeavesItsPortBlindPagesThoughTheClusterKeepsMissingWindows(t *testing.T) {
	delivering(t, func(t *testing.T, c *site, m *manager) {
		c.Play(8)
		c.Must(t, silence(125*time.Second, incident.Place{Node: "node-0"}))
		for window := range 28 {
			if window > 10 && window%5 == 0 {
				miss(t, c, 1)
			} else {
				c.Decide(nil, port, nil)
			}
		}
		m.with(func() {
			if len(of("QuorvetBlind critical", m.pages)) != 1 {
				t.Errorf("the pages are %q", m.pages)
			}
		})
	})
}

// A line that is back counts as troubled for some windows more, so a new leader must know that it was covered.
func TestANewLeaderInAWaveOfRebootsPagesOnlyForTheCutInIt(t *testing.T) {
	wave := incidentstest.Lines(96, 4800, 1)
	for _, missed := range []int{0, 2} {
		for back := range 7 {
			synctest.Test(t, func(t *testing.T) {
				s, now := onDuty(t), time.Now()
				s.Play(8)
				s.Must(t, &state.AddSilence{Silence: incident.Silence{
					From: now, Until: now.Add(time.Hour), Created: incident.Stamp{At: now},
					Plan: incident.Plan{UpTo: 5 * time.Minute, Listed: incident.ListOf(wave...)},
				}})
				s.Play(8, wave...)
				s.Play(back)
				s.Play(1, port...)
				s.elect(missed)
				s.Play(40, port...)
				s.pager.expectFaultPages(t, critical)
				if cut, err := s.Incident(1, time.Now()); err != nil || cut.Peak != len(port) {
					t.Errorf("with %d windows missed, %d after the reboots, the cut is %+v: %v", missed, back, cut, err)
				}
			})
		}
	}
}
