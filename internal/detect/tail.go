package detect

import (
	"math"
	"slices"
)

const (
	// leastChance is where p-values stop, well inside float32.
	leastChance = 1e-30
	// priorWindows is how many imagined Gaussian scores steady the fit of a small pool.
	priorWindows = 96
)

// A tail turns a score into the chance that a healthy window reaches it.
type tail struct {
	Seen histogram
	fit
}

// A fit is what has been made of a histogram. It is not saved.
type fit struct {
	table  *table
	fitted float64 // the number of windows behind table
	stale  bool
	idle   int // refreshes since the last fit
}

// A table holds a chance for each bin. It is never changed once in use, so clones share it.
type table [bins]float32

func (t *table) at(z float32) float64 { return float64(t[binOf(z)]) }

func (t *tail) add(z float32) { t.note(&t.Seen, z) }

// note counts a score. One that is a surprise makes the fit out of date.
func (t *fit) note(h *histogram, z float32) {
	bin := binOf(z)
	h.add(bin)
	if t.table != nil && float64(t.table[bin])*t.fitted < 2 {
		t.stale = true
	}
}

func (t *fit) chance(z float32) float64 { return t.table.at(z) }

func (t *tail) refresh(windows float64, limits shapes) bool {
	return t.update(&t.Seen, windows, limits)
}

// update fits the table again if it is out of date, and reports whether it did.
// Windows is how many could have added a score.
func (t *fit) update(h *histogram, windows float64, limits shapes) bool {
	t.idle++
	if t.table != nil && !t.stale && windows <= 1.25*t.fitted && t.idle < 128 {
		return false
	}
	t.table, t.fitted, t.stale, t.idle = &table{}, windows, false, 0

	seen := h.atLeast()
	steadied := *h
	for bin := range steadied.Counts {
		steadied.Counts[bin] += priorWindows * gaussianMass[bin]
	}
	above := steadied.atLeast()
	total := windows + priorWindows
	curves, caps := fitCurves(&steadied, &above, total), ceilings(&steadied, &above, total)
	caps = append(caps, lightCeilings(&steadied, &above, total)...)
	if limits.most < anyShape {
		caps = append(caps, powerLaw(startOfTop(&above, 2), limits.most, &above, total))
	}
	floors := []curve{anchored(startOfTop(&above, 0.9), &above, total)}
	if from := startOfTop(&above, 6); limits.least > 0 && edgeOf(from) >= 1.5*farScore {
		floors = append(floors, powerLaw(from, limits.least, &above, total))
	}
	if limits.past > 0 {
		floors = append(floors, powerLaw(startOfTop(&above, 1.5), limits.past, &above, total))
	}
	model := model{curves, caps, floors}
	chance := 1.0
	for bin := range bins {
		if bin > 0 && chance > leastChance {
			counted := max(seen[bin]/(windows+1), above[bin]/total)
			chance = min(chance, max(counted, model.chance(bin), gaussianChance[bin], leastChance))
		}
		t.table[bin] = float32(chance)
	}
	return true
}

// A model is a tail's pieces, the curves that it lies under, and those that it lies over.
type model struct{ pieces, caps, floors []curve }

func (m *model) chance(bin int) float64 {
	fitted := math.Inf(-1)
	for _, c := range slices.Backward(m.pieces) {
		if c.from <= bin {
			fitted = c.logChance(bin)
			break
		}
	}
	for _, c := range m.caps {
		if c.from <= bin {
			fitted = min(fitted, c.logChance(bin))
		}
	}
	for _, c := range m.floors {
		if c.from <= bin {
			fitted = max(fitted, c.logChance(bin))
		}
	}
	return math.Exp(fitted)
}

// gaussianChance is the least chance of reaching each bin that any tail gives.
var gaussianChance = func() (chance [bins]float64) {
	c := curve{logShare: math.Log(0.4), shape: leastShape, spread: gaussianSpread}
	for bin := range bins {
		chance[bin] = math.Exp(c.logChance(bin))
	}
	return chance
}()

// gaussianMass is the share of Gaussian scores in each bin.
var gaussianMass = func() (mass [bins]float64) {
	above := 1.0
	for bin := range bins {
		next := math.Erfc(edgeOf(bin+1)/math.Sqrt2) / 2
		if mass[bin], above = above-next, next; next < 1e-6 {
			break
		}
	}
	return mass
}()
