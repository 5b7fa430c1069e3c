package collector

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/model/wire"
)

// links reports the links of L2 and L3 for some windows, and returns the reports. L3's is as given.
func (b *bench) links(windows, up int) []wire.Report {
	from := len(b.sent())
	for range windows * int(window/b.every) {
		b.write("link,line=L2 up=1\nlink,line=L3 up=%d", up)
		time.Sleep(b.every)
	}
	return b.sent()[from:]
}

// The cluster decides nothing while L3 fails and is repaired. The collector is new, and so still has the line in doubt.
func TestLateNewsOfAFaultThatWasSeenToBeginBlindsNoLine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, "", assignment(0, names(0, 4)))
		b.tell(troubleOf(nil, nil))
		b.mu.Lock()
		faults, decided := b.faults()
		b.faults = func() (wire.ActiveFaults, int64) { return faults, decided }
		b.mu.Unlock()
		b.links(5, 1)
		wantStory(t, b.links(4, 0), 3, `\.?A+`)
		b.links(20, 1)
		b.tell(troubleOf(l3, nil))
		wantStory(t, b.links(10, 1), 3, `\.+`)
	})
}

// The line was repaired just before the collector met it. A link that goes down cannot be a repair.
func TestAnUnsureLineWithNoBaselinesAlertsAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, "", assignment(0, names(0, 4)))
		b.tell(troubleOf(l3, nil))
		wantStory(t, b.links(5, 1), 3, `\?+`)
		wantStory(t, b.links(3, 0), 3, `AAA`)
	})
}
