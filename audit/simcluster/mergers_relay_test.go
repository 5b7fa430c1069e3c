package simcluster_test

import (
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// oneMergedCommittee has a voter to which no collector is linked.
var oneMergedCommittee = simcluster.Config{Aggregators: 1, Mergers: 5, Collectors: 5, PerLine: 5, Lines: 400, Log: io.Discard}

func TestAnAddressReachesCollectorsThroughAMergerInTwoSeconds(t *testing.T) {
	simcluster.Run(t, oneMergedCommittee, func(t *testing.T, c *simcluster.Cluster) {
		collectors := c.StartCollectors(simcluster.Faulty())
		time.Sleep(15 * time.Second)
		for round, lines := range []int{1, 1, 300, 2} { // The third is too large for a bulletin.
			var edit client.InventoryEdit
			for line := range lines {
				edit.Put = append(edit.Put, client.LinePut{Line: fmt.Sprint("line-", line), Address: new(fmt.Sprintf("10.%d.%d.%d", round, line/200, 1+line%200))})
			}
			must.Get(c.Operator().EditInventory(t.Context(), edit))
			time.Sleep(2 * time.Second)
			for name, collector := range collectors {
				if got := collector.Assignment().Addresses; len(got) == 0 || got[lines-1] != *edit.Put[lines-1].Address {
					t.Fatalf("after edit %d, %s lacks the address", round, name)
				}
			}
		}
	})
}

func TestFaultsEvidenceReasonsAndRevocationsPassThroughAMerger(t *testing.T) {
	lengthy.Test(t)
	simcluster.Run(t, oneMergedCommittee, func(t *testing.T, c *simcluster.Cluster) {
		c.Why = func(string, int64, string) []wire.Reason { return dim }
		collector, operator := c.StartCollectors(simcluster.Faulty("line-7"))["collector-0"], c.Operator(c.Indexes()...)
		time.Sleep(time.Until(c.Schedule.Close(c.Schedule.At(time.Now())+2)) + 5*time.Second)
		faults, _ := collector.ActiveFaults()
		if faulty, _, _ := faults.Of(&collector.Assignment().Duty); !slices.Equal(faulty, []uint32{7}) {
			t.Errorf("the collector was told of faults on %v", faulty)
		}
		evidence := must.Get(operator.Evidence(t.Context(), "line-7", c.Schedule.LastClosed(time.Now())))
		if len(evidence.Testimonies) != 5 || evidence.Testimonies[4].Verdict != "outlier" || evidence.Metric != dim[0].Metric {
			t.Errorf("the evidence is %+v", evidence)
		}
		if found := must.Get(c.Operator().Verify(t.Context(), client.VerifyOptions{})); found.Err() != nil || len(found.Replicas) != 1 {
			t.Errorf("verify found %+v", found)
		}
		must.Do(operator.Revoke(t.Context(), client.Revocation{Role: "collector", Name: "collector-0"}))
		c.Await("the revoked collector to lose its links", func() bool { return collector.Linked() == 0 })
	})
}

func TestAMergerTakesReportsInJSON(t *testing.T) {
	lengthy.Test(t)
	simcluster.Run(t, oneMergedCommittee, func(t *testing.T, c *simcluster.Cluster) {
		merger := c.Aggregators[1].Address
		for _, lines := range []int{400, 401} {
			time.Sleep(time.Until(c.Schedule.Close(c.Schedule.At(time.Now())+3)) - time.Second)
			var posters []*poster
			for _, name := range c.CollectorNames() {
				posters = append(posters, newPoster(c, name))
				posters[len(posters)-1].fetch(merger)
			}
			if lines > 400 && len(posters[0].Faulty) != 399 {
				t.Errorf("the assignment names %d faulty lines", len(posters[0].Faulty))
			}
			time.Sleep(time.Second)
			window := c.Schedule.LastClosed(time.Now())
			for _, p := range posters {
				p.post(merger, window)
			}
			expectAlerts(t, c, window, window, lines)
			edit := client.InventoryEdit{Put: client.LinePuts{{Line: "new"}, {Line: "newer"}}, Retire: []string{"line-0"}, AcceptRisks: true}
			must.Get(c.Operator().EditInventory(t.Context(), edit))
		}
	})
}

// The flooder sends its reports to its third owner alone, which has too few of the others' to judge them.
func TestMergersFindASuspectThatReportsElsewhere(t *testing.T) {
	lengthy.Test(t)
	simcluster.Run(t, oneMergedCommittee, func(t *testing.T, c *simcluster.Cluster) {
		for _, name := range c.CollectorNames()[1:] {
			c.StartCollector(name, simcluster.Faulty())
		}
		flooder := c.StartCollector("collector-0", nil)
		c.Await("the flooder's links", func() bool { return flooder.Linked() == wire.Owners })
		for range 36 {
			window := c.Schedule.LastClosed(time.Now()) + 1
			time.Sleep(time.Until(c.Schedule.Close(window)))
			report, _ := storm("", window, flooder.Assignment().Lines)
			flooder.SendTo(2, wire.Report{Epoch: flooder.Assignment().Epoch, Window: window, Report: report})
		}
		if got := suspectsOf(t, c); !slices.Equal(got, []string{"collector-0 flooding"}) {
			t.Errorf("the suspects are %v", got)
		}
	})
}

func TestTheLeaderAsksThroughMergersWhyLinesAreBlind(t *testing.T) {
	lengthy.Test(t)
	simcluster.Run(t, oneMergedCommittee, func(_ *testing.T, c *simcluster.Cluster) {
		var asked atomic.Bool
		c.Why = func(_ string, window int64, _ string) []wire.Reason {
			asked.CompareAndSwap(false, window == wire.Now)
			return nil
		}
		c.StartCollectors(func(name string, window int64, lines []string) (fdr.Report, bool) {
			every, _ := storm(name, window, lines)
			return fdr.Report{NoData: every.Lines}, true
		})
		time.Sleep(10 * time.Minute) // New lines get that long before anybody asks.
		c.Await("a collector to be asked", asked.Load)
	})
}
