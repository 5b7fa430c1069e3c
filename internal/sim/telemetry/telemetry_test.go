package telemetry

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

const firstWindow = 179_915_000

func warmed(source Source, count int) (*detect.Detector, []uint32) {
	d := detect.New(Config(), source.Window)
	lines := make([]uint32, count)
	for i := range lines {
		lines[i] = uint32(d.AddLine(fmt.Sprint("line-", i)))
	}
	source.Warm(d, lines, firstWindow)
	return d, lines
}

func TestSamplesDependOnlyOnSeedLineAndWindow(t *testing.T) {
	source := Source{Seed: 1, Window: time.Second}
	want := source.Append(nil, 7, firstWindow, Fault{})
	source.Append(nil, 8, firstWindow+5, Fault{Kind: Dead})
	if got := source.Append(nil, 7, firstWindow, Fault{}); !slices.Equal(got, want) {
		t.Error("the same window came out differently")
	}
	source.Seed++
	if got := source.Append(nil, 7, firstWindow, Fault{}); slices.Equal(got, want) {
		t.Error("another seed gave the same samples")
	}
}

func TestObviousFaultsAlertAfterWarming(t *testing.T) {
	lengthy.Test(t)
	ten, five := Source{Seed: 2, Window: 10 * time.Second}, Source{Seed: 2, Window: 10 * time.Second, Samples: 5}
	for _, c := range []struct {
		source  Source
		healthy int64 // windows between the warm-up and the faults
	}{
		{ten, 0},
		{five, 0},
		{ten, 200},
		{five, 200},
		{Source{Seed: 3, Window: 200 * time.Millisecond, OneMetric: true}, 0}, // the demo's clear faults
	} {
		source, since := c.source, firstWindow+c.healthy
		d, lines := warmed(source, 3000)
		for window := int64(firstWindow); window < since; window++ {
			source.Feed(d, lines, window, nil)
			d.Close(window)
		}
		state := func(line uint32) Fault {
			if line%10 != 0 {
				return Fault{}
			}
			return Fault{Kind: Obvious[int(line/10)%len(Obvious)], Since: since}
		}
		for window := since; window < since+5; window++ {
			source.Feed(d, lines, window, state)
			missed, alarms := 0, 0
			for line, p := range d.Close(window) {
				if kind := state(uint32(line)).Kind; kind != Healthy && !(p <= 1e-12) {
					missed++
				} else if kind == Healthy && !(p > 1e-7) {
					alarms++
				}
			}
			if missed > 3 || alarms > 0 {
				t.Errorf("%+v: missed %d of 300 faults; %d healthy lines alarmed or had no verdict", c, missed, alarms)
			}
		}
	}
}

func BenchmarkFeedAndClose(b *testing.B) {
	source := Source{Seed: 1, Window: 10 * time.Second, OneMetric: true}
	d, lines := warmed(source, 3500)
	for window := int64(firstWindow); b.Loop(); window++ {
		source.Feed(d, lines, window, nil)
		d.Close(window)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(lines)), "ns/line")
}

// The line's light lay still while it warmed up, and then drifts by five steps.
func TestAYoungFibreThatDriftsDoesNotAlert(t *testing.T) {
	const first, lines, drifting = 1799234499, 1000, 17503
	source, d, ids := Source{Seed: 1, Window: time.Second, OneMetric: true}, detect.New(Config(), time.Second), make([]uint32, lines)
	for i := range ids {
		ids[i] = uint32(drifting + d.AddLine(fmt.Sprint(i)))
	}
	source.Warm(d, ids, first-1)
	for window := int64(first); window < first+12; window++ {
		source.Feed(d, ids, window, nil)
		if p := d.Close(window)[0]; !(p > 1e-6) {
			t.Errorf("window %d: p = %g", window-first, p)
		}
	}
}
