package drill

import (
	"math"
	"slices"
	"strings"
	"testing"

	"gonum.org/v1/gonum/stat/distuv"

	"github.com/quorvet/quorvet/internal/support/lengthy"
)

func independent(lost, tries, _ int) float64 {
	return distuv.Binomial{N: float64(tries), P: .01}.Survival(float64(lost) - 1)
}

func named(name string, poll int, setting Setting, lines int) Drill {
	kinds := Kinds()
	return Drill{kinds[slices.IndexFunc(kinds, func(k Kind) bool { return k.Name == name })], poll, setting, lines, 1}
}

// oracle alarms in every window that a fault touches, and for so many seconds more.
func oracle(d Drill, linger float64) func(line, window int) float64 {
	var lines []Line
	for index := range d.Lines {
		lines = append(lines, d.Line(index))
	}
	return func(line, window int) float64 {
		for _, f := range lines[line].Faults {
			if closeOf(window) > f.From && float64(Window*window) < f.To+linger {
				return []float64{Partial: 0, Total: 0, Unreachable: math.NaN()}[f.Course]
			}
		}
		return 1
	}
}

func TestAnOraclePassesEveryDrill(t *testing.T) {
	lengthy.Test(t)
	for _, d := range All(13, 1) {
		if d.Setting == Worn && d.Poll < 60 {
			continue
		}
		m := d.Mark(oracle(d, 0), independent)
		late := slices.ContainsFunc(m.Findings, func(f Finding) bool { return f.Findable() && !f.Timely() })
		if late || m.Held != m.Later || m.Overdue+m.Verdicts+m.Below[0] > 0 || m.Healthy == 0 {
			t.Errorf("%v: %+v", d, m)
		}
	}
}

func TestBadTestsFail(t *testing.T) {
	d := named("dead", 1, Quiet, 12)
	if m := d.Mark(func(int, int) float64 { return 1 }, independent); !m.Findings[0].Findable() || m.Findings[0].Timely() {
		t.Errorf("a deaf test got %+v", m)
	}
	if m := d.Mark(oracle(d, 50), independent); m.Overdue != 3 {
		t.Errorf("an alert that lasts five windows too long got %+v", m)
	}
	if m := named("answers-at-last", 1, Quiet, 1).Mark(func(int, int) float64 { return 0 }, independent); m.Verdicts != historySteps || m.Lingering > 0 || m.Overdue == 0 {
		t.Errorf("a test that always alarms got %+v", m)
	}
}

func TestTheIdealTestFindsLastingFaults(t *testing.T) {
	for _, name := range []string{"step-light", "step-noisy-margin", "step-rtt", "errors-rare", "errors-noisy", "decay-margin", "loss-15"} {
		for _, poll := range Polls {
			for _, f := range named(name, poll, Quiet, 25).Mark(func(int, int) float64 { return 1 }, independent).Findings {
				if !f.Findable() || f.Ideal <= 0 {
					t.Errorf("%s every %d s: %+v", name, poll, f)
				}
			}
		}
	}
}

func TestMarkedLinesLoseTheSameProbesInEverySetting(t *testing.T) {
	quiet := named("loss-30", 2, Quiet, 1).Line(0).Samples
	for _, setting := range Settings {
		if got := named("loss-30", 2, setting, 1).Line(0).Samples; !slices.Equal(got[len(got)-len(quiet):], quiet) {
			t.Errorf("%s differs", setting)
		}
	}
}

func TestHarmlessLossIsUnderOnePercent(t *testing.T) {
	for _, kind := range Kinds() {
		if !strings.HasPrefix(kind.Name, "harmless") {
			continue
		}
		lost, tries := 0, 0
		for index := range 10 {
			for _, s := range (Drill{kind, 1, Quiet, 10, 1}).Line(index).Samples {
				lost, tries = lost+s.Lost, tries+s.Tries
			}
		}
		if share := float64(lost) / float64(tries); share < .002 || share > .01 {
			t.Errorf("%s loses %.4f", kind.Name, share)
		}
	}
}
