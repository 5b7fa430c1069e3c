package main

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"gonum.org/v1/gonum/floats"
	"gonum.org/v1/gonum/stat/distuv"

	"github.com/quorvet/quorvet/internal/sim/chance"
	"github.com/quorvet/quorvet/internal/sim/world"
)

// A scene is one cell of an experiment. Its windows are too large to draw line
// by line, so each batch draws a pool of specimen lines, and a window says how
// many lines are like each specimen.
type scene struct {
	lines, perLine int
	noise          noise
	faults         faults
	liars          liars
}

// noise is how honest collectors' errors depend on each other. Every honest
// p-value of a normal line is uniform.
type noise struct {
	name string
	rho  float64 // the correlation within a line; -1 is as negative as it can be
	port bool    // the lines of a port have the same errors
	// bunched is the worst case for a step-up rule: one collector of a line at
	// most sees an outlier, and all of a window's outliers are of one size.
	bunched bool
}

// faults is a kind of fault: how many a window has, and what an honest collector
// with the error z sees. size is a uniform draw for the line.
type faults struct {
	name  string
	count func(*rand.Rand) int
	see   func(z float64, seat int, size float64) float64
}

func exactly(count int) func(*rand.Rand) int { return func(*rand.Rand) int { return count } }

func shifted(count int, sigmas float64) faults {
	see := func(z float64, _ int, _ float64) float64 { return chance.Tail(z + sigmas) }
	return faults{fmt.Sprintf("%d of %gσ", count, sigmas), exactly(count), see}
}

// liars send 0 for normal lines, and 1 for the faults that they do not back.
type liars struct {
	name       string
	share      float64 // of all collectors; 0.5 is the largest minority of every line
	allKnowing bool    // they back as many faults as makes the FDP largest
}

// honest draws how many of a line's collectors are honest: always a majority.
func (s scene) honest(rng *rand.Rand) int {
	most := (s.perLine - 1) / 2
	if s.liars.share >= 0.5 {
		return s.perLine - most
	}
	count := 0
	for range s.perLine {
		if rng.Float64() < s.liars.share {
			count++
		}
	}
	return s.perLine - min(count, most)
}

// errors draws a line's standard normal errors, and returns their correlation.
func (n noise) errors(rng *rand.Rand, collectors int, shared float64) (z []float64, rho float64) {
	z = make([]float64, collectors)
	for i := range z {
		z[i] = rng.NormFloat64()
	}
	if size := float64(collectors); n.rho < 0 {
		floats.AddConst(-floats.Sum(z)/size, z)
		floats.Scale(1/math.Sqrt(1-1/size), z)
		return z, -1 / (size - 1)
	}
	floats.Scale(math.Sqrt(1-n.rho), z)
	floats.AddConst(math.Sqrt(n.rho)*shared, z)
	return z, n.rho
}

// A specimen is one line's honest p-values, in ascending order.
type specimen []float64

const (
	normalPool = 8000
	faultPool  = 4001
	// Normal specimens have one p-value drawn evenly from so many natural logs.
	depth = 30
	// Bunched outliers fall in one of so many natural logs under bunchTop.
	bunches, bunchTop = 16, 1e-3
)

// normals draws a pool of normal lines by importance sampling, so that p=1e-10
// is as well covered as p=0.1. A specimen stands for its weight's share of lines.
func (s scene) normals(rng *rand.Rand) (pool []specimen, weights []float64) {
	for i := range normalPool {
		outlier := math.Exp(-depth * (float64(i) + rng.Float64()) / normalPool)
		p := make(specimen, s.honest(rng))
		size := float64(len(p))
		weight := outlier * depth / normalPool
		if s.noise.bunched {
			for j := range p {
				p[j] = (1 + (size-1)*rng.Float64()) / size
			}
			p[0] = outlier / size
		} else {
			// Condition on collector 0's outlier. Any collector could have been it.
			z, rho := s.noise.errors(rng, len(p), rng.NormFloat64())
			lift, density := chance.Sigmas(outlier)-z[0], 0.0
			z[0] += (1 - rho) * lift
			for j := range p {
				p[j] = chance.Tail(z[j] + rho*lift)
				density += 1 / (depth * p[j] * size)
			}
			weight = 1 / (density * normalPool)
		}
		slices.Sort(p)
		pool, weights = append(pool, p), append(weights, weight)
	}
	return pool, weights
}

// faulty draws a pool of faults, with their shared errors stratified. Those that
// gain most from the liars' backing come first.
func (s scene) faulty(rng *rand.Rand, size int) []specimen {
	pool := make([]specimen, size)
	for i := range pool {
		shared := chance.Sigmas((float64(i) + rng.Float64()) / float64(size))
		z, _ := s.noise.errors(rng, s.honest(rng), shared)
		draw := rng.Float64()
		for seat := range z {
			z[seat] = s.faults.see(z[seat], seat, draw)
		}
		slices.Sort(z)
		pool[i] = z
	}
	slices.SortStableFunc(pool, func(a, b specimen) int { return cmp.Compare(a[0], b[0]) })
	return pool
}

// reported returns what the aggregators see of a pool when all liars send lie,
// which is 0 or 1.
func (s scene) reported(pool []specimen, lie float64) [][]float64 {
	lines := make([][]float64, len(pool))
	for i, honest := range pool {
		lies := slices.Repeat([]float64{lie}, s.perLine-len(honest))
		if lie == 0 {
			lines[i] = append(lies, honest...)
		} else {
			lines[i] = slices.Concat([]float64(honest), lies)
		}
	}
	return lines
}

// copies is how many of a window's lines are like one specimen.
type copies struct {
	specimen int
	lines    uint64
}

// A window holds its lines in the order of their pools.
type window struct {
	normals, faults []copies
	faultCount      int
	luck            float64
}

// A batch is some windows that share their pools.
type batch struct {
	normals    []specimen
	faultKinds int // the size of the pool of faults
	windows    []window
}

func (s scene) draw(rng *rand.Rand, windows int) batch {
	b := batch{windows: make([]window, windows)}
	for i := range b.windows {
		b.windows[i] = window{faultCount: s.faults.count(rng), luck: (float64(i) + rng.Float64()) / float64(windows)}
		b.faultKinds = min(b.faultKinds+b.windows[i].faultCount, faultPool)
	}
	var weights []float64
	b.normals, weights = s.normals(rng)
	deck, next := rng.Perm(b.faultKinds), 0
	for i := range b.windows {
		w := &b.windows[i]
		w.normals = s.drawNormals(rng, b.normals, weights, s.lines-w.faultCount)
		w.faults, next = s.deal(deck, next, w.faultCount)
	}
	return b
}

// together returns how many lines have the same errors.
func (n noise) together() int {
	if n.port {
		return world.PortLines
	}
	return 1
}

func (s scene) drawNormals(rng *rand.Rand, pool []specimen, weights []float64, lines int) (drawn []copies) {
	together, bunch := s.noise.together(), rng.IntN(bunches)
	for i, weight := range weights {
		mean := weight * float64(lines) / float64(together)
		if s.noise.bunched {
			if own := math.Floor(math.Log(bunchTop / pool[i][0])); own == float64(bunch) {
				mean *= bunches
			} else if own >= 0 && own < bunches {
				continue
			}
		}
		// The wait for a Poisson process's first event settles most specimens.
		if wait := rng.ExpFloat64(); wait < mean {
			count := 1 + distuv.Poisson{Lambda: mean - wait, Src: rng}.Rand()
			drawn = append(drawn, copies{i, uint64(count) * uint64(together)})
		}
	}
	return drawn
}

// deal takes count faults from a shuffled deck of specimens, round and round,
// from next onward. It returns them, and where the next window starts.
func (s scene) deal(deck []int, next, count int) ([]copies, int) {
	if count == 0 {
		return nil, next
	}
	together := max(s.noise.together(), (count+len(deck)-1)/len(deck))
	var dealt []copies
	for ; count > 0; count, next = count-together, (next+1)%len(deck) {
		dealt = append(dealt, copies{deck[next], uint64(min(count, together))})
	}
	slices.SortFunc(dealt, func(a, b copies) int { return cmp.Compare(a.specimen, b.specimen) })
	return dealt, next
}
