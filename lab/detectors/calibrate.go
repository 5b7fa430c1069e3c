package main

import (
	"fmt"
	"math"
	"strings"
)

// thresholds are the levels at which p-values are counted.
var thresholds = []float64{1e-3, 1e-4, 1e-5, 1e-6, 1e-7, 1e-9, 1e-12}

// A tally counts verdicts, and the weight of those at or under each threshold.
type tally struct {
	verdicts float64
	under    [7]float64
}

func (t *tally) add(p, weight float64) {
	if math.IsNaN(p) {
		return
	}
	t.verdicts++
	for i := 0; i < len(thresholds) && p <= thresholds[i]; i++ {
		t.under[i] += weight
	}
}

func (t *tally) merge(other tally) {
	t.verdicts += other.verdicts
	for i, weight := range other.under {
		t.under[i] += weight
	}
}

// ratios gives each share over its threshold, as table cells. A valid test stays at or under 1.
func (t *tally) ratios() string {
	var cells []string
	for i, threshold := range thresholds {
		cells = append(cells, fmt.Sprintf("%.2g", t.under[i]/t.verdicts/threshold))
	}
	return strings.Join(cells, " | ")
}

func thresholdHeader(first ...string) {
	for _, threshold := range thresholds {
		first = append(first, fmt.Sprint(threshold))
	}
	header(first...)
}

type calibrateCommand struct {
	population
	Collectors int  `default:"1" help:"Independent collectors to run for each noise."`
	Mixed      bool `help:"Put all the noises on one collector, under one metric name."`
}

// Run counts the small p-values of healthy lines, from their very first verdict.
func (c *calibrateCommand) Run() error {
	kinds, err := c.kinds()
	if err != nil {
		return err
	}
	thresholdHeader("noise", "line-windows")
	row := func(n *noise, t *tally) string {
		return fmt.Sprintf("| %s | %.2g | %s |", n.name, t.verdicts, t.ratios())
	}
	if !c.Mixed {
		printRows(kinds, func(n *noise) string { return row(n, &c.count(n)[0]) })
		return nil
	}
	for i, t := range c.count(kinds...) {
		fmt.Println(row(kinds[i], &t))
	}
	return nil
}

func (c *calibrateCommand) count(kinds ...*noise) []tally {
	tallies := make([]tally, len(kinds))
	for collector := range c.Collectors {
		f, t := c.start(uint64(collector), kinds...)
		f.run(t, c.Windows, func(p []float64) {
			for line, one := range p {
				tallies[line%len(kinds)].add(one, 1)
			}
		})
	}
	return tallies
}
