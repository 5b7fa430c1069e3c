package window

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// Three liars hide a clear fault, and one of the four honest seats is cut off for 20 s.
func TestAFaultThatHangsOnACutOffMinorityIsInTheAddendum(t *testing.T) {
	t.Parallel()
	scenario(t, func(t *testing.T, r *rig) {
		r.prompt(1, normal)
		r.send(0, 0, 2*wire.Cutoff, strong(5))
		for seat := 1; seat < seats; seat++ {
			r.send(0, seat, 0, []fdr.Report{strong(5), normal}[seat/need])
		}
		if got := r.result(); got.late.Status != wire.Published || got.late.Complete {
			t.Errorf("the list: %v", got)
		}
		if got := r.amended(); !slices.Equal(got.found(), []uint32{r.line(0, 5)}) || !got.late.Complete || got.final > 3*wire.Cutoff {
			t.Errorf("with the addendum: %v", got)
		}
	})
}

// In each committee, up to a minority hides a fault or withholds its reports, and some honest seats are cut off for up to ten minutes.
// Leaders change meanwhile. Every list is on time, with the faults that were proven by then, and no fault is lost.
func TestAbsentSeatsDeferNoListAndLoseNoFault(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for seed := range uint64(4) {
		random := rand.New(rand.NewPCG(seed, 50))
		scenario(t, func(t *testing.T, r *rig) {
			const windows, longestCut = 4, 10 * time.Minute
			first, proven := r.window, 0
			for committee := range committees {
				liars, withhold, cut := random.IntN(need), random.IntN(2) == 0, max(0, random.IntN(2*seats)-seats)
				back := 15*time.Second + time.Duration(random.Int64N(int64(longestCut)))>>random.IntN(6)
				if seats-liars-cut >= need {
					proven++
				}
				for r.window = first; r.window < first+windows; r.window++ {
					for seat := range seats {
						if seat >= liars {
							r.send(committee, seat, map[bool]time.Duration{true: back}[seat < liars+cut], strong(5))
						} else if !withhold {
							r.send(committee, seat, 0, normal)
						}
					}
				}
			}
			for ; r.window < first+windows+int64(longestCut/r.schedule.Window); r.window++ {
				r.prompt(0, normal)
			}
			for range 4 {
				leader := uint64(1 + random.IntN(5))
				defer time.AfterFunc(time.Duration(random.Int64N(int64(3*time.Minute))), func() { r.elect(leader) }).Stop()
			}
			for r.window = first; r.window < first+windows; r.window++ {
				if got := r.result(); got.late.Status != wire.Published || len(got.found()) != proven || got.late.Complete {
					t.Errorf("seed %d, window %d, with %d faults proven: %v", seed, r.window-first, proven, got)
				}
			}
			for r.window = first; r.window < first+windows; r.window++ {
				if got := r.amended(); len(got.found()) != committees || !got.late.Complete {
					t.Errorf("seed %d, window %d, in the end: %v", seed, r.window-first, got)
				}
			}
		})
	}
}
