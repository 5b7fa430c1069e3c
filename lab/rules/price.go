package main

import (
	"errors"
	"fmt"
	"slices"

	"gonum.org/v1/gonum/floats"
)

// A cell of the price table. The price of distrust is the extra fault size, in
// sigmas, that a rule needs for 80% recall with 10% liars, over plain BH on one
// honest p-value a line.
type cell struct {
	lines, faults int
	rho           float64
}

func (c cell) String() string { return fmt.Sprintf("%d, ρ %g", c.faults, c.rho) }

var (
	rhos = []float64{0, 0.9, 1}
	// A rule could be tuned to a few sizes at the cost of those between, so the
	// default is judged on many.
	manySizes = []int{1, 2, 5, 10, 20, 50, 100, 200, 500, 1000, 2000, 5000, 10_000, 20_000, 50_000, 100_000, 200_000, 500_000}
	target    = cell{fullLines, 2000, 0.9}
)

func cellsOf(lines int, sizes []int) (cells []cell) {
	for _, rho := range rhos {
		for _, size := range sizes {
			cells = append(cells, cell{lines, size, rho})
		}
	}
	return cells
}

// needed returns the fault size at which each contender finds 80% of one
// batch's faults. Every trial has the same noise, so bisection works.
func needed(s scene, count int, all []contender, seed uint64, number int) []float64 {
	s.faults = shifted(count, 0)
	b := s.draw(dice(seed, "windows", number), max(batchWindows, 400/count))
	sizes := make([]float64, len(all))
	for i, c := range all {
		j := newJudge(c, s, b)
		low, high := 1.0, 11.0
		for range 11 {
			middle := (low + high) / 2
			s.faults = shifted(count, middle)
			j.plant(s, s.faulty(dice(seed, "faults", number), b.faultKinds))
			if _, recall := j.play(b); recall >= 0.8 {
				high = middle
			} else {
				low = middle
			}
		}
		sizes[i] = (low + high) / 2
	}
	return sizes
}

// prices returns each contender's price in a cell, by batch.
func prices(c cell, all []contender, seed uint64, batches int) [][]float64 {
	trusting := []contender{{merge: fromP(median), admit: stepUp(c.lines, alpha)}}
	byContender := make([][]float64, len(all))
	for number := range batches {
		plain := needed(scene{lines: c.lines, perLine: 1, noise: noise{rho: 1}}, c.faults, trusting, seed, number)[0]
		s := scene{lines: c.lines, perLine: perLine, noise: noise{rho: c.rho}, liars: tenth}
		for i, size := range needed(s, c.faults, all, seed, number) {
			byContender[i] = append(byContender[i], size-plain)
		}
	}
	return byContender
}

func (l *lab) price() error {
	all, cells := contenders(fullLines), cellsOf(fullLines, []int{1, 20, 200, 2000, 200_000})
	results := inParallel(cells, func(c cell) [][]float64 { return prices(c, all, l.Seed, l.Batches) })
	var sections []section
	for _, rho := range rhos {
		rows := [][]string{{"rule"}}
		for _, c := range all {
			rows = append(rows, []string{c.name})
		}
		for at, c := range cells {
			if c.rho == rho {
				rows[0] = append(rows[0], fmt.Sprint(c.faults))
				for i, samples := range results[at] {
					rows[i+1] = append(rows[i+1], estimateOf(samples).String())
				}
			}
		}
		sections = append(sections, section{fmt.Sprintf("Price in sigmas at ρ %g, by number of faults", rho), rows})
	}
	full := l.against(cellsOf(fullLines, manySizes))
	others := l.against(slices.Concat(
		cellsOf(200, []int{1, 5, 50}), cellsOf(5000, []int{1, 5, 50, 500}),
		cellsOf(20_000, []int{1, 5, 20, 200, 2000}), cellsOf(20_000_000, []int{1, 200, 20_000}),
	))
	sections = append(sections,
		section{"The default against the starting rule, at every size", changeRows(full)},
		section{"The same on other inventories", changeRows(others)},
	)
	return errors.Join(l.writeReport("price.md", sections...), l.plotPrices(full), l.plotShapes())
}

// change compares the default's price with the starting rule's.
type change struct {
	cell
	start, shipped, difference estimate
}

func (l *lab) against(cells []cell) []change {
	return inParallel(cells, func(c cell) change {
		pair := []contender{fromParams(startName, startingParams(c.lines)), fromParams(defaultName, defaultParams(c.lines))}
		p := prices(c, pair, l.Seed, l.Batches)
		return change{c, estimateOf(p[0]), estimateOf(p[1]), estimateOf(floats.SubTo(make([]float64, l.Batches), p[1], p[0]))}
	})
}

func changeRows(changes []change) [][]string {
	rows := [][]string{{"lines", "faults", "ρ", "starting rule", "default", "change"}}
	for _, c := range changes {
		rows = append(rows, []string{
			fmt.Sprint(c.lines), fmt.Sprint(c.faults), fmt.Sprint(c.rho), c.start.String(), c.shipped.String(), c.difference.String(),
		})
	}
	return rows
}

// tradeOff is what a rule pays in the target cell, and the most that it loses
// to the starting rule in any.
type tradeOff struct {
	price, loss float64
	worst       cell
}

// frontier moves more and more of the calibrator's mass to the target cell.
func (l *lab) frontier() error {
	focuses := []float64{0, 0.15, 0.3, 0.4, 0.5, 0.6, 0.75, 0.9, 1}
	all := []contender{fromParams(startName, startingParams(fullLines))}
	for _, focus := range focuses {
		params := defaultParams(fullLines)
		params.Bands = params.FocusedBands(focus)
		all = append(all, fromParams("closed", params), fromParams("not closed", unclosed(params)))
	}
	cells := cellsOf(fullLines, manySizes)
	results := inParallel(cells, func(c cell) [][]float64 { return prices(c, all, l.Seed, max(2, l.Batches/5)) })

	rows := [][]string{{"focus", "global step", "price at " + target.String(), "largest loss", "at"}}
	curves := map[string][]tradeOff{}
	for i := 1; i < len(all); i++ {
		t := tradeOff{price: estimateOf(results[slices.Index(cells, target)][i]).mean}
		for at, c := range cells {
			if loss := estimateOf(results[at][i]).mean - estimateOf(results[at][0]).mean; loss > t.loss {
				t.loss, t.worst = loss, c
			}
		}
		curves[all[i].name] = append(curves[all[i].name], t)
		rows = append(rows, []string{
			fmt.Sprint(focuses[(i-1)/2]), all[i].name, fmt.Sprintf("%.2f", t.price), fmt.Sprintf("%.2f", t.loss), t.worst.String(),
		})
	}
	return errors.Join(l.writeReport("frontier.md", section{"What focus buys, in sigmas", rows}), l.plotFrontier(curves))
}
