package incident_test

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

const thirdPort = "port region-0/node-0/port-2"

func degradedPorts(ids ...uint32) (w seen) {
	for _, id := range ids {
		w.places = append(w.places, wire.DegradedPort(id))
	}
	return w
}

func (w seen) withNode(id uint32) seen {
	w.places = append(slices.Clip(w.places), wire.DegradedNode(id))
	return w
}

func (w seen) faintly() seen {
	w.places, w.faintPlaces = nil, w.places
	return w
}

func deadPort(id uint32) seen { return seen{places: []wire.PlaceClaim{wire.DegradedPort(id).Dead()}} }

func TestADegradedPortGetsOneTicketThatEndsAfterItsRepair(t *testing.T) {
	s := newScene(t, 5*node)
	s.play(20, degradedPorts(2).faintly())
	s.expect()
	s.play(1, degradedPorts(2).withNode(0))
	s.expect("degraded open warning " + thirdPort + " 48")
	s.expectHeadline("48 lines slightly worse in " + thirdPort)
	for range 20 {
		s.play(5, seen{})
		s.play(1, degradedPorts(2).faintly())
	}
	s.play(40, seen{blind: span(2*port, port)[8:]}) // That is no sign of a repair.
	s.play(5, seen{})
	if s.saved[0].Lines != port || s.saved[0].Flaps != 0 {
		t.Fatalf("it is %+v", s.saved[0].Incident)
	}
	s.play(13, seen{})
	if s.saved[0].State != incident.Resolved || s.saved[0].pages != 0 {
		t.Errorf("it is %+v", s.saved[0].Incident)
	}
}

func TestATicketJoinsItsPlacesFaultAndHidesNone(t *testing.T) {
	s := newScene(t, 5*node)
	s.play(3, degradedPorts(2))
	s.play(40, degradedPorts(2).withDead(span(2*port, 1)))
	s.expect("degraded open warning "+thirdPort+" 48", "fault open warning line line-96 1")
	s.play(40, degradedPorts(2).withDead(span(2*port, 12)))
	if ticket := s.saved[0]; ticket.State != incident.Merged || !s.saved[ticket.MergedInto-1].Paging() || s.pages() != 1 {
		t.Fatalf("it is %+v, after %d pages", ticket.Incident, s.pages())
	}
	s.play(3, degradedPorts(2)) // The place's evidence outlasts the lines'.
	s.play(30, seen{})
	if slices.ContainsFunc(s.saved[1:], func(i saved) bool { return i.Kind == incident.Degraded }) {
		t.Error("the repair opened a ticket")
	}
}

func TestManyDegradedPortsAreOneTicket(t *testing.T) {
	s := newScene(t, 60*node)
	s.play(2, degradedPorts(2, 3))
	s.play(1, degradedPorts(2, 3, 4, 5, 6))
	s.play(1, degradedPorts(2, 3, 4, 5, 6, 9).withNode(0))
	s.expect("degraded open warning node region-0/node-0 288", "degraded merged warning port region-0/node-0/port-3 0")

	s = newScene(t, 60*node)
	s.edit(s.epoch.Inventory, func(line uint32, at *topology.Place) bool {
		if line/port == 25 { // A node's own alert is of its lines that have no port, or a tiny one.
			at.Port = map[bool]string{true: "tiny"}[line%port < 3]
		}
		return true
	})
	s.play(9, seen{}.withNode(1))
	s.expect("degraded open warning node region-0/node-1 48")

	s = newScene(t, 60*node)
	s.play(2, degradedPorts(span(0, 1200)...))
	s.expect("degraded open warning region region-0 57600")
}

func TestAPortIsNotDegradedByItsFaultOrItsPowerCut(t *testing.T) {
	s := newScene(t, 5*node)
	s.play(5, degradedPorts(2).withDead(span(2*port, port)))
	s.expect("fault open critical " + thirdPort + " 48")

	s, cut := newScene(t, 5*node), degradedPorts(2).withNode(0)
	cut.off = span(2*port, 40)
	s.play(5, cut)
	s.expect("power open warning " + thirdPort + " 40")
}

func TestADeadPortPagesOnceAndBeforeItsLinesAlert(t *testing.T) {
	s, w := newScene(t, 5*node), deadPort(2)
	idle := seen{off: span(2*port, 2), blind: span(2*port+2, 1)}
	w.off, w.blind = idle.off, idle.blind
	s.play(1, idle)
	s.play(1, w.faintly())
	s.expect()
	s.play(1, w)
	s.expect("fault open critical " + thirdPort + " 45")
	s.play(20, idle.withDead(span(2*port+3, 45)))
	s.play(20, seen{})
	if s.saved[0].State != incident.Resolved || s.pages() != 1 {
		t.Errorf("it is %+v, after %d pages", s.saved[0].Incident, s.pages())
	}
}

func TestADeadPortWaitsForItsLinesCauses(t *testing.T) {
	s := newScene(t, 5*node)
	s.answer(wire.CauseAwaited)
	s.play(3, deadPort(2))
	s.play(3, seen{off: span(2*port, port)})
	s.expect("power open warning " + thirdPort + " 48")
}

func TestSilencesCoverPlacesUntilTheyEnd(t *testing.T) {
	for name, w := range map[string]seen{"degraded": degradedPorts(2), "dead": deadPort(2)} {
		for _, repaired := range []bool{false, true} {
			s := newScene(t, 5*node)
			play := s.plan(5*time.Minute, incident.Plan{})
			play(32, w)
			if !s.muted[1] {
				t.Errorf("%s: it is heard under its silence", name)
			}
			if repaired {
				w = seen{}
			}
			if play(10, w); s.muted[1] != repaired {
				t.Errorf("%s, repaired %t: muted is %t", name, repaired, s.muted[1])
			}
		}
	}
	s := newScene(t, 5*node)
	play := s.plan(time.Hour, incident.Plan{UpTo: 10 * time.Minute})
	play(60, degradedPorts(2))
	s.expect()
	play(1, degradedPorts(2))
	s.expect("degraded open warning " + thirdPort + " 48")
}

func TestATicketFollowsItsPortsNewNameAndHasThePolicysLabels(t *testing.T) {
	s := newCarrier(t, 5*node, "alert_labels: [model]\npage: [{label: tier=hospital, lines: 1}]")
	s.play(3, degradedPorts(2))
	s.edit(s.epoch.Inventory, func(line uint32, at *topology.Place) bool {
		if line/port == 2 {
			at.Port = "new"
		}
		return line/port != 2 || line%4 == 0
	})
	s.play(3, seen{})
	renamed, _ := s.epoch.Inventory.Group(2*port, topology.Port)
	s.play(3, degradedPorts(uint32(renamed)))
	s.expect("degraded open warning port region-0/node-0/new 12")
	if got := s.saved[0].Labels["model"]; got != "F0" {
		t.Errorf("its model is %q", got)
	}
}

func TestARebuiltTrackerTreatsPlacesTheSame(t *testing.T) {
	lengthy.Test(t)
	for seed := range uint64(4) {
		random, s := rand.New(rand.NewPCG(seed, 7)), newScene(t, 6*node)
		s.tracker, s.measured = incident.NewTracker(incident.DefaultPolicy(), schedule), nil
		var records []incident.Window
		var troubles []trouble
		var claims []wire.PlaceClaim
		for range 500 {
			if random.IntN(3) == 0 {
				id := random.Uint32N(40)
				claims = append(claims, []wire.PlaceClaim{wire.DegradedPort(id), wire.DegradedPort(id / 2), wire.DegradedPort(id).Dead(), wire.DegradedNode(id / 8)}[random.IntN(4)])
			}
			claims, troubles = slices.DeleteFunc(claims, func(wire.PlaceClaim) bool { return random.IntN(20) == 0 }), stir(random, troubles)
			w := observe(random, troubles)
			if !w.deferred && random.IntN(4) > 0 {
				w.places = slices.Compact(slices.Sorted(slices.Values(claims)))
			}
			record := s.record(w)
			rebuilt, err := s.rebuild(incident.DefaultPolicy(), records, nil).Step(record, s.epoch)
			if want := s.step(record); err != nil || !reflect.DeepEqual(rebuilt, want) {
				t.Fatalf("seed %d, window %d: %v\n%+v, want\n%+v", seed, record.Window, err, rebuilt, want)
			}
			records = append(records, record)
			s.expectEachLineInOneTicketAtMost()
		}
		if !slices.ContainsFunc(s.saved, func(i saved) bool { return i.Kind == incident.Degraded && i.State == incident.Merged }) {
			t.Errorf("seed %d merged no ticket", seed)
		}
	}
}

func (s *scene) expectEachLineInOneTicketAtMost() {
	listed := map[uint32]bool{}
	for _, i := range s.saved {
		for _, line := range i.Members {
			if i.Kind == incident.Degraded && (listed[line] || i.Severity != incident.Warning || i.State != incident.Open) {
				s.t.Fatalf("window %d: line %d is in %+v", s.window, line, i.Incident)
			}
			listed[line] = listed[line] || i.Kind == incident.Degraded
		}
	}
}

// BenchmarkDegradedPorts tracks a window of 2 million lines.
func BenchmarkDegradedPorts(b *testing.B) {
	for name, ports := range map[string][]uint32{"none": nil, "40": every(1000, 0, 40), "all": span(0, 2_000_000/port)} {
		b.Run(name, func(b *testing.B) {
			s, w := newScene(b, 2_000_000), degradedPorts(ports...)
			s.play(1, w)
			for b.Loop() {
				s.play(1, w)
			}
		})
	}
}
