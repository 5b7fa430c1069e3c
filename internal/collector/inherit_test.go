package collector

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// expecting has the cluster answer every question about L3 with one baseline.
func (b *bench) expecting(usual, noise float64, complete bool) {
	b.answering(wire.Expected{Complete: complete, Baselines: []wire.Baseline{{Metric: "dsl_snr", Usual: usual, Noise: noise, Alerting: true}}})
}

func (b *bench) answering(expected wire.Expected) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.ask = func(question wire.Handover) {
		if answer := question.Reply(); slices.Contains(question.Asked, 3) {
			answer.Answers[3] = expected
			go b.onHandover(*answer)
		}
	}
}

func (b *bench) offered(position uint32) wire.Expected {
	return b.onHandover(wire.Handover{Epoch: 1, Asked: []uint32{position, 1 << 31}}).Answers[position]
}

// neverAlerts polls with L3 well, and checks that no report calls it a clear fault once it has had time to say so.
func (b *bench) neverAlerts() {
	b.t.Helper()
	b.shift = nil
	b.poll(2 * window)
	from := len(b.sent())
	b.poll(2 * warmUp)
	for _, r := range b.sent()[from:] {
		if i := slices.Index(r.Lines, 3); i >= 0 && clearFault(r.P[i].Float()) {
			b.t.Fatalf("a line that is well was reported as a fault: %+v", r)
		}
	}
	b.wantLast(nil, nil)
}

func TestAnInheritedFaultAlertsUntilItIsRepaired(t *testing.T) {
	eachDirection(t, func(t *testing.T, bad detect.Direction) {
		b := meetFaulty(t, "", bad)
		if b.offered(3).Complete {
			t.Error("it offers a baseline that it learnt during the fault")
		}
		b.expecting(30, 0.1, true)
		b.neverPasses(400, -15)
		b.wantLast(l3, nil)
		if got := b.offered(3); !got.Complete || len(got.Baselines) != 1 || got.Baselines[0].Usual < 29.5 {
			t.Errorf("it would hand on %+v", got)
		}
		b.neverPasses(10, -10) // A partial repair is none.
		b.wantLast(l3, nil)
		b.neverAlerts()
	})
}

func TestARestartKeepsAnInheritedFault(t *testing.T) {
	data := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		for range 2 {
			b := newBench(t, data, assignment(0, names(0, 20)))
			b.tell(troubleOf(l3, nil))
			b.expecting(30, 0.1, true)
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
	synctest.Test(t, func(t *testing.T) {
		b := meetFaulty(t, "", detect.Low)
		b.expecting(16, 10, false)
		b.neverPasses(150, -15)
		b.neverAlerts()
	})
}

func TestBaselinesThatDoNotFitAreDroppedOnceTheOthersSeeTheLineWell(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := meetFaulty(t, "", detect.Low)
		b.expecting(60, 0.1, true)
		b.neverPasses(10, -15)
		b.tell(troubleOf(nil, nil))
		b.shift = nil
		b.poll((trialWindows + 2) * window)
		b.neverAlerts()
	})
}

func TestTheClusterCannotReplaceTheBaselineOfAKnownLine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, "", assignment(0, names(0, 20)))
		b.poll(warmUp)
		b.tell(troubleOf(l3, l3))
		b.onHandover(wire.Handover{Epoch: 1, Answers: map[uint32]wire.Expected{3: {Complete: true, Baselines: []wire.Baseline{{Metric: "dsl_snr", Usual: 90}}}}})
		b.neverAlerts()
	})
}

// A question can come before the first close, or before the news of the fault. An answer
// that the line needs no baseline would let the whole committee learn the fault as normal.
func TestACollectorThatHasJustMetALineDoesNotAnswerForItsFault(t *testing.T) {
	for name, news := range map[string]wire.ActiveFaults{
		"no news":            nil,
		"older news":         troubleOf(nil, nil),
		"of another epoch":   wire.ActiveFaults(nil).Append(2, nil, l3),
		"news not yet taken": troubleOf(l3, l3),
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				b := newBench(t, "", assignment(0, names(0, 20)))
				b.tell(news)
				if got := b.offered(3); got.Complete {
					t.Errorf("it vouches for %+v", got)
				}
				b.tell(troubleOf(nil, l3))
				if !b.offered(3).Complete {
					t.Error("it does not answer for a line that is only blind")
				}
			})
		})
	}
}

func TestAnAnswerFitsItsFrame(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, "", assignment(0, names(0, wire.MaxAsked)))
		question := wire.Handover{Epoch: 1}
		b.mu.Lock()
		clear(b.doubts)
		for line := range wire.MaxAsked {
			question.Asked = append(question.Asked, uint32(line))
			b.detector.Inherit(line, detect.Baseline{Metric: strings.Repeat("m", 200), Usual: 1, Noise: 1})
		}
		b.mu.Unlock()
		if answer := b.onHandover(question); len(answer.Frame()) > wire.MaxHandoverSize || len(answer.Answers[0].Baselines) != 1 {
			t.Errorf("%d bytes answer for %d lines", len(answer.Frame()), len(answer.Answers))
		}
	})
}

func TestAFaultThatInheritedBaselinesAreTooWideToShowIsBlindUntilItIsRepaired(t *testing.T) {
	for _, noise := range []float64{8, 14} {
		synctest.Test(t, func(t *testing.T) {
			b := meetFaulty(t, "", detect.Low)
			b.answering(wire.Expected{Complete: true, Baselines: []wire.Baseline{{Metric: "dsl_snr", Usual: 28, Now: 15, Noise: noise, Wander: 8, Alerting: true}}})
			b.neverPasses(150, -15)
			b.neverAlerts()
		})
	}
}

// The baseline was spare when it was kept, or its fault too faint for one collector to call it alerting.
func TestABaselineThatWasNotAlertingHasItsTrialToo(t *testing.T) {
	for _, spare := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			b := meetFaulty(t, "", detect.Low)
			b.answering(wire.Expected{Complete: true, Baselines: []wire.Baseline{{Metric: "dsl_snr", Usual: 28, Now: 15, Noise: 8, Wander: 8, Spare: spare}}})
			b.neverPasses(150, -15)
		})
	}
}

// Such an answer would say for 384 windows that the line has no level to lose.
func TestAWitnessThatHasHadNoSampleAnswersEarly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, "", assignment(0, names(0, 20)))
		b.tell(troubleOf(l3, l3))
		b.answering(wire.Expected{Complete: true})
		time.Sleep(3 * window)
		if got := b.offered(3); !got.Complete || !got.Early {
			t.Errorf("before any sample it offers %+v", got)
		}
		b.poll(2 * warmUp)
		if got := b.offered(3); got.Early || len(got.Baselines) != 1 {
			t.Errorf("once warm it offers %+v", got)
		}
	})
}
