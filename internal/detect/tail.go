package detect

import "math"

const (
	// leastChance is where p-values stop, well inside float32.
	leastChance = 1e-30
	// priorWindows is how many imagined Gaussian scores steady the fit of a small pool.
	priorWindows = 96
)

// A tail turns a score into the chance that a healthy window reaches it.
type tail struct {
	Seen histogram

	table  *table
	fitted float64 // the number of windows behind table
	stale  bool
	idle   int // refreshes since the last fit
}

// A table is never changed once it is in use, so clones share it.
type table struct {
	chance [bins]float32
	// sticky is the chance that a value at or above a bin is followed by another.
	sticky [bins]float32
}

// blank is the table of a pool that has seen nothing.
var blank = func() *table {
	var t tail
	t.refresh(0)
	t.fitStickiness(&histogram{})
	return t.table
}()

func (t *tail) current() *table {
	if t.table == nil {
		return blank
	}
	return t.table
}

func (t *tail) add(bin int) {
	t.Seen.add(bin)
	if t.table != nil && float64(t.table.chance[bin])*t.fitted < 2 {
		t.stale = true
	}
}

func (t *tail) chance(z float32) float64 { return float64(t.current().chance[binOf(z)]) }

// run returns the chance that count of n values reach z, if each follows the
// one before as often as pairs have followed single values.
func (t *tail) run(z float32, count, n int) float64 {
	table, bin := t.current(), binOf(z)
	count = max(count, 1)
	ways, _ := math.Lgamma(float64(n))
	chosen, _ := math.Lgamma(float64(count + 1))
	others, _ := math.Lgamma(float64(n - count + 1))
	rest := ways - chosen - others + float64(count-1)*math.Log(float64(table.sticky[bin]))
	if count == n {
		rest += math.Log(float64(n))
	}
	return float64(table.chance[bin]) * math.Exp(min(rest, 0))
}

// refresh fits the table again if it is out of date, and reports whether it did.
// Windows is how many could have added a score.
func (t *tail) refresh(windows float64) bool {
	t.idle++
	if t.table != nil && !t.stale && windows <= 1.25*t.fitted && t.idle < 128 {
		return false
	}
	t.table, t.fitted, t.stale, t.idle = &table{}, windows, false, 0

	seen := t.Seen.atLeast()
	steadied := t.Seen
	for bin := range steadied.Counts {
		steadied.Counts[bin] += priorWindows * gaussianMass[bin]
	}
	above := steadied.atLeast()
	total := windows + priorWindows
	curves, caps := fitCurves(&steadied, &above, total), ceilings(&steadied, &above, total)
	gaussian, last := curve{0, 0.4, leastShape, gaussianSpread}, anchored(startOfTop(&above, 0.9), &above, total)
	chance := 1.0
	for bin := range bins {
		if bin > 0 && chance > leastChance {
			for len(curves) > 1 && curves[1].from <= bin {
				curves = curves[1:]
			}
			counted := max(seen[bin]/(windows+1), above[bin]/total)
			fitted := curves[0].chance(bin)
			for _, c := range caps {
				if c.from <= bin {
					fitted = min(fitted, c.chance(bin))
				}
			}
			chance = min(chance, max(counted, fitted, gaussian.chance(bin), last.chance(bin), leastChance))
		}
		t.table.chance[bin] = float32(chance)
	}
	return true
}

// fitStickiness compares how often two values in a row reached each score with
// how often one did. Above the last pair, or the last dozen values, the ratio stays.
func (t *tail) fitStickiness(pairs *histogram) {
	one, two := t.Seen.atLeast(), pairs.atLeast()
	sticky := 0.5
	for bin := range bins {
		if one[bin] >= 12 && two[max(bin-1, 0)] > 0 || bin == 0 && one[0] >= 12 {
			sticky = min(1, (two[bin]+math.Sqrt(two[bin])+0.5)/one[bin])
		}
		t.table.sticky[bin] = float32(sticky)
	}
}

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
