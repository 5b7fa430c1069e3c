package notify_test

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/incidents"
	"github.com/quorvet/quorvet/internal/aggregator/incidents/incidentstest"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/state"
)

func TestAnOutageThatIsFoundAfterwardsRingsAndEndsUnlessItWasSilenced(t *testing.T) {
	for silenced, want := range map[bool][]string{false: {critical}, true: nil} {
		delivering(t, func(t *testing.T, c *site, m *manager) {
			if c.Play(2); silenced {
				c.Must(t, &state.AddSilence{Silence: incident.Silence{From: time.Now(), Until: time.Now().Add(time.Minute), Reason: "work", Created: incident.Stamp{By: "ana", At: time.Now()}}})
			}
			window := c.Decide(nil, nil, port)
			c.Must(t, &state.Miss{Window: window})
			c.Play(20)
			c.Late(window, port...)
			c.Play(2)
			c.stop()
			c.failOver()
			c.Play(30)
			m.expect(t, nil, want...)
			m.expectOpen(t)
		})
	}
}

func TestANewLeaderDoesNotRingAgainForAnOutageOfHoursAgo(t *testing.T) {
	delivering(t, func(t *testing.T, c *site, m *manager) {
		c.Play(2)
		var windows []int64
		for range 2 {
			window := c.Decide(nil, nil, port)
			c.Must(t, &state.Miss{Window: window})
			windows = append(windows, window)
		}
		c.Play(incident.Reopen)
		for _, window := range windows {
			c.Late(window, port...)
			c.Play(30)
			c.stop()
			c.failOver()
		}
		m.expect(t, nil, critical)
	})
}

// foundAfterwards is the page of the third incident, which follows a fault and an outage of the cluster.
const foundAfterwards = "QuorvetFault critical 3"

// expectFaultPages checks every page so far, but those of the cluster's own outages.
func (m *manager) expectFaultPages(t *testing.T, want ...string) {
	t.Helper()
	m.with(func() {
		if pages := of("QuorvetFault critical", m.pages); !slices.Equal(pages, want) {
			t.Errorf("the pages are %q, want %q", pages, want)
		}
	})
}

// miss plays an outage of the cluster, and returns its windows.
func miss(t *testing.T, c *site, count int64) (windows []int64) {
	for n := range count {
		windows = append(windows, c.Head().Last+1+n)
	}
	time.Sleep(time.Until(c.Head().Schedule.Close(windows[count-1])))
	c.Must(t, &state.Defer{Through: windows[count-1], NowMS: time.Now().UnixMilli()})
	return windows
}

func TestWorkThatEndsInAnOutageOfTheClusterPagesIfItOutlastedItsSilence(t *testing.T) {
	for _, backlog := range []int{1, 7, 15} {
		for faulty, want := range map[int][]string{4: nil, 12: {foundAfterwards}} {
			delivering(t, func(t *testing.T, c *site, m *manager) {
				c.Must(t, silence(85*time.Second, incident.Place{Node: "node-0"}))
				c.Play(3, port...)
				missed := miss(t, c, 20)
				c.Play(backlog)
				for _, window := range missed[:faulty] {
					c.Late(window, port...)
				}
				c.Play(40)
				m.with(func() {
					if pages := of("QuorvetFault critical", m.pages); !slices.Equal(pages, want) {
						t.Errorf("with %d faulty windows, found %d later, the pages are %q", faulty, backlog, pages)
					}
				})
			})
		}
	}
}

// The tracker hears of the faults in missed windows, but not that lines were well in them.
func TestASecondFailureInALongOutageOfTheClusterPagesAgain(t *testing.T) {
	delivering(t, func(t *testing.T, c *site, m *manager) {
		c.Play(3, port...)
		c.Must(t, &state.Acknowledge{Incident: 1, Stamp: incident.Stamp{By: "ana", At: time.Now()}})
		c.Play(3, port...)
		missed := miss(t, c, 40)
		c.Play(1, port...)
		for _, window := range missed[30:] {
			c.Late(window, port...)
		}
		c.Play(20, port...)
		m.expectFaultPages(t, critical, secondPage)
	})
}

func TestWorkThatOutlastedItsSilenceIsFoundAfterwardsThoughItIsResolved(t *testing.T) {
	delivering(t, func(t *testing.T, c *site, m *manager) {
		c.Must(t, silence(85*time.Second, incident.Place{Node: "node-0"}))
		c.Play(3, port...)
		missed := miss(t, c, 20)
		c.Play(25)
		c.Late(missed[12], port...)
		c.Play(5)
		m.expectFaultPages(t, foundAfterwards)
	})
}

func TestOneLineThatFailsAfterSilencedWorkGetsOnlyATicketThoughTheClusterWasDown(t *testing.T) {
	delivering(t, func(t *testing.T, c *site, m *manager) {
		c.Must(t, silence(85*time.Second, incident.Place{Node: "node-0"}))
		c.Play(3, port...)
		missed := miss(t, c, 40)
		c.Play(7)
		c.Late(missed[35], port[0])
		c.Play(20)
		m.expectFaultPages(t)
		m.expectTickets(t, nil, "QuorvetFault warning 3")
	})
}

func TestOnlyALongOutageOfTheClusterEndsAnAcknowledgementAndOnlyIfTheFaultShowsAgain(t *testing.T) {
	for _, story := range []struct {
		missed, blind int
		down          []uint32
		pages         []string
	}{
		{incident.LongOutage - 1, 0, port, []string{critical}},
		{incident.LongOutage, 0, port, []string{critical, secondPage}},
		{incident.LongOutage, 20, port, []string{critical, secondPage}},
		{500, 0, port, []string{critical, secondPage}},
		{40, 2, port[:1], []string{critical}},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := onDuty(t)
			s.Play(3, port...)
			s.Must(t, acknowledgement(1))
			s.elect(story.missed)
			for range story.blind {
				s.Decide(nil, port, nil)
			}
			s.elect(0)
			s.Play(3, story.down...)
			s.Must(t, acknowledgement(1))
			s.Play(40, story.down...)
			s.pager.expectFaultPages(t, story.pages...)
		})
	}
}

// onDuty starts a leader that an election can replace. Each setting changes its Runner first.
func onDuty(t *testing.T, settings ...func(*incidents.Runner)) *duty {
	s := &duty{site: &site{Cluster: incidentstest.New(t)}, t: t}
	for _, set := range settings {
		set(&s.Runner)
	}
	s.notifier, s.managers = newNotifier(t, s.Cluster, "a")
	s.pager, s.stopTracking, s.stop = s.managers["a"], s.Lead(), s.Go(s.notifier.Lead)
	return s
}

// Collectors of 0.4.0, and others that answer no pulls, send their oldest reports first.
func TestAFaultThatBeganInALongOutageOfTheClusterPagesOnceThoughItsOldestAlertsComeFirst(t *testing.T) {
	for goesOn, want := range map[bool]string{true: "48 lines faulty", false: "found afterwards"} {
		delivering(t, func(t *testing.T, c *site, m *manager) {
			c.Play(2)
			for _, window := range miss(t, c, 120) {
				c.Late(window, port...)
			}
			if goesOn {
				c.Play(3, port...)
			} else { // No live window comes, and the fault must be told all the same.
				for range incident.Memory + 1 {
					miss(t, c, 1)
				}
			}
			synctest.Wait()
			m.expectFaultPages(t, "QuorvetFault critical 2")
			if got := m.find("QuorvetFault critical 2").Annotations["summary"]; !strings.Contains(got, want) {
				t.Errorf("its page says %q, want %q", got, want)
			}
		})
	}
}

func TestAnOutagesLateAlertsPageThoughNoLeaderLastsAndNoLiveWindowComes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := onDuty(t)
		d.Play(2)
		for _, window := range miss(t, d.site, 120) {
			d.Late(window, port...)
		}
		for range 4 {
			miss(t, d.site, 5)
			d.stopTracking()
			d.stopTracking = d.Lead()
		}
		miss(t, d.site, 1)
		synctest.Wait()
		d.pager.expectFaultPages(t, "QuorvetFault critical 2")
	})
}
