package simcluster_test

import (
	"errors"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

const mib = 1 << 20

func setFree(aggregators []*simcluster.Aggregator, bytes int64) {
	for _, a := range aggregators {
		a.SetFree(bytes)
	}
}

// expectDiskWarnings wants so many in the status, and an alert of some severity, or none.
func expectDiskWarnings(t *testing.T, c *simcluster.Cluster, count int, severities ...string) {
	t.Helper()
	warnings := slices.DeleteFunc(must.Get(c.Operator().Status(t.Context())).Warnings, func(w string) bool { return !strings.HasPrefix(w, "The disk of") })
	var firing []string
	for _, a := range c.Alertmanager.Firing() {
		if a.Labels["alertname"] == "QuorvetDiskFilling" {
			firing = append(firing, a.Labels["severity"])
		}
	}
	if len(warnings) != count || !slices.Equal(firing, severities) {
		t.Errorf("the status has %q and Alertmanager %q, want %d and %q", warnings, firing, count, severities)
	}
}

// The wait outlasts the horizon, so the collectors' reports are fetched as after an outage.
func TestDisksThatFillTogetherPageAndThenHoldWindowsWithNoLoss(t *testing.T) {
	lengthy.Test(t)
	simcluster.Run(t, simcluster.Config{Aggregators: 3, Collectors: 3, Window: 3 * time.Second, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
		c.StartCollectors(simcluster.Faulty("line-7"))
		time.Sleep(25 * time.Second)
		first, operator := c.Schedule.LastClosed(time.Now()), c.Operator()
		defer expectTerm(t, c)()
		expectDiskWarnings(t, c, 0)
		setFree(c.Aggregators, 1400*mib)
		time.Sleep(5 * time.Second)
		expectDiskWarnings(t, c, 3, "warning")
		setFree(c.Aggregators, 900*mib)
		c.Aggregators[c.Leader()].SetFree(30 * mib)
		time.Sleep(90 * time.Second)
		expectDiskWarnings(t, c, 3, "critical")
		expectSets(t, c, first, c.Schedule.LastClosed(time.Now()), 1)

		setFree(c.Aggregators, 30*mib)
		time.Sleep(15 * time.Second)
		held := must.Get(operator.Status(t.Context()))
		time.Sleep(6 * time.Minute)
		if now := must.Get(operator.Status(t.Context())); now.LastWindow != held.LastWindow || now.FirstWindow != held.FirstWindow {
			t.Errorf("the windows were %d to %d, and are %d to %d", held.FirstWindow, held.LastWindow, now.FirstWindow, now.LastWindow)
		}
		edit := client.InventoryEdit{Put: []client.LinePut{{Line: "new"}}}
		if _, err := operator.EditInventory(t.Context(), edit); !errors.Is(err, client.ErrUnavailable) || !strings.Contains(err.Error(), "disks are full") {
			t.Errorf("an edit gave %v", err)
		}

		setFree(c.Aggregators, simcluster.DiskBytes)
		ended := time.Now()
		time.Sleep(90 * time.Second)
		expectRecovery(t, c, first, ended, 1)
		expectDiskWarnings(t, c, 0)
	})
}

func TestASmallStoreGoesOnOnADiskThatOthersHaveNearlyFilled(t *testing.T) {
	lengthy.Test(t)
	simcluster.Run(t, simcluster.Config{Aggregators: 3, Collectors: 3, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
		c.StartCollectors(simcluster.Faulty("line-7"))
		time.Sleep(25 * time.Second)
		first := c.Schedule.LastClosed(time.Now())
		setFree(c.Aggregators, 300*mib)
		time.Sleep(time.Minute)
		expectDiskWarnings(t, c, 3, "critical")
		expectSets(t, c, first, c.Schedule.LastClosed(time.Now()), 1)
	})
}

func TestAShorterRetentionActsAtOnceOnFullDisks(t *testing.T) {
	lengthy.Test(t)
	simcluster.Run(t, simcluster.Config{Aggregators: 3, Collectors: 3, Window: 2 * time.Second, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
		c.StartCollectors(simcluster.Faulty("line-7"))
		time.Sleep(3 * time.Minute)
		setFree(c.Aggregators, 30*mib)
		time.Sleep(30 * time.Second)
		operator := c.Operator()
		must.Do(operator.Retain(t.Context(), client.Retention{Windows: 40}))
		time.Sleep(3 * time.Second)
		status := must.Get(operator.Status(t.Context()))
		if kept := status.LastWindow - status.FirstWindow + 1; kept != 40 {
			t.Fatalf("%d windows are kept", kept)
		}
		expectSets(t, c, status.FirstWindow, status.LastWindow, 1)
	})
}

func TestAShorterRetentionFreesFullDisksBesideADeadCommittee(t *testing.T) {
	lengthy.Test(t)
	simcluster.Run(t, simcluster.Config{Aggregators: 3, Window: 2 * time.Second, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
		collectors, operator := c.StartCollectors(simcluster.Faulty()), c.Operator()
		for _, name := range committees(t, c)[0] {
			collectors[name].Stop()
		}
		kept := func() int64 {
			status := must.Get(operator.Status(t.Context()))
			return status.LastWindow - status.FirstWindow + 1
		}
		must.Do(operator.Retain(t.Context(), client.Retention{Windows: 60}))
		time.Sleep(3 * time.Minute)
		setFree(c.Aggregators, 30*mib)
		time.Sleep(time.Minute)
		if kept() < 80 {
			t.Fatalf("only %d windows wait for the committee, though no operator has acted", kept())
		}
		must.Do(operator.Retain(t.Context(), client.Retention{Windows: 40}))
		if kept() != 40 {
			t.Fatalf("%d windows are kept", kept())
		}
		setFree(c.Aggregators, simcluster.DiskBytes)
		time.Sleep(time.Minute)
		if status := must.Get(operator.Status(t.Context())); status.LastWindow < c.Schedule.LastClosed(time.Now())-3 {
			t.Errorf("the cluster has not gone on: %+v", status)
		}
		if verified := must.Get(operator.Verify(t.Context(), client.VerifyOptions{})); len(verified.Problems) > 0 {
			t.Errorf("%+v", verified)
		}
	})
}

// No address can be put meanwhile, though other commands are committed.
func TestCollectorsTakeFullDisksForAnOutage(t *testing.T) {
	lengthy.Test(t)
	simcluster.Run(t, simcluster.Config{Aggregators: 3, Collectors: 3, PerLine: 3, Lines: 10, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
		collectors := c.StartCollectors(simcluster.Faulty())
		time.Sleep(25 * time.Second)
		began := time.Now()
		setFree(c.Aggregators, 30*mib)
		for range 60 {
			time.Sleep(time.Second)
			must.Do(c.Operator().Retain(t.Context(), client.Retention{}))
		}
		setFree(c.Aggregators, simcluster.DiskBytes)
		time.Sleep(25 * time.Second)
		for name, collector := range collectors {
			outage := collector.Outage()
			if from, to := outage.From.Sub(began), outage.To.Sub(began); from < -c.Schedule.Window || from > 2*time.Second || to < time.Minute || to > 65*time.Second {
				t.Errorf("%s knows of an outage from %v to %v", name, from, to)
			}
		}
	})
}
