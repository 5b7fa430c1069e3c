package reason

import (
	"slices"
	"testing"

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
		"liars say that it is awaited":    {[][][]wire.Reason{with(10, wire.CauseAwaited), with(11, wire.SignalLost)}, wire.SignalLost},
		"the honest have no cause":        {[][][]wire.Reason{with(10, wire.CauseAwaited), with(11, "")}, ""},
		"liars hurry a power cut's page":  {[][][]wire.Reason{with(10, wire.PowerLost), with(9, wire.CauseAwaited), with(2, wire.SignalLost)}, wire.CauseAwaited},
		"a third have heard of its power": {[][][]wire.Reason{with(7, wire.PowerLost), said(14)}, wire.PowerLost},
		"most have only heard a hang-up":  {[][][]wire.Reason{said(11, hungUp), with(10, wire.PowerLost)}, wire.HungUp},
		"liars say so of a power cut":     {[][][]wire.Reason{said(10, hungUp), with(11, wire.PowerLost)}, wire.CauseAwaited},
		"fewer have":                      {[][][]wire.Reason{with(6, wire.PowerLost), said(15)}, ""},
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
