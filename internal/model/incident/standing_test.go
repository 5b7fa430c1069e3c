package incident_test

import (
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/support/must"
)

// A hold only delays, and a power cut explains only what fits it.

// offFrom has collectors say that some lines had lost their power by a window, or by any later one.
func (s *scene) offFrom(window int64, off []uint32) {
	s.wereOff = func(asked int64, lines lineset.Set) lineset.Set {
		return lines.Where(func(line uint32) bool { return asked >= window && slices.Contains(off, line) })
	}
}

func TestACutInAnOutageOfTheClusterIsFoundThoughItsLinesWereOffAtAnotherTime(t *testing.T) {
	lines := span(0, port)
	for name, c := range map[string]struct {
		before, first, later seen
		offThen              bool
	}{
		"before":          {before: seen{off: lines}},
		"after":           {later: seen{off: lines}},
		"as it ends":      {first: seen{off: lines}, later: seen{off: lines}},
		"it was no cut":   {first: seen{off: lines}, later: seen{off: lines}, offThen: true},
		"nor was it then": {first: seen{blind: lines}, later: seen{off: lines}, offThen: true},
	} {
		s := newScene(t, 10*node)
		s.play(3, c.before)
		s.play(7, seen{})
		cut, offFrom := s.window+10, s.window+50
		if c.offThen {
			offFrom = cut
		}
		s.offFrom(offFrom, lines)
		s.play(60, seen{deferred: true})
		s.play(1, c.first)
		s.play(2, c.later)
		s.commit(s.tracker.Late(cut, true, s.clearAlerts(lines)))
		if found := slices.ContainsFunc(s.saved, func(i saved) bool { return i.Past }); found == c.offThen || found && s.pages() != 2 {
			t.Errorf("%s: %d pages: %q", name, s.pages(), s.titles())
		}
	}
}

func TestACutAndAPowerCutThatBothBeganInAnOutageOfTheClusterAreToldApart(t *testing.T) {
	both := seen{clear: span(0, 16), off: span(16, 32)}
	for name, c := range map[string]struct {
		first      seen
		powerLater int64
		want       []string
	}{
		"the late alerts come last":  {both, 40, []string{"port region-0/node-0/port-0"}},
		"the late alerts come first": {seen{blind: span(0, port)}, 40, []string{"port region-0/node-0/port-0"}},
		"they are lost gasps":        {both, 0, nil},
	} {
		s := newScene(t, 10*node)
		cut := s.window + 5
		s.offFrom(cut+c.powerLater, both.off)
		s.play(90, seen{deferred: true})
		s.play(1, c.first)
		s.commit(s.tracker.Late(cut, true, s.clearAlerts(both.clear)))
		if s.play(100, both); !slices.Equal(s.heard(), c.want) {
			t.Errorf("%s: %q", name, s.titles())
		}
	}
}

func TestLinesThatWereOffLongAgoAreNoLostGasps(t *testing.T) {
	s, back, stillOff := newScene(t, 10*node), span(0, 20), span(20, 28)
	s.play(6, seen{off: span(0, port)})
	s.play(42, seen{undecided: back, off: stillOff})
	s.play(1, seen{clear: back, off: stillOff})
	s.expectPages(1, "port region-0/node-0/port-0 20")
}

func TestPartOfAPortThatGoesDarkInAPowerCutPagesOnceItsModemsCouldHaveStarted(t *testing.T) {
	s, dark, stillOff := newScene(t, 10*node), span(0, 20), span(20, 28)
	s.play(6, seen{off: span(0, port)})
	s.play(incident.Memory-1, seen{blind: dark, off: stillOff})
	s.expectPages(0)
	s.play(1, seen{blind: dark, off: stillOff})
	s.expectPages(1, "port region-0/node-0/port-0 20")
	if s.play(1, seen{clear: dark, off: stillOff}); !s.holder(0).Paging() || s.holder(0).Kind != incident.Fault {
		t.Errorf("once they alert: %q", s.titles())
	}
}

func TestACutInsideAPowerCutHasItsPortsLostGaspsToo(t *testing.T) {
	s, cut := newScene(t, 10*node), powerCut(span(0, 4*port), 1)
	s.play(50, cut)
	dead := cut.withDead(span(0, port-1))
	dead.clear = slices.Compact(slices.Sorted(slices.Values(dead.clear)))
	s.play(1, dead)
	s.expectPages(1, "port region-0/node-0/port-0 47")
}

func TestAPortThatGaveFewGaspsPagesOnceItsNeighboursHaveTheirPowerBack(t *testing.T) {
	s, gasped, broken := newScene(t, 10*node), span(0, port-10), span(port-10, 10)
	s.play(3, seen{off: slices.Concat(gasped, span(port, port))})
	s.play(100, seen{off: slices.Concat(gasped, span(port, port)), clear: broken})
	s.expectPages(0)
	s.play(incident.Memory+6, seen{off: gasped, clear: broken})
	s.expectPages(1, "port region-0/node-0/port-0 10")
}

// Ports of 128 lines lose about 13 gasps each.
func TestPowerThatReturnsPortByPortPagesNobody(t *testing.T) {
	for seed := range uint64(10) {
		s := newSmallPortsOf(t, 128, 16)
		cut := powerCut(span(0, 4*128), seed)
		for back := range 5 {
			s.play(50, seen{off: lineset.Without(cut.off, span(0, 128*back)), clear: lineset.Without(cut.clear, span(0, 128*back))})
		}
		s.expectPages(0)
	}
}

func TestNoPageWaitsForAPowerCutThatItsPortsDoNotShow(t *testing.T) {
	for policy, c := range map[string]struct {
		cut  []uint32
		want string
	}{
		"": {slices.Concat(span(0, 8), span(port, 8)), "node region-0/node-0 16"},
		"page: [{by: splitter, share: 75%, lines: 4}]": {span(0, 8), "port region-0/node-0/port-0 8 splitter=S0"},
	} {
		s, off := newCarrier(t, 10*node, policy), span(3*port, 3*port)
		s.play(2, seen{off: off})
		s.play(1, seen{off: off, clear: c.cut})
		s.expectPages(1, c.want)
	}
}

func TestANodeThatGoesDarkAfterItsPowerHasReturnedPagesAtOnce(t *testing.T) {
	s := newScene(t, 10*node)
	s.play(6, powerCut(span(0, node), 1))
	s.play(4, seen{})
	s.play(2, seen{blind: span(0, node)})
	s.expectPages(1, "node region-0/node-0 960")
	s.play(100, seen{blind: span(0, node)})
	s.expectPages(1, "node region-0/node-0 960")
}

func TestANodeThatGoesDarkInAPowerCutPagesOnceWheneverItDoes(t *testing.T) {
	for later := range 6 {
		s := newScene(t, 10*node)
		s.play(10+later, powerCut(span(0, node), 1))
		s.play(100, seen{blind: span(0, node)})
		s.expectPages(1, "node region-0/node-0 960")
	}
}

func TestHouseholdsThatWereOffAsTheirNodeWentDarkDoNotPageAgain(t *testing.T) {
	for _, off := range [][]uint32{every(30, 0, 32), span(0, 20)} {
		s := newScene(t, 10*node)
		s.play(10, seen{off: off})
		s.play(100, seen{blind: span(0, node)})
		s.expectPages(1, "node region-0/node-0 960")
	}
}

func TestAPowerCutThatOutlastsItsSilenceGetsItsTicket(t *testing.T) {
	s := newScene(t, 10*node)
	play := s.plan(2*time.Minute, incident.Plan{})
	play(10, seen{off: span(0, node)})
	mutedAtFirst := s.muted[1]
	if play(10, seen{off: span(0, node)}); !mutedAtFirst || s.muted[1] {
		t.Errorf("it is muted under the silence: %t, and after it: %t", mutedAtFirst, s.muted[1])
	}
}

func TestABriefSilenceCoversAPowerCutForSoLong(t *testing.T) {
	s, cut := newScene(t, 10*node), powerCut(span(0, node), 1)
	play := s.plan(time.Minute, incident.Plan{UpTo: 10 * time.Minute})
	play(60, cut)
	s.expect()
	play(1, cut)
	s.expect("power open warning node region-0/node-0 960")
}

func TestModemsThatGoDarkAFewAtATimeUnderABriefSilenceAddUp(t *testing.T) {
	s, bricked := newScene(t, 10*node), every(61, 0, 144)
	play := s.plan(10*time.Minute, incident.Plan{UpTo: 10 * time.Minute})
	for window := range 60 {
		play(1, seen{blind: bricked[:min(4*(window+1), len(bricked))]})
	}
	s.expect()
	play(60, seen{blind: bricked})
	s.expectPages(1, "region region-0 144")
}

func TestOldFaultsWhoseTicketsAreHeldMakeNoOutage(t *testing.T) {
	s := newTown(t)
	s.label("ticket_after: 8h", nil)
	for lines := range 20 { // One on each port of a region.
		s.play(36, seen{clear: every(townPort, 0, lines+1)})
	}
	s.expect()
}

func TestAPortThatDiesLineByLinePagesThoughItsTicketsAreHeld(t *testing.T) {
	s := newTown(t)
	s.label("ticket_after: 8h", nil)
	for lines := 1; lines <= 10; lines++ {
		if s.play(40, seen{clear: span(0, lines)}); s.pages() != lines/10 {
			t.Errorf("%d pages for %d lines", s.pages(), lines)
		}
	}
}

// A pinged line is blind or weak at first.
func TestTheUsualRateIsLearntWhileTicketsAreHeld(t *testing.T) {
	var rates []float64
	for _, policy := range []string{"", "ticket_after: 5m"} {
		s, lines := newCarrier(t, 20*node, policy), every(port+1, 0, 100)
		for w := 1; w < len(lines); w++ {
			s.play(1, seen{clear: lines[max(0, w-20):w], weak: lines[w : w+1]})
		}
		rates = append(rates, s.tracker.Usual().Faults)
	}
	if rates[0] == 0 || rates[0] != rates[1] {
		t.Errorf("without and with the policy, the rates are %v", rates)
	}
}

func TestARepairThatWasMissedStillMakesTheNextCutAnotherOutage(t *testing.T) {
	lines := span(0, port)
	for name, missed := range map[string]seen{"the cluster was out": {deferred: true}, "the poller was away": {blind: lines}} {
		s := newScene(t, 10*node)
		s.play(6, seen{clear: lines})
		s.play(15, missed)
		for range 30 {
			w := s.record(seen{blind: lines})
			w.Paused = func(asked lineset.Set) lineset.Set { return asked }
			s.step(w)
		}
		if s.play(1, seen{clear: lines}); s.saved[0].Struck != s.window {
			t.Errorf("%s: it was last struck %d windows ago", name, s.window-s.saved[0].Struck)
		}
	}
}

// After an evacuation, lines that are dim stay blind until they have been calm for a while.
func TestLinesThatWereBlindUntilTheirRepairGetNoTicketsOfTheirOwn(t *testing.T) {
	s, cut, dim := newScene(t, 10*node), span(0, 8), span(8, 8)
	s.play(10, seen{clear: span(0, 16)})
	s.play(40, seen{clear: cut, blind: dim})
	for range 20 {
		w := s.record(seen{blind: dim})
		w.Mending = func(lines lineset.Set) lineset.Set { return lines }
		s.step(w)
	}
	s.play(30, seen{})
	s.expect("fault resolved critical port region-0/node-0/port-0 0")
}

func TestBlipsCostTheDiaryNothingWhileTicketsAreHeld(t *testing.T) {
	s := newCarrier(t, 10*node, "ticket_after: 8h")
	for window := range 100 {
		s.play(1, seen{blind: every(100, window, 90)})
	}
	if len(s.sighted) > 0 {
		t.Errorf("%d sightings are stored", len(s.sighted))
	}
}

// 0.7.0 stored nothing about the lines that it held.
func TestLinesThatTheLastReleaseHeldStayHeld(t *testing.T) {
	for policy, c := range map[string]struct {
		lines []uint32
		upTo  time.Duration
	}{
		"ticket_after: 8h": {every(port+1, 0, 90), 0},
		"":                 {span(0, 90), time.Hour},
	} {
		s := newCarrier(t, 10*node, policy)
		from := schedule.End(s.window)
		var silences []incident.Silence
		if c.upTo > 0 {
			silences = []incident.Silence{{ID: 1, From: from, Until: from.Add(time.Hour / 4), Plan: incident.Plan{UpTo: c.upTo}}}
		}
		var records []incident.Window
		for window := range 300 {
			if window == 200 {
				s.sighted = nil
				s.tracker = s.rebuild(incident.DefaultPolicy(), records, nil)
				s.tracker.SetRules(must.Get(incident.ParseRules([]byte(policy))))
			}
			records = append(records, s.record(seen{clear: c.lines[:min(window, 80)]}))
			s.tracker.Heed(silences, schedule.End(s.window), s.epoch.Inventory)
			s.step(records[window])
		}
		s.expect()
	}
}
