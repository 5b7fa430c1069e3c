package placement

import (
	"math/bits"
	"slices"
	"testing"

	"github.com/quorvet/quorvet/internal/must"
)

func TestAStepLeavesAFaultAMajorityOfItsBackers(t *testing.T) {
	const faulty, backers = 77, 1<<12 - 1 // Of 21 seats, so one can be spared.
	for seed := range byte(20) {
		e := must.Get(Synthetic(2000, 84, 21, Key{seed}))
		home, _, _ := e.Position(faulty)
		situation := alerting(e, faulty)
		situation.Backers = map[uint32]uint64{faulty: backers}
		step := func(situation Situation, edit func(*Draft) error) *Epoch {
			d := NewDraft(e, nil)
			must.Do(edit(d))
			return must.Get(d.Step(situation))
		}
		rotate := func(d *Draft) error { return d.Rotate(Key{seed, 1}, 4) }
		for _, next := range []*Epoch{step(situation, rotate), step(situation, editRoster(replaceAll))} {
			changed := next.Committees[home].Newcomers
			if changed == 0 || bits.OnesCount64(changed&backers) > 1 || Endangered(e, next, situation) != nil {
				t.Fatalf("seed %d: seats %b change", seed, changed)
			}
		}
		// This step was staged before the fault began.
		staged := step(Situation{}, editRoster(replaceAll))
		if got := Endangered(e, staged, situation); !slices.Equal(got, []uint32{faulty}) || !slices.Equal(Holding(e, staged, situation), got) {
			t.Fatalf("seed %d: %v are endangered", seed, got)
		}
	}
}
