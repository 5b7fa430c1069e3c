package main

import (
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/sim/world"
)

const (
	windowLength   = 10 * time.Second
	windowsPerHour = windowsPerDay / 24
	strayLoss      = 0.002
	weakLoss       = 0.3
)

type carrierCommand struct {
	Windows int     `default:"8640" help:"Windows of 10 s, from noon."`
	Samples int     `default:"5" help:"Probes in a window."`
	Causes  int     `default:"100" help:"New true incidents a day."`
	Off     float64 `default:"0.02" help:"Share of modems that are off, for eight hours at a time."`
	Nightly float64 `default:"0.1" help:"Share that are off at night too."`
	Mute    float64 `default:"0.1" help:"Share of lines that never answer."`
	Lossy   float64 `default:"0.05" help:"Share that always lose 2 to 10% of their probes."`
	Verbose bool    `help:"List the pages."`
}

// A subscriber is one line's habits.
type subscriber struct {
	loss float64
	off  [2][2]int64 // from and until, in windows
}

func (c *carrierCommand) subscriber(random *rand.Rand) subscriber {
	s := subscriber{loss: strayLoss}
	switch kind := random.Float64(); {
	case kind < c.Mute:
		s.loss = 1
	case kind < c.Mute+c.Lossy:
		s.loss = 0.02 + 0.08*random.Float64()
	}
	if random.Float64() < c.Off*(windowsPerDay+offWindows)/offWindows {
		from := random.Int64N(windowsPerDay+offWindows) - offWindows
		s.off[0] = [2]int64{from, from + offWindows}
	}
	if random.Float64() < c.Nightly { // Off between 22:00 and 01:00, and on between 06:00 and 08:00.
		s.off[1] = [2]int64{10*windowsPerHour + random.Int64N(3*windowsPerHour), 18*windowsPerHour + random.Int64N(2*windowsPerHour)}
	}
	return s
}

// standing returns the share of probes that the line loses by its own habits.
func (s *subscriber) standing(window int64) float64 {
	for _, off := range s.off {
		if off[0] <= window && window < off[1] {
			return 1
		}
	}
	return s.loss
}

// A prober is one committee, whose honest collectors all see the same probes. Its liars hide every fault.
type prober struct {
	lines    []uint32
	honest   []bool // by seat
	detector *detect.Detector
	random   *rand.Rand

	candidates []fdr.Candidate
	blind      []uint32
}

func (p *prober) probe(rule *fdr.Rule, window int64, samples int, loss func(uint32) float64) {
	metric, _ := p.detector.Metric("probe_success")
	start := time.Unix(0, 0).Add(time.Duration(window+windowsPerDay) * windowLength)
	times := make([]time.Time, samples)
	for i := range times {
		times[i] = start.Add(windowLength * time.Duration(i) / time.Duration(samples))
	}
	for position, line := range p.lines {
		share := loss(line)
		for _, at := range times {
			answered := 1.0
			if p.random.Float64() < share {
				answered = 0
			}
			p.detector.Observe(position, metric, at, answered)
		}
	}
	var report fdr.Report
	p.blind, p.candidates = p.blind[:0], p.candidates[:0]
	for position, value := range p.detector.Close(window + windowsPerDay) {
		if math.IsNaN(value) {
			p.blind = append(p.blind, p.lines[position])
		} else if parsed, _ := fdr.ParseP(value); parsed >= rule.Cut() {
			report.Lines, report.P = append(report.Lines, uint32(position)), append(report.P, parsed)
		}
	}
	reports := make([]*fdr.Report, len(p.honest))
	for seat, honest := range p.honest {
		if reports[seat] = &report; !honest {
			reports[seat] = &fdr.Report{}
		}
	}
	for _, c := range rule.Merge(len(p.lines), reports).Candidates {
		p.candidates = append(p.candidates, fdr.Candidate{Line: p.lines[c.Line], E: c.E})
	}
}

func (c *carrierCommand) Run(f *fleet) error {
	d := carrierDay{carrierCommand: c, story: newStory(f.Seed, f.Lines, c.Windows, c.Causes), pager: pager{}}
	d.harm, d.paged = make([]float64, f.Lines), make([]bool, len(d.story.causes))
	random := rand.New(rand.NewPCG(f.Seed, 0))
	for range f.Lines {
		d.subscribers = append(d.subscribers, c.subscriber(random))
	}
	var probers []*prober
	for n, committee := range f.epoch.Committees {
		p := &prober{lines: committee.Lines, detector: detect.New(detect.Config{}, windowLength), random: rand.New(rand.NewPCG(f.Seed, uint64(1+n)))}
		p.detector.SetLines(make([]string, len(p.lines)))
		for _, id := range committee.Members {
			p.honest = append(p.honest, !f.liars.Has(id))
		}
		probers = append(probers, p)
	}
	tracker := designs[0].start()
	for window := range int64(c.Windows) {
		d.plant(window)
		var group errgroup.Group
		group.SetLimit(runtime.GOMAXPROCS(0))
		for _, p := range probers {
			group.Go(func() error {
				p.probe(f.rule, window, c.Samples, func(line uint32) float64 { return max(d.harm[line], d.subscribers[line].standing(window)) })
				return nil
			})
		}
		_ = group.Wait()
		record := rank(f.rule, window, probers)
		changes, err := tracker.Step(incident.Window{Record: record}, f.epoch)
		if err != nil {
			return err
		}
		d.score(record)
		for _, change := range changes {
			d.count(change, window)
		}
	}
	d.print()
	return nil
}

func rank(rule *fdr.Rule, window int64, probers []*prober) *wire.Record {
	record := &wire.Record{Summary: wire.Summary{Window: window, Status: wire.Published}}
	var candidates []fdr.Candidate
	for _, p := range probers {
		candidates, record.Blind = append(candidates, p.candidates...), append(record.Blind, p.blind...)
	}
	slices.Sort(record.Blind)
	for _, c := range rule.Rank(candidates) {
		record.Alerts = append(record.Alerts, wire.Alert{Line: c.Line, E: wire.StrengthOf(c.E.Float())})
	}
	return record
}

// carrierDay is the truth and the score.
type carrierDay struct {
	*carrierCommand
	story       *story
	subscribers []subscriber
	harm        []float64 // the loss that causes give each line in this window

	pager                     pager
	paged                     []bool // by cause
	opened, pages, stray      int
	standing, caused, found   float64 // line-windows
	fdp, freshFDP, falseLines float64 // summed over windows
}

func (d *carrierDay) plant(window int64) {
	clear(d.harm)
	for _, c := range d.story.causes {
		for line := c.First; c.active(window) && c.holds(line); line++ {
			if d.harm[line] = 1; !c.cut() && c.Shift < world.ClearShift {
				d.harm[line] = weakLoss
			}
			if d.subscribers[line].standing(window) == strayLoss {
				d.caused++
			}
		}
	}
}

// score counts an alert that lingers after a repair as false.
func (d *carrierDay) score(record *wire.Record) {
	var standing, caused, wrong float64
	for _, alert := range record.Alerts {
		switch {
		case d.subscribers[alert.Line].standing(record.Window) > strayLoss:
			standing++
		case d.harm[alert.Line] > 0:
			caused++
		default:
			wrong++
		}
	}
	d.standing, d.found, d.falseLines = d.standing+standing, d.found+caused, d.falseLines+wrong
	d.fdp, d.freshFDP = d.fdp+wrong/max(1, standing+caused+wrong), d.freshFDP+wrong/max(1, caused+wrong)
}

// count gives a page to each cause that has five lines in the change that began it.
func (d *carrierDay) count(change incident.Change, window int64) {
	i := change.Incident
	if slices.Contains(change.Events, incident.EventOpened) {
		d.opened++
	}
	if !d.pager.pages(change) {
		return
	}
	d.pages++
	explained := false
	for n, c := range d.story.causes {
		lines := slices.DeleteFunc(change.Gained().IDs(), func(line uint32) bool { return !c.holds(line) })
		if c.Lines > 1 && c.active(window) && len(lines) > 0 && i.Scope.Level != incident.LevelNetwork {
			d.paged[n], explained = true, true
		}
	}
	if !explained {
		d.stray++
	}
	if d.Verbose {
		fmt.Printf("window %d: %v, %d lines joined, explained: %v\n", window, i.Scope, change.Gained().Len(), explained)
	}
}

func (d *carrierDay) print() {
	groups, paged := 0, 0
	for n, c := range d.story.causes {
		if c.Lines > 1 {
			groups++
		}
		if d.paged[n] {
			paged++
		} else if c.Lines > 1 && d.Verbose {
			fmt.Printf("no page of its own: %+v\n", c)
		}
	}
	windows := float64(d.Windows)
	fmt.Printf("%d incidents, %d pages, of which %d had no cause. %d of %d ports and nodes paged.\n", d.opened, d.pages, d.stray, paged, groups)
	fmt.Printf("A window has %.0f standing alerts and %.2f false ones. Mean FDP %.2f%%; without the standing faults, %.1f%%, with a recall of %.1f%%.\n",
		d.standing/windows, d.falseLines/windows, 100*d.fdp/windows, 100*d.freshFDP/windows, 100*d.found/d.caused)
}
