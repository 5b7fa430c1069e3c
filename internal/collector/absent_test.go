package collector

import (
	"slices"
	"testing"
	"testing/synctest"

	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// loseLine takes L3 from a collector, as a restore does, and restarts it. The cluster has no anchors.
func loseLine(t *testing.T, data string, atLeaving levels) *bench {
	b, rest := newBenchOn(t, data, nil), slices.Delete(names(0, 20), 3, 4)
	b.feedLevels(60, margin(20.5), margin(20.5))
	b.feedLevels(10, margin(20.5), atLeaving)
	b.assign(assignment(0, rest))
	b.feedLevels(3, margin(20.5), nil)
	b.stop()
	b = newBenchWith(t, data, assignment(0, rest), nil)
	b.tell(troubleOf(nil, nil))
	b.feedLevels(3, margin(20.5), nil)
	return b
}

func margin(db float64) levels { return levels{"snr_margin_db": db} }

func TestAFaultyLineThatComesBackAlertsThoughTheClusterHasForgottenIt(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, atLeaving := range []float64{5.5, 20.5} {
		data := t.TempDir()
		synctest.Test(t, func(t *testing.T) {
			b := loseLine(t, data, margin(atLeaving))
			b.tell(troubleOf(nil, l3))
			b.assign(assignment(0, names(0, 20)))
			wantStory(t, b.feedLevels(10, margin(20.5), margin(5.5)), 3, `\?{0,4}A+`)
			b.tell(troubleOf(l3, nil))
			wantStory(t, b.feedLevels(60, margin(20.5), margin(5.5)), 3, `A+`)
			wantStory(t, b.feedLevels(60, margin(20.5), margin(20.5)), 3, `A?\?{0,36}\.+`)
		})
	}
}

func TestALineThatWasAcceptedWhileItWasAwayIsLearntAfresh(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	data := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		b, back := loseLine(t, data, margin(5.5)), assignment(0, names(0, 20))
		back.Accepted = []wire.Acceptance{{Serial: b.now().UnixMilli(), Lines: []string{"L3"}}}
		b.tell(troubleOf(nil, l3))
		b.assign(back)
		wantStory(t, b.feedLevels(60, margin(20.5), margin(5.5)), 3, `\?+\.+`)
	})
}
