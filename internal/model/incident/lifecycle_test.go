package incident_test

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/knownbug"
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
			if got := s.saved[0].State; got != incident.Open {
				t.Fatalf("it is %s", got)
			}
			s.play(20, seen{})
			if got := s.saved[0].State; got != incident.Resolved {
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
	for _, dark := range []int{3, 100} {
		s := newScene(t, 2*region)
		s.play(dark, seen{blind: span(0, 2*region)})
		s.play(40, seen{clear: append(span(port, port), 9000)})
		s.expect("blind resolved critical network 0", "fault open critical port region-0/node-0/port-1 48", "fault open warning line line-9000 1")
	}
}

// The tracker cannot tell them from modems that were switched off meanwhile.
func TestKnownIssueALargeIncidentEndsWithItsLastFewLinesBlind(t *testing.T) {
	s := newScene(t, 10*node)
	s.play(10, seen{clear: span(0, node)})
	s.play(40, seen{blind: every(port, 0, 10)})
	knownbug.Shows(t, len(s.saved) == 1 && !s.saved[0].State.Live(), "the incidents are %q", s.titles())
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
	for seed := range uint64(4) {
		random := rand.New(rand.NewPCG(seed, 0))
		s := newScene(t, 6*node)
		s.tracker = incident.NewTracker(incident.DefaultPolicy(), schedule)
		var records []incident.Window
		late := map[int64][]wire.Alert{}
		var troubles []trouble
		for range 700 {
			troubles = stir(random, troubles)
			record := s.record(observe(random, troubles))
			rebuilt, err := s.rebuild(records, late).Step(record, s.epoch)
			if want := s.step(record); err != nil || !reflect.DeepEqual(rebuilt, want) {
				t.Fatalf("seed %d, window %d: %v\n%+v, want\n%+v", seed, record.Window, err, rebuilt, want)
			}
			records = append(records, record)
			if before := records[max(0, len(records)-1-random.IntN(2))]; len(before.Undecided) > 0 && late[before.Window] == nil {
				lines := before.Undecided[:1+random.IntN(len(before.Undecided))]
				rebuilt := s.rebuild(records, late).Late(before.Window, s.clearAlerts(lines))
				if want := s.late(before.Window, lines); !reflect.DeepEqual(rebuilt, want) {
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

func (s *scene) rebuild(records []incident.Window, late map[int64][]wire.Alert) *incident.Tracker {
	from, published := len(records), 0
	for ; from > 0 && published < incident.Memory; from-- {
		if records[from-1].Status == wire.Published {
			published++
		}
	}
	tracker := incident.NewTracker(incident.DefaultPolicy(), schedule)
	for _, record := range records[from:] {
		must.Do(tracker.Recall(record, late[record.Window], s.epoch))
	}
	for _, record := range records[max(0, len(records)-incident.LongMemory-1):] {
		var alerts []uint32
		for _, alert := range record.Alerts {
			alerts = append(alerts, alert.Line)
		}
		if lines := s.epoch.Inventory.Count(); incident.Ordinary(len(alerts), lines) {
			tracker.Remember(record.Window, alerts, lines)
		}
	}
	tracker.Restore(incident.ID(len(s.saved)+1), slices.DeleteFunc(slices.Clone(s.saved), func(i incident.Saved) bool {
		return !i.State.Live() && !i.CanReopen(schedule.End(records[len(records)-1].Window), schedule.Window)
	}))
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
