package window

import (
	"time"

	"github.com/quorvet/quorvet/internal/model/state"
)

// Go shares the cores evenly among goroutines. After an outage, half a dozen of them each have seconds of work on every line
// of the windows that were missed, and the present window would get a sixth of a core. It would be deferred too, and make more such work.
// So all large work that is not for the present window asks between its steps whether it must wait.

const (
	// wayPerLine is how much longer than a lull a set may need the cores to itself.
	wayPerLine = 100 * time.Nanosecond
	// After that the other work has a quarter of each period, since a set may wait for dead collectors for ever. A period takes so long for each line.
	periodPerLine = 25 * time.Nanosecond
)

// HasTheWay reports whether other large work must wait for a set just now. resumed is when the last outage ended, or zero.
func HasTheWay(head *state.Head, now, resumed time.Time) bool {
	if head.Current == nil {
		return false
	}
	schedule, lines := head.Schedule, time.Duration(head.Current.Rule.Lines)
	window := schedule.LastClosed(now.Add(schedule.Lull() / 10))
	if window <= head.Last { // A storm's label takes as long as its set, and the next set waits for it.
		return false
	}
	waited := now.Sub(later(schedule.Close(window), resumed))
	alone := min(schedule.Lull()+lines*wayPerLine, schedule.Window/2)
	period := max(1, lines*periodPerLine)
	return waited < alone || (waited-alone)%period >= period/4 && period >= tallyTick
}
