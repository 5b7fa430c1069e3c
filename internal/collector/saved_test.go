package collector

import (
	"os"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestBaselinesWithoutTheirDoubtsAreAllInDoubt(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	data := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		meetFaulty(t, data, detect.Low).stop()
		must.Do(os.Remove(disk(data).path(doubtsFile)))
		meetFaulty(t, data, detect.Low)
	})
}

// crashInASave leaves the doubts of a collector's last save with the baselines of the one before.
func crashInASave(b *bench, data string, between func()) {
	b.stop()
	before := must.Get(disk(data).read(baselinesFile))
	between()
	must.Do(b.save())
	must.Do(disk(data).write(baselinesFile, before))
}

func TestACrashBetweenTheFilesOfASaveEndsNoDoubt(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	data := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		b := meetFaulty(t, data, detect.Both)
		crashInASave(b, data, func() {
			b.memory.Accept(acceptingL3(), b.lineTable.index, slices.Repeat([]bool{true}, 20), b.now())
			b.detector.AddLine("another")
		})
		meetFaulty(t, data, detect.Both)
	})
}

func TestACrashBetweenTheFilesOfASaveRaisesNoDoubt(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	data := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		b := newBenchOn(t, data, nil)
		b.poll(warmUp)
		crashInASave(b, data, func() { b.detector.Survey(0)[0].Forget() })
		b = newBenchOn(t, data, nil)
		b.tell(troubleOf(l3, nil))
		b.poll(5 * window)
		b.wantLast(nil, nil)
	})
}

func TestTheDoubtsOfVersion1StillHold(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	data := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		b := newBenchOn(t, data, nil)
		b.tell(troubleOf(nil, b.everyLine())) // So no series is marked as its own, as none was then.
		b.shift, b.cluster.judged = map[string]float64{"L3": -15}, true
		b.poll(warmUp)
		b.stop()
		must.Do(disk(data).write(doubtsFile, []byte(`{"version":1,"untried":["L1"],"doubted":{"L3":{},"L4":{"witness":true}}}`)))
		must.Do(disk(data).write(memoFile, []byte(`{"version":1,"aggregators":[],"accepted":5}`)))
		b = newBench(t, data, acceptingL3())
		b.tell(troubleOf([]uint32{1, 2, 3, 4}, nil))
		b.neverPasses(5, -15)
		b.wantLast(nil, []uint32{1, 3})
	})
}
