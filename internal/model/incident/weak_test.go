package incident_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/support/must"
)

// alerting plays a window for each character: lines alert weakly at an x, besides the background.
func (s *scene) alerting(pattern string, lines []uint32, background seen) {
	for _, c := range pattern {
		w := background
		if c == 'x' {
			w.weak = slices.Concat(w.weak, lines)
		}
		s.play(1, w)
	}
}

func TestAlertsWithPausesOpenAnIncidentAtTheThird(t *testing.T) {
	for _, pattern := range []string{"xx.x", "x.x.x", "x..x..x", "x.....xx", "x....x....x....x....x"} {
		s := newScene(t, 10*node)
		s.alerting(pattern[:len(pattern)-1], span(7, 1), seen{})
		s.expect()
		s.alerting("x", span(7, 1), seen{})
		s.expect("fault open warning line line-7 1")
	}
}

func TestNoiseThatLastsOrMeetsOpensNothing(t *testing.T) {
	for _, pattern := range []string{"xxx.....x", "x.x", "x.....x", "x...........x...........x"} {
		s := newScene(t, 10*node)
		s.alerting(pattern, span(0, port), seen{})
		s.expect()
	}
}

func TestAmidManyStraysOnlySteadyAlertsCount(t *testing.T) {
	s := newScene(t, 2*region)
	for n, c := range "......x.x.x.x" {
		s.alerting(string(c), span(7, 1), seen{weak: every(node/4, node+n, 790)})
	}
	if slices.ContainsFunc(s.saved, func(i saved) bool { return slices.Contains(i.Ever, 7) }) {
		t.Error("the line has an incident")
	}
}

func TestAWeakPortOpensThoughNoLineAlertsTwice(t *testing.T) {
	s := newScene(t, 10*node)
	for line := range 3 {
		s.expect()
		s.alerting(".x", span(line, 1), seen{})
	}
	s.expect("fault open warning port region-0/node-0/port-0 3")
}

// summarised returns a scene that has had a summary for some time, and what keeps it open.
func summarised(t *testing.T, off ...uint32) (*scene, seen) {
	s := newScene(t, 2*region)
	broken := seen{clear: every(331, 5*node, 500), blind: off}
	s.play(40, broken)
	return s, broken
}

func TestALineThatIsAlwaysALittleBrokenStaysInTheSummary(t *testing.T) {
	s, broken := summarised(t)
	s.alerting("x........x........x", span(7, 1), broken)
	s.expect("fault open critical network 500", "fault open warning network 1")
	s.play(400, broken)
	s.alerting("xxxx", span(7, 1), broken)
	s.expect("fault open critical network 500", "fault resolved warning network 0", "fault open warning network 1")

	s.play(40, broken)
	broken.clear = append(broken.clear, 7)
	s.alerting("xx.x", span(2000, 1), broken)
	s.expect("fault open critical network 500", "fault resolved warning network 0", "fault resolved warning network 0",
		"fault open warning line line-7 1", "fault open warning line line-2000 1")
}

func TestALineThatASummaryHadGetsNoIncidentOfItsOwn(t *testing.T) {
	s, broken := summarised(t)
	second := every(331, 7, 100)
	s.alerting("xxxx", second, broken)
	broken.weak = second[1:]
	s.play(40, broken)
	s.alerting("xxxx", second[:1], broken)
	s.expect("fault open critical network 500", "fault open critical region region-0 100")

	broken.weak = second[20:] // Lines that come and go must not keep a page open once it has begun to end.
	s.play(40, broken)
	s.alerting("xxxx", second[:1], broken)
	s.expect("fault open critical network 500", "fault open critical region region-0 80", "fault open warning network 1")
}

func TestAModemThatWasOffShowsItsOldFaultWithoutAPage(t *testing.T) {
	s, broken := summarised(t, 7)
	s.play(1, seen{clear: append(broken.clear, 7)})
	s.expect("fault open critical network 500", "fault open warning line line-7 1")
}

func TestAModemThatWasOffJoinsTheFaultOfItsPort(t *testing.T) {
	s, broken := summarised(t, 7)
	broken.clear = append(broken.clear, span(0, port)...)
	s.play(40, broken)
	s.play(1, seen{clear: broken.clear})
	s.expect("fault open critical network 500", "fault open critical port region-0/node-0/port-0 48")
}

func TestASummaryOpensOnceSingleLinesCrowdTheList(t *testing.T) {
	s := newScene(t, 2*region)
	broken := seen{clear: every(node, node, 10)}
	s.alerting("x........x........x", every(node, 20*node, 5), broken)
	if last := s.saved[len(s.saved)-1]; len(s.saved) != 11 || last.Scope.Level != incident.LevelNetwork || last.Lines != 5 {
		t.Errorf("%d incidents, the last %+v", len(s.saved), last.Incident)
	}
}

func TestLinesThatComeAndGoKeepNoStormAlive(t *testing.T) {
	s, broken := summarised(t)
	s.play(3, seen{clear: span(0, 2*region)})
	s.play(7, broken)
	for range 10 {
		s.alerting("x......x......x.........................", span(7, 1), broken)
	}
	if storm := s.saved[1]; storm.State != incident.Resolved {
		t.Errorf("the storm is %+v", storm.Incident)
	}
}

// The tracker sees only alerts, so it cannot tell these from a weak fault's.
func TestLimitNoiseThatAPortSharesForFourWindowsPages(t *testing.T) {
	s := newScene(t, 10*node)
	s.alerting("xxxx", span(0, 12), seen{})
	s.expect("fault open critical port region-0/node-0/port-0 12")
}

// A dead place's first alerts can be too weak to open anything. They are still in one place, and not spread thinly.
func TestOneStrayLineDoesNotWidenACutWhoseFirstAlertsAreWeak(t *testing.T) {
	t.Parallel()
	builder := topology.NewBuilder(nil)
	for line := range 1280 {
		must.Get(builder.Add(fmt.Sprint("L", line), topology.Place{Region: fmt.Sprint("r", line/256), Node: fmt.Sprint("n", line/32), Port: fmt.Sprint(line / 8)}))
	}
	play := func(inventory *topology.Inventory, cut []uint32, want string) {
		s := newScene(t, inventory.Count())
		s.epoch = epochOf(t, inventory)
		s.play(10, seen{clear: []uint32{0}})
		s.play(1, seen{clear: []uint32{0}, weak: cut})
		s.play(2, seen{clear: append(cut, 0)})
		s.expect(fmt.Sprintf("fault open warning %s 1", s.saved[0].Scope), want)
	}
	play(builder.Build(), span(160, 32), "fault open critical node r0/n5 32")
	play(topology.SyntheticInventory(10*node), span(port, port), "fault open critical port region-0/node-0/port-1 48")
}

func TestABurstOfWeakAlertsInOnePlaceDoesNotHideARegionsThinFault(t *testing.T) {
	t.Parallel()
	builder := topology.NewBuilder(nil)
	for line := range 1280 {
		must.Get(builder.Add(fmt.Sprint("L", line), topology.Place{Region: fmt.Sprint("r", line/256), Node: fmt.Sprint("n", line/32), Port: fmt.Sprint(line / 8)}))
	}
	inventory := builder.Build()
	var thin []uint32
	for line := range uint32(14) {
		thin = append(thin, 16*line)
	}
	for _, burst := range [][]uint32{nil, span(224, 3), span(224, 8), span(224, 32)} {
		t.Run(fmt.Sprint(len(burst)), func(t *testing.T) {
			s := newScene(t, inventory.Count())
			s.epoch = epochOf(t, inventory)
			s.play(1, seen{clear: thin, weak: burst})
			s.play(40, seen{clear: thin})
			s.expect("fault open critical region r0 14")
		})
	}
}
