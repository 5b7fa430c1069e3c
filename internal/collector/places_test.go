package collector

import (
	"math"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/collector/places"
	"github.com/quorvet/quorvet/internal/collector/probe"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// twoPorts has eight lines on each.
func twoPorts() *wire.Assignment {
	a := assignment(0, names(0, 16))
	a.Wiring = wire.WiringOf(16, func(line int) (region, node, port string) { return "", "olt", []string{"a", "b"}[line/8] })
	return a
}

func (b *bench) wantPlaces(want ...fdr.PlaceKey) wire.Report {
	b.t.Helper()
	sent := b.sent()
	last := sent[len(sent)-1]
	if !slices.EqualFunc(last.Places, want, func(got fdr.PlaceP, key fdr.PlaceKey) bool { return got.Key == key && got.P >= fdr.Strong }) {
		b.t.Errorf("it lists the places %v, want %v", last.Places, want)
	}
	return last
}

func TestAPortThatIsSlightlyWorseIsReportedThroughARestart(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	data, port := t.TempDir(), fdr.KeyOf("", "olt", "b")
	synctest.Test(t, func(t *testing.T) {
		shift := map[string]float64{}
		for _, line := range names(8, 16) {
			shift[line] = -1.5
		}
		b := newBenchFor(t, data, twoPorts(), detect.Low)
		b.poll(120 * window)
		b.wantPlaces()
		b.shift = shift
		b.poll(4 * window)
		last := b.wantPlaces(port)
		if why := b.reasons.find(last.Window, wire.PlaceSubject(port)); len(why) != 1 || math.Abs(why[0].Value-why[0].Expected+1.5) > 0.5 {
			t.Errorf("its reasons are %v", why)
		}
		b.stop()
		b = newBenchFor(t, data, twoPorts(), detect.Low)
		b.shift = shift
		b.poll(10 * window)
		b.wantPlaces(port)
		b.shift = nil
		b.poll(4 * window)
		b.wantPlaces()
	})
}

func TestADeadPortIsReportedOnlyOnFreshWordAndWhereLinesGiveNoCauses(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, "", twoPorts())
		a, other := fdr.KeyOf("", "olt", "a"), fdr.KeyOf("", "olt", "b")
		host := &probeHost{Collector: b.Collector}
		for range 200 {
			b.write("onu,line=L9 zxAnGponSrvOnuPhaseStatus=4")
			host.FoundPlaces([]places.Finding{{Key: a, Dead: true, Answered: names(0, 8)}, {Key: other, Dead: true, Answered: names(8, 16)}})
			b.poll(window / 10)
		}
		if dead := b.deadAmong(b.wantPlaces(a.Dead()).Places); !slices.Equal(dead, []fdr.PlaceKey{a.Dead()}) {
			t.Errorf("the uplink is told that %v rest on silence", dead)
		}
		b.poll(2 * window)
		b.wantPlaces()
	})
}

// The cluster reads a dead port as a fault of each of its lines.
func TestAPortIsNotDeadWhileLinesThatNoPingReachesPass(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, "", twoPorts())
		a, other := fdr.KeyOf("", "olt", "a"), fdr.KeyOf("", "olt", "b")
		host := &probeHost{Collector: b.Collector}
		b.poll(120 * window)
		for range 20 {
			host.FoundPlaces([]places.Finding{{Key: a, Dead: true, Answered: names(0, 8)}, {Key: other, Dead: true, Answered: names(8, 13)}})
			b.poll(window / 10)
		}
		b.wantPlaces(a.Dead())
	})
}

// Its page comes before any of its lines has a reason.
func TestADeadPortsReasonIsItsSilenceAndNotItsEarlierLoss(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, "", twoPorts())
		a, other := fdr.KeyOf("", "olt", "a"), fdr.KeyOf("", "olt", "b")
		host := &probeHost{Collector: b.Collector}
		for range 200 {
			host.FoundPlaces([]places.Finding{
				{Key: a, Reason: wire.Reason{Metric: wire.LossMetric, Value: 0.1}},
				{Key: a, Dead: true, P: 1e-13, Answered: names(0, 8)},
				{Key: other, Dead: true, P: 1e-13, Answered: names(8, 16)},
			})
			b.poll(window / 10)
		}
		sent := b.sent()
		for _, port := range []fdr.PlaceKey{a, other} {
			if why := b.reasons.find(sent[len(sent)-1].Window, wire.PlaceSubject(port)); len(why) != 1 || why[0].Value != 1 {
				t.Errorf("its reasons are %v", why)
			}
		}
	})
}

// The leader asks under a port's new name as soon as it has one, which may be before the collector does.
func TestACollectorVouchesForNoPlaceThatItDoesNotKnow(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		a := assignment(0, names(0, 16))
		a.Wiring = wire.WiringOf(16, func(line int) (region, node, port string) { return "", "olt", []string{"large", "tiny"}[line/14] })
		b := newBenchFor(t, "", a, detect.Low)
		b.poll(40 * window)
		for port, want := range map[string]bool{"large": true, "tiny": true, "renamed": false} {
			answer := b.reasons.find(b.schedule().At(b.now()), wire.RepairSubject+wire.PlaceSubject(fdr.KeyOf("", "olt", port)))
			if vouches := len(answer) > 0; vouches != want {
				t.Errorf("asked about the repair of %s, it answers %v", port, answer)
			}
		}
	})
}

func TestTheProberIsToldOfAcceptancesThroughARestart(t *testing.T) {
	t.Parallel()
	data := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		a := twoPorts()
		a.Accepted = []wire.Acceptance{{Serial: 7, Lines: names(0, 8)}}
		b := newBench(t, data, a)
		host := &probeHost{Collector: b.Collector}
		host.KeepAcceptedLoss("L0", 0.06)
		host.KeepAcceptedLoss("L8", 0.06)
		host.KeepAcceptedLoss("L8", 0)
		b.poll(window)
		b.stop()
		b = newBench(t, data, a)
		targets, r := make([]probe.Target, 16), b.currentLineTable()
		(&probeHost{Collector: b.Collector}).addAcceptances(targets, r)
		accepted, other := targets[r.index["L0"]], targets[r.index["L8"]]
		if accepted != (probe.Target{Accepted: 7, AcceptedLoss: 0.06}) || other != (probe.Target{}) {
			t.Errorf("the targets are %+v and %+v", accepted, other)
		}
	})
}

func TestTheProberIsToldOnceOfAnAcceptanceThatCameWhileItWasDown(t *testing.T) {
	t.Parallel()
	data := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		for run, want := range []bool{false, true, false} {
			a := twoPorts()
			if run > 0 {
				a.Accepted = []wire.Acceptance{{Serial: 7, Lines: names(0, 8)}}
			}
			b := newBench(t, data, a)
			targets, r := make([]probe.Target, 16), b.currentLineTable()
			(&probeHost{Collector: b.Collector}).addAcceptances(targets, r)
			if targets[r.index["L0"]].AcceptedAnew != want || targets[r.index["L8"]].AcceptedAnew {
				t.Errorf("run %d: the targets are %+v", run, targets)
			}
			b.poll(window)
			b.stop()
		}
	})
}
