package incident_test

import (
	"slices"
	"testing"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/wire"
)

func TestBeingUndecidedOpensNothing(t *testing.T) {
	for _, lines := range [][]uint32{span(0, port), every(7, 0, 1000), span(0, 10*node)} {
		s := newScene(t, 10*node)
		s.play(40, seen{undecided: lines})
		s.play(1, seen{blind: lines})
		s.play(5, seen{undecided: lines})
		s.expect()
	}
}

func TestBeingUndecidedEndsNothing(t *testing.T) {
	for name, trouble := range map[string]seen{"fault": {clear: span(0, node)}, "cut": {blind: span(0, node)}} {
		s := newScene(t, 10*node)
		s.play(3, trouble)
		s.play(100, seen{undecided: span(7, 1)})
		if i := s.saved[0]; i.State != incident.Open || i.Lines != 1 || i.Blind != 0 {
			t.Errorf("the %s is %s, with %d lines of which %d are blind", name, i.State, i.Lines, i.Blind)
		}
		if s.play(18, seen{}); s.saved[0].State != incident.Resolved {
			t.Errorf("once seen to be well, the %s is %s", name, s.saved[0].State)
		}
	}
}

func TestALateAlertOpensAnIncidentOfItsOwnWindow(t *testing.T) {
	for _, age := range []int{0, 1, 5} {
		s := newScene(t, 10*node)
		s.play(1, seen{undecided: span(0, port)})
		window := s.window
		s.play(age, seen{})
		s.late(window, span(0, port))
		s.expect("fault open critical port region-0/node-0/port-0 48")
		if i := s.saved[0]; i.Window != window || len(i.Sample) != 8 || s.times(1, incident.EventOpened) != 1 {
			t.Errorf("%d windows late: %+v", age, i.Incident)
		}
		s.play(18, seen{})
		s.expect("fault resolved critical port region-0/node-0/port-0 0")
	}
}

func TestALateAlertCountsOnce(t *testing.T) {
	s := newScene(t, 10*node)
	for range 40 {
		s.play(1, seen{clear: span(0, 5), undecided: span(5, port-5)})
		s.late(s.window, span(5, 20))
		s.late(s.window, span(25, port-25))
	}
	s.expect("fault open critical port region-0/node-0/port-0 48")
	if s.commits != 3 || s.saved[0].Flapping || s.times(1, incident.EventOpened)+s.times(1, incident.EventEscalated) != 2 {
		t.Errorf("%d commits, with the events %v", s.commits, s.events[1])
	}
}

func TestAFaultThatEndedInAnOutageIsRecordedAndPages(t *testing.T) {
	s := newScene(t, 10*node)
	first := s.window + 1
	s.play(20, seen{deferred: true})
	s.play(1, seen{clear: span(node, port)})
	for _, window := range []int64{first + 5, first + 2, first + 19, first + 9} { // Lists come in any order, and in pieces.
		for piece := range 2 {
			lines := every(2, node+piece, port/2)
			if window < first+19 {
				lines = append(every(2, piece, port/2), lines...)
			}
			s.commit(s.tracker.Late(window, true, s.clearAlerts(lines)))
		}
	}
	s.play(20, seen{clear: span(node, port)})
	s.expect("outage resolved critical network 0", "fault open critical port region-0/node-1/port-0 48", "fault resolved critical port region-0/node-0/port-0 0")
	if past := s.saved[2]; past.Peak != port || !past.Opened.Equal(schedule.End(first+2)) || !past.Ended.Equal(schedule.End(first+9)) {
		t.Errorf("%+v", past.Incident)
	}
	if s.play(1, seen{clear: span(0, port)}); !s.holder(0).Paging() {
		t.Errorf("its return gives %q", s.titles())
	}
}

func TestAFaultThatHadItsIncidentIsNotAlsoFoundAfterwards(t *testing.T) {
	s := newScene(t, 10*node)
	s.play(3, seen{clear: span(node, port)})
	first := s.window + 1
	s.play(20, seen{deferred: true})
	s.play(10, seen{})
	s.commit(s.tracker.Late(first, true, s.clearAlerts(append(span(0, port), span(node, port)...))))
	if past := s.saved[2]; past.Peak != port || past.Scope.String() != "port region-0/node-0/port-0" {
		t.Error(past.Title())
	}
}

func TestAVeryLateAlertOfALineThatHasBeenWellSincePages(t *testing.T) {
	s := newScene(t, 10*node)
	s.play(1, seen{undecided: span(0, port)})
	window := s.window
	s.play(50, seen{})
	s.late(window, span(0, port))
	s.expect("fault recovering critical port region-0/node-0/port-0 0")
	if i := s.saved[0]; i.Window != window || len(i.Sample) != 8 || s.times(1, incident.EventOpened) != 1 {
		t.Errorf("%+v", i.Incident)
	}
	s.play(18, seen{})
	s.expect("fault resolved critical port region-0/node-0/port-0 0")
}

func TestAWeakFaultThatLastedInAnOutageIsRecordedAndAStrayAlertIsNot(t *testing.T) {
	s := newScene(t, 10*node)
	first := s.window + 1
	s.play(20, seen{deferred: true})
	s.play(20, seen{})
	for n := range 4 {
		s.expect("outage resolved critical network 0")
		weak := wire.StrengthOf(float64(s.epoch.Rule.Lines))
		s.commit(s.tracker.Late(first+int64(2*n), true, []wire.Alert{{Line: 7, E: weak}, {Line: uint32(100 + n), E: weak}}))
	}
	s.expect("outage resolved critical network 0", "fault recovering warning line line-7 0")
}

func (s *scene) weakAlerts(lines []uint32) []wire.Alert {
	alerts := s.clearAlerts(lines)
	for at := range alerts {
		alerts[at].E = wire.StrengthOf(float64(s.epoch.Rule.Lines))
	}
	return alerts
}

func TestAWeakFaultPagesHoweverLateItsAlertsCome(t *testing.T) {
	lines := span(0, 12)
	for name, waiting := range map[string]seen{"undecided": {undecided: lines}, "blind": {blind: lines}} {
		for age := range int64(9) {
			s := newScene(t, 10*node)
			s.play(int(age), waiting)
			for range 8 {
				s.play(1, waiting)
				s.commit(s.tracker.Late(s.window-age, false, s.weakAlerts(lines)))
			}
			if !slices.ContainsFunc(s.saved, func(i saved) bool { return i.Paging() && i.Lines == len(lines) }) {
				t.Errorf("%s, and %d windows late: %q", name, age, s.titles())
			}
		}
	}
}

func TestAStrayLateAlertTakesNoLineThatIsStillBlindFromItsIncident(t *testing.T) {
	s := newScene(t, 10*node)
	s.play(40, seen{blind: span(0, port)})
	s.commit(s.tracker.Late(s.window-3, false, s.weakAlerts(span(0, port))))
	s.expect("blind open critical port region-0/node-0/port-0 48")
}

func TestAFaultInAnOutageIsRecordedThoughItsLinesAreBlindAfterwards(t *testing.T) {
	s := newScene(t, 10*node)
	first := s.window + 1
	s.play(20, seen{deferred: true})
	s.play(8, seen{blind: span(0, port)})
	s.commit(s.tracker.Late(first, true, s.clearAlerts(span(0, port))))
	if last := s.saved[len(s.saved)-1]; !last.Past || last.Peak != port {
		t.Errorf("the last incident is %q", last.Title())
	}
}

func TestLinesWhoseAlertsAllComeLateAreFaultyInTheTitle(t *testing.T) {
	t.Parallel()
	s, cut := newTown(t), span(0, 16)
	expect := func(want string) {
		t.Helper()
		if got := s.holder(0).Headline(); got != want {
			t.Fatalf("the title is %q, want %q", got, want)
		}
	}
	s.play(1, seen{blind: cut})
	for range 10 {
		s.late(s.window, cut)
		expect("16 lines faulty in port north/olt-0/p0")
		s.play(1, seen{blind: cut})
		expect("16 lines faulty in port north/olt-0/p0")
	}
	s.play(6, seen{blind: cut})
	expect("0 lines faulty and 16 without data in port north/olt-0/p0, down from 16")
}

// That ends its acknowledgement, so its history must say why.
func TestAFaultFoundAfterwardsSaysWhenItGrowsToAWiderPlace(t *testing.T) {
	s := newScene(t, 10*node)
	first := s.window + 1
	s.play(20, seen{deferred: true})
	s.play(20, seen{})
	for n, line := range []int{0, port, 2 * port} {
		s.commit(s.tracker.Late(first+int64(n), true, s.clearAlerts(span(line, 1))))
		if got := s.times(2, incident.EventGrew); got != min(n, 1) {
			t.Errorf("with %d lines, %q has the events %v", n+1, s.saved[1].Title(), s.events[2])
		}
	}
}
