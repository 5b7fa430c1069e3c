package collector

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/collector/memory"
	"github.com/quorvet/quorvet/internal/model/anchor"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// expecting has the cluster blame L3's signal, which has fallen by 15.
func (b *bench) expecting(usual, noise float32) {
	b.answering(blamed(gauge("dsl_snr", usual, noise), 15))
}

// neverAlerts polls with L3 well, and checks that no report calls it a clear fault once it has had time to say so.
func (b *bench) neverAlerts() {
	b.t.Helper()
	b.shift = nil
	b.poll(2 * window)
	from := len(b.sent())
	b.poll(2 * warmUp)
	for _, r := range b.sent()[from:] {
		if i := slices.Index(r.Lines, 3); i >= 0 && memory.ClearFault(r.P[i].Float()) {
			b.t.Fatalf("a line that is well was reported as a fault: %+v", r)
		}
	}
	b.wantLast(nil, nil)
}

func TestAnInheritedFaultAlertsUntilItIsRepaired(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	eachDirection(t, func(t *testing.T, bad detect.Direction) {
		b := meetFaulty(t, "", bad)
		b.expecting(30, 0.1)
		b.neverPasses(400, -15)
		b.wantLast(l3, nil)
		if got := b.offered(3); len(got) != 1 || got[0].Marks != anchor.Pending|anchor.Blamed {
			t.Errorf("it would hand on %+v", got)
		}
		b.neverPasses(10, -10) // A partial repair is none.
		b.wantLast(l3, nil)
		b.neverAlerts()
	})
}

func TestARestartKeepsAnInheritedFault(t *testing.T) {
	t.Parallel()
	data := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		for range 2 {
			b := newBench(t, data, assignment(0, names(0, 20)))
			b.tell(troubleOf(l3, nil))
			b.expecting(30, 0.1)
			b.neverPasses(10, -15)
			if last := b.sent()[len(b.sent())-1]; !slices.Contains(last.Lines, 3) {
				t.Fatalf("%+v", last)
			}
			b.stop()
		}
	})
}

// The other collectors measure from elsewhere, and differ by more than the fault.
func TestBaselinesThatDoNotShowAFaultDoNotEndIt(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b := meetFaulty(t, "", detect.Low)
		b.expecting(30, 10)
		b.neverPasses(150, -15)
		b.neverAlerts()
	})
}

func TestBaselinesThatDoNotFitAreDroppedOnceTheOthersSeeTheLineWell(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b := meetFaulty(t, "", detect.Low)
		b.expecting(60, 0.1)
		b.neverPasses(10, -15)
		b.tell(troubleOf(nil, nil))
		b.shift = nil
		b.poll(36 * window)
		b.neverAlerts()
	})
}

func TestTheClusterCannotReplaceTheBaselineOfAKnownLine(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, "", assignment(0, names(0, 20)))
		b.poll(warmUp)
		b.tell(troubleOf(l3, l3))
		b.mu.Lock()
		b.memory.Take(math.MaxInt64, "L3", anchor.Line{Past: anchor.Faulty, Anchors: []anchor.Anchor{blamed(gauge("dsl_snr", 90, 1), 60)}})
		b.mu.Unlock()
		b.neverAlerts()
	})
}

// A poll can come before the cluster's answer. An offer with no series would have the line's anchors deleted.
func TestACollectorThatHasJustMetALineDoesNotAnswerForItsFault(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, "", assignment(0, names(0, 20)))
		b.expecting(30, 0.1)
		if got := b.onAnchors(wire.Anchors{Epoch: 1, Poll: true, Asked: l3}); len(got.Lines) > 0 {
			t.Errorf("it answers %+v", got)
		}
		time.Sleep(window)
		if got := b.offered(3); len(got) != 1 || got[0].Marks != anchor.Pending|anchor.Blamed {
			t.Errorf("with no samples it offers %+v", got)
		}
	})
}

func TestAnAnswerFitsItsFrame(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b, many := newBench(t, "", assignment(0, names(0, wire.MaxAsked))), []anchor.Anchor{}
		for i := range 64 {
			many = append(many, worked(fmt.Sprintf("ifOperStatus{ifName=%d}", i)))
		}
		b.keeping(many...)
		time.Sleep(window)
		answer := b.onAnchors(wire.Anchors{Epoch: 1, Poll: true, Asked: b.everyLine()})
		lines := must.Get(anchor.Unpack(answer.Lines))
		if len(answer.Frame()) > wire.MaxAnchorsSize || len(lines) < 100 || len(lines)+len(answer.Moved.IDs()) != wire.MaxAsked {
			t.Errorf("%d bytes answer for %d lines, and name %d more", len(answer.Frame()), len(lines), len(answer.Moved.IDs()))
		}
	})
}

func TestOnlyALineThatHasMovedIsOfferedAgain(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b, healthy := newBenchOn(t, "", nil), levels{"snr_margin_db": 20.5, "rtt_ms": 30.5, "link_up": 1}
		b.feedLevels(60, healthy, healthy)
		b.onAnchors(wire.Anchors{Epoch: 1, Poll: true, Asked: b.everyLine()})
		b.feedLevels(400, healthy, levels{"snr_margin_db": 19.2, "rtt_ms": 30.5, "link_up": 1})
		if moved := b.onAnchors(wire.Anchors{Epoch: 1, Poll: true}).Moved.IDs(); !slices.Equal(moved, l3) {
			t.Errorf("lines %v have moved", moved)
		}
	})
}

func TestAFaultThatInheritedBaselinesAreTooWideToShowIsBlindUntilItIsRepaired(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, noise := range []float32{8, 14} {
		synctest.Test(t, func(t *testing.T) {
			b := meetFaulty(t, "", detect.Low)
			b.answering(sized(blamed(gauge("dsl_snr", 28, noise), 13), 8, anchor.Wander))
			b.neverPasses(150, -15)
			b.neverAlerts()
		})
	}
}
