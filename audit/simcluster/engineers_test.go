package simcluster_test

import (
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/audit/simnet"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestAWindowsEvidenceOutlastsARelease(t *testing.T) {
	simcluster.Run(t, simcluster.Config{Aggregators: 3, Collectors: 3}, func(t *testing.T, c *simcluster.Cluster) {
		c.StartCollectors(simcluster.Faulty())
		operator, ctx := c.Operator(), t.Context()
		must.Get(operator.Quarantine(ctx, client.QuarantineRequest{Collectors: []string{"collector-0"}}))
		time.Sleep(21 * time.Second)
		before := must.Get(operator.Evidence(ctx, "line-0", client.FromLatest))
		before.Sources = 0 // That count is of the present, so a window that is asked for by number has none.
		must.Get(operator.Release(ctx, "collector-0"))
		if after := must.Get(operator.Evidence(ctx, "line-0", before.Window)); before.Testimonies[2].Verdict != "quarantined" || !reflect.DeepEqual(before, after) {
			t.Errorf("it was %v, and then %v", before, after)
		}
	})
}

// Two of five see a port fail, and a liar never reports, so its lines are always undecided. Then a third sees it, late.
func TestUndecidedLinesPageOnlyOnceALateReportMakesThemFaults(t *testing.T) {
	lengthy.Test(t)
	config := simcluster.Config{Collectors: 5, PerLine: 5, Network: simnet.Conditions{RoundTrip: 30 * time.Millisecond}}
	simcluster.Run(t, config, func(t *testing.T, c *simcluster.Cluster) {
		var port []string
		for line := range 48 {
			port = append(port, fmt.Sprint("line-", line))
		}
		split := c.Schedule.LastClosed(time.Now()) + 6
		faulty, sent := split+8, make(chan time.Time, 1)
		c.StartCollectors(func(name string, window int64, lines []string) (fdr.Report, bool) {
			switch {
			case window < split || name == "collector-3":
				return fdr.Report{}, true
			case name == "collector-4" || name == "collector-2" && window != faulty:
				return fdr.Report{}, name == "collector-2"
			case name == "collector-2":
				time.Sleep(4 * time.Second)
				sent <- time.Now()
			}
			return simcluster.Faulty(port...)(name, window, lines)
		})
		reported := <-sent
		if undecided := must.Get(c.Operator().Set(t.Context(), faulty-1, 0)).UndecidedLines; undecided != len(port) || len(c.Alertmanager.Firing()) > 0 {
			t.Fatalf("with %d lines undecided, these fire: %v", undecided, c.Alertmanager.Firing())
		}
		time.Sleep(time.Until(reported.Add(500 * time.Millisecond)))
		firing := c.Alertmanager.Firing()
		if len(firing) != 2 || !slices.ContainsFunc(firing, func(a simcluster.Alert) bool { return a.Labels["severity"] == "critical" }) || firing[0].Annotations["window"] != fmt.Sprint(faulty) {
			t.Fatalf("half a second after the report, these fire: %v", firing)
		}
		t.Logf("it paged %v after the report", firing[0].UpdatedAt.Sub(reported))
		if said := must.Get(c.Operator().Evidence(t.Context(), port[0], faulty)).Testimonies; said[2].Verdict != "outlier" {
			t.Errorf("the evidence lacks the late report: %v", said)
		}
	})
}

// Collector 0 is honest and 1 floods, and neither can reach the aggregator that most report to. 2 is slow, and 3 is dead.
func TestSuspectsAreJudgedOnAllTheirReportsWhereverAndHoweverLateTheyCame(t *testing.T) {
	lengthy.Test(t)
	config := simcluster.Config{Aggregators: 3, Collectors: 9, PerLine: 9, Window: 5 * time.Second}
	simcluster.Run(t, config, func(t *testing.T, c *simcluster.Cluster) {
		first := int(placement.Owners(0, []uint64{1, 2, 3})[0]) - 1
		c.Network.Cut(simnet.Between([]string{"collector-0", "collector-1"}, simcluster.Hosts(first)))
		c.StartCollectors(func(name string, window int64, lines []string) (fdr.Report, bool) {
			switch name {
			case "collector-1":
				return simcluster.Faulty(lines...)(name, window, lines)
			case "collector-2":
				time.Sleep(4 * time.Second)
			}
			return fdr.Report{}, name != "collector-3"
		})
		time.Sleep(36 * c.Schedule.Window)
		if named := suspectsOf(t, c); !slices.Equal(named, []string{"collector-1 flooding", "collector-3 withholding"}) {
			t.Errorf("named %q", named)
		}
	})
}

// A window is scored at its cutoff, by when many short ones have been decided.
func TestSuspectsAreNamedUnderShortWindows(t *testing.T) {
	lengthy.Test(t)
	config := simcluster.Config{Aggregators: 3, Collectors: 9, PerLine: 9, Window: 250 * time.Millisecond}
	simcluster.Run(t, config, func(t *testing.T, c *simcluster.Cluster) {
		c.StartCollectors(func(name string, window int64, lines []string) (fdr.Report, bool) {
			if name == "collector-1" {
				return simcluster.Faulty(lines...)(name, window, lines)
			}
			return fdr.Report{}, name != "collector-3"
		})
		time.Sleep(30 * time.Second)
		if named := suspectsOf(t, c); !slices.Equal(named, []string{"collector-1 flooding", "collector-3 withholding"}) {
			t.Errorf("named %q", named)
		}
	})
}

func suspectsOf(t *testing.T, c *simcluster.Cluster) (named []string) {
	for suspect, err := range c.Operator().Suspects(t.Context()) {
		must.Do(err)
		named = append(named, suspect.Collector+" "+suspect.Behaviour)
	}
	return named
}
