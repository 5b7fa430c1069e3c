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
func TestACrashLosesNoFaultThatItsOwnProbesHadJustFound(t *testing.T) {
	lengthy.Test(t)
	type story struct {
		silent int
		// stops has a letter for each: c for a crash, and s for a clean stop.
		stops   string
		down    time.Duration
		address string
		found   bool
	}
	eachCase(t, map[string]story{
		"a clean stop":             {silent: 14, stops: "s", found: true},
		"a crash":                  {silent: 14, stops: "c", found: true},
		"a crash past the close":   {silent: 14, stops: "c", down: 5 * time.Second, found: true},
		"a crash for an hour":      {silent: 14, stops: "c", down: time.Hour, found: true},
		"two crashes":              {silent: 14, stops: "cc", found: true},
		"a crash and a stop":       {silent: 14, stops: "cs", found: true},
		"a crash after the report": {silent: 16, stops: "c"},
		"no fault yet":             {silent: 4, stops: "c"},
		"an old address":           {silent: 14, stops: "c", address: "192.0.2.9"},
	}, func(t *testing.T, data string, c story) {
		a := assignment(0, names(0, 1))
		b := newBench(t, data, a)
		b.probeFor(395, false)
		b.probeFor(c.silent, true)
		if c.address != "" {
			a = a.Amended(wire.Facts{To: 1, Lines: []wire.LineFacts{{Line: "L0", Address: c.address}}})
		}
		for _, stop := range c.stops {
			if synctest.Wait(); stop == 'c' {
				data = copyOf(t, data)
			}
			b.stop()
			time.Sleep(c.down)
			b = newBench(t, data, a)
		}
		b.probeFor(30, false)
		clean := func(r wire.Report) bool { return len(r.P) == 0 || r.P[0] < fdr.Strong }
		if found := slices.DeleteFunc(b.sent(), clean); len(found) > 0 != c.found {
			t.Errorf("these reports have the fault: %+v", found)
		}
	})
}

// The line came with the anchor of a metric that this collector has not been sent yet.
func TestACrashLosesNoProvedFaultOfALineInDoubt(t *testing.T) {
	lengthy.Test(t)
	eachCase(t, map[string]bool{"a clean stop": false, "a crash": true}, func(t *testing.T, data string, crash bool) {
		a := assignment(0, names(0, 1))
		b := newBench(t, data, a)
		b.keeping(gauge("snr_margin_db", 20.5, 0.1), worked(probe.SuccessMetric))
		b.tell(troubleOf(nil, b.everyLine()))
		b.probeFor(395, false)
		wantStory(t, b.sent(), 0, `\?+`)
		b.probeFor(14, true)
		if synctest.Wait(); crash {
			data = copyOf(t, data)
		}
		b.stop()
		b = newBench(t, data, a)
		b.probeFor(30, false)
		wantStory(t, b.sent(), 0, `A.*`)
	})
}

// If edits were held up, the line may be well at a new address. The uplink can wait for that news, and take the alert back, only if it is told that this rests on probes.
func TestAFindingThatOutlivesACrashStillRestsOnProbes(t *testing.T) {
	lengthy.Test(t)
	type story struct {
		crash bool
		down  time.Duration
	}
	eachCase(t, map[string]story{
		"a clean stop":           {},
		"a crash":                {crash: true},
		"a crash past the close": {crash: true, down: 5 * time.Second},
		"a crash for a minute":   {crash: true, down: time.Minute},
	}, func(t *testing.T, data string, c story) {
		a := assignment(0, names(0, 1)).Amended(wire.Facts{To: 1, Lines: []wire.LineFacts{{Line: "L0", Address: "192.0.2.1"}}})
		b := newBench(t, data, a)
		b.probeFor(395, false)
		b.probeFor(14, true)
		if synctest.Wait(); c.crash {
			data = copyOf(t, data)
		}
		b.stop()
		time.Sleep(c.down)
		b = newBench(t, data, a)
		time.Sleep(15 * time.Second)
		sent := b.sent()
		at := slices.IndexFunc(sent, func(r wire.Report) bool { return len(r.P) > 0 && r.P[0] >= fdr.Strong })
		if at < 0 {
			t.Fatal("the fault is lost")
		}
		if silences := b.probed(sent[at].Window); silences.Newest.IsZero() || silences.Began["L0"].IsZero() {
			t.Errorf("the report rests on %+v", silences)
		}
	})
}
