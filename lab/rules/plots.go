package main

import (
	"fmt"
	"maps"
	"path/filepath"
	"slices"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/plotutil"
	"gonum.org/v1/plot/vg"

	"github.com/quorvet/quorvet/internal/model/fdr"
)

// curve is one line of a plot. Its colour and dashes are indexes of plotutil's.
type curve struct {
	name           string
	points         plotter.XYs
	colour, dashes int
}

func newPlot(title, x, y string) *plot.Plot {
	p := plot.New()
	p.Title.Text, p.X.Label.Text, p.Y.Label.Text = title, x, y
	p.Legend.Top, p.Legend.Left, p.Legend.Padding = true, true, 2
	p.Add(plotter.NewGrid())
	return p
}

func logX(p *plot.Plot, digits int) {
	p.X.Scale, p.X.Tick.Marker = plot.LogScale{}, plot.LogTicks{Prec: digits}
}

func (l *lab) save(name string, p *plot.Plot, curves ...curve) error {
	for _, c := range curves {
		line, err := plotter.NewLine(c.points)
		if err != nil {
			return err
		}
		line.Color, line.Dashes, line.Width = plotutil.DarkColors[c.colour], plotutil.Dashes(c.dashes), 1.5
		p.Add(line)
		p.Legend.Add(c.name, line)
	}
	return p.Save(20*vg.Centimeter, 12*vg.Centimeter, filepath.Join(l.Out, name))
}

func (l *lab) plotWorst(all []contender, worsts []float64) error {
	p := newPlot("Each rule under its worst attack", "mean FDP, %", "")
	p.Legend.Left = false
	bars, err := plotter.NewBarChart(plotter.Values(worsts), 12)
	if err != nil {
		return err
	}
	bars.Horizontal, bars.Color, bars.LineStyle.Width = true, plotutil.DarkColors[2], 0
	p.Add(bars)
	var names []string
	for _, c := range all {
		names = append(names, c.name)
	}
	p.NominalY(names...)
	bound := plotter.XYs{{X: 100 * alpha, Y: -1}, {X: 100 * alpha, Y: float64(len(all))}}
	return l.save("attacks.png", p, curve{name: "the bound", points: bound})
}

func (l *lab) plotPrices(changes []change) error {
	p := newPlot("The price of distrust at 2,000,000 lines", "faults in the window", "extra sigmas for 80% recall")
	logX(p, 6)
	p.Y.Min, p.Y.Max = 0, 1.4
	var curves []curve
	for i, rho := range rhos {
		start := curve{name: fmt.Sprintf("starting rule, ρ %g", rho), colour: i, dashes: 2}
		shipped := curve{name: fmt.Sprintf("default, ρ %g", rho), colour: i}
		for _, c := range changes {
			if c.rho == rho {
				start.points = append(start.points, plotter.XY{X: float64(c.faults), Y: c.start.mean})
				shipped.points = append(shipped.points, plotter.XY{X: float64(c.faults), Y: c.shipped.mean})
			}
		}
		curves = append(curves, start, shipped)
	}
	return l.save("price.png", p, curves...)
}

func (l *lab) plotShapes() error {
	p := newPlot("Where each calibrator spends its mass", "p", "p × e(p)")
	logX(p, 6)
	var curves []curve
	for i, params := range []fdr.Params{startingParams(fullLines), defaultParams(fullLines)} {
		rule, err := fdr.NewRule(params)
		if err != nil {
			return err
		}
		c := curve{name: []string{startName, defaultName}[i], colour: 2 * i}
		for at := rule.Cut() - 1000; at < fdr.Strong+2000; at += 10 {
			c.points = append(c.points, plotter.XY{X: at.Float(), Y: at.Float() * rule.Calibrate(at).Float()})
		}
		curves = append(curves, c)
	}
	return l.save("shapes.png", p, curves...)
}

func (l *lab) plotFrontier(tradeOffs map[string][]tradeOff) error {
	p := newPlot("What focus buys", "largest loss to the starting rule in any cell, sigmas", "price at 2,000 faults and ρ 0.9, sigmas")
	p.Legend.Left = false
	var curves []curve
	for i, name := range slices.Sorted(maps.Keys(tradeOffs)) {
		c := curve{name: name, colour: 2 * i}
		for _, t := range tradeOffs[name] {
			c.points = append(c.points, plotter.XY{X: t.loss, Y: t.price})
		}
		curves = append(curves, c)
	}
	return l.save("frontier.png", p, curves...)
}
