//go:build integration

package simcluster_test

import (
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/audit/simnet"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/support/must"
)

// pastADay is enough old windows to fill a shelf, and to be taken down in several steps.
const pastADay = 600

// One committee comes back three minutes after the others, so every list of the backlog is open at once.
func TestTheLongestBacklogLosesNoFaultAndHoldsNoWindow(t *testing.T) {
	simcluster.Run(t, simcluster.Config{Aggregators: 3, Lines: mergedLines, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
		c.StartCollectors(storm)
		slow, first := committees(t, c)[0], c.Schedule.At(time.Now())+1
		for _, a := range c.Aggregators {
			a.Kill()
		}
		time.Sleep(time.Duration(c.Schedule.ReportLife()+pastADay) * c.Schedule.Window)
		time.AfterFunc(3*time.Minute, c.Network.Cut(simnet.Touching(slow...)))
		for _, a := range c.Aggregators {
			a.Start()
		}
		live := c.Schedule.At(time.Now()) + 3 // After so long, voters first doubt their clocks for 20 s.
		time.Sleep(4 * time.Minute)
		if got := must.Get(c.Operator().Window(t.Context(), live)); got.Status != client.Published || got.LatencyMS > 3000 {
			t.Errorf("the first live window is %v after %d ms", got.Status, got.LatencyMS)
		}
		expectAlertsAfterACut(t, c, first, live, mergedLines)
	})
}

func TestACommitteeThatIsCutOffBeyondTheHorizonLosesNoFault(t *testing.T) {
	for _, windows := range []int64{90, 200} {
		t.Run(fmt.Sprint(windows), func(t *testing.T) {
			elects := windows == 90
			simcluster.Run(t, simcluster.Config{Aggregators: map[bool]int{false: 1, true: 3}[elects], Lines: mergedLines, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
				first, heal := cutOffACommittee(t, c)
				time.Sleep(time.Duration(windows) * c.Schedule.Window)
				if elects {
					c.Aggregators[c.Leader()].Kill()
					time.Sleep(2 * time.Minute)
				}
				expectLateStatus(t, c, client.Published)
				last := c.Schedule.LastClosed(time.Now())
				heal()
				time.Sleep(time.Minute)
				for window := first; window <= last; window++ {
					if found := recordedFaults(t, c, window); found != mergedLines {
						t.Fatalf("%d of %d faults are recorded in window %d", found, mergedLines, window-first)
					}
				}
			})
		})
	}
}

// Each window has an edit, for over two horizons. A few retire lines of the committee that is cut off. Then the aggregator restarts.
func TestFrequentEditsDoNotShortenTheWaitForACommitteeThatIsCutOff(t *testing.T) {
	simcluster.Run(t, simcluster.Config{Aggregators: 1, Lines: mergedLines, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
		first, heal := cutOffACommittee(t, c)
		blind := must.Get(c.Operator().Blind(t.Context(), first+1))
		for i := range 2*c.Schedule.Horizon() + 10 {
			edit := client.InventoryEdit{Put: []client.LinePut{{Line: fmt.Sprint("new-", i)}}}
			if i > 0 {
				edit.Retire = []string{fmt.Sprint("new-", i-1)}
			}
			if i%60 == 5 {
				edit.Retire = append(edit.Retire, blind.Lines[i/60])
			}
			must.Get(c.Operator().EditInventory(t.Context(), edit))
			time.Sleep(c.Schedule.Window)
		}
		c.Aggregators[0].Kill()
		c.Aggregators[0].Start()
		time.Sleep(time.Minute)
		last := c.Schedule.LastClosed(time.Now())
		heal()
		time.Sleep(time.Minute)
		expectFaultsOf(t, c, blind.Lines, first+1, last)
	})
}

// Lines are retired 50 windows apart, so that the committee forgets its list from before the cut.
func TestNothingDuringACutLosesTheFaultsOfLinesRetiredInIt(t *testing.T) {
	for name, scene := range map[string]struct {
		mergers                  int
		move, restore, restarted bool
	}{
		"a move":                     {move: true},
		"a restart amid the backlog": {restarted: true},
		"and mergers, a restore, and a restart amid the backlog": {mergers: 3, move: true, restore: true, restarted: true},
	} {
		t.Run(name, func(t *testing.T) {
			config := simcluster.Config{Aggregators: 1, Mergers: scene.mergers, Lines: mergedLines, Network: simnet.Conditions{RoundTrip: 30 * time.Millisecond}, Log: io.Discard}
			simcluster.Run(t, config, func(t *testing.T, c *simcluster.Cluster) {
				first, heal := cutOffACommittee(t, c)
				blind := must.Get(c.Operator().Blind(t.Context(), first+1)).Lines
				if scene.move {
					must.Get(c.Operator().Change(t.Context(), client.ChangeRequest{Rotate: true, WarmUpMS: 20_000, AcceptRisks: true}))
				}
				for _, line := range blind[:4] {
					time.Sleep(50 * c.Schedule.Window)
					must.Get(c.Operator().EditInventory(t.Context(), client.InventoryEdit{Retire: []string{line}}))
				}
				if scene.restore {
					backUp(t, c)()
				}
				time.Sleep(time.Minute)
				last := c.Schedule.LastClosed(time.Now())
				heal()
				if scene.restarted {
					for final := false; !final; time.Sleep(10 * time.Millisecond) {
						_, final, _ = c.Operator().Addendum(t.Context(), first+70, 0, 0)
					}
					for _, a := range c.Aggregators {
						a.Kill()
						a.Start()
					}
				}
				time.Sleep(2 * time.Minute)
				expectFaultsOf(t, c, blind, first+1, last-10)
			})
		})
	}
}

// expectFaultsOf wants each window to end with the faults of those of some lines that it left undecided.
func expectFaultsOf(t *testing.T, c *simcluster.Cluster, lines []string, first, last int64) {
	t.Helper()
	for window := first; window <= last; window++ {
		undecided := must.Get(c.Operator().Undecided(t.Context(), window)).Lines
		known := slices.DeleteFunc(undecided, func(line string) bool { return !slices.Contains(lines, line) })
		added, final, err := c.Operator().Addendum(t.Context(), window, 0, 0)
		added = append(added, must.Get(c.Operator().Late(t.Context(), window, 0)).Alerts...)
		lost := slices.DeleteFunc(slices.Clone(known), func(line string) bool {
			return slices.ContainsFunc(added, func(a client.Alert) bool { return a.Line == line })
		})
		if len(lost) > 0 || len(known) < len(lines)-4 || !final {
			t.Fatalf("window %d, final %v, lacks the faults of %v, of %d: %v", window-first, final, lost, len(known), err)
		}
	}
}

func TestARestoreLosesNoFaultThatAnAddendumAwaits(t *testing.T) {
	for name, scene := range map[string]struct {
		mergers, restores int
		age               time.Duration // of the backup
		edits             bool
	}{
		"at once": {restores: 1}, "twice": {restores: 2}, "beyond the horizon": {restores: 1, age: 10 * time.Minute},
		"mergers and edits": {restores: 1, mergers: 3, edits: true, age: time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			simcluster.Run(t, simcluster.Config{Aggregators: firstMerger, Mergers: scene.mergers, Lines: mergedLines, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
				first, heal := cutOffACommittee(t, c)
				edit := func(retired ...string) {
					if scene.edits {
						must.Get(c.Operator().EditInventory(t.Context(), client.InventoryEdit{Retire: retired}))
					}
					time.Sleep(scene.age)
				}
				for range scene.restores {
					if scene.edits {
						edit("line-1", "line-2", "line-3", "line-4")
					}
					restore := backUp(t, c)
					edit("line-5", "line-6", "line-7", "line-8")
					restore()
					time.Sleep(scene.age + time.Duration(scene.restores-1)*time.Minute)
				}
				heal()
				time.Sleep(time.Minute)
				for window := first; window < first+4; window++ {
					if found := recordedFaults(t, c, window); found != mergedLines {
						t.Errorf("%d of %d faults are recorded in window %d", found, mergedLines, window-first)
					}
				}
			})
		})
	}
}

// cutOffACommittee starts a storm, and returns after the first minute of the cut.
func cutOffACommittee(t *testing.T, c *simcluster.Cluster) (first int64, heal func()) {
	c.StartCollectors(storm)
	time.Sleep(15 * time.Second)
	first, heal = c.Schedule.At(time.Now()), c.Network.Cut(simnet.Touching(committees(t, c)[0]...))
	time.Sleep(time.Minute)
	return first, heal
}

// recordedFaults takes a window of a storm, which must have ended, and must at least admit a loss.
func recordedFaults(t *testing.T, c *simcluster.Cluster, window int64) int {
	t.Helper()
	late := must.Get(c.Operator().Late(t.Context(), window, time.Minute))
	added, final, err := c.Operator().Addendum(t.Context(), window, 0, 0)
	found := must.Get(c.Operator().Window(t.Context(), window)).AlertCount + late.AlertCount + len(added)
	if !final || found < mergedLines && late.Complete {
		t.Fatalf("the list is %+v, and its addendum final %v: %v", late, final, err)
	}
	return found
}

// A hold restarts the horizon as an outage does, although the cluster keeps its leader.
func TestACommitteeThatIsCutOffThroughFullOrStalledDisksLosesNoFault(t *testing.T) {
	for name, hold := range map[string]func(a *simcluster.Aggregator, on bool){
		"full": func(a *simcluster.Aggregator, on bool) {
			a.SetFree(map[bool]int64{true: 30 * mib, false: simcluster.DiskBytes}[on])
		},
		"stalled": func(a *simcluster.Aggregator, on bool) { a.SetSyncTime(map[bool]time.Duration{true: time.Hour}[on]) },
	} {
		t.Run(name, func(t *testing.T) {
			simcluster.Run(t, simcluster.Config{Aggregators: 3, Lines: mergedLines, Window: 3 * time.Second, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
				first, heal := cutOffACommittee(t, c)
				leader := c.Leader()
				for _, phase := range []struct {
					on    bool
					lasts time.Duration
				}{{true, 6 * time.Minute}, {false, 90 * time.Second}} {
					hold(c.Aggregators[(leader+1)%3], phase.on)
					hold(c.Aggregators[(leader+2)%3], phase.on)
					time.Sleep(phase.lasts)
				}
				last := c.Schedule.LastClosed(time.Now())
				heal()
				time.Sleep(2 * time.Minute)
				for window := first; window <= last; window++ {
					if found := recordedFaults(t, c, window); found != mergedLines {
						t.Fatalf("%d of %d faults are recorded in window %d", found, mergedLines, window-first)
					}
				}
			})
		})
	}
}

// Three of five members are cut off, and two of those are quarantined meanwhile. The fault is over long before the cut is.
func TestQuarantiningSilentMembersEndsNoWaitForTheirCommittee(t *testing.T) {
	simcluster.Run(t, simcluster.Config{Aggregators: 1, Collectors: 5, PerLine: 5, Lines: 10, Window: 3 * time.Second, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
		faulty := c.Schedule.At(time.Now().Add(time.Minute))
		c.StartCollectors(func(collector string, window int64, lines []string) (fdr.Report, bool) {
			return simcluster.Faulty(map[bool]string{true: "line-7"}[window == faulty])(collector, window, lines)
		})
		time.Sleep(15 * time.Second)
		silent := c.CollectorNames()[:3]
		heal := c.Network.Cut(simnet.Touching(silent...))
		must.Get(c.Operator().Quarantine(t.Context(), client.QuarantineRequest{Collectors: silent[:2]}))
		time.Sleep(8 * time.Minute)
		must.Get(c.Operator().Release(t.Context(), silent[:2]...))
		heal()
		time.Sleep(2 * time.Minute)
		expectAlertsAfterACut(t, c, faulty, faulty, 1)
	})
}
