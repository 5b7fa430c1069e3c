package collector

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/collector/probe"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/must"
)

func hostOn(b *bench) (*probeHost, []probe.Target) {
	h := &probeHost{Collector: b.Collector}
	h.limits.load(b.Collector)
	targets, _ := h.Targets()
	return h, targets
}

func TestModemsLimitsOutliveARestartAndADamagedFileStopsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		data, learnt := t.TempDir(), probe.Learnt{Rate: 4.75, At: 1e9, Counts: 1}
		b := newBenchOn(t, data, nil)
		h, _ := hostOn(b)
		h.Learn("L3", learnt)
		ended, end := context.WithCancel(t.Context())
		end()
		h.limits.keep(ended, b.Collector)
		if _, targets := hostOn(b); targets[3].Learnt != learnt || targets[4].Learnt != (probe.Learnt{}) {
			t.Errorf("after a restart: %+v", targets[3:5])
		}
		must.Do(os.WriteFile(filepath.Join(data, pingLimitsFile), []byte(`{"version":1,"lines":{"L3":{"rate":25,"at":7}}}`), 0o600))
		if _, targets := hostOn(b); targets[3].Learnt != (probe.Learnt{Rate: 25, At: 7}) {
			t.Errorf("from the file of version 1: %+v", targets[3])
		}
		must.Do(os.WriteFile(filepath.Join(data, pingLimitsFile), []byte(`{"version":1,"lines":{"L3":{"rate":25},`), 0o600))
		if _, targets := hostOn(b); targets[3].Learnt != (probe.Learnt{}) {
			t.Errorf("from a damaged file: %+v", targets[3])
		}
	})
}

func TestASlowlyProbedLineIsHealthyThenBlindThenFaultyAndSaysWhyItWasSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const turn = 26 * time.Second
		b := newBenchOn(t, "", nil)
		h, _ := hostOn(b)
		var died time.Time
		for i := range 14 {
			lost, pace := i >= 5, detect.Pace{Every: turn, Since: turn, Limited: true}
			if !lost { // It is still warming up, and leaves the modem to others.
				pace.Every = 5 * turn
			}
			if h.Take([]probe.Result{{Line: "L3", Time: b.now(), Lost: lost, Pace: pace, Slowed: true}}); !lost {
				died = b.now()
			}
			time.Sleep(turn)
		}
		var story []byte
		for _, report := range b.sent() {
			verdict := byte('.')
			if slices.Contains(report.NoData, 3) {
				verdict = '?'
			} else if slices.Contains(report.Lines, 3) {
				verdict = 'A'
			}
			if story = append(story, verdict); verdict == '.' && b.schedule().Close(report.Window).Sub(died) >= 28*time.Second {
				t.Errorf("it reads as healthy in window %d", report.Window)
			}
		}
		why := b.reasons.find(b.sent()[len(story)-1].Window, "L3")
		if string(slices.Compact(story)) != ".?A" || len(why) != 2 || why[0] != (wire.Reason{Metric: slowedProbe, Expected: 1}) {
			t.Errorf("its windows are %s, because of %v", story, why)
		}
	})
}
