package simcluster_test

import (
	"io"
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/audit/simnet"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// A committee loses its reports in an outage, so the missed windows' lists stay open for a minute.
func TestAFollowerGetsLiveListsWhileMissedOnesAreOpen(t *testing.T) {
	lengthy.Test(t)
	followThroughAnOutage(t, true)
}

func TestACommitteeThatDiesInAnOutageDelaysNoLiveListOfAFollower(t *testing.T) {
	lengthy.Test(t)
	followThroughAnOutage(t, false)
}

// followThroughAnOutage has a committee stop as the outage begins, and perhaps return without its reports.
func followThroughAnOutage(t *testing.T, returns bool) {
	simcluster.Run(t, simcluster.Config{Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
		seated, collectors := committees(t, c), c.StartCollectors(simcluster.Faulty())
		time.Sleep(15 * time.Second)
		first := c.Schedule.At(time.Now())
		for _, a := range c.Aggregators[:3] {
			a.Kill()
		}
		for _, name := range seated[0] {
			collectors[name].Stop()
		}
		time.Sleep(time.Minute)
		for _, a := range c.Aggregators[:3] {
			a.Start()
		}
		for _, name := range seated[0] {
			if returns {
				c.StartCollector(name, simcluster.Faulty())
			}
		}
		resumed := time.Now()
		live := c.Schedule.At(time.Now()) + 2
		came := map[int64]time.Time{}
		for late, err := range c.Operator().FollowLate(t.Context(), first) {
			if must.Do(err); !came[late.Number].IsZero() {
				t.Errorf("window %d came twice", late.Number-first)
			}
			if came[late.Number] = time.Now(); late.Number == live+10 && returns || time.Since(resumed) > 6*time.Minute {
				break
			}
		}
		for window := first; window <= live+10; window++ {
			closed := c.Schedule.Close(window)
			due := resumed.Add(max(0, closed.Sub(resumed)) + 5*time.Minute)
			if window >= live {
				due = closed.Add(wire.Deadline)
			}
			if came[window].IsZero() || came[window].After(due) {
				t.Errorf("the list of window %d was due at %v, and came at %v", window-first, due, came[window])
			}
		}
		if took := came[live].Sub(c.Schedule.Close(live)); !came[first].After(came[live]) || returns && len(came) != int(live+11-first) {
			t.Errorf("a live list took %v, the first came %v after it, and %d came in all", took, came[first].Sub(came[live]), len(came))
		}
		if verified := must.Get(c.Operator().Verify(t.Context(), client.VerifyOptions{})); len(verified.Problems) > 0 || verified.LateLists == 0 {
			t.Errorf("%+v", verified)
		}
	})
}

// As in an upgrade, at each phase of a window. One collector is dead.
func TestAStopAndStartOfAllAggregatorsDefersNoWindow(t *testing.T) {
	lengthy.Test(t)
	simcluster.Run(t, simcluster.Config{Collectors: 21, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
		c.StartCollectors(simcluster.Faulty("line-7"))[c.CollectorNames()[0]].Stop()
		time.Sleep(15 * time.Second)
		first := c.Schedule.At(time.Now())
		for range 10 {
			for _, a := range c.Aggregators {
				a.Stop()
			}
			time.Sleep(4 * time.Second)
			for _, a := range c.Aggregators {
				a.Start()
			}
			time.Sleep(27 * time.Second)
		}
		for window := first; window <= c.Schedule.LastClosed(time.Now()); window++ {
			got := must.Get(c.Operator().Summary(t.Context(), window, time.Minute))
			if got.Status != client.Published {
				t.Errorf("window %d: %+v", window-first, got)
			}
			if late := must.Get(c.Operator().Late(t.Context(), window, time.Minute)); got.AlertCount+late.AlertCount != 1 {
				t.Errorf("window %d has %d alerts and %d late ones", window-first, got.AlertCount, late.AlertCount)
			}
		}
	})
}

// Each committee has one weak fault, which three of its seven seats hide. The outage is short, or a minute longer.
func TestAnOutageThatEndsNearADeadlineLosesNoWeakFault(t *testing.T) {
	lengthy.Test(t)
	for _, earlier := range []time.Duration{0, time.Minute} {
		t.Run(earlier.String(), func(t *testing.T) {
			simcluster.Run(t, simcluster.Config{Collectors: 42, PerLine: 7, Lines: 600, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
				seated, weak := committees(t, c), fdr.Report{Lines: []uint32{3}, P: []fdr.P{must.Get(fdr.ParseP(1e-8))}}
				c.StartCollectors(func(name string, _ int64, _ []string) (fdr.Report, bool) {
					if slices.ContainsFunc(seated, func(members []string) bool { return slices.Index(members, name) >= 3 }) {
						return weak, true
					}
					return fdr.Report{}, true
				})
				for ends := 9 * time.Second; ends <= wire.Deadline; ends += time.Second {
					last := c.Schedule.At(time.Now().Add(earlier + 50*time.Second))
					time.Sleep(time.Until(c.Schedule.Close(last).Add(-time.Second - earlier)))
					for _, a := range c.Aggregators[:3] {
						a.Kill()
					}
					time.Sleep(time.Until(c.Schedule.Close(last).Add(ends)))
					for _, a := range c.Aggregators[:3] {
						a.Start()
					}
					for window := last - 1; window <= last+2; window++ {
						set, late := must.Get(c.Operator().Summary(t.Context(), window, time.Minute)), must.Get(c.Operator().Late(t.Context(), window, time.Minute))
						if set.AlertCount+late.AlertCount != len(seated) {
							t.Errorf("if it ends after %v, window %d has %d alerts and %d late ones", ends, window-last, set.AlertCount, late.AlertCount)
						}
					}
				}
			})
		})
	}
}

func TestAFleetThatIsCutOffBeyondTheHorizonLosesNoFault(t *testing.T) {
	lengthy.Test(t)
	simcluster.Run(t, simcluster.Config{Aggregators: 1, Collectors: 3, Lines: mergedLines, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
		c.StartCollectors(storm)
		first, heal := c.Schedule.At(time.Now())+1, c.Network.Cut(simnet.Touching(c.CollectorNames()...))
		time.Sleep(time.Duration(c.Schedule.Horizon()+10) * c.Schedule.Window)
		heal()
		time.Sleep(time.Minute)
		if alerts, final, err := c.Operator().Addendum(t.Context(), first, 0, 0); len(alerts) != mergedLines || !final {
			t.Errorf("%d alerts, final %v: %v", len(alerts), final, err)
		}
	})
}

func TestAnOutageBeyondTheHorizonLosesNoFault(t *testing.T) {
	lengthy.Test(t)
	simcluster.Run(t, simcluster.Config{Aggregators: 3, Collectors: 3, Lines: mergedLines, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
		c.StartCollectors(storm)
		first, windows := c.Schedule.At(time.Now())+1, 2*c.Schedule.Horizon()+20
		for _, a := range c.Aggregators {
			a.Kill()
		}
		time.Sleep(time.Duration(windows) * c.Schedule.Window)
		for _, a := range c.Aggregators {
			a.Start()
		}
		time.Sleep(30 * time.Second)
		expectAlerts(t, c, first, first+windows, mergedLines)
	})
}

func TestAFollowerHasTheAddendaOfACommitteeSoonAfterItIsBack(t *testing.T) {
	lengthy.Test(t)
	simcluster.Run(t, simcluster.Config{Aggregators: 1, Lines: mergedLines, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
		c.StartCollectors(storm)
		time.Sleep(15 * time.Second)
		const windows = 12
		first, heal := c.Schedule.At(time.Now())+1, c.Network.Cut(simnet.Touching(committees(t, c)[0]...))
		recorded := make(chan time.Time, 1)
		time.AfterFunc(time.Until(c.Schedule.Close(first+windows+1)), func() {
			heal()
			for window := first; window < first+windows; window++ {
				_, _, err := c.Operator().Addendum(t.Context(), window, 0, time.Minute)
				must.Do(err)
			}
			recorded <- time.Now()
		})
		lacking := windows
		for late, err := range c.Operator().FollowLateAlerts(t.Context(), first) {
			must.Do(err)
			if late.Addendum && late.Number < first+windows {
				lacking--
			}
			if lacking == 0 {
				break
			}
		}
		came := time.Now()
		if took := came.Sub(<-recorded); took > 2*time.Second {
			t.Errorf("the last came %v after the cluster had it", took)
		}
	})
}
