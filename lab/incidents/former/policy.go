package former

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
	// GatherFitful adds a lone line that comes and goes to the summary of
	// scattered faults, if there is one. Otherwise it gets its own incident.
	GatherFitful bool
	// Habits judges that over LongMemory. Otherwise only Memory counts.
	Habits bool
}

// DefaultPolicy returns the policy that docs/incidents.md measures.
func DefaultPolicy() Policy {
	return Policy{PageLines: 10, FalsePerDay: 4.32, Persist: 4, Recur: 3, GatherFitful: true, Habits: true}
}

// Durations, in windows.
const (
	// Memory is how many published windows a Tracker must recall before it
	// decides as one that saw them all.
	Memory = 32
	// LongMemory is for how many windows it must remember the alerts besides.
	LongMemory = 1080
	// Reopen is how long after resolving an incident can come back under its id.
	Reopen = 360

	recent       = 6   // for judging persistence; also how long a line must look well
	lately       = 8   // for judging alerts that come with pauses
	restless     = 24  // how long a line that comes and goes must look well
	young        = 30  // how long a new incident can be joined with its neighbours
	onsetTakes   = 100 // from a new fault's first alert to its incident, if polls are 30 apart and one misses it
	settling     = 360 // how long a new summary takes to meet the lines that are always a little broken
	shortestHold = 12  // from Recovering to Resolved, if it never relapsed
	longestHold  = 720 // the same, however slowly it flaps
)

const (
	stormLines  = 100 // an incident that is wider than a port, and has had so many lines, is a storm
	sampleLines = 8   // the lines of an incident whose evidence is kept
	burst       = 50  // more young incidents than this are summarised
	burstKept   = 10  // the largest of a burst, which stay on their own
	crowd       = 10  // with so many incidents of single lines, those that come and go are summarised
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
