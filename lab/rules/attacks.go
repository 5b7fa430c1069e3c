package main

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/quorvet/quorvet/internal/sim/chance"
)

const batchWindows = 50

var (
	independent = noise{name: "independent"}
	withinLine  = noise{name: "ρ 0.9 in a line", rho: 0.9}
	bunched     = noise{name: "bunched", bunched: true}

	tenth      = liars{name: "10%", share: 0.1}
	minority   = liars{name: "10 of 21", share: 0.5}
	allKnowing = liars{name: "10 of 21, all-knowing", share: 0.5, allKnowing: true}

	loneClear = faults{"1 barely clear", exactly(1), func(float64, int, float64) float64 { return 1e-12 }}
	// Only one honest collector sees a lopsided fault, so it is up to the liars
	// whether it alerts. With so many, they can choose the size of the alert set.
	lopsided = faults{"400000 lopsided", exactly(400_000), func(z float64, seat int, _ float64) float64 {
		if seat == 0 {
			return 1e-12
		}
		return chance.Tail(z)
	}}
	// A fifth of the windows have no fault, and the rest from 1 to 20,000.
	uneven = faults{
		"uneven, 3 to 10σ",
		func(rng *rand.Rand) int { return int(math.Pow(20_000, 1.25*rng.Float64()-0.25)) },
		func(z float64, _ int, size float64) float64 { return chance.Tail(z + 3 + 7*size) },
	}
)

func attackScenes() (scenes []scene) {
	none := faults{name: "none", count: exactly(0)}
	kinds := []faults{
		none, loneClear, shifted(300, 4.5), shifted(2000, 5), shifted(2000, 6), uneven, lopsided,
		shifted(fullLines/5, 5), shifted(fullLines, 5),
	}
	noises := []noise{
		independent, withinLine, {name: "ρ 1 in a line", rho: 1},
		{name: "ρ 0.9, ports alike", rho: 0.9, port: true}, {name: "negative", rho: -1}, bunched,
	}
	for _, l := range []liars{tenth, minority, allKnowing} {
		for _, n := range noises {
			for _, f := range kinds {
				scenes = append(scenes, scene{fullLines, perLine, n, f, l})
			}
		}
	}
	return scenes
}

func (s scene) String() string {
	return fmt.Sprintf("liars: %s; noise: %s; faults: %s", s.liars.name, s.noise.name, s.faults.name)
}

// result is how one contender fared in one scene, in percent.
type result struct{ fdp, recall estimate }

// contest plays the same windows to each contender.
func contest(s scene, all []contender, seed uint64, batches int) []result {
	fdps, recalls := make([][]float64, len(all)), make([][]float64, len(all))
	for number := range batches {
		rng := dice(seed, s.String(), number)
		b := s.draw(rng, batchWindows)
		pool := s.faulty(rng, b.faultKinds)
		for i, c := range all {
			j := newJudge(c, s, b)
			j.plant(s, pool)
			fdp, recall := j.play(b)
			fdps[i], recalls[i] = append(fdps[i], 100*fdp), append(recalls[i], 100*recall)
		}
	}
	results := make([]result, len(all))
	for i := range results {
		results[i] = result{estimateOf(fdps[i]), estimateOf(recalls[i])}
	}
	return results
}

// attacks plays every scene to every contender.
func (l *lab) attacks() error {
	all, scenes := contenders(fullLines), attackScenes()
	results := inParallel(scenes, func(s scene) []result { return contest(s, all, l.Seed, l.Batches) })

	cells := [][]string{{"liars", "noise", "faults", "rule", "fdp_percent", "fdp_se", "recall_percent", "recall_se"}}
	summary := [][]string{{"rule", "proof needs", "cells over 5%", "worst mean FDP, %", "in", "lone clear faults found, %"}}
	var worsts []float64
	for i, c := range all {
		worst, over, lone := 0, 0, 100.0
		for at, s := range scenes {
			r := results[at][i]
			cells = append(cells, slices.Concat([]string{s.liars.name, s.noise.name, s.faults.name, c.name}, r.fdp.fields(), r.recall.fields()))
			if r.fdp.mean > results[worst][i].fdp.mean {
				worst = at
			}
			if r.fdp.mean > 100*alpha {
				over++
			}
			if s.faults.name == loneClear.name {
				lone = min(lone, r.recall.mean)
			}
		}
		worsts = append(worsts, results[worst][i].fdp.mean)
		summary = append(summary, []string{
			c.name, c.proof, fmt.Sprint(over), results[worst][i].fdp.String(), scenes[worst].String(), fmt.Sprintf("%.1f", lone),
		})
	}
	return errors.Join(
		l.writeCSV("attacks.csv", cells),
		l.plotWorst(all, worsts),
		l.writeReport("attacks.md",
			section{fmt.Sprintf("Each rule's worst of %d cells, of %d windows each", len(scenes), l.Batches*batchWindows), summary},
			section{"Some cells in full: mean FDP % / recall %", someCells(all, scenes, results)},
		),
	)
}

func someCells(all []contender, scenes []scene, results [][]result) [][]string {
	rows := [][]string{{"rule"}}
	for _, c := range all {
		rows = append(rows, []string{c.name})
	}
	for _, chosen := range []scene{
		{noise: independent, faults: shifted(300, 4.5), liars: allKnowing},
		{noise: withinLine, faults: shifted(2000, 6), liars: allKnowing},
		{noise: bunched, faults: lopsided, liars: allKnowing},
		{noise: withinLine, faults: shifted(2000, 5), liars: tenth},
		{noise: independent, faults: shifted(2000, 5), liars: tenth},
	} {
		at := slices.IndexFunc(scenes, func(s scene) bool { return s.String() == chosen.String() })
		rows[0] = append(rows[0], chosen.String())
		for i, r := range results[at] {
			rows[i+1] = append(rows[i+1], fmt.Sprintf("%v / %.0f", r.fdp, r.recall.mean))
		}
	}
	return rows
}
