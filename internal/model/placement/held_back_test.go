package placement

import (
	"testing"

	"github.com/quorvet/quorvet/internal/support/must"
)

// A region grows, and takes over a committee of another. All lines go blind while that step warms up, so they stay.
func TestALineThatIsHeldBackGetsNoMemberThatCannotReachIt(t *testing.T) {
	lines := carrier(nil, 100, 400, 100, 100)
	e := must.Get(dealt(lines, ring(1, 10, 10, 10, 10), 5, Key{}))
	staged := must.Get(settle(e, Constraints{}, func(d *Draft) error { return d.SetInventory(carrier(lines, 900, 400, 100, 100)) }))[1]
	held, strays := HoldBack(e, staged, pinned(e, lines.ActiveIDs()...)), 0
	for _, line := range lines.ActiveIDs() {
		committee, _, _ := held.Position(line)
		for _, member := range held.Committees[committee].Members {
			if !held.Collectors[member].Covers(lines.Place(line).Region) {
				strays++
			}
		}
	}
	if strays > 0 {
		t.Errorf("members cannot reach their lines %d times", strays)
	}
}
