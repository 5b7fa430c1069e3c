package incident_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

var stories = flag.Uint64("stories", 60, "how many random stories of a town to tell")

// condition is what a line's polls find.
type condition int

const (
	well condition = iota
	faulty
	dark
	faultyUnseen // It is undecided, and its alerts come 8 windows late.
)

// town is a scene in which whole ports change their condition, and silences come and go.
type town struct {
	*scene
	random *rand.Rand
	poll   int
	ports  [40]struct {
		condition
		since int64
	}
	shown     [640]condition
	undecided map[int64][]uint32
	story     []string
}

func (w *town) stir() {
	if w.random.IntN(12) == 0 {
		size := []int{1, 1, 1, 2, 4, 8, 20}[w.random.IntN(7)]
		first, now := w.random.IntN(len(w.ports)/size)*size, []condition{well, well, well, well, faulty, faulty, faulty, dark, faultyUnseen}[w.random.IntN(9)]
		for p := first; p < first+size; p++ {
			if w.ports[p].condition != now {
				w.ports[p].condition, w.ports[p].since = now, w.window
			}
		}
		w.story = append(w.story, fmt.Sprintf("%d: %d ports from %d are %d", w.window, size, first, now))
	}
	if w.random.IntN(30) == 0 {
		w.silences = nil
		for range w.random.IntN(4) {
			at := incident.Place{Node: fmt.Sprint("olt-", w.random.IntN(6)), Port: []string{"", "p1"}[w.random.IntN(2)]}
			w.silences, w.story = append(w.silences, silenceOf(at)...), append(w.story, fmt.Sprint(w.window, ": ", at))
		}
	}
}

func (w *town) playOne() {
	var lines [4][]uint32
	for line := range w.shown {
		if (int(w.window)+7*line)%w.poll == 0 {
			w.shown[line] = w.ports[line/16].condition
		}
		lines[w.shown[line]] = append(lines[w.shown[line]], uint32(line))
	}
	w.play(1, seen{clear: lines[faulty], blind: lines[dark], undecided: lines[faultyUnseen]})
	w.undecided[w.window] = lines[faultyUnseen]
	w.late(w.window-8, w.undecided[w.window-8])
}

// paged reports whether a page holds some of a port. Its last few lines may show too late to join, and get a warning.
// A blind one may wait while a fault in its place does.
func (w *town) paged(port int) bool {
	lines := 0
	for _, i := range w.saved {
		waits := func(other saved) bool { return i.Kind == incident.Blind && other.Paging() && other.Scope == i.Scope }
		if i.Lines > 0 && (i.Paging() || slices.ContainsFunc(w.saved, waits)) {
			lines += len(slices.DeleteFunc(slices.Clone(i.Members), func(line uint32) bool { return int(line)/16 != port }))
		}
	}
	return lines > 0
}

// A silenced port counts too, or it would not page when its silence ends.
func TestWhateverIsSilencedADeadPortIsInAPageAndEveryIncidentEnds(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for seed := range *stories {
		w := town{scene: newTown(t), random: rand.New(rand.NewPCG(seed, 5)), poll: []int{1, 6, 30}[seed%3], undecided: map[int64][]uint32{}}
		w.play(40, seen{})
	story:
		for range 400 {
			w.stir()
			w.playOne()
			for p, port := range w.ports {
				if port.condition != well && w.window-port.since == int64(w.poll+12) && !w.paged(p) {
					t.Errorf("seed %d, window %d: port %d has no page: %q\n%q", seed, w.window, p, w.titles(), w.story)
					break story
				}
			}
		}
		if w.play(800, seen{}); slices.ContainsFunc(w.saved, func(i saved) bool { return i.State.Live() }) {
			t.Errorf("seed %d: once all is well, the incidents are %q", seed, w.titles())
		}
	}
}
