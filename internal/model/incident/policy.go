package incident

import (
	"time"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// Policy holds the choices that trade false incidents against speed.
type Policy struct {
	// PageLines is the size at which an incident becomes Critical.
	PageLines int
	// FalsePerDay is the budget, for each level of the topology, of false
	// incidents that open on the evidence of a single window.
	FalsePerDay float64
	// Persist is in how many of six windows weaker evidence must alert.
	Persist int
	// Recur is the fewest alerts that open an incident when they come with pauses.
	Recur int

	Rules
}

// DefaultPolicy returns the policy that docs/incidents.md describes.
func DefaultPolicy() Policy {
	return Policy{PageLines: 10, FalsePerDay: 4.32, Persist: 4, Recur: 3}
}

// Durations, in windows.
const (
	// Memory is how many published windows a Tracker must recall before it
	// decides as one that saw them all.
	Memory = 32
	// Reopen is how long after resolving an incident can come back under its id.
	Reopen = 360
	// LongOutage is how many missed windows in a row end all acknowledgements. An incident could have been resolved in them.
	LongOutage = recent + shortestHold

	recent       = 6   // for judging persistence; also how long a line must look well
	lately       = 8   // for judging alerts that come with pauses
	restless     = 24  // how long a line that comes and goes must look well
	young        = 30  // how long one fault may take to show on all its lines: the slowest poll
	usualSpan    = 360 // over which the usual rate of scattered trouble is taken
	shortestHold = 12  // from Recovering to Resolved, if it never relapsed
	longestHold  = 720 // the same, however slowly it flaps
)

const (
	sampleLines = 8  // the lines of an incident whose evidence is kept
	burst       = 50 // so many young faults of single lines are too many to list
	crowd       = 10 // so many pages within one place are one; so many incidents of single lines leave no room for weak ones
)

// decisive returns the e-value that opens an incident at once. The e-values of
// m normal lines have an expected sum of at most m, so by Markov's inequality
// at most 1/B false groups a window reach B m. A clear fault always suffices.
func (p Policy) decisive(rule *fdr.Rule, window time.Duration) float64 {
	budget := float64(24*time.Hour) / float64(window) / p.FalsePerDay * float64(rule.Params().Lines)
	return min(budget, float64(wire.StrengthOf(rule.Clear().Float()).Value()))
}

// coincidences returns how often in a window false alerts may be expected to
// pass for persistence. It is a tenth of the budget, as it rests on an estimate.
func (p Policy) coincidences(window time.Duration) float64 {
	return p.FalsePerDay / 10 * float64(window) / float64(24*time.Hour)
}
