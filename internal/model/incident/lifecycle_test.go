package incident_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestAnIncidentRecoversAndResolves(t *testing.T) {
	s := newScene(t, 10*node)
	s.play(100, seen{clear: span(0, port)})
	if s.commits != 1 {
		t.Errorf("a steady fault changed %d windows, want 1", s.commits)
	}
	s.play(6, seen{})
	s.expect("fault recovering critical port region-0/node-0/port-0 0")
	s.play(12, seen{})
	s.expect("fault resolved critical port region-0/node-0/port-0 0")
	s.play(incident.Reopen, seen{})
	s.play(1, seen{clear: span(0, port)})
	s.expect("fault resolved critical port region-0/node-0/port-0 0", "fault open critical port region-0/node-0/port-0 48")
}

func TestNoDataIsNotRecovery(t *testing.T) {
	for name, dark := range map[string]seen{"blind": {blind: span(0, port)}, "one blind": {blind: span(0, 1)}, "deferred": {deferred: true}} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t, 10*node)
			s.play(3, seen{clear: span(0, port)})
			s.play(1000, dark)
			holder := s.holder(0)
			if holder.State != incident.Open || holder.Kind != incident.Fault || holder.Paging() == (name == "one blind") {
				t.Fatalf("its line is in %+v", holder.Incident)
			}
			s.play(20, seen{})
			if got := s.saved[holder.ID-1].State; got != incident.Resolved {
				t.Fatalf("once seen to be well, it is %s", got)
			}
		})
	}
}

func TestASmallFaultOutlivesTheBlindnessOfItsNode(t *testing.T) {
	s := newScene(t, 10*node)
	s.play(3, seen{clear: span(7, 1)})
	s.play(20, seen{blind: span(0, node)})
	s.play(100, seen{blind: span(7, 1)})
	if fault, cut := s.saved[0], s.saved[len(s.saved)-1]; fault.State != incident.Open || cut.State != incident.Resolved {
		t.Errorf("the fault is %+v, and the cut %+v", fault.Incident, cut.Incident)
	}
}

func TestAFlappingSourceIsOneIncident(t *testing.T) {
	for _, c := range []struct{ on, off, resolutions int }{{1, 1, 0}, {3, 5, 0}, {2, 15, 0}, {10, 100, 1}, {5, 300, 1}} {
		s := newScene(t, 10*node)
		for range 8 {
			s.play(c.on, seen{clear: span(0, port)})
			s.play(c.off, seen{})
		}
		if len(s.saved) != 1 || !s.saved[0].Flapping || s.times(1, incident.EventResolved) != c.resolutions {
			t.Errorf("%+v: %d incidents, the first with events %v", c, len(s.saved), s.events[1])
		}
		s.play(750, seen{})
		s.expect("fault resolved critical port region-0/node-0/port-0 0")
	}
}

func TestAFaultThatBeganUnseenGetsItsOwnIncident(t *testing.T) {
	lengthy.Test(t)
	for _, dark := range []int{3, 100} {
		s := newScene(t, 2*region)
		s.play(dark, seen{blind: span(0, 2*region)})
		s.play(40, seen{clear: append(span(port, port), 9000)})
		s.expect("blind resolved critical network 0", "fault open critical port region-0/node-0/port-1 48", "fault open warning line line-9000 1")
	}
}

func TestALargeIncidentEndsWithItsLastFewLinesBlindAndEachKeepsAWarning(t *testing.T) {
	for _, c := range []struct{ down, left []uint32 }{
		{span(0, node), every(port, 0, 10)}, {span(0, 38), span(7, 1)}, {span(0, 38), span(7, 9)}, {span(0, 12), span(7, 3)},
	} {
		s := newScene(t, 10*node)
		s.play(10, seen{clear: c.down})
		if s.play(40, seen{blind: c.left}); s.saved[0].State.Live() || s.pages() != 1 {
			t.Errorf("%d of %d lines are left, and the incidents are %q", len(c.left), len(c.down), s.titles())
		}
		for _, line := range c.left {
			if holder := s.holder(line); holder.Kind != incident.Fault {
				t.Errorf("line %d is in %q", line, holder.Title())
			}
		}
	}
}

func TestAnIncidentWithOnlyAFewBlindLinesLeftRanksBelowAFault(t *testing.T) {
	left := incident.Incident{ID: 2, Kind: incident.Fault, State: incident.Open, Severity: incident.Critical, Lines: 1, Blind: 1, Peak: 38}
	fault := incident.Incident{ID: 1, Kind: incident.Fault, State: incident.Open, Severity: incident.Warning, Lines: 9, Peak: 9}
	if incident.WorstFirst(fault, left) >= 0 {
		t.Errorf("%q comes first", left.Headline())
	}
}

func TestAnOutageIsOneIncidentAndHidesNoCut(t *testing.T) {
	s := newScene(t, 10*node)
	s.play(200, seen{deferred: true})
	s.expect("outage open critical network 0")
	s.play(20, seen{blind: span(0, port)})
	s.expect("outage resolved critical network 0", "blind open critical port region-0/node-0/port-0 48")
}

func TestADeferredWindowsAlertsCount(t *testing.T) {
	s := newScene(t, 10*node)
	s.play(1, seen{clear: span(7, 1), deferred: true})
	s.expect("fault open warning line line-7 1", "outage open critical network 0")
}

func TestARetiredLineLeavesItsIncident(t *testing.T) {
	s := newScene(t, node+1)
	s.play(1, seen{clear: span(node, 1)})
	s.play(5, seen{blind: span(node, 1)})
	s.epoch = epochOf(t, withoutLast(t, s.epoch.Inventory))
	s.play(1, seen{})
	s.expect("fault recovering warning line line-960 0")
}

// A Tracker rebuilt before any window must decide as one that never stopped.
func TestARebuiltTrackerDecidesTheSame(t *testing.T) {
	lengthy.Test(t)
	for seed := range uint64(6) {
		random := rand.New(rand.NewPCG(seed, 0))
		s, policy := newScene(t, 6*node), incident.DefaultPolicy()
		policy.PageLines = []int{10, 10, 10, 10, 1, 100}[seed%6]
		s.tracker, s.measured = incident.NewTracker(policy, schedule), nil
		var records []incident.Window
		late := map[int64][]wire.Alert{}
		var troubles []trouble
		for range 700 {
			if troubles = stir(random, troubles); seed%2 == 1 && random.IntN(30) == 0 {
				s.silences = silenceOf(incident.Place{Node: fmt.Sprint("node-", random.IntN(7)), Port: []string{"", "port-3"}[random.IntN(2)]})
			}
			record := s.record(observe(random, troubles))
			rebuilt, err := s.rebuild(policy, records, late).Step(record, s.epoch)
			if want := s.step(record); err != nil || !reflect.DeepEqual(rebuilt, want) {
				t.Fatalf("seed %d, window %d: %v\n%+v, want\n%+v", seed, record.Window, err, rebuilt, want)
			}
			records = append(records, record)
			s.expectEachClearFaultInOneIncident(record)
			if before := records[max(0, len(records)-1-random.IntN(2))]; len(before.Undecided) > 0 && late[before.Window] == nil {
				lines := before.Undecided[:1+random.IntN(len(before.Undecided))]
				rebuilt := s.rebuild(policy, records, late).Late(before.Window, incident.Missed(before.Summary), s.clearAlerts(lines))
				if want := s.commit(s.tracker.Late(before.Window, incident.Missed(before.Summary), s.clearAlerts(lines))); !reflect.DeepEqual(rebuilt, want) {
					t.Fatalf("seed %d, late in window %d:\n%+v, want\n%+v", seed, before.Window, rebuilt, want)
				}
				late[before.Window] = s.clearAlerts(lines)
			}
		}
		if len(s.saved) < 20 {
			t.Errorf("seed %d made only %d incidents", seed, len(s.saved))
		}
	}
}

func (s *scene) expectEachClearFaultInOneIncident(w incident.Window) {
	s.t.Helper()
	holders := map[uint32]*saved{}
	for n, i := range s.saved {
		for _, line := range i.Members {
			if holders[line] != nil || i.State != incident.Open {
				s.t.Fatalf("window %d: line %d is in %+v, and in %+v", w.Window, line, i.Incident, holders[line])
			}
			holders[line] = &s.saved[n]
		}
	}
	for _, alert := range w.Alerts {
		if holder := holders[alert.Line]; alert.E == s.clear && (holder == nil || holder.Kind != incident.Fault) {
			s.t.Fatalf("window %d: the clear fault on line %d is in %+v", w.Window, alert.Line, holder)
		}
	}
}

func (s *scene) rebuild(policy incident.Policy, records []incident.Window, late map[int64][]wire.Alert) *incident.Tracker {
	from, published := len(records), 0
	for ; from > 0 && published < incident.Memory; from-- {
		if records[from-1].Status == wire.Published {
			published++
		}
	}
	tracker := incident.NewTracker(policy, schedule)
	tracker.RecallSightings(s.sighted)
	tracker.RecallMeasured(s.measured)
	for _, record := range records[from:] {
		must.Do(tracker.Recall(record, late[record.Window], s.epoch))
	}
	var current []incident.Saved
	for _, i := range s.saved {
		if i.State.Live() || i.CanReopen(schedule.End(s.tracker.Last()), schedule.Window) {
			current = append(current, incident.Saved{Incident: i.Incident, Members: slices.Clone(i.cohorts), Ever: i.ever})
		}
	}
	tracker.Restore(incident.ID(len(s.saved)+1), current, new(s.tracker.Usual()), s.epoch.Inventory)
	return tracker
}

type trouble struct {
	lines []uint32
	kind  int     // clear, weak, blind, undecided or an outage
	shows float64 // the chance that a line shows it in a window
}

func stir(random *rand.Rand, troubles []trouble) []trouble {
	if random.IntN(6) == 0 {
		size := []int{1, 1, 1, 4, port, port, node}[random.IntN(7)]
		lines := span(random.IntN(6*node/size)*size, size)
		if random.IntN(15) == 0 {
			lines = every(83, random.IntN(83), 65)
		}
		troubles = append(troubles, trouble{lines, random.IntN(25) / 6, min(1, 2*random.Float64())})
	}
	return slices.DeleteFunc(troubles, func(trouble) bool { return random.IntN(20) == 0 })
}

func observe(random *rand.Rand, troubles []trouble) (w seen) {
	for _, t := range troubles {
		if t.kind == 4 {
			w.deferred = true
			continue
		}
		list := []*[]uint32{&w.clear, &w.weak, &w.blind, &w.undecided}[t.kind]
		for _, line := range t.lines {
			if random.Float64() < t.shows {
				*list = append(*list, line)
			}
		}
	}
	return w
}

// After loss and then an outage, some lines have no verdict for minutes, though they work.
func TestTheLastLinesToPassAfterARepairGetNoTicketsOfTheirOwn(t *testing.T) {
	slow, dead := span(7, 4), span(20, 1)
	for _, stays := range [][]uint32{nil, dead} {
		s := newScene(t, 10*node)
		s.play(30, seen{clear: span(0, port)})
		for range 15 {
			w := s.record(seen{blind: slow, clear: stays})
			w.Paused = func(lines lineset.Set) lineset.Set { return lines.In(lineset.SetOf(slow...).Word) }
			s.step(w)
		}
		s.play(30, seen{clear: stays})
		if len(s.saved) != 1+len(stays) || s.saved[0].State.Live() {
			t.Errorf("with %d lines dead, there are %d incidents, and the pages are %q", len(stays), len(s.saved), s.titles())
		}
	}
}

func TestLinesThatKeepFailingKeepNoPageOpenByTheirPauses(t *testing.T) {
	s := newScene(t, 10*node)
	s.play(30, seen{clear: span(0, port)})
	for window := range 60 {
		failing := span(7+window/3%4, 1)
		w := s.record(seen{clear: failing, blind: lineset.Without(span(7, 4), failing)})
		w.Paused = func(lines lineset.Set) lineset.Set { return lines }
		s.step(w)
	}
	if s.saved[0].State.Live() {
		t.Errorf("the incidents are %q", s.titles())
	}
}
