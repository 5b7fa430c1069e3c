package main

import (
	"fmt"
	"slices"

	"github.com/quorvet/quorvet/internal/sim/telemetry"
)

// strong is the p-value of a clear fault.
const strong = 1e-12

type recallCommand struct {
	Lines   int    `default:"3500"`
	Windows int    `default:"1000" help:"Healthy windows before the fault."`
	Samples int    `default:"10" enum:"1,2,5,10" help:"Samples in a window."`
	Within  int    `default:"1" help:"Windows that the test is given."`
	Seed    uint64 `default:"1"`
}

// Run prints the share of each technology's lines that reach 1e-12 under each fault.
func (c *recallCommand) Run() error {
	source := telemetry.Source{Seed: c.Seed, Window: windowLength, Samples: c.Samples}
	healthy, lines := warmed(source, telemetry.Config(), 0, c.Lines)
	start := int64(firstWindow + c.Windows)
	for window := int64(firstWindow); window < start; window++ {
		source.Feed(healthy, lines, window, nil)
		healthy.Close(window)
	}
	var faults []telemetry.Fault
	for _, size := range []float64{3, 5, 10, 20, 50, 100} {
		faults = append(faults, telemetry.Fault{Kind: telemetry.Fade, Size: size, Since: start})
	}
	for _, kind := range telemetry.Obvious {
		faults = append(faults, telemetry.Fault{Kind: kind, Since: start})
	}
	technologies := []string{"snr_margin_db", "rx_power_dbm", "rtt_ms"}
	header("fault", "DSL", "fibre", "probes")
	printRows(faults, func(fault telemetry.Fault) string {
		d, clear := healthy.Clone(), make([]bool, len(lines))
		for window := start; window < start+int64(c.Within); window++ {
			source.Feed(d, lines, window, func(uint32) telemetry.Fault { return fault })
			for line, p := range d.Close(window) {
				clear[line] = clear[line] || p <= strong
			}
		}
		var found, all [3]float64
		for _, line := range lines {
			technology := slices.Index(technologies, telemetry.Stories[source.Metrics(line)[0]].Name)
			if all[technology]++; clear[line] {
				found[technology]++
			}
		}
		name := fault.Kind.String()
		if fault.Kind == telemetry.Fade {
			name += fmt.Sprintf(" of %g", fault.Size)
		}
		return fmt.Sprintf("| %s | %.1f%% | %.1f%% | %.1f%% |", name, 100*found[0]/all[0], 100*found[1]/all[1], 100*found[2]/all[2])
	})
	return nil
}
