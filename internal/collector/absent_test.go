package collector

import (
	"slices"
	"testing"
	"testing/synctest"

	"github.com/quorvet/quorvet/internal/model/wire"
)

// loseFaultyLine takes L3 from a collector while it alerts, and restarts that.
func loseFaultyLine(t *testing.T, data string) *bench {
	b, rest := newBenchOn(t, data, nil), assignment(0, slices.Delete(names(0, 20), 3, 4))
	b.poll(warmUp)
	b.neverPasses(5, -15)
	b.assign(rest)
	b.poll(3 * window)
	b.stop()
	b = newBench(t, data, rest)
	b.polled = names(0, 20)
	return b
}

func TestAFaultyLineThatComesBackAlertsThoughTheClusterHasForgottenIt(t *testing.T) {
	data := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		b := loseFaultyLine(t, data)
		b.tell(troubleOf(nil, l3))
		b.assign(assignment(0, names(0, 20)))
		b.neverPasses(60, -15)
		b.wantLast(l3, nil)
		b.neverAlerts()
	})
}

func TestALineThatWasAcceptedWhileItWasAwayIsLearntAfresh(t *testing.T) {
	data := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		b, back := loseFaultyLine(t, data), assignment(0, names(0, 20))
		back.Accepted = []wire.Acceptance{{Serial: b.now().UnixMilli(), Lines: []string{"L3"}}}
		b.tell(troubleOf(nil, l3))
		b.assign(back)
		b.shift = map[string]float64{"L3": -15}
		b.poll(warmUp)
		wantStory(t, b.sent(), 3, `\?+\.+`)
	})
}
