package main

import (
	"math"

	"gonum.org/v1/gonum/mathext"

	"github.com/quorvet/quorvet/internal/model/fdr"
)

// What a contender's proof assumes about honest noise.
const (
	noProof       = "no proof"
	positiveOnly  = "positive dependence"
	anyDependence = "any dependence"
	secretDice    = "any dependence, secret dice"
)

// A contender is a way to decide a window. Those that merge to a p-value score
// a line as 1/p, which makes BH the same step as e-BH.
type contender struct {
	name, proof string
	// merge scores lines, each given as its k p-values in ascending order.
	merge func(lines [][]float64) []fdr.E
	// admit returns how many ties alert. luck is the window's uniform draw.
	admit func(ties []fdr.Tie, luck float64) int
}

// contenders lists every rule, ending with the default.
func contenders(lines int) []contender {
	bh, by := stepUp(lines, alpha), stepUp(lines, alpha/harmonic(lines))
	start, shipped := startingParams(lines), defaultParams(lines)

	deep, decade, closed := start, start, start
	deep.Bands = []fdr.Band{fdr.NewBand(1e-3, 1e-12, 1)}
	decade.Bands = []fdr.Band{fdr.NewBand(1e-3, 5e-11, 0.5), fdr.NewBand(1e-5, 1e-6, 0.5)}
	closed.Bands = []fdr.Band{fdr.NewBand(1e-3, 1e-10, 1)}
	closed.Slack, closed.Discount = shipped.Slack, shipped.Discount

	// Dividing all e-values by one uniform draw keeps e-BH's bound, if no liar
	// knows the draw. All-knowing liars do. The same reports would also give
	// different alerts each time.
	random := fromParams("focused, randomised e-BH", unclosed(shipped))
	random.proof = secretDice
	random.admit = func(ties []fdr.Tie, luck float64) int { return stepUp(lines, alpha/luck)(ties, 0) }

	return []contender{
		{"median, BH", noProof, fromP(median), bh},
		{"n × median, BH", noProof, fromP(bonferroni), bh},
		{"Fisher, BH", noProof, fromP(fisher), bh},
		{"Simes, BH at Su's level", positiveOnly, fromP(simes), stepUp(lines, suLevel(alpha))},
		{"n × median, BY", anyDependence, fromP(bonferroni), by},
		{"Rüger, BY", anyDependence, fromP(ruger), by},
		{"Hommel, BY", anyDependence, fromP(hommel), by},
		{"harmonic mean, BY", anyDependence, fromP(harmonicMean), by},
		fromParams(startName, start),
		fromParams("flat, floor 1e-12", deep),
		fromParams("flat, closed", closed),
		fromParams("half on a decade", decade),
		fromParams("focused, not closed", unclosed(shipped)),
		random,
		fromParams(defaultName, shipped),
	}
}

const (
	startName   = "flat (starting rule)"
	defaultName = "focused, closed (default)"
)

// defaultParams and fromParams panic on an error: the lab's sizes are fixed.
func defaultParams(lines int) fdr.Params {
	params, err := fdr.DefaultParams(lines, perLine, alpha)
	if err != nil {
		panic(err)
	}
	return params
}

// startingParams is plain e-BH on one band, whose floor is just low enough
// that a lone clear fault alerts.
func startingParams(lines int) fdr.Params {
	const cut, need = 1e-3, perLine/2 + 1
	floor := 1e-12
	for range 20 {
		floor = 0.98 * alpha / ((1 + math.Log(cut/floor)) * need * float64(lines))
	}
	params := unclosed(defaultParams(lines))
	params.Bands = []fdr.Band{fdr.NewBand(cut, floor, 1)}
	return params
}

func unclosed(params fdr.Params) fdr.Params {
	params.Slack, params.Discount = 0, 1
	return params
}

// fromParams runs the cluster's own code.
func fromParams(name string, params fdr.Params) contender {
	rule, err := fdr.NewRule(params)
	if err != nil {
		panic(err)
	}
	merge := func(lines [][]float64) []fdr.E {
		positions := make([]uint32, len(lines))
		for i := range positions {
			positions[i] = uint32(i)
		}
		reports := make([]*fdr.Report, params.PerLine)
		for seat := range reports {
			reports[seat] = &fdr.Report{Lines: positions, P: make([]fdr.P, len(lines))}
			for i, line := range lines {
				reports[seat].P[i], _ = fdr.ParseP(line[seat]) // The lab draws only valid p-values.
			}
		}
		scores := make([]fdr.E, len(lines))
		for _, c := range rule.Merge(len(lines), reports).Candidates {
			scores[c.Line] = c.E
		}
		return scores
	}
	return contender{name, anyDependence, merge, func(ties []fdr.Tie, _ float64) int { return rule.Admit(ties) }}
}

// fromP applies a way of merging p-values to the n weakest of each line.
func fromP(combine func(weakest []float64) float64) func([][]float64) []fdr.E {
	return func(lines [][]float64) []fdr.E {
		scores := make([]fdr.E, len(lines))
		for i, line := range lines {
			scores[i] = fdr.E(float64(fdr.One) / max(combine(line[(len(line)-1)/2:]), 1e-13))
		}
		return scores
	}
}

func median(p []float64) float64     { return p[0] }
func bonferroni(p []float64) float64 { return float64(len(p)) * p[0] }
func hommel(p []float64) float64     { return harmonic(len(p)) * simes(p) }

func ruger(p []float64) float64 {
	rank := (len(p) + 1) / 2
	return float64(len(p)) / float64(rank) * p[rank-1]
}

func simes(p []float64) float64 {
	least := math.Inf(1)
	for i, value := range p {
		least = min(least, float64(len(p))*value/float64(i+1))
	}
	return least
}

func fisher(p []float64) float64 {
	var sum float64
	for _, value := range p {
		sum -= math.Log(max(value, 1e-300))
	}
	return mathext.GammaIncRegComp(float64(len(p)), sum)
}

// harmonicMean is scaled by e ln n, which makes it valid under any dependence.
func harmonicMean(p []float64) float64 {
	var sum float64
	for _, value := range p {
		sum += 1 / value
	}
	n := float64(len(p))
	return math.E * math.Log(n) * n / sum
}

func harmonic(n int) (sum float64) {
	for i := range n {
		sum += 1 / float64(i+1)
	}
	return sum
}

// suLevel solves q (1 + ln(1/q)) = fdr.
func suLevel(fdr float64) float64 {
	q := fdr
	for range 50 {
		q = fdr / (1 - math.Log(q))
	}
	return q
}

// stepUp is BH at a level.
func stepUp(lines int, level float64) func([]fdr.Tie, float64) int {
	return func(ties []fdr.Tie, _ float64) (admitted int) {
		var size uint64
		for i, tie := range ties {
			if size += tie.Lines; tie.E.Float()*level*float64(size) >= float64(lines) {
				admitted = i + 1
			}
		}
		return admitted
	}
}
