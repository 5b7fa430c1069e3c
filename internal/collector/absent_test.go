package collector

import (
	"slices"
	"testing"
	"testing/synctest"

	"github.com/quorvet/quorvet/internal/model/wire"
)

// loseLine takes L3 from a collector while it is so far from its baseline, and restarts that.
func loseLine(t *testing.T, data string, shift float64) *bench {
	b, rest := newBenchOn(t, data, nil), assignment(0, slices.Delete(names(0, 20), 3, 4))
	b.poll(warmUp)
	b.shift = map[string]float64{"L3": shift}
	b.poll(5 * window)
	b.assign(rest)
	b.poll(3 * window)
	b.stop()
	b = newBench(t, data, rest)
	b.polled = names(0, 20)
	return b
}

func TestAFaultyLineThatComesBackAlertsThoughTheClusterHasForgottenIt(t *testing.T) {
	for _, shiftAtLeaving := range []float64{-15, 0} {
		data := t.TempDir()
		synctest.Test(t, func(t *testing.T) {
			b := loseLine(t, data, shiftAtLeaving)
			b.tell(troubleOf(nil, l3))
			b.assign(assignment(0, names(0, 20)))
			b.neverPasses(60, -15)
			b.wantLast(l3, nil)
			b.neverAlerts()
		})
	}
}

func TestALineThatWasAcceptedWhileItWasAwayIsLearntAfresh(t *testing.T) {
	data := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		b, back := loseLine(t, data, -15), assignment(0, names(0, 20))
		back.Accepted = []wire.Acceptance{{Serial: b.now().UnixMilli(), Lines: []string{"L3"}}}
		b.tell(troubleOf(nil, l3))
		b.assign(back)
		b.shift = map[string]float64{"L3": -15}
		b.poll(warmUp)
		wantStory(t, b.sent(), 3, `\?+\.+`)
	})
}

func TestALineThatComesBackFromACommitteeThatSeesItWellIsLearntAfresh(t *testing.T) {
	data := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		b := loseLine(t, data, 0)
		staged := *b.currentLineTable().assignment
		staged.Next = &wire.Duty{Epoch: 2, Cut: 1e-3, Lines: names(0, 20)}
		b.tell(troubleOf(nil, nil).Append(2, nil, nil))
		b.assign(&staged)
		b.shift = map[string]float64{"L3": -15}
		b.poll(warmUp)
		b.tell(troubleOf(nil, nil))
		b.assign(assignment(0, names(0, 20)))
		b.poll(2 * window)
		b.wantLast(nil, nil)
	})
}
