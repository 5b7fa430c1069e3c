package placement

import (
	"slices"
	"testing"

	"gonum.org/v1/gonum/stat/combin"

	"github.com/quorvet/quorvet/internal/support/knownbug"
	"github.com/quorvet/quorvet/internal/support/must"
)

func anyCaptured(e *Epoch, lies func(collector uint32) bool) bool {
	return slices.ContainsFunc(e.Committees, func(c Committee) bool {
		return len(c.Members)-len(slices.DeleteFunc(slices.Clone(c.Members), lies)) >= Majority(len(c.Members))
	})
}

// Committees are not independent: liars who miss one are more likely to be in the other.
func TestThePlanUnderstatesNoLargeChanceOfCapture(t *testing.T) {
	const collectors, liars, perLine = 10, 4, 5
	e, takeovers, captured := must.Get(Synthetic(100, collectors, perLine, Key{1})), combin.Combinations(collectors, liars), 0.0
	for _, taken := range takeovers {
		if anyCaptured(e, func(id uint32) bool { return slices.Contains(taken, int(id)) }) {
			captured += 1 / float64(len(takeovers))
		}
	}
	planned := must.Get(EvenFleet(collectors, collectors, 100).Size(perLine, float64(liars)/collectors)).Capture
	if planned < captured-1e-9 || planned > captured+0.001 {
		t.Errorf("%.1f%% of all takeovers capture a committee, and the plan says %.1f%%", 100*captured, 100*planned)
	}
}

// The attacker does not know the deal. It takes the collectors that reach the smallest region.
func TestKnownIssueUnderATenthOfTheFleetCanCaptureARegion(t *testing.T) {
	inventory, collectors, err := SyntheticRegions(100_000, 3000, 25)
	must.Do(err)
	fleet := FleetOf(collectors, inventory)
	size := must.Get(fleet.SafeSize(DefaultCompromised))
	x := must.Get(fleet.Exposure(size.PerLine, DefaultCompromised))
	if x.AtRandom <= len(collectors)/10 {
		t.Errorf("%d liars at random have even odds of a capture", x.AtRandom)
	}
	knownbug.Shows(t, x.ByChoice <= len(collectors)/10, "at the safe size, %d liars of %d have even odds of a capture", x.ByChoice, len(collectors))
}
