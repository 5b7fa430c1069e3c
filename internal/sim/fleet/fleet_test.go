package fleet

import (
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/detect"
	"github.com/quorvet/quorvet/internal/placement"
	"github.com/quorvet/quorvet/internal/sim/scenario"
	"github.com/quorvet/quorvet/internal/sim/telemetry"
	"github.com/quorvet/quorvet/internal/sim/world"
)

func TestPartsHostEveryCollectorOnce(t *testing.T) {
	epoch, err := placement.Synthetic(1000, 47, 5, placement.Key{1})
	if err != nil {
		t.Fatal(err)
	}
	var hosted []uint32
	for _, text := range []string{"0/3", "1/3", "2/3"} {
		span, err := ParsePart(text, 47)
		if err != nil {
			t.Fatal(err)
		}
		ids, err := span.of(epoch)
		if err != nil {
			t.Fatal(err)
		}
		hosted = append(hosted, ids...)
	}
	if slices.Sort(hosted); len(hosted) != 47 || len(slices.Compact(hosted)) != 47 {
		t.Errorf("hosted %v", hosted)
	}
	for _, text := range []string{"3/3", "-1/3", "1", "1/48", "1/3x"} {
		if _, err := ParsePart(text, 47); err == nil {
			t.Errorf("part %q was taken", text)
		}
	}
	if _, err := (Span{40, 48}).of(epoch); err == nil {
		t.Error("a range past the last collector was taken")
	}
}

// The scorer demands an alert for every obvious fault, even the few that the
// collector's test puts above 1e-12. Under 1e-7 one alerts in a demo of the default size.
func TestObviousFaultsReachTheCollectorsTest(t *testing.T) {
	const lines, first, length = 2500, 8_995_000_000, 200 * time.Millisecond
	s := scenario.Default()
	s.Faults = 10
	w, err := s.World(lines)
	if err != nil {
		t.Fatal(err)
	}
	inventory, names := placement.SyntheticInventory(lines), make([]string, lines)
	for id := range names {
		names[id] = inventory.Name(uint32(id))
	}
	p, err := newPollers(w, length).of(names)
	if err != nil {
		t.Fatal(err)
	}
	d := detect.New(telemetry.Config(), length)
	d.SetLines(names)
	p.warm(d, first)

	var planted, strong, enough, alarms int
	for window := int64(first); window < first+200; window++ {
		p.feed(d, window)
		faults := w.Faults(window)
		for line, value := range d.Close(window) {
			switch fault, faulty := faults.Find(uint32(line)); {
			case fault.Shift >= world.ClearShift:
				if planted++; value <= 1e-12 {
					strong++
				}
				if value <= 1e-7 {
					enough++
				}
			case !faulty && value <= 1e-6:
				alarms++
			}
		}
	}
	t.Logf("of %d obvious faults, %d were under 1e-7 and %d under 1e-12; %d alarms on normal lines", planted, enough, strong, alarms)
	if planted < 500 || 100*enough < 99*planted || 100*strong < 90*planted || alarms > planted/100 {
		t.Fail()
	}
}
