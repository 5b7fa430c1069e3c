//go:build integration

package admin_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/support/must"
)

// These drills ask when a fault that began before a move still alerts after it.

// A slowMetric is a second metric of every line, polled in every sixth window once it is on.
type slowMetric struct {
	on     atomic.Bool
	broken atomic.Bool // on every fiftieth line
}

func (s *slowMetric) feed(d *detect.Detector, lines []uint32, number int64) {
	if !s.on.Load() || number%6 != 0 {
		return
	}
	metric, _ := d.Metric("slow")
	for position, line := range lines {
		value := 30 + 0.1*rand.New(rand.NewPCG(uint64(line), uint64(number))).NormFloat64()
		if s.broken.Load() && line%50 == 0 {
			value = 0
		}
		d.Observe(position, metric, time.Unix(0, number*int64(window)), value)
	}
}

func collectors(from, to int) (names []string) {
	for id := from; id < to; id++ {
		names = append(names, fmt.Sprint("collector-", id))
	}
	return names
}

// wipe restarts collectors without their baselines, and waits until they have learnt afresh.
func (d *drill) wipe(names ...string) {
	d.stop(names...)
	for _, name := range names {
		must.Do(os.RemoveAll(d.dataOf(name)))
		d.collect(name)
	}
	d.pass(45)
}

// addCommittee enrols and starts five collectors beside five, so that half of the lines move.
func (d *drill) addCommittee() {
	for _, name := range collectors(5, 10) {
		d.run("admin", "enrol", name, "--accept-risks")
	}
	for _, name := range collectors(5, 10) {
		d.collect(name)
	}
}

func (d *drill) latest() *client.Window {
	return d.untilDecided("any window", func(*client.Window) bool { return true })
}

func TestTheLastCollectorsThatKnowAFaultCanBeReplaced(t *testing.T) {
	d := newDrill(t, 200, 5, 5)
	since := d.collapse("line-7")
	d.wipe("collector-0", "collector-1")
	for _, name := range collectors(2, 5) {
		d.run("admin", "replace", name, "new-"+name)
		d.collect("new-" + name)
	}
	d.settle()
	d.pass(50)
	d.sound(since, "line-7")
}

func TestAFaultDuringAnHeirsWarmUpInAWeakenedCommittee(t *testing.T) {
	d := newDrill(t, 200, 5, 5)
	d.lying.Store("collector-0", true)
	d.stop("collector-1")
	d.run("admin", "replace", "collector-4", "heir")
	since := d.collapse("line-7")
	d.collect("heir")
	d.settle()
	d.pass(50)
	d.sound(since, "line-7")
}

// Its committee is then partly new, and only the old members have seen the line healthy.
func TestALineComesBackFaultyDuringARotation(t *testing.T) {
	d := newDrill(t, 450, 39, 13)
	home, _, _ := d.firstEpoch().Position(7)
	before := d.committees()[home].Members
	d.silent.Store("line-7", true)
	d.run("admin", "rotate")
	d.until("more than a step's seats have changed", func(*client.Window) bool {
		return len(slices.DeleteFunc(d.committees()[home].Members, func(m client.Member) bool { return slices.Contains(before, m) })) > 3
	})
	d.faults.Store("line-7", d.now())
	d.silent.Clear()
	since := d.until("it alerts", func(w *client.Window) bool { return alerts(w, "line-7") }).Number
	d.settle()
	d.pass(50)
	d.sound(since, "line-7")
}

func TestALineComesBackFaultyAfterARotation(t *testing.T) {
	d := newDrill(t, 450, 39, 13)
	d.silent.Store("line-7", true)
	d.run("admin", "rotate")
	d.settle()
	d.faults.Store("line-7", d.now())
	d.silent.Clear()
	since := d.until("it alerts", func(w *client.Window) bool { return alerts(w, "line-7") }).Number
	d.pass(50)
	d.sound(since, "line-7")
}

func TestFaultsThatBeginWhileACommitteeIsBlindOutliveAMove(t *testing.T) {
	t.Parallel()
	for name, blind := range map[string]func(*drill) (undo func()){
		"its feeds are down": func(d *drill) func() {
			for _, name := range collectors(0, 5) {
				d.starved.Store(name, true)
			}
			return d.starved.Clear
		},
		"its collectors are down": func(d *drill) func() {
			d.stop(collectors(0, 5)...)
			return func() {
				for _, name := range collectors(0, 5) {
					d.collect(name)
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDrill(t, 400, 5, 5)
			d.addCommittee()
			undo := blind(d)
			var faulty []string
			for id := range 8 {
				faulty = append(faulty, fmt.Sprint("line-", 50*id))
				d.faults.Store(faulty[id], d.now())
			}
			d.pass(120)
			undo()
			since := d.collapse(faulty...)
			d.settle()
			d.pass(50)
			d.sound(since, faulty...)
		})
	}
}

// The new committee has nothing to report yet, and must still hear of the fault while it remembers seeing it.
func TestABriefFaultJustBeforeAMoveBlindsNothing(t *testing.T) {
	d := newDrill(t, 400, 5, 5)
	d.addCommittee()
	first := d.progressUntil("the move is committed", func(p client.ChangeProgress) bool { return p.FirstWindow != 0 }).FirstWindow
	for id := 0; id < 400; id += 50 {
		d.repairs.Store(fmt.Sprint("line-", id), first-19)
		d.faults.Store(fmt.Sprint("line-", id), first-20)
	}
	d.settle()
	d.pass(50)
	if w := must.Get(d.operator.Summary(t.Context(), first-20, 0)); w.AlertCount+w.BlindLines < 8 {
		t.Fatalf("the faults did not show: %+v", w)
	}
	d.sound(first)
}

func TestAMoveWaitsForEveryMetric(t *testing.T) {
	d := newDrill(t, 400, 5, 5)
	d.slow.on.Store(true)
	d.pass(6 * 30)
	d.addCommittee()
	d.progressUntil("the move is committed", func(p client.ChangeProgress) bool { return p.FirstWindow != 0 })
	d.slow.broken.Store(true)
	d.settle()
	d.pass(6 * 30)
	w := d.latest()
	for id := 0; id < 400; id += 50 {
		if !alerts(w, fmt.Sprint("line-", id)) {
			t.Errorf("line-%d does not alert: %v", id, w.Alerts)
		}
	}
	if all := d.committees(); len(all) != 2 || all[1].Lines < 190 {
		t.Errorf("the lines did not move: %+v", all)
	}
}
