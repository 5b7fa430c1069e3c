package collector

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/collector/probe"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/knownbug"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// probeFor plays the prober of one line, with a probe each second.
func (b *bench) probeFor(seconds int, lost bool) {
	host := &probeHost{Collector: b.Collector, series: map[string]*probeSeries{"L0": newProbeSeries("L0")}}
	for range seconds {
		pace := detect.Pace{Every: time.Second, Since: time.Second, Rested: time.Second}
		host.Take([]probe.Result{{Line: "L0", Time: time.Now(), Lost: lost, Pace: pace}})
		time.Sleep(time.Second)
	}
}

// The silence becomes a clear fault in the open window, and ends while the collector is down.
func TestKnownIssueACrashLosesAFaultThatItsOwnProbesHadJustFound(t *testing.T) {
	lengthy.Test(t)
	clearFault := func(r wire.Report) bool { return len(r.P) > 0 && r.P[0] >= fdr.Strong }
	reported := func(crash bool) (found bool) {
		data := t.TempDir()
		synctest.Test(t, func(t *testing.T) {
			b := newBench(t, data, assignment(0, names(0, 1)))
			b.probeFor(395, false)
			b.probeFor(14, true)
			if slices.ContainsFunc(b.sent(), clearFault) {
				t.Fatal("the fault was reported before the stop")
			}
			if crash {
				data = copyOf(t, data)
			}
			b.stop()
			b = newBench(t, data, assignment(0, names(0, 1)))
			b.probeFor(30, false)
			found = slices.ContainsFunc(b.sent(), clearFault)
		})
		return found
	}
	if !reported(false) {
		t.Fatal("even a clean stop loses the fault")
	}
	knownbug.Shows(t, !reported(true), "after a crash, no report has the fault")
}
