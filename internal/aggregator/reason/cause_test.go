package reason

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/wire"
)

func TestAMinorityCannotMakeAFaultWaitForItsCause(t *testing.T) {
	with := func(n int, cause wire.Cause) [][]wire.Reason {
		reason := wire.Reason{Metric: "probe_success", Expected: 1, Cause: cause}
		return said(n, reason, reason, reason)
	}
	hungUp := wire.Reason{Metric: wire.SessionEnded, Cause: wire.PowerLost}
	for name, c := range map[string]struct {
		said [][][]wire.Reason
		want wire.Cause
	}{
		"liars say that it is awaited":   {[][][]wire.Reason{with(10, wire.CauseAwaited), with(11, wire.SignalLost)}, wire.SignalLost},
		"the honest have no cause":       {[][][]wire.Reason{with(10, wire.CauseAwaited), with(11, "")}, ""},
		"liars hurry a power cut's page": {[][][]wire.Reason{with(10, wire.PowerLost), with(9, wire.CauseAwaited), with(2, wire.SignalLost)}, wire.CauseAwaited},
		"liars say that it has no power": {[][][]wire.Reason{with(10, wire.PowerLost), said(11)}, ""},
		"most have only heard a hang-up": {[][][]wire.Reason{said(11, hungUp), with(10, wire.PowerLost)}, wire.HungUp},
		"liars say so of a power cut":    {[][][]wire.Reason{said(10, hungUp), with(11, wire.PowerLost)}, wire.CauseAwaited},
		"a few say so":                   {[][][]wire.Reason{with(6, wire.PowerLost), said(15)}, ""},
	} {
		answers := Answers{}
		for collector, reasons := range slices.Concat(c.said...) {
			answers[uint32(collector)] = reasons
		}
		if got := agreeOnCause(answers, 11); got != c.want {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}

func TestLiarsNeitherCutShortNorProlongTheWaitForAnAnswerOnACause(t *testing.T) {
	const trip, patience = time.Second, 3 * time.Second
	says := func(after time.Duration, cause wire.Cause) member {
		return member{after, []wire.Reason{{Metric: "probe_success", Expected: 1, Cause: cause}}}
	}
	hasty, silent, far := says(0, wire.SignalLost), member{after: time.Hour}, says(trip, wire.CauseAwaited)
	for name, c := range map[string]struct {
		members []member
		want    wire.Cause
		took    time.Duration
	}{
		"liars answer first": {[]member{hasty, hasty, says(0, wire.CauseAwaited), far, far}, wire.CauseAwaited, trip},
		"liars are silent":   {[]member{silent, silent, says(0, ""), says(0, ""), says(0, "")}, "", grace},
		"most are silent":    {[]member{silent, silent, silent, far, far}, wire.CauseUnanswered, patience},
	} {
		var got wire.Cause
		took := askWith(t, c.members, func(a *Asker, q Question) {
			q.Patience = patience
			got, _ = a.AskForCause(context.Background(), []uint64{1}, q)
		})
		if got != c.want || took != c.took {
			t.Errorf("%s: %q after %v", name, got, took)
		}
	}
}
