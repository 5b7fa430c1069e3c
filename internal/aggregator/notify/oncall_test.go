package notify_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/incidents/incidentstest"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

var shifts = flag.Uint64("shifts", 30, "how many random shifts on call to play")

// duty is a site whose ports fail at random. It judges only by what it did to them, and by what the pager has.
type duty struct {
	*site
	t            *testing.T
	pager        *manager
	random       *rand.Rand
	stopTracking func()
	down         map[int]portCut // by port
	blip         []uint32        // lines that are faulty by themselves
	lines        int             // of each port, that a cut takes
	ports        []int           // those that can fail
	story        []string
}

// portCut is the outage of a port. Unless it is dark, its alerts are weak before a window and clear from then on.
type portCut struct {
	dark  bool
	clear int64
}

// shiftPorts are the first three ports of four nodes.
var shiftPorts = []int{0, 1, 2, 20, 21, 22, 40, 41, 42, 60, 61, 62}

func eachShift(t *testing.T, test func(*duty)) {
	t.Parallel()
	for seed := range *shifts {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				cluster := incidentstest.NewWithLag(t, time.Duration(seed%2)*time.Minute)
				s := &duty{site: &site{Cluster: cluster}, t: t, random: rand.New(rand.NewPCG(seed, 51)), down: map[int]portCut{}}
				s.notifier, s.managers = newNotifier(t, s.Cluster, "a")
				s.pager, s.stopTracking, s.stop = s.managers["a"], s.Lead(), s.Go(s.notifier.Lead)
				s.lines, s.ports = s.pick(12, 20, topology.LinesPerPort), shiftPorts[:s.pick(3, 6, 12)]
				s.play(4)
				test(s)
			})
		})
	}
}

func (s *duty) pick(from ...int) int { return from[s.random.IntN(len(from))] }

func (s *duty) tell(format string, args ...any) {
	s.story = append(s.story, fmt.Sprint(s.Head().Last-s.Head().First, ": ", fmt.Sprintf(format, args...)))
}

func (s *duty) fail(what string) {
	s.t.Helper()
	for _, i := range must.Get(s.Current(time.Now())) {
		s.tell("%d is %s and %s: %s", i.ID, i.State, i.Severity, i.Headline())
	}
	s.t.Fatalf("%s, with a lag of %v:\n%s", what, s.Head().Schedule.Lag, strings.Join(s.story, "\n"))
}

func (s *duty) play(windows int) {
	for range windows {
		window := s.Head().Last + 1
		var alerts []wire.Alert
		var blind []uint32
		for _, port := range shiftPorts {
			for _, line := range incidentstest.Lines(port*topology.LinesPerPort, s.lines, 1) {
				switch o, down := s.down[port]; {
				case o.dark:
					blind = append(blind, line)
				case window < o.clear:
					alerts = append(alerts, wire.Alert{Line: line, E: wire.StrengthOf(1e6)})
				case down || slices.Contains(s.blip, line):
					alerts = append(alerts, wire.Alert{Line: line, E: wire.StrengthOf(1e10)})
				}
			}
		}
		s.decide(alerts, blind)
	}
}

func (s *duty) decide(alerts []wire.Alert, blind []uint32) {
	window := s.Head().Last + 1
	time.Sleep(time.Until(s.Head().Schedule.Close(window)))
	s.Must(s.t, state.NewDecide(window, s.Head().Current.Number, alerts, blind, nil, 0), &state.AppendRecord{Window: window, NowMS: time.Now().UnixMilli()})
	synctest.Wait()
}

// elect starts a leader that knows only the log, after an outage of so many windows.
func (s *duty) elect(missed int) {
	s.tell("an election after %d missed windows", missed)
	s.stop()
	s.stopTracking()
	if through := s.Head().Last + int64(missed); missed > 0 {
		time.Sleep(time.Until(s.Head().Schedule.Close(through)))
		s.Must(s.t, &state.Defer{Through: through, NowMS: time.Now().UnixMilli()})
	}
	s.stop, s.stopTracking = s.Go(s.notifier.Lead), s.Lead()
}

// somePorts returns those of a run of ports that are down, or those that are not.
func (s *duty) somePorts(down bool) []int {
	size := min(len(s.ports), s.pick(1, 1, 2, 3, 6, 12))
	return slices.DeleteFunc(slices.Clone(s.ports[s.random.IntN(len(s.ports)/size)*size:][:size]), func(port int) bool {
		_, is := s.down[port]
		return is != down
	})
}

func (s *duty) cut(ports []int) {
	weak := s.pick(0, 0, 2, 1000)
	o := portCut{dark: s.random.IntN(4) == 0, clear: s.Head().Last + 1 + int64(weak)}
	s.tell("cut %v: dark %v, weak for %d", ports, o.dark, weak)
	for _, port := range ports {
		s.down[port] = o
	}
}

func (s *duty) repair(ports []int) {
	s.tell("repair %v", ports)
	for _, port := range ports {
		delete(s.down, port)
	}
}

func (s *duty) ringing() (ringing bool) {
	synctest.Wait()
	s.pager.with(func() {
		ringing = slices.ContainsFunc(s.pager.firing(), func(a alert) bool { return a.Labels["severity"] == "critical" })
	})
	return ringing
}

// acknowledge takes every incident, as someone who has just read them.
func (s *duty) acknowledge() {
	for _, i := range must.Get(s.Current(time.Now())) {
		s.Must(s.t, acknowledgement(i.ID))
	}
	if time.Sleep(time.Second); s.ringing() {
		s.fail("an acknowledgement did not end the page")
	}
}

func TestEveryOutagePagesWhateverWasAcknowledgedAndEveryAcknowledgementEndsThePage(t *testing.T) {
	lengthy.Test(t)
	eachShift(t, func(s *duty) {
		for range 25 {
			switch s.random.IntN(8) {
			case 0, 1, 2:
				if ports := s.somePorts(false); len(ports) > 0 {
					s.cut(ports)
					if s.play(6); !s.ringing() {
						s.fail("the last cut paged nobody")
					}
				}
			case 3, 4, 5:
				s.repair(s.somePorts(true))
				s.play(8)
			case 6:
				s.blip = []uint32{uint32(s.pick(shiftPorts...)*topology.LinesPerPort + s.random.IntN(3))}
				s.tell("%v blips", s.blip)
				s.play(2)
				s.blip = nil
			case 7:
				s.elect(s.pick(0, 0, 5))
				s.play(2)
			}
			s.acknowledge()
			s.play(s.pick(0, 0, 3, 12, 35))
			s.acknowledge()
		}
	})
}

// Each node has its own silence, and its work bounces it. Only the last may overrun.
func TestWorkPagesOnlyIfItOutlastsItsOwnSilence(t *testing.T) {
	lengthy.Test(t)
	eachShift(t, func(s *duty) {
		const longest = 40
		start, overruns := s.Head().Last, s.random.IntN(3) == 0
		ends := []int{s.pick(12, 20), s.pick(12, 16, 30), s.pick(20, 30), longest}
		steps := map[int][]func(){}
		for node, end := range ends {
			ports, until := shiftPorts[3*node:][:3], incidentstest.Schedule.End(start+int64(end)+7).Add(5*time.Second)
			s.Must(s.t, silence(time.Until(until), incident.Place{Node: fmt.Sprint("node-", node)}))
			begins, done := s.pick(0, 0, end-8), end-s.pick(1, 2)
			for _, at := range []int{begins, begins + 4} {
				steps[at] = append(steps[at], func() { s.cut(ports) })
			}
			for _, at := range []int{s.pick(begins+3, done), done} {
				if end < longest || !overruns {
					steps[at] = append(steps[at], func() { s.repair(ports) })
				}
			}
		}
		s.play(7) // With a lag, these windows ended before the silences were made.
		election := s.random.IntN(longest)
		for at := range longest + 30 {
			for _, step := range steps[at] {
				step()
			}
			if at == election {
				s.elect(s.pick(0, 8))
			}
			s.play(int(start-s.Head().Last) + 8 + at)
			var pages []string
			s.pager.with(func() {
				pages = slices.Concat(of("Fault critical", s.pager.pages), of("Blind critical", s.pager.pages))
			})
			if due := overruns && s.Head().Last >= start+7+longest; !due && len(pages) > 0 {
				s.fail(fmt.Sprint("finished work paged, with silences until ", ends))
			}
		}
		if overruns && !s.ringing() {
			s.fail("work that overran paged nobody")
		}
	})
}

func TestAnIncidentThatHasNarrowedStaysAcknowledged(t *testing.T) {
	delivering(t, func(t *testing.T, c *site, m *manager) {
		lose := func(windows, lines int) {
			for range windows {
				c.Decide(nil, slices.DeleteFunc(incidentstest.Lines(0, 960, 1), func(line uint32) bool { return int(line%48*20+line/48) >= lines }), nil)
			}
		}
		c.Play(4)
		lose(3, 130)
		lose(3, 250)
		c.Must(t, acknowledgement(1))
		lose(3, 256)
		if i := must.Get(c.Incident(1, time.Now())); i.Origin.Level != incident.LevelRegion || i.Scope.Level != incident.LevelNode {
			t.Fatalf("it went from %v to %v", i.Origin, i.Scope)
		}
		m.expect(t, nil, "QuorvetBlind critical 1")
	})
}

func TestAStrayLineKeepsNoPageFiringOnceTheOutageIsSilenced(t *testing.T) {
	delivering(t, func(t *testing.T, c *site, m *manager) {
		down := append(incidentstest.Lines(0, 3*960, 1), 5000)
		c.Play(3, down...)
		for node := range 3 {
			c.Must(t, silence(time.Hour, incident.Place{Node: fmt.Sprint("node-", node)}))
		}
		c.Play(20, down...)
		m.expect(t, nil, critical)
	})
}

func TestAPageThatCouldNotBeDeliveredIsSentLateUnlessSomeoneKnows(t *testing.T) {
	for acknowledged, want := range map[bool][]string{false: {critical}, true: nil} {
		delivering(t, func(t *testing.T, c *site, m *manager) {
			m.answer(stopped)
			c.Play(8)
			if c.Play(3, port...); acknowledged {
				c.Must(t, acknowledgement(1))
			}
			c.Play(30)
			c.failOver()
			m.answer(0)
			c.Play(12)
			m.expect(t, nil, want...)
			m.expectOpen(t)
		})
	}
}

func TestALateAlertConfirmsARestoredIncident(t *testing.T) {
	restoringACut(t, func(t *testing.T, c *incidentstest.Cluster, m *manager) {
		c.Late(c.Undecided(port...), port...)
		m.expect(t, []string{critical}, critical)
	})
}

func TestARestoredPageEndsThoughAlertmanagerCrashesAsItRecovers(t *testing.T) {
	restoringACut(t, func(t *testing.T, c *incidentstest.Cluster, m *manager) {
		c.Play(3, port...)
		c.Play(10)
		m.crash()
		c.Play(30)
		m.expectOpen(t)
	})
}

func TestACrashIsStillNoticedLongAfterAlertmanagerKeptRestarting(t *testing.T) {
	delivering(t, func(t *testing.T, c *site, m *manager) {
		for line := range uint32(7) {
			m.crash()
			c.Play(1, 1000*line+1000)
		}
		c.Play(120)
		c.Play(6, port...)
		m.crash()
		c.Must(t, acknowledgement(8))
		c.Play(40)
		m.expectOpen(t)
	})
}

func TestAnEventGivesTheIncidentsPresentSize(t *testing.T) {
	delivering(t, func(t *testing.T, c *site, _ *manager) {
		c.Play(3, port[:30]...)
		c.Must(t, acknowledgement(1))
		c.Play(8, port[:12]...)
		c.Play(1, slices.Concat(port[:12], port[30:42])...)
		events := must.Get(c.IncidentEvents(1))
		if last := events[len(events)-1]; !strings.HasPrefix(last.Text, "24 lines faulty") {
			t.Errorf("its last event is %+v", last)
		}
	})
}

func TestAnAcknowledgedOutageOfTheClusterDoesNotCoverTheNext(t *testing.T) {
	delivering(t, func(t *testing.T, c *site, m *manager) {
		s := &duty{site: c, t: t, pager: m}
		for range 2 {
			c.Play(8)
			through := c.Head().Last + 2
			time.Sleep(time.Until(incidentstest.Schedule.Close(through)))
			if c.Must(t, &state.Defer{Through: through, NowMS: time.Now().UnixMilli()}); !s.ringing() {
				s.fail("an outage paged nobody")
			}
			s.acknowledge()
		}
	})
}

// On slow polls, one weak fault of a port shows on other lines at each poll, with pauses of any length. It gives the same
// alerts as a weak fault that returns to part of the port. Paging for those would undo each acknowledgement at the next poll.
func TestLimitAWeakReturnToPartOfAPortStaysAcknowledgedWhileTheRestOfItsIncidentIsDown(t *testing.T) {
	delivering(t, func(t *testing.T, c *site, m *manager) {
		s := &duty{site: c, t: t, pager: m, lines: len(port), down: map[int]portCut{1: {}}}
		s.play(3)
		s.acknowledge()
		s.down, s.blip = nil, port[:20]
		s.play(30)
		for range 8 {
			alerts := make([]wire.Alert, 32)
			for at := range alerts {
				alerts[at] = wire.Alert{Line: port[at], E: wire.StrengthOf(1e6)}
			}
			s.decide(alerts, nil)
		}
		m.expect(t, nil, critical)
		c.Play(1, port[:32]...)
		m.expect(t, []string{secondPage}, critical, secondPage)
	})
}

func TestAnOutageOfTheClusterProlongsNoLiftedSilence(t *testing.T) {
	delivering(t, func(t *testing.T, c *site, m *manager) {
		c.Must(t, silence(time.Hour, incident.Place{Node: "node-0"}))
		c.Play(10, port...)
		c.Play(2)
		c.Must(t, &state.LiftSilence{ID: 1, Stamp: incident.Stamp{By: "ada", At: time.Now()}})
		time.Sleep(45 * time.Second)
		c.Must(t, &state.Defer{Through: c.Head().Last + 2, NowMS: time.Now().UnixMilli()})
		c.Play(1)
		m.with(func() {
			if !slices.Contains(m.pages, critical) {
				t.Errorf("the pages are %q", m.pages)
			}
		})
	})
}
