package collector

import (
	"testing"
	"testing/synctest"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

func TestANewConfigPassesNoFaultWhateverTheLastWindowShowed(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	a := assignment(0, names(0, 20))
	for name, stop := range map[string]func(b *bench, data string){
		"the poller stops first": func(b *bench, _ string) {
			b.neverPasses(5, -15)
			b.polled = nil
			b.poll(3 * window)
			b.stop()
		},
		"a short run comes between": func(b *bench, data string) {
			b.neverPasses(5, -15)
			b.stop()
			newBenchFor(b.t, data, a, detect.Low).stop()
		},
		"the last save is older than the fault": func(b *bench, _ string) { b.stop() },
	} {
		t.Run(name, func(t *testing.T) {
			data := t.TempDir()
			synctest.Test(t, func(t *testing.T) {
				b := newBenchFor(t, data, a, detect.Low)
				b.poll(warmUp)
				stop(b, data)
				newBenchFor(t, data, a, unheard).stop()
				meetShelved(t, data)
			})
		})
	}
}

// returnAfterAcceptance stops a collector while L3 is well, and starts it once L3 has been accepted.
func returnAfterAcceptance(t *testing.T, data string) *bench {
	a := assignment(0, names(0, 20))
	b := newBench(t, data, a)
	b.poll(warmUp)
	b.stop()
	a.Accepted = []wire.Acceptance{{Serial: 5, Lines: []string{"L3"}}}
	return newBench(t, data, a)
}

func TestCatchesUpOnTheAcceptanceOfAChangeThatItNeverSaw(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	data := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		b := returnAfterAcceptance(t, data)
		b.tell(troubleOf(nil, nil))
		b.broken = "L3"
		b.poll(warmUp)
		b.wantLast(nil, nil)
	})
}

func TestCatchingUpOnAnAcceptanceHidesNoLaterFault(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	data := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		b := returnAfterAcceptance(t, data)
		b.tell(troubleOf(l3, nil))
		b.neverPasses(warmUp/window, -15)
	})
}
