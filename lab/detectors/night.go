package main

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/sim/scenario"
	"github.com/quorvet/quorvet/internal/sim/telemetry"
)

const (
	committeeLines = 3500
	seats          = 21
	// spell is how many windows a fault lasts.
	spell = 10
)

type nightCommand struct {
	Lines     int     `default:"2000000"`
	Windows   int     `default:"200"`
	Faults    int     `help:"Faulty lines in each window. Half are obvious, and half fade by 2 to 40 times their noise."`
	Liars     float64 `help:"Share of collectors that hide every fault and report every healthy line at p=0."`
	OneMetric bool    `help:"One metric a line, as in the demo."`
	Demo      bool    `help:"Take the demo's faults, which are far more common, and its one metric a line."`
	Untold    bool    `help:"Leave the demo's tolerances out of the config."`
	Samples   int     `default:"10" enum:"1,2,5,10" help:"Samples in a window."`
	Seed      uint64  `default:"1"`
}

// A night is one run's truth and results.
type night struct {
	*nightCommand
	rule   *fdr.Rule
	source telemetry.Source
	faults []map[uint32]telemetry.Fault // by window

	mu               sync.Mutex
	candidates       [][]fdr.Candidate // by window
	healthy, obvious tally
}

// Run tests each line once, since its honest collectors all see the same samples,
// and gives the merge a copy for each of them. That is the worst case for false alerts.
func (c *nightCommand) Run() error {
	params, err := fdr.DefaultParams(c.Lines, seats, 0.05)
	if err != nil {
		return err
	}
	n := &night{nightCommand: c, source: telemetry.Source{Seed: c.Seed, Window: windowLength, Samples: c.Samples, OneMetric: c.OneMetric || c.Demo}}
	if n.rule, err = fdr.NewRule(params); err != nil {
		return err
	}
	n.candidates = make([][]fdr.Candidate, c.Windows)
	if c.Demo {
		err = n.plantAsInDemo()
	} else {
		n.plant()
	}
	if err != nil {
		return err
	}
	inParallel((c.Lines+committeeLines-1)/committeeLines, n.runCommittee)
	n.print()
	return nil
}

func (n *night) plant() {
	random := rand.New(rand.NewPCG(n.Seed, 1))
	for window := 0; window < n.Windows; window += spell {
		faults := map[uint32]telemetry.Fault{}
		for len(faults) < min(n.Faults, n.Lines) {
			fault := telemetry.Fault{Kind: telemetry.Fade, Size: 2 * math.Pow(20, random.Float64()), Since: firstWindow + int64(window)}
			if len(faults)%2 == 0 {
				fault.Kind = telemetry.Obvious[random.IntN(len(telemetry.Obvious))]
			}
			faults[random.Uint32N(uint32(n.Lines))] = fault
		}
		n.faults = append(n.faults, slices.Repeat([]map[uint32]telemetry.Fault{faults}, spell)...)
	}
}

func (n *night) plantAsInDemo() error {
	s := scenario.Default()
	s.Seed = n.Seed
	w, err := s.World(n.Lines)
	if err != nil {
		return err
	}
	for window := range int64(n.Windows) {
		faults := map[uint32]telemetry.Fault{}
		for _, fault := range w.Faults(firstWindow + window) {
			faults[fault.Line] = telemetry.FaultOf(fault)
		}
		n.faults = append(n.faults, faults)
	}
	return nil
}

// warmed returns a collector's test for count lines from first, just warmed up.
func warmed(source telemetry.Source, config detect.Config, first, count int) (*detect.Detector, []uint32) {
	d, lines := detect.New(config, source.Window), make([]uint32, count)
	for i := range lines {
		lines[i] = uint32(first + d.AddLine(fmt.Sprint(first+i)))
	}
	source.Warm(d, lines, firstWindow)
	return d, lines
}

func (n *night) runCommittee(committee int) {
	first := committee * committeeLines
	config := telemetry.Config()
	for name, metric := range config.Metrics {
		if n.Untold {
			metric.Tolerance = detect.Tolerance{}
		}
		config.Metrics[name] = metric
	}
	d, lines := warmed(n.source, config, first, min(committeeLines, n.Lines-first))
	random := rand.New(rand.NewPCG(n.Seed, uint64(2+committee)))
	var honest, lying fdr.Report
	reports := make([]*fdr.Report, seats)
	for seat := range reports {
		if reports[seat] = &honest; random.Float64() < n.Liars {
			reports[seat] = &lying
		}
	}
	var healthy, obvious tally
	for window := range n.Windows {
		faults := n.faults[window]
		n.source.Feed(d, lines, firstWindow+int64(window), func(line uint32) telemetry.Fault { return faults[line] })
		honest, lying = fdr.Report{}, fdr.Report{Lines: lying.Lines[:0], P: lying.P[:0]}
		for position, p := range d.Close(firstWindow + int64(window)) {
			n.report(&honest, position, p)
			if fault, faulty := faults[lines[position]]; faulty && fault.Kind != telemetry.Fade {
				obvious.add(p, 1)
			} else if !faulty {
				healthy.add(p, 1)
				n.report(&lying, position, 0)
			}
		}
		view := n.rule.Merge(len(lines), reports)
		n.mu.Lock()
		for _, c := range view.Candidates {
			n.candidates[window] = append(n.candidates[window], fdr.Candidate{Line: lines[c.Line], E: c.E})
		}
		n.mu.Unlock()
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.healthy.merge(healthy)
	n.obvious.merge(obvious)
}

func (n *night) report(to *fdr.Report, position int, p float64) {
	if parsed, err := fdr.ParseP(p); err != nil {
		to.NoData = append(to.NoData, uint32(position))
	} else if parsed >= n.rule.Cut() {
		to.Lines, to.P = append(to.Lines, uint32(position)), append(to.P, parsed)
	}
}

// starts reports whether an obvious fault begins on a line in a window.
func (n *night) starts(window int, line uint32) bool {
	fault := n.faults[window][line]
	return slices.Contains(telemetry.Obvious, fault.Kind) && (window == 0 || n.faults[window-1][line] != fault)
}

func (n *night) print() {
	var noisy, falseAlerts, obvious, obviousFound, fades, fadesFound int
	fdp := 0.0
	for window, candidates := range n.candidates {
		faults, alerts, wrong := n.faults[window], n.rule.Rank(candidates), 0
		for _, alert := range alerts {
			switch kind := faults[alert.Line].Kind; {
			case kind == telemetry.Healthy:
				wrong++
			case kind == telemetry.Fade:
				fadesFound++
			case n.starts(window, alert.Line):
				obviousFound++
			}
		}
		for line, fault := range faults {
			if fault.Kind == telemetry.Fade {
				fades++
			} else if n.starts(window, line) {
				obvious++
			}
		}
		noisy, falseAlerts, fdp = noisy+min(wrong, 1), falseAlerts+wrong, fdp+float64(wrong)/float64(max(1, len(alerts)))
	}
	header("lines", "windows", "liars", "windows with a false alert", "false alerts", "mean FDP", "obvious faults found at once", "fade-windows found")
	fmt.Printf("| %d | %d | %.0f%% | %d | %d | %.2f%% | %d of %d | %d of %d |\n\n", n.Lines, n.Windows, 100*n.Liars,
		noisy, falseAlerts, 100*fdp/float64(n.Windows), obviousFound, obvious, fadesFound, fades)
	thresholdHeader("healthy line-windows")
	fmt.Printf("| %.2g | %s |\n", n.healthy.verdicts, n.healthy.ratios())
	if obvious > 0 {
		fmt.Printf("\n%.0f of the %.0f windows of obvious faults reached 1e-12.\n", n.obvious.under[len(thresholds)-1], n.obvious.verdicts)
	}
}
