package placement

import (
	"testing"

	"github.com/quorvet/quorvet/internal/support/must"
)

// A step draws one seat of each committee of five, so a collector seldom has more than one other to change places with.
func TestARotationRedrawsSmallCommitteesInRegions(t *testing.T) {
	var stayed, seats, intact int
	for key := range byte(40) {
		e := must.Get(dealt(carrier(nil, 480, 288, 192, 40), ring(1, 10, 8, 7, 7), 5, Key{key}))
		end := last(must.Get(settle(e, Constraints{}, func(d *Draft) error { return d.Rotate(Key{key, 1}, 0) })))
		for _, committee := range e.Committees {
			kept := witnesses(e, end, committee.Lines[0])
			if stayed, seats = stayed+kept, seats+5; kept == 5 {
				intact++
			}
		}
	}
	if t.Logf("%d of %d members stayed, and %d whole committees", stayed, seats, intact); 2*stayed > seats {
		t.Error("whoever knew the old seats still knows most of them")
	}
}
