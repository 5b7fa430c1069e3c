package fleet

import (
	"flag"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/sim/scenario"
	"github.com/quorvet/quorvet/internal/sim/telemetry"
	"github.com/quorvet/quorvet/internal/sim/world"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestPartsHostEveryCollectorOnce(t *testing.T) {
	epoch, err := placement.Synthetic(1000, 47, 5, placement.Key{1})
	if err != nil {
		t.Fatal(err)
	}
	var hosted []uint32
	for _, text := range []string{"0/3", "1/3", "2/3"} {
		span, err := ParsePart(text, epoch)
		if err != nil {
			t.Fatal(err)
		}
		ids, err := span.of(epoch, false)
		if err != nil {
			t.Fatal(err)
		}
		hosted = append(hosted, ids...)
	}
	if slices.Sort(hosted); len(hosted) != 47 || len(slices.Compact(hosted)) != 47 {
		t.Errorf("hosted %v", hosted)
	}
	for _, text := range []string{"3/3", "-1/3", "1", "1/48", "1/3x"} {
		if _, err := ParsePart(text, epoch); err == nil {
			t.Errorf("part %q was taken", text)
		}
	}
	if _, err := (Span{40, 48}).of(epoch, false); err == nil {
		t.Error("a range past the last collector was taken")
	}
}

// The scorer counts a fault that was planted as obvious among the clear ones, so
// the collector's test must make it one. And its first window must be enough for
// an alert at full size, with no other alert to lower the bar and a tenth of the seats hiding it.
func TestObviousFaultsReachTheCollectorsTest(t *testing.T) {
	lengthy.Test(t)
	params, err := fdr.DefaultParams(2_000_000, 21, 0.05)
	if err != nil {
		t.Fatal(err)
	}
	rule, err := fdr.NewRule(params)
	if err != nil {
		t.Fatal(err)
	}
	var got harvest
	for seed := range uint64(*seeds) {
		got.plant(t, 1+seed, rule)
	}
	t.Logf("%+v", got)
	if got.onsets < 500 || 100*got.alertedAtOnset < 99*got.onsets || 100*got.clear < 99*got.planted || got.alarms > got.planted/100 {
		t.Fail()
	}
}

var seeds = flag.Int("seeds", 4, "how many worlds to plant obvious faults in")

// harvest counts the windows of obvious faults, their first windows, and the alarms on normal lines.
type harvest struct{ planted, clear, onsets, alertedAtOnset, alarms int }

func (h *harvest) plant(t *testing.T, seed uint64, rule *fdr.Rule) {
	const lines, first, length = 2500, 8_995_000_000, 200 * time.Millisecond
	s := scenario.Default()
	s.Faults, s.Seed = 10, seed
	w, err := s.World(lines)
	if err != nil {
		t.Fatal(err)
	}
	inventory, names := topology.SyntheticInventory(lines), make([]string, lines)
	for id := range names {
		names[id] = inventory.Name(uint32(id))
	}
	p := newPollers(w, length).of(names)
	d := detect.New(telemetry.Config(), length)
	d.SetLines(names)
	p.warm(d, first)

	var before world.Faults
	for window := int64(first); window < first+200; window++ {
		p.feed(d, 0, window)
		faults := w.Faults(window)
		for line, value := range d.Close(window) {
			switch fault, faulty := faults.Find(uint32(line)); {
			case fault.Obvious():
				_, old := before.Find(uint32(line))
				h.count(value, !old, rule)
			case !faulty && value <= 1e-6:
				h.alarms++
			}
		}
		before = faults
	}
}

func (h *harvest) count(value float64, onset bool, rule *fdr.Rule) {
	if h.planted++; value <= 1e-12 {
		h.clear++
	}
	if !onset {
		return
	}
	h.onsets++
	p, _ := fdr.ParseP(value) // No verdict is no evidence.
	reports := make([]*fdr.Report, rule.Params().PerLine)
	for seat := 2; seat < len(reports); seat++ {
		reports[seat] = &fdr.Report{Lines: []uint32{0}, P: []fdr.P{p}}
	}
	h.alertedAtOnset += len(rule.Rank(rule.Merge(1, reports).Candidates))
}

func TestLinesThatWereAddedByHandHaveNoData(t *testing.T) {
	const first = 180_000_000
	w, names := must.Get(scenario.Default().World(100)), []string{"line-7", "new-1", "line-07", "line-100", "line-4000000000"}
	p, d := newPollers(w, 10*time.Second).of(names), detect.New(telemetry.Config(), 10*time.Second)
	if got := w.Window(first, 1).Committee(p.lines).Honest(0).NoData; !slices.Equal(got, []uint32{1, 2, 3, 4}) {
		t.Errorf("a made-up report has no data on %v", got)
	}
	d.SetLines(names)
	var verdicts []float64
	for window := int64(first); window < first+2*detect.WarmUp; window++ {
		p.feed(d, 0, window)
		verdicts = d.Close(window)
	}
	for position, p := range verdicts {
		if math.IsNaN(p) != (position > 0) {
			t.Errorf("%s has p = %g", names[position], p)
		}
	}
}
