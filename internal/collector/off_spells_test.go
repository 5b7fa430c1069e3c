package collector

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// After an outage of the cluster, the leader asks this before it pages for lines that had stopped answering in it.
func TestAPowerCutIsRememberedThroughAnotherAndARestart(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	data := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		b, wasOff := newBench(t, data, assignment(0, names(0, 1))), map[int64]bool{}
		for _, state := range []string{"online", "dying-gasp", "online", "dying-gasp", "online"} {
			b.send(25, always(fmt.Sprintf(`onu,x=1 state="%s"`, state)))
			wasOff[b.sent()[len(b.sent())-10].Window] = state != "online"
		}
		for _, run := range []string{"first", "second"} {
			for window, want := range wasOff {
				if got := len(b.reasons.find(window, wire.PowerSubject+"L0")) > 0; got != want {
					t.Errorf("the %s run says that it is %v that the line was off in window %d", run, got, window)
				}
			}
			b.stop()
			b = newBench(t, data, assignment(0, names(0, 1)))
		}
	})
}
