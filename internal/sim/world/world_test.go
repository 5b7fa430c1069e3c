package world

import (
	"math"
	"slices"
	"testing"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/sim/chance"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

func build(t testing.TB, config Config) *World {
	t.Helper()
	w, err := New(config)
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func parse(t testing.TB, value float64) fdr.P {
	t.Helper()
	p, err := fdr.ParseP(value)
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func everyNth(lines, first, step int) (ids []uint32) {
	for line := first; line < lines; line += step {
		ids = append(ids, uint32(line))
	}
	return ids
}

func wantNear(t *testing.T, what string, got int, want, tolerance float64) {
	t.Helper()
	if math.Abs(float64(got)-want) > tolerance*want+3 {
		t.Errorf("%s: %d, want about %.0f", what, got, want)
	}
}

// bothOver integrates the chance that two normals exceed z, given their correlation.
func bothOver(z, rho float64) (sum float64) {
	const step = 0.001
	for x := z + step/2; x < 10; x += step {
		sum += step * math.Exp(-x*x/2) / math.Sqrt(2*math.Pi) * chance.Tail((z-rho*x)/math.Sqrt(1-rho*rho))
	}
	return sum
}

func TestSparseNoiseHasTheModelsDistribution(t *testing.T) {
	lengthy.Test(t)
	const lines, windows, cut = 480_000, 20, 0.01
	for _, c := range []struct {
		noise                      Noise
		rho, collectors, neighbour float64
	}{{Independent, 0.9, 0, 0}, {WithinLine, 0.5, 0.5, 0}, {WithinLine, 0.9, 0.9, 0}, {AcrossPort, 0.9, 0.9, 0.9}, {Negative, 0.3, -0.3, -0.3}} {
		config := Default(1, lines)
		config.Noise, config.Rho, config.Faults = c.noise, c.rho, 0
		w, all := build(t, config), everyNth(lines, 0, 1)
		var under, farUnder, together, neighbours int
		for number := range int64(windows) {
			committee := w.Window(number, parse(t, cut)).Committee(all)
			first, second := committee.Honest(0), committee.Honest(1)
			under += len(first.Lines)
			for i, line := range first.Lines {
				if first.P[i].Float() <= cut/10 {
					farUnder++
				}
				if _, ok := slices.BinarySearch(second.Lines, line); ok {
					together++
				}
				if line%2 == 1 && i > 0 && first.Lines[i-1] == line-1 {
					neighbours++
				}
			}
		}
		name, draws, z := string(c.noise), float64(lines*windows), chance.Sigmas(cut)
		wantNear(t, name+", under the cut", under, draws*cut, 0.05)
		wantNear(t, name+", under a tenth of it", farUnder, draws*cut/10, 0.15)
		wantNear(t, name+", for two collectors", together, draws*bothOver(z, c.collectors), 0.2)
		wantNear(t, name+", for two neighbours", neighbours, draws/2*bothOver(z, c.neighbour), 0.2)
	}
}

func TestCollectorsAgreeWhenRhoIsOne(t *testing.T) {
	config := Default(2, 50_000)
	config.Rho = 1
	committee := build(t, config).Window(3, parse(t, 1e-3)).Committee(everyNth(50_000, 0, 1))
	a, b := committee.Honest(4), committee.Honest(9)
	if len(a.Lines) < 30 || !slices.Equal(a.Lines, b.Lines) || !slices.Equal(a.P, b.P) {
		t.Errorf("reports differ or are too short:\n%v\n%v", a, b)
	}
}

func TestFaultsAreUnevenAndRepeatable(t *testing.T) {
	const windows = 2000
	w, again := build(t, Default(3, 200_000)), build(t, Default(3, 200_000))
	var total, quiet int
	sizes, lasting := map[int]bool{}, false
	for number := range int64(windows) {
		number += 179_000_000
		faults := w.Faults(number)
		if !slices.Equal(faults, again.Faults(number)) {
			t.Fatalf("window %d differs between two worlds of one seed", number)
		}
		for i := 1; i < len(faults); i++ {
			if faults[i-1].Line >= faults[i].Line {
				t.Fatalf("window %d is out of order at %d", number, i)
			}
		}
		for _, episode := range w.Episodes(number) {
			sizes[episode.Lines], lasting = true, lasting || episode.End-episode.Start > 10
			if fault, _ := faults.Find(episode.First + uint32(episode.Lines) - 1); fault.Shift < episode.Shift {
				t.Fatalf("window %d has %+v within %+v", number, fault, episode)
			}
		}
		if total += len(faults); len(faults) == 0 {
			quiet++
		}
	}
	wantNear(t, "faults", total, 200*windows, 0.2)
	wantNear(t, "quiet windows", quiet, windows/10, 0.05)
	if !sizes[1] || !sizes[PortLines] || !sizes[NodeLines] || !lasting {
		t.Errorf("episodes of sizes %v, lasting: %v", sizes, lasting)
	}
}

func TestStormsSpareOnlyLinesThatAreOff(t *testing.T) {
	config := Default(4, 10_000)
	config.StormEvery, config.StormShare, config.Off = 5, 1, 0.02
	w := build(t, config)
	report := w.Window(10, parse(t, 1e-3)).Committee(everyNth(10_000, 0, 1)).Honest(0)
	wantNear(t, "lines without data", len(report.NoData), 200, 0.25)
	if len(report.Lines)+len(report.NoData) != 10_000 || slices.Min(report.P) < fdr.Strong {
		t.Errorf("%d lines reported, the weakest at %g", len(report.Lines), slices.Min(report.P).Float())
	}
	if calm := w.Faults(11); len(calm) > 2000 {
		t.Errorf("%d faults after the storm", len(calm))
	}
}

func TestClearMeansEveryHonestReportIsStrong(t *testing.T) {
	w := build(t, Default(5, 5000))
	window := w.WindowWith(1, parse(t, 1e-3), w.Scatter(1, 500, 7.5))
	committee, honest := window.Committee(everyNth(5000, 0, 1)), []uint32{3, 8, 20}
	strong := map[uint32]int{}
	for _, collector := range honest {
		report := committee.Honest(collector)
		for i, line := range report.Lines {
			if report.P[i].Float() <= 1.001e-12 {
				strong[line]++
			}
		}
	}
	clearFaults := 0
	for _, fault := range window.Faults {
		if got := window.Clear(fault, honest); got != (strong[fault.Line] == len(honest)) {
			t.Errorf("line %d has %d strong reports, and Clear says %v", fault.Line, strong[fault.Line], got)
		} else if got {
			clearFaults++
		}
	}
	if len(window.Faults) != 500 || clearFaults < 100 || clearFaults > 400 {
		t.Errorf("%d of %d faults are clear", clearFaults, len(window.Faults))
	}
}

func BenchmarkFullSizeWindow(b *testing.B) { benchmarkWindows(b, Default(1, 2_000_000)) }

func benchmarkWindows(b *testing.B, config Config) {
	const committees, perLine = 571, 21
	w, cut, lines := build(b, config), parse(b, 1e-3), config.Lines
	table := make([][]uint32, committees)
	for i := range table {
		table[i] = everyNth(lines, i, committees)
	}
	for number := int64(0); b.Loop(); number++ {
		window := w.Window(number, cut)
		for i, lines := range table {
			committee := window.Committee(lines)
			for seat := range perLine {
				committee.Honest(uint32(i*perLine + seat))
			}
		}
	}
}

func TestTheChosenShareOfReportsStraggles(t *testing.T) {
	config := Default(6, 10)
	config.Stragglers = 0.05
	w, late := build(t, config), 0
	for collector := range uint32(100_000) {
		if w.Delay(1, collector) > Straggle {
			late++
		}
	}
	wantNear(t, "stragglers", late, 5000, 0.05)
	if delay := build(t, Default(6, 10)).Delay(1, 1); delay != 0 {
		t.Errorf("a prompt collector waits %v", delay)
	}
}

func TestAVariedStormDiffersBetweenLinesAndCollectors(t *testing.T) {
	const lines = 20_000
	config := Default(4, lines)
	config.Faults, config.StormEvery, config.StormShare, config.StormVaried, config.StormScattered = 0, 1, 0.5, true, true
	window := build(t, config).Window(1, parse(t, 1e-3))
	committee := window.Committee(everyNth(lines, 0, 1))
	a, b := committee.Honest(0), committee.Honest(1)
	var values []fdr.P
	same, runs := 0, 0
	for _, line := range committee.Faulty {
		i, _ := slices.BinarySearch(a.Lines, line)
		j, _ := slices.BinarySearch(b.Lines, line)
		if values = append(values, a.P[i]); a.P[i] == b.P[j] {
			same++
		}
		if !window.Storm.Has(line + 1) {
			runs++
		}
	}
	wantNear(t, "faults", len(window.AllFaults()), lines/2, 0.05)
	wantNear(t, "runs of faulty lines", runs, lines/4, 0.05)
	weakest, strongest := slices.Min(values).Float(), slices.Max(values).Float()
	if same > 10 || weakest > 1.01e-4 || weakest < 3e-5 || strongest < 0.99e-15 || strongest > 3e-15 {
		t.Errorf("%d p-values are shared, and they run from %g to %g", same, weakest, strongest)
	}
}

func TestCollectorsDifferInWhatTheySee(t *testing.T) {
	config := Default(7, 200_000)
	config.Vantage, config.Sensitivity = 0.5, 0.2
	w, partial, seen := build(t, config), 0, 0
	for number := range int64(60) {
		for _, fault := range w.Faults(number) {
			if fault.Partial {
				partial++
				seen += int(w.Seen(fault, 1).Shift / ClearShift)
			} else if a, b := w.Seen(fault, 1), w.Seen(fault, 2); (a == b) != fault.Obvious() && a.Shift < ClearShift-1 {
				t.Fatalf("two collectors see %+v as %+v and %+v", fault, a, b)
			}
		}
	}
	wantNear(t, "partial faults", partial, 60*100, 0.1)
	wantNear(t, "of which one collector sees", seen, float64(partial)/2, 0.1)
}

func BenchmarkFullSizeStorm(b *testing.B) {
	config := Default(1, 2_000_000)
	config.StormEvery, config.StormShare, config.StormVaried = 1, 1, true
	benchmarkWindows(b, config)
}

func TestAFinderAgreesWithTheListOfFaults(t *testing.T) {
	config := Default(5, 20_000)
	config.StormEvery, config.StormShare, config.StormVaried, config.StormScattered, config.Off = 3, 0.5, true, true, 0.02
	w, err := New(config)
	if err != nil {
		t.Fatal(err)
	}
	for window := range int64(6) {
		faults, find := w.Faults(window), w.Finder(window)
		for line := range uint32(config.Lines) {
			want, _ := faults.Find(line)
			if got, _ := find(line); got != want {
				t.Fatalf("window %d: got %+v, want %+v", window, got, want)
			}
		}
	}
}

// They share one id, and so its noise. An aggregator refuses the whole report if a line is in both lists.
func TestLinesThatWereAddedLaterGetNoNoise(t *testing.T) {
	w := build(t, Default(4, 1000))
	lines := append(everyNth(1000, 0, 1), slices.Repeat([]uint32{1000}, 1000)...)
	for number := range int64(2000) {
		if report := w.Window(number, parse(t, 1e-3)).Committee(lines).Honest(0); len(report.Lines) > 0 && slices.Max(report.Lines) >= 1000 {
			t.Fatalf("window %d has a p-value for a line with no data", number)
		}
	}
}
