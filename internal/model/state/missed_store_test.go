package state_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/state"
)

func TestOpenWindowsOutlastARestartAfterAnyCommand(t *testing.T) {
	r, random := newChain(t, 100), rand.New(rand.NewPCG(1, 2))
	for step := range 300 {
		switch h, act := r.Head(), random.IntN(7); {
		case act == 0 || len(h.Missed) == 0:
			r.Must(t, deferThrough(h.Last+1+random.Int64N(4)))
		case act == 1:
			leaveOpen(t, r, 1)
		case act == 2:
			r.Must(t, &state.Miss{Window: h.Open[random.IntN(len(h.Open))]})
		case act == 3:
			r.Must(t, state.NewNarrow(h.Missed[random.IntN(len(h.Missed))].Window, []uint32{random.Uint32N(3)}))
		default:
			window := h.Open[random.IntN(len(h.Open))]
			for live := range h.LiveLists {
				window = min(window, live)
			}
			last := &state.Extend{Late: *finalAfter(window, time.Minute)}
			var awaited []uint32
			if entry, _ := h.FindMissed(window); act == 4 && !entry.Addendum {
				last.Complete, awaited = false, []uint32{0}
			}
			r.Must(t, state.NewConclude(last, awaited))
		}
		if got, want := fmt.Sprint(r.Restarted(t).Head().Chain), fmt.Sprint(r.Head().Chain); got != want {
			t.Fatalf("after step %d, a restart has %s, want %s", step, got, want)
		}
	}
}
