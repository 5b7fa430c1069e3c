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

// expectSets wants each of some windows to be published, with so many alerts in its set.
func expectSets(t *testing.T, c *simcluster.Cluster, first, last int64, alerts int) {
	t.Helper()
	reader := c.Operator()
	for window := first; window <= last; window++ {
		if got, err := reader.Summary(t.Context(), window, time.Minute); err != nil || got.Status != client.Published || got.AlertCount != alerts {
			t.Fatalf("window %d of %d is %v with %d alerts, want %d: %v", window-first, last-first+1, got.Status, got.AlertCount, alerts, err)
		}
	}
}

// expectRecovery wants so many alerts of each window from the first until now. Those
// that closed over a cutoff after an outage ended are live, and must have them in their sets.
func expectRecovery(t *testing.T, c *simcluster.Cluster, first int64, ended time.Time, alerts int) {
	t.Helper()
	live, last := liveWindows(c, ended)
	expectAlerts(t, c, first, live-1, alerts)
	expectSets(t, c, live, last, alerts)
}

// expectRecoveryAfterACut is expectRecovery for an outage in which collectors could not reach their owners.
func expectRecoveryAfterACut(t *testing.T, c *simcluster.Cluster, first int64, ended time.Time, alerts int) {
	t.Helper()
	live, last := liveWindows(c, ended)
	expectAlertsAfterACut(t, c, first, live-1, alerts)
	expectSets(t, c, live, last, alerts)
}

func liveWindows(c *simcluster.Cluster, outageEnded time.Time) (first, last int64) {
	first = c.Schedule.At(outageEnded.Add(wire.Cutoff))
	return first, max(first, c.Schedule.LastClosed(time.Now()))
}

// expectAlerts wants each of some windows to have so many alerts, in its set or its late list. It waits for no list to end.
func expectAlerts(t *testing.T, c *simcluster.Cluster, first, last int64, alerts int) {
	t.Helper()
	expectListed(t, c, first, last, alerts, false)
}

// expectAlertsAfterACut also counts the addendum of a list that was on time, since that could not wait for collectors that were cut off.
func expectAlertsAfterACut(t *testing.T, c *simcluster.Cluster, first, last int64, alerts int) {
	t.Helper()
	expectListed(t, c, first, last, alerts, true)
}

func expectListed(t *testing.T, c *simcluster.Cluster, first, last int64, alerts int, addendumCounts bool) {
	t.Helper()
	reader := c.Operator()
	for window := first; window <= last; window++ {
		got, err := reader.Summary(t.Context(), window, time.Minute)
		var late []client.Alert
		if err == nil && got.AlertCount < alerts {
			late, _, err = reader.LateSoFar(t.Context(), window, alerts-got.AlertCount-1, 30*time.Second)
		}
		lacking := alerts - got.AlertCount - len(late)
		mayBeAdded := addendumCounts && err == nil && lacking > 0
		if mayBeAdded && must.Get(reader.Late(t.Context(), window, 0)).Status == client.Published {
			var added []client.Alert
			added, _, err = reader.Addendum(t.Context(), window, lacking-1, 30*time.Second)
			late = append(late, added...)
		}
		if err != nil || got.AlertCount+len(late) != alerts {
			t.Fatalf("window %d of %d has %d alerts and %d late ones, want %d: %v", window-first, last-first+1, got.AlertCount, len(late), alerts, err)
		}
	}
}

// committees returns the names of each one's collectors.
func committees(t *testing.T, c *simcluster.Cluster) (all [][]string) {
	for committee, err := range c.Operator().Committees(t.Context()) {
		must.Do(err)
		var names []string
		for _, member := range committee.Members {
			names = append(names, member.Name)
		}
		all = append(all, names)
	}
	return all
}

// One committee's lines are all faulty, so its reports of the outage are more than an aggregator will hold.
func TestABacklogThatOutgrowsItsAllowanceLosesNoFault(t *testing.T) {
	lengthy.Test(t)
	const lines = 3500
	for name, scene := range map[string]struct {
		// dead is how many collectors of another committee stop. Two keep every late list open.
		dead   int
		outage time.Duration
		fail   func(*simcluster.Aggregator) (undo func())
	}{
		"behind an open list": {2, 70 * time.Second, func(a *simcluster.Aggregator) func() { a.Kill(); return a.Start }},
		"while disks stall": {0, 150 * time.Second, func(a *simcluster.Aggregator) func() {
			a.SetSyncTime(time.Hour)
			return func() { a.SetSyncTime(0) }
		}},
	} {
		t.Run(name, func(t *testing.T) {
			simcluster.Run(t, simcluster.Config{Lines: 3 * lines, Window: time.Second, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
				seated := committees(t, c)
				collectors := c.StartCollectors(func(collector string, _ int64, own []string) (report fdr.Report, send bool) {
					if slices.Contains(seated[0], collector) {
						for position := range uint32(len(own)) {
							report.Lines, report.P = append(report.Lines, position), append(report.P, fdr.Strong)
						}
					}
					return report, true
				})
				time.Sleep(5 * time.Second)
				for _, name := range seated[1][:scene.dead] {
					collectors[name].Stop()
				}
				leader, first := c.Leader(), c.Schedule.At(time.Now())
				var undos []func()
				for i := range 3 {
					undos = append(undos, scene.fail(c.Aggregators[(leader+1+i)%5]))
				}
				time.Sleep(scene.outage)
				for _, undo := range undos {
					undo()
				}
				expectRecovery(t, c, first, time.Now(), lines)
			})
		})
	}
}

// The liar floods the windows of the outage's start or of its end, which fills its allowance, and withholds the rest.
func TestALiarWithAFullAllowanceHoldsNoBacklog(t *testing.T) {
	lengthy.Test(t)
	for name, floods := range map[string][2]int64{"oldest": {0, 45}, "newest": {85, 130}} {
		t.Run(name, func(t *testing.T) {
			simcluster.Run(t, simcluster.Config{Collectors: 3, Lines: 3500, Window: time.Second, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
				liar, honest, first := c.CollectorNames()[0], simcluster.Faulty("line-7"), c.Schedule.At(time.Now())+5
				c.StartCollectors(func(collector string, window int64, own []string) (fdr.Report, bool) {
					if collector != liar {
						return honest(collector, window, own)
					}
					var flood fdr.Report
					for position := range uint32(len(own)) {
						flood.Lines, flood.P = append(flood.Lines, position), append(flood.P, fdr.Strong)
					}
					return flood, floods[0] <= window-first && window-first < floods[1]
				})
				time.Sleep(time.Until(c.Schedule.Start(first)))
				heals := []func(){c.Isolate(0, 1), c.Isolate(2, 3)}
				time.Sleep(130 * time.Second)
				heals[0]()
				heals[1]()
				healed := time.Now()
				if expectAlerts(t, c, first, c.Schedule.At(healed), 1); time.Since(healed) > 16*time.Second {
					t.Errorf("the backlog took %v", time.Since(healed))
				}
			})
		})
	}
}

// A cluster that starts so long after its last window doubts its clocks at first, and takes no reports meanwhile.
func TestAStartAfterFiveMinutesLosesNoBacklog(t *testing.T) {
	lengthy.Test(t)
	config := simcluster.Config{Aggregators: 3, Network: simnet.Conditions{RoundTrip: 30 * time.Millisecond}, Log: io.Discard}
	simcluster.Run(t, config, func(t *testing.T, c *simcluster.Cluster) {
		c.StartCollectors(simcluster.Faulty("line-7"))
		time.Sleep(15 * time.Second)
		first := c.Schedule.At(time.Now())
		for _, a := range c.Aggregators {
			a.Stop()
		}
		time.Sleep(310 * time.Second)
		heal := c.Network.Cut(simnet.Touching(c.CollectorNames()...)) // Until a moment after that.
		for _, a := range c.Aggregators {
			a.Start()
		}
		time.Sleep(23 * time.Second)
		heal()
		expectRecoveryAfterACut(t, c, first, time.Now(), 1)
	})
}

// One honest collector is slow, and one liar says that all is well. The other honest one loses power, along with the first owner.
func TestAClearFaultOutlivesACollectorAndItsOwner(t *testing.T) {
	lengthy.Test(t)
	simcluster.Run(t, simcluster.Config{Collectors: 3, Lines: 10, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
		names, honest := c.CollectorNames(), simcluster.Faulty("line-7")
		collectors := c.StartCollectors(func(collector string, window int64, lines []string) (fdr.Report, bool) {
			switch collector {
			case names[0]:
				return fdr.Report{}, true
			case names[1]:
				time.Sleep(3 * time.Second)
			}
			return honest(collector, window, lines)
		})
		window := c.Schedule.At(time.Now()) + 2
		time.Sleep(time.Until(c.Schedule.Close(window).Add(time.Second)))
		first := collectors[names[2]].Assignment().Aggregators[0]
		c.Network.Cut(simnet.Touching(names[2]))
		c.Aggregators[slices.IndexFunc(c.Aggregators, func(a *simcluster.Aggregator) bool { return a.Address == first })].Kill()
		if late := must.Get(c.Operator().Late(t.Context(), window, 30*time.Second)); len(late.Alerts) != 1 {
			t.Errorf("%+v", late)
		}
		said := must.Get(c.Operator().Evidence(t.Context(), "line-7", window)).Testimonies
		if len(said) != 3 || slices.ContainsFunc(said, func(s client.Testimony) bool { return s.Verdict == "missing" }) {
			t.Errorf("the evidence is %+v", said)
		}
	})
}

// One collector of three is dead, so every aggregator asks for each window of the backlog at once.
func TestRequestsForAStormsBacklogClogNoLink(t *testing.T) {
	lengthy.Test(t)
	const lines = 3500
	simcluster.Run(t, simcluster.Config{Collectors: 3, Lines: lines, Window: 2 * time.Second, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
		collectors := c.StartCollectors(func(_ string, _ int64, own []string) (report fdr.Report, send bool) {
			for position := range uint32(len(own)) {
				report.Lines, report.P = append(report.Lines, position), append(report.P, fdr.Strong)
			}
			return report, true
		})
		collectors[committees(t, c)[0][0]].Stop()
		time.Sleep(5 * time.Second)
		first := c.Schedule.At(time.Now())
		for _, a := range c.Aggregators[:3] {
			a.Kill()
		}
		time.Sleep(275 * time.Second)
		for _, a := range c.Aggregators[:3] {
			a.Start()
		}
		ended := time.Now()
		time.Sleep(time.Minute)
		expectRecovery(t, c, first, ended, lines)
	})
}
